"""Days of the year, unit names as aliases, and text partitions."""
# ruff: noqa: F811

import pandas as pd

from tests.files.test_connectors import (
    check_command,
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    run_command,
    with_control,
)


@with_control
def test_day_of_year_beyond_the_year_is_refused(client, name, tmp_path, has_trigger):
    """XL8 (C8). strptime turns day 366 of 2026 into 2027-01-01."""
    (path := tmp_path / "days.csv").write_text(f"day\n2026-{366 if has_trigger else 367}\n")

    result = run_command("load", name, path, "--timestamp-format", "%Y-%j", "--type", "day=date32")

    assert result.returncode == 2


@with_control
def test_alias_after_interval_may_be_a_unit_name(client, name, has_trigger):
    """XL9 (Q1)."""
    client.write(name, {"t": pd.date_range("2026", periods=1)})

    result = client.query(f"SELECT t + INTERVAL 1 DAY {'d' if has_trigger else 'x'} FROM {name}")

    assert result[0].to_pylist() == [pd.Timestamp("2026-01-02")]


@with_control
def test_first_day_of_year_2366_is_loaded(client, name, tmp_path, has_trigger):
    """YI5 (C8). The check for day 366 also replaces the digits of the year."""
    (path := tmp_path / "days.csv").write_text(f"day\n{2366 if has_trigger else 2367}-001\n")

    check_command("load", name, path, "--timestamp-format", "%Y-%j", "--type", "day=timestamp[us]")

    assert client.read(name).read_all()["day"][0].as_py().timetuple().tm_yday == 1


@with_control
def test_nullable_text_partition_keeps_pandas_type(client, name, tmp_path, has_trigger):
    """YI3 (A5, C7)."""
    frame = pd.DataFrame({"x": [1, 2, 3], "site": pd.array(["a", "b", None], "string")})
    frame.to_parquet(tmp_path, partition_cols=["site" if has_trigger else "x"])
    check_command("load", name, *sorted(tmp_path.glob("*/*.parquet")))

    assert client.read(name).read_pandas()["site"].dtype == frame["site"].dtype
