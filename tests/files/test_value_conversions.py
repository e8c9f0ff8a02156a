"""Regressions and gaps of the fixes to SQL, files and Python input. Each `control` passes."""
# ruff: noqa: F811

import os
from datetime import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire import InvalidRequestError
from tests.files.test_connectors import (
    check_command,
    client,  # noqa: F401
    list_cases,
    name,  # noqa: F401
    platform,  # noqa: F401
    read_column,
    with_control,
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


@list_cases("text", control="149597.8707", distance="149597870.7", exponent="6.02214076e23")
def test_large_measurement_appends_to_float32(client, name, tmp_path, text):
    """FV3."""
    client.write(name, {"x": np.ones(1, np.float32)})
    path = write_text(tmp_path / "rows.csv", f"x\n{text}\n")
    check_command("load", name, path, "--mode", "append")
    assert read_column(client, name, "x") == [1, np.float32(text)]


@list_cases(
    ("text", "type_name"),
    control=("0.1", "float32"),
    float32=("48.8583701", "float32"),
    float64=("3.14159265358979323846", "float64"),
)
def test_csv_key_matches_the_row_loaded_from_it(client, name, tmp_path, text, type_name):
    """FV1."""
    path = write_text(tmp_path / "keys.csv", f"x\n{text}\n")
    check_command("load", name, path, "--type", f"x={type_name}")
    assert client.read(name, where=f"x = {text}").read_all().num_rows == 1
    assert len(check_command("export", name, "-", "--keys", path).stdout.splitlines()) == 2


@list_cases("postcode", control=110099, like_month=110001)
def test_timestamp_format_keeps_other_integer_columns(client, name, tmp_path, postcode):
    """FV2."""
    path = write_text(tmp_path / "rows.csv", f"month,postcode\n202401,{postcode}\n")
    check_command("load", name, path, "--timestamp-format", "%Y%m", "--type", "month=timestamp[s]")
    assert read_column(client, name, "postcode") == [postcode]


@list_cases("subdirectory", control=".", nested="data")
def test_constant_partition_above_a_varying_one_is_loaded(client, name, tmp_path, subdirectory):
    """FV8."""
    paths = [
        write_text(tmp_path / f"year=2026/month={month}/{subdirectory}/rows.csv", "x\n1\n")
        for month in (1, 2)
    ]
    check_command("load", name, *paths)
    assert client.describe(name).schema.names == ["x", "year", "month"]


@list_cases(
    ("text", "time_format"),
    control=("2 Jan 2024", "%d %b %Y"),
    full_name=("2 January 2024", "%d %b %Y"),
    short_name=("2 Jan 2024", "%d %B %Y"),
)
def test_month_directive_matches_both_name_forms(client, name, tmp_path, text, time_format):
    """FV6."""
    path = write_text(tmp_path / "rows.csv", f"x\n{text}\n")
    check_command("load", name, path, "--timestamp-format", time_format)
    assert read_column(client, name, "x") == [datetime(2024, 1, 2)]


@list_cases("suffix", control="UTC", directive="%Z")
def test_utc_text_appends_to_the_type_of_earlier_loads(client, name, tmp_path, suffix):
    """FV6: 0.4.0 created timestamp[s] from this file and format."""
    client.write(name, {"x": pa.array([0], pa.timestamp("s"))})
    path = write_text(tmp_path / "rows.csv", "x\n2024-01-02 03:04:05 UTC\n")
    check_command("load", name, path, "--mode", "append", "--timestamp-format", f"%F %T {suffix}")


@list_cases("header", control="a b", quoted='"a" "b"')
def test_space_delimited_file_loads(client, name, tmp_path, header):
    """FV14: the default format of R's write.table."""
    path = write_text(tmp_path / "rows.csv", f'{header}\n"x y" 1\n')
    check_command("load", name, path, "--delimiter", " ")
    assert read_column(client, name, "a") == ["x y"]


def write_growing_categories(client, name, category_count):
    categories = [f"c{index:03}" for index in range(category_count)]
    rows = np.random.default_rng(0).choice(categories, 3000)
    client.write(name, pd.DataFrame({"x": pd.Categorical(categories[::3], ordered=True)}))
    frame = pd.DataFrame({"x": pd.Categorical(rows, categories, ordered=True)})
    client.write(name, frame, mode="append")
    return categories


@list_cases("category_count", control=120, above_int8=300)
def test_merged_categories_keep_their_order(client, name, category_count):
    """FV15."""
    categories = write_growing_categories(client, name, category_count)
    assert list(client.read(name).read_pandas()["x"].cat.categories) == categories


@list_cases("category_count", control=120, above_int8=300)
def test_array_with_merged_categories_can_be_copied(client, name, category_count):
    """FV15."""
    write_growing_categories(client, name, category_count)
    client.write(f"{name}_copy", client.read(name))


@pytest.mark.parametrize("vector", [[0.5, 1], [300, 1], ["1", "2"], [None, 1], {1, 2}])
def test_inexact_list_among_vectors_is_refused(client, name, vector):
    with pytest.raises(InvalidRequestError, match="column 'x'"):
        client.write(name, pd.DataFrame({"x": [np.ones(2, np.int8), vector]}))


def test_shorter_list_among_vectors_keeps_its_length(client, name):
    client.write(name, pd.DataFrame({"x": [np.ones(2, np.int8), [1]]}))
    assert read_column(client, name, "x") == [[1, 1], [1]]


@list_cases("default", control=np.zeros(2), plain_list=[0.0, 0.0])
def test_pandas_vectors_accept_a_list_among_arrays(client, name, default):
    """FV10."""
    client.write(name, pd.DataFrame({"x": [np.ones(2), default]}))
    assert read_column(client, name, "x") == [[1, 1], [0, 0]]


@list_cases("output", control="max(x) // 2", total="sum(x) // 2")
def test_integer_quotient_of_a_sum_is_not_decimal256(client, name, output):
    """FV11: Polars and DuckDB have no 256-bit decimals."""
    client.write(name, {"x": [6]})
    assert not pa.types.is_decimal256(client.query(f"SELECT {output} FROM {name}")[0].type)


def measure_command_cpu_seconds(*arguments):
    initial_seconds = os.times().children_user
    check_command(*arguments)
    return os.times().children_user - initial_seconds


@with_control
def test_one_long_parquet_value_does_not_slow_all_rows(client, name, tmp_path, has_trigger):
    """FV12."""
    table = pa.table({"text": ["ok"] * 1000 + ["x" * 9_000_000] + ["ok"] * 300_000})
    seconds = []
    for use_dictionary in (False, has_trigger):
        pq.write_table(table, path := tmp_path / "rows.parquet", use_dictionary=use_dictionary)
        seconds.append(measure_command_cpu_seconds("load", name, path, "--mode", "replace"))
    assert seconds[1] < 5 * seconds[0]


@list_cases(
    "convert", control=lambda table: table, batches=pa.Table.to_batches, reader=pa.Table.to_reader
)
def test_generated_shards_with_reused_buffer_keep_their_rows(client, name, convert):
    """FV7."""
    buffer = np.zeros(1, np.int64)

    def generate_shards():
        for index in range(3):
            buffer[:] = index
            yield convert(pa.table({"x": buffer}))

    client.write_shards(name, generate_shards())
    assert read_column(client, name, "x") == [0, 1, 2]
