"""Parquet and Arrow files and their partitions load exactly, or are refused."""

import os
import subprocess
import time
from contextlib import suppress
from datetime import datetime

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cases import list_cases, with_control
from tests.support.commands import COMMAND, check_command, run_command, write_text
from tests.support.rows import read_column

pytestmark = pytest.mark.clusters(lab=3)


@with_control
def test_parquet_load_has_bounded_memory(client, array_name, tmp_path, has_trigger):
    """C6: `load` uses about 1 GB, also if the first rows of a text column are null."""
    max_resident_bytes, text = 3 * 10**9, "x" * 8000
    table, path = pa.table({"text": [text] * 10_000}), tmp_path / "rows.parquet"
    with pq.ParquetWriter(path, table.schema) as writer:
        writer.write_table(pa.table({"text": [None if has_trigger else text] * 300}, table.schema))
        for _ in range(50):
            writer.write_table(table)
    process, resident_bytes = psutil.Popen([*COMMAND, "load", array_name, path]), 0
    while process.poll() is None and resident_bytes < max_resident_bytes:
        with suppress(psutil.Error):
            resident_bytes = max(resident_bytes, process.memory_info().rss)
        time.sleep(0.02)
    if process.poll() is None:
        process.kill()
    assert (process.wait(), resident_bytes < max_resident_bytes) == (0, True), resident_bytes


@with_control
def test_load_refuses_invalid_utf8_in_parquet_strings(client, array_name, tmp_path, has_trigger):
    """A5, C7: one accepted row must not make the array unreadable in pandas."""
    client.write(array_name, {"city": ["Reno"]})
    text = "Orléans".encode("latin-1" if has_trigger else "utf-8")
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"city": pa.array([text]).view(pa.string())}), path)
    assert run_command("load", array_name, path, "--mode", "append").returncode in (0, 2)
    assert client.read(array_name).read_pandas()["city"].tolist() in (["Reno"], ["Reno", "Orléans"])


@with_control
def test_load_reads_or_refuses_concatenated_arrow_streams(
    client, array_name, tmp_path, has_trigger
):
    """C6: `export - --format arrows >> FILE`, run twice, must not load as half of its rows."""
    client.write(array_name, {"x": [1, 2, 3]})
    paths = [tmp_path / "0.arrows", tmp_path / ("0.arrows" if has_trigger else "1.arrows")]
    for path in paths:
        with path.open("ab") as file:
            command = [*COMMAND, "export", array_name, "-", "--format", "arrows"]
            subprocess.run(command, stdout=file, timeout=60, check=True)
    if run_command("load", array_name, *set(paths), "--mode", "replace").returncode != 2:
        assert read_column(client, array_name, "x") == [1, 2, 3] * 2


@list_cases("subdirectory", control="", subdirectory="HIVE_UNION_SUBDIR_1")
def test_partition_applies_to_files_in_subdirectories(client, array_name, tmp_path, subdirectory):
    """C7: Hive partition directories in the given paths become columns."""
    paths = [tmp_path / "year=2025/0.parquet", tmp_path / "year=2026" / subdirectory / "0.parquet"]
    for path in paths:
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"x": [1]}), path)
    if run_command("load", array_name, *paths).returncode != 2:
        assert read_column(client, array_name, "year") == [2025, 2026]


@with_control
def test_load_verifies_parquet_page_checksums(client, array_name, tmp_path, has_trigger):
    """C6 (no explicit promise): a page that fails the file's own CRC must not load."""
    path, values = tmp_path / "rows.parquet", [1_000_001, 1_000_002, 1_000_003]
    options = {"compression": "none", "use_dictionary": False, "write_page_checksum": True}
    pq.write_table(pa.table({"x": values}), path, **options)
    content = bytearray(path.read_bytes())
    content[content.index(np.array(values).tobytes())] ^= 2 * has_trigger
    path.write_bytes(content)
    if run_command("load", array_name, path).returncode != 2 or not has_trigger:
        assert read_column(client, array_name, "x") == values


@with_control
def test_load_keeps_int96_timestamps_outside_nanosecond_range(
    client, array_name, tmp_path, has_trigger
):
    """A5, C6: Spark, Hive and Impala write INT96. The load must be exact or fail."""
    values = list(map(datetime.fromisoformat, ["9999-12-31", "0001-01-01", "2020-01-01"]))
    path = tmp_path / "part-00000.parquet"
    pq.write_table(
        pa.table({"valid_to": values}),
        path,
        use_deprecated_int96_timestamps=has_trigger,
        store_schema=False,
    )
    if run_command("load", array_name, path).returncode == 2 and has_trigger:
        return
    assert client.read(array_name).read_all()["valid_to"].to_pylist() == values


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(["2020-01-01 00:00:00", "2020-01-01 00:00:00.5"], id="fractional_second"),
        pytest.param(["A17", "17"], id="digits_after_text"),
        pytest.param(["1", "0.5"], id="control"),
    ],
)
def test_load_widens_types_across_files(client, array_name, tmp_path, values):
    """C8: the same rows load from one file."""
    paths = [tmp_path / f"{index}.csv" for index in range(len(values))]
    for path, value in zip(paths, values, strict=True):
        path.write_text(f"x,y\n{value},1\n")
    check_command("load", array_name, *paths)


@pytest.mark.parametrize("category_count", [300, 100], ids=["trigger", "control"])
def test_load_accepts_categoricals_of_different_sizes(client, array_name, tmp_path, category_count):
    """A5, C6: pandas chooses the index type of each file from its number of categories."""
    paths = [tmp_path / "0.parquet", tmp_path / "1.parquet"]
    for path, count in zip(paths, (3, category_count), strict=True):
        pd.DataFrame({"s": pd.Categorical([f"s{i}" for i in range(count)])}).to_parquet(path)
    check_command("load", array_name, *paths)


@list_cases("subdirectory", control=".", nested="data")
def test_constant_partition_above_a_varying_one_is_loaded(
    client, array_name, tmp_path, subdirectory
):
    """FV8."""
    paths = [
        write_text(tmp_path / f"year=2026/month={month}/{subdirectory}/rows.csv", "x\n1\n")
        for month in (1, 2)
    ]
    check_command("load", array_name, *paths)
    assert client.describe(array_name).schema.names == ["x", "year", "month"]


def measure_command_cpu_seconds(*arguments):
    initial_seconds = os.times().children_user
    check_command(*arguments)
    return os.times().children_user - initial_seconds


@with_control
def test_one_long_parquet_value_does_not_slow_all_rows(client, array_name, tmp_path, has_trigger):
    """FV12."""
    table = pa.table({"text": ["ok"] * 1000 + ["x" * 9_000_000] + ["ok"] * 300_000})
    seconds = []
    for use_dictionary in (False, has_trigger):
        pq.write_table(table, path := tmp_path / "rows.parquet", use_dictionary=use_dictionary)
        seconds.append(measure_command_cpu_seconds("load", array_name, path, "--mode", "replace"))
    assert seconds[1] < 5 * seconds[0]
