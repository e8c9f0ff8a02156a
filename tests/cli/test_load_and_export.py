"""`load` and `export` on a cluster. The installed command also changes how modules are imported."""

import subprocess
import sysconfig
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardwire
from shardwire.cli.main import main
from shardwire.files import csv_reader

TIMES = [datetime(1880, 3, 4, tzinfo=UTC), datetime(2100, 7, 1, 8, 15, 1, tzinfo=UTC), None]
COLUMNS = {
    "flag": pa.array([True, False, None]),
    "small": pa.array([-128, 127, 0], pa.int8()),
    "large": pa.array([2**64 - 1, 0, None], pa.uint64()),
    "single": pa.array([0.1, float("-inf"), None], pa.float32()),
    "whole": pa.array([1.0, 1e300, None]),
    "code": pa.array(["1", "007", None], pa.string_view()),
    "note": pa.array(["", 'a,"b"\r\n\t;', None], pa.large_string()),
    "site": pa.array(["north", "south", None]).dictionary_encode(),
    "data": pa.array([b"12", b"\0", None]),
    "day": pa.array([date.min, date.max, None]),
    "day64": pa.array([date.min, date.max, None], pa.date64()),
    "naive": pa.array([datetime.min, datetime.max, None]),
    "seconds": pa.array(TIMES, pa.timestamp("s", "America/New_York")),
    "nanoseconds": pa.array(TIMES, pa.timestamp("ns", "UTC")),
    "price": pa.array([Decimal("0.00000012"), Decimal(-9), None], pa.decimal32(9, 8)),
    "hundreds": pa.array([Decimal("1.2e3"), Decimal("-1e2"), None], pa.decimal128(5, -2)),
    "wide": pa.array([10**70 - 1, 0, None], pa.decimal256(76, 6)),
}


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=256 << 20) as platform:
        yield platform


@pytest.fixture(autouse=True)
def select_empty_cluster(platform, lab, tmp_path, monkeypatch):
    monkeypatch.setenv("SHARDWIRE_PROFILE", str(platform.get_profile_path("lab")))
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 4096)
    monkeypatch.chdir(tmp_path)
    for name in lab.list_arrays():
        lab.drop(name)


def run_command(*arguments, expected_code=0):
    assert main(list(map(str, arguments))) == expected_code


def read_columns(client):
    return client.read("t").read_all().to_pydict()


@pytest.mark.parametrize("path", ["t.parquet", "t.csv"])
def test_installed_command_exports_and_loads_every_type(lab, path):
    table = pa.table(COLUMNS)
    lab.write("t", table)
    for arguments in (["export", "t", path], ["load", "t", path, "--mode", "append"]):
        command = [Path(sysconfig.get_path("scripts"), "shardwire"), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert (result.returncode, result.stderr) == (0, "")
    assert read_columns(lab) == pa.concat_tables([table, table]).to_pydict()


@pytest.mark.parametrize("path", ["t.parquet", "t.arrow", "t.arrows", "t.csv", "t.tsv.zst"])
@pytest.mark.parametrize("row_count", [0, 3])
def test_every_export_loads_and_appends(lab, path, row_count):
    table = pa.table(COLUMNS)[:row_count]
    lab.write("t", table)

    run_command("export", "t", path)
    run_command("load", "t", path, "--mode", "append")
    run_command("load", "copy", path)

    assert read_columns(lab) == pa.concat_tables([table, table]).to_pydict()
    assert lab.describe("copy").row_count == row_count


def test_export_loads_although_its_first_rows_suggest_other_types(lab):
    first, last = [0.0, "1", "true", "2026-01-01", 1], [0.5, "one", "maybe", "never", 2]
    columns = [[a] * 2000 + [b] for a, b in zip(first, last, strict=True)]
    table = pa.table(columns, names=list("abcde"))
    lab.write("original", table)

    run_command("export", "original", "t.csv")
    run_command("load", "t", "t.csv")

    assert lab.read("t").read_all() == table


@pytest.mark.parametrize("line_end", ["\n", "\r"])
@pytest.mark.parametrize(
    ("first", "last"),
    [("90210", "01234"), ("1", "0x1F"), ("0.5", "9007199254740993"), ("0.5", "+14155550123")],
)
def test_late_identifier_keeps_its_column_as_text(lab, first, last, line_end):
    Path("t.csv").write_text(line_end.join(["code,n", *[f"{first},1"] * 2000, f"{last},2"]))
    run_command("load", "t", "t.csv")
    assert read_columns(lab)["code"] == [first] * 2000 + [last]


def test_late_text_among_unquoted_numbers_is_refused(lab, capsys):
    Path("t.csv").write_text("id,price\n" + "1,2\n" * 2000 + "1,n/a\n")
    run_command("load", "t", "t.csv", "--json", expected_code=2)
    assert '"InvalidRequestError"' in capsys.readouterr().err
    assert lab.list_arrays() == []


def test_csv_files_with_whole_and_missing_numbers_get_one_type(lab):
    for name, value in zip("abc", ["1", "", "2.5"], strict=True):
        Path(f"{name}.csv").write_text(f"id,value\n1,{value}\n")
    run_command("load", "t", "a.csv", "b.csv", "c.csv")
    assert read_columns(lab)["value"] == [1, None, 2.5]


def test_append_uses_the_types_and_column_order_of_the_array(lab):
    lab.write("t", {"code": ["a"], "value": [2.5]})
    Path("t.csv").write_text("value,code\n3,1.50\n")
    run_command("load", "t", "t.csv", "--mode", "append")
    assert read_columns(lab) == {"code": ["a", "1.50"], "value": [2.5, 3.0]}


def test_hive_partitions_become_columns(lab):
    expected = {
        "value": [1.5, 2.5, 3.5],
        "year": [2024, 2025, 2026],
        "site": ["a/b c", None, "south"],
        "code": ["01", "2", "3"],
    }
    pq.write_to_dataset(pa.table(expected), "input", partition_cols=["year", "site", "code"])
    paths = sorted(Path("input").rglob("*.parquet"))

    run_command("load", "t", *paths[:2])
    run_command("load", "t", paths[2], "--mode", "append")
    assert read_columns(lab) == expected

    run_command("load", "t", *paths, "--columns", "year", "--mode", "replace")
    assert read_columns(lab) == {"year": expected["year"]}


@pytest.mark.parametrize("suffix", ["parquet", "feather"])
def test_named_range_index_becomes_a_column(lab, suffix):
    frame = pd.DataFrame({"value": [0.5, 1.5, 2.5]}, pd.RangeIndex(101, 107, 2, name="reading_id"))
    for name, part in (("a", frame[:2]), ("b", frame[2:])):
        getattr(part, f"to_{suffix}")(f"{name}.{suffix}")
    run_command("load", "t", f"a.{suffix}", f"b.{suffix}")
    pd.testing.assert_frame_equal(lab.read("t", where="value > 1").read_pandas(), frame[1:])


def test_columns_option_skips_what_cannot_be_loaded(lab, capsys):
    table = pa.table({"id": [1], "tags": [{"a": 1}], "value": [2.5]})
    pq.write_table(table, "t.parquet")
    with pa.ipc.new_file("t.arrow", table.schema) as writer:
        writer.write_table(table)
    Path("t.csv").write_bytes(b"id,tags,value\n1,\xff,2.5\n")
    for path in ("t.parquet", "t.arrow", "t.csv"):
        run_command("load", "t", path, "--columns", "value,id", "--mode", "replace")
        assert lab.read("t").read_all() == table.select(["value", "id"])
        run_command("load", "t", path, "--columns", "valeu", expected_code=2)
        assert "did you mean 'value'" in capsys.readouterr().err
