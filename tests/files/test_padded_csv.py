"""BL6: a spreadsheet saves cleared columns as empty fields."""

import pytest

from tests.support.commands import check_command, run_command

pytestmark = pytest.mark.clusters(lab=3)


def test_empty_columns_without_names_are_omitted(client, array_name, tmp_path):
    (path := tmp_path / "rows.csv").write_text("id,city,,,\r\n1,Oslo,,,\r\n")
    check_command("load", array_name, path)
    check_command("load", array_name, path, path, "--mode", "append")
    assert client.read(array_name).read_all().to_pylist() == [{"id": 1, "city": "Oslo"}] * 3

    check_command("load", array_name, path, "--mode", "replace", "--columns", "city")
    assert client.read(array_name).read_all().to_pylist() == [{"city": "Oslo"}]


@pytest.mark.parametrize(
    "text",
    ["Report,2026,,\nid,city,x,y\n1,a,2,3\n", "id,city,,\n" + "1,Oslo,,\n" * 600_000 + "2,a,b,\n"],
    ids=["title", "late_value"],
)
def test_value_in_a_column_without_a_name_is_refused(client, array_name, tmp_path, text):
    (path := tmp_path / "rows.csv").write_text(text)
    result = run_command("load", array_name, path)
    assert result.returncode == 2 and ("column 3" in result.stderr or "column_3" in result.stderr)
    assert array_name not in client.list_arrays()


def test_column_without_a_name_loads_if_it_has_a_type(client, array_name, tmp_path):
    """DL2: the error for a late value suggests this option."""
    (path := tmp_path / "rows.csv").write_text("id,city,,\n" + "1,Oslo,,\n" * 600_000 + "2,a,b,\n")
    check_command("load", array_name, path, "--type", "column_3=string")
    assert client.read(array_name, where="id = 2").read_all()["column_3"].to_pylist() == ["b"]


def test_padding_of_keys_file_is_no_key_column(client, array_name, tmp_path):
    """EO3: the array has a column with the name that is generated for the padding."""
    client.write(array_name, {"id": [1, 2], "city": ["a", "b"], "column_3": ["v", "w"]})
    (path := tmp_path / "keys.csv").write_text("id,city,,\n2,b,,\n")
    result = run_command("export", array_name, "-", "--format", "csv", "--keys", path)
    assert result.stdout.splitlines()[1:] == ['2,"b","w"']
