"""Regressions and gaps of the fixes to SQL, files and Python input. Each `control` passes."""
# ruff: noqa: F811

from tests.defects.test_connectors import (
    client,  # noqa: F401
    list_cases,
    name,  # noqa: F401
    platform,  # noqa: F401
)


def write_text(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


@list_cases("alias", control="value", other_case="Value")
def test_order_by_finds_aggregate_alias_in_another_case(client, name, alias):
    """FV5."""
    client.write(name, {"site": ["a", "b"], "value": [2, 1]})
    sql = f"SELECT site, sum(value) AS {alias} FROM {name} GROUP BY site ORDER BY value"
    assert client.query(sql)["site"].to_pylist() == ["b", "a"]


@list_cases("alias", control="delta", other_case="Delta")
def test_order_by_prefers_unquoted_alias_to_unselected_column(client, name, alias):
    """FV5: DuckDB and 0.4.0 return 9."""
    client.write(name, {"delta": [-9, 1]})
    sql = f"SELECT abs(delta) AS {alias} FROM {name} ORDER BY delta DESC LIMIT 1"
    assert client.query(sql)[0].to_pylist() == [9]
