"""Python input is stored exactly and in bounded memory, or refused."""

from datetime import date, datetime

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import shardwire

NODE_MEMORY_BYTES = 256 << 20

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "valid"])


def list_cases(argument_names, control, **triggers):
    """Return a parametrization with the IDs `trigger_<keyword>` and `control`."""
    cases = {f"trigger_{key}": value for key, value in triggers.items()} | {"valid": control}
    return pytest.mark.parametrize(argument_names, list(cases.values()), ids=list(cases))


def write_array(lab, array_name, data, allows_refusal):
    """Return whether the write succeeded."""
    try:
        lab.write(array_name, data)
    except shardwire.InvalidRequestError:
        if not allows_refusal:
            raise
        return False
    return True


def read_column(lab, array_name, column):
    return lab.read(array_name).read_all()[column].to_pylist()


TIME = datetime(2026, 1, 1)


@list_cases(
    "columns",
    {"sensor": [7], "count": [100], "time": [TIME]},
    order={"count": [100], "sensor": [7], "time": [TIME]},
    unit={"sensor": [7], "count": [100], "time": pa.array([TIME], pa.timestamp("s"))},
)
def test_reader_batch_with_other_schema_is_converted_or_refused(lab, array_name, columns):
    """CN1 (A3, A5): RecordBatchReader.from_batches does not check the schema of its batches."""
    first = pa.record_batch({"sensor": [7], "count": [100], "time": [TIME]})
    second = pa.record_batch(columns)
    reader = pa.RecordBatchReader.from_batches(first.schema, [first, second])
    if write_array(lab, array_name, reader, allows_refusal=second.schema != first.schema):
        assert lab.read(array_name).read_all().to_pylist() == first.to_pylist() * 2


@with_control
def test_stream_of_small_views_has_bounded_memory(lab, array_name, has_trigger):
    """CN8 (A7): a selected column refers to the allocation of its whole batch."""
    lab.write(array_name, {"id": np.arange(50_000), "text": pa.repeat("x" * 1000, 50_000)})
    initial_bytes, peak_bytes = pa.total_allocated_bytes(), 0

    def iterate_batches():
        nonlocal peak_bytes
        for _ in range(20):
            for batch in lab.read(array_name):
                peak_bytes = max(peak_bytes, pa.total_allocated_bytes() - initial_bytes)
                selected = batch.select(["id"])
                yield selected if has_trigger else selected.take(np.arange(len(batch)))

    lab.write(f"{array_name}_ids", iterate_batches())
    assert peak_bytes < 512 << 20


@list_cases("value", 10**38 - 1, above_precision=10**38 + 1)
def test_hugeint_is_comparable_or_refused(lab, array_name, value):
    """CN12 (Q3, C7): DuckDB exports a HUGEINT of 39 digits as decimal128(38, 0)."""
    relation = duckdb.sql(f"SELECT {value}::HUGEINT AS id")
    if write_array(lab, array_name, relation, allows_refusal=value >= 10**38):
        assert lab.delete(array_name, where=f"id <> {value}") == 0


@list_cases("text", "9999-06-01", year_20000="20000-06-01", year_0="0000-06-01")
def test_list_of_pandas_timestamps_keeps_years(lab, array_name, text):
    """CN13 (A5): pandas holds years outside the range of `datetime`."""
    expected = np.datetime64(text, "s")
    timestamp = pd.Timestamp(expected)
    is_outside_range = not 1 <= timestamp.year <= 9999
    if write_array(lab, array_name, {"time": [timestamp]}, allows_refusal=is_outside_range):
        assert lab.read(array_name).read_all()["time"].to_numpy()[0] == expected


@with_control
def test_second_commit_with_other_shards_is_refused(lab, array_name, has_trigger):
    """CN14 (A8): a commit that returns has published the shards that it was given."""
    expected = [2] if has_trigger else [1]
    with lab.begin_write(array_name, pa.schema({"id": pa.int64()}), 1) as write:
        first = lab.stage_shard(write.handle, 0, {"id": [1]})
        second = lab.stage_shard(write.handle, 0, {"id": expected}) if has_trigger else first
        write.commit([first])
        try:
            write.commit([second])
        except shardwire.InvalidRequestError:
            assert has_trigger
            return
    assert read_column(lab, array_name, "id") == expected


@pytest.mark.parametrize("is_dictionary", [False, True])
def test_stream_of_single_rows_has_bounded_memory(lab, array_name, is_dictionary):
    expected = [str(index % 7) for index in range(10_000)]
    allocated_bytes = []

    def iterate_rows():
        for value in expected:
            allocated_bytes.append(pa.total_allocated_bytes())
            yield {"x": pa.array([value]).dictionary_encode() if is_dictionary else [value]}

    lab.write(array_name, iterate_rows())
    assert allocated_bytes[-1] - min(allocated_bytes) < 32 * len(expected)
    assert read_column(lab, array_name, "x") == expected


def test_small_dictionaries_may_exceed_their_index_type_together(lab, array_name):
    expected, data_type = list(map(str, range(600))), pa.dictionary(pa.int8(), pa.string())
    lab.write(array_name, ({"x": pa.array([value], data_type)} for value in expected))
    assert read_column(lab, array_name, "x") == expected


@pytest.mark.parametrize(
    "data_type",
    [pa.decimal32(9), pa.decimal64(18), pa.decimal128(3), pa.decimal128(38), pa.decimal256(40)],
    ids=str,
)
def test_decimal_beyond_its_precision_compares_exactly(lab, array_name, data_type):
    value = 10**data_type.precision + 1
    data = b"".join(
        v.to_bytes(data_type.byte_width, "little", signed=True) for v in (-value, 1, value)
    )
    column = pa.Array.from_buffers(data_type, 3, [None, pa.py_buffer(data)])
    lab.write(array_name, {"x": column, "id": range(3)})
    for where, expected in {
        f"x = {value}": [2],
        f"x <> {value}": [0, 1],
        f"x < {value}": [0, 1],
        f"x <= {-value}": [0],
        f"x IN ({value}, {-value})": [0, 2],
        "x > 1": [2],
        "x < 1": [0],
    }.items():
        assert lab.read(array_name, where=where).read_all()["id"].to_pylist() == expected, where


@pytest.mark.parametrize("dtype", ["bool", "category"])
def test_crosstab_keeps_distinct_column_labels(lab, array_name, dtype):
    lab.write(array_name, pd.crosstab(pd.Series(["a", "b"]), pd.Series([False, True], dtype=dtype)))
    assert list(lab.read(array_name).read_pandas().columns) == ["False", "True"]


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        ({"x": [np.datetime64("2020-01-01"), None]}, [date(2020, 1, 1), None]),
        (pl.Series([{"x": 1}, None]), [1, None]),
        (pa.chunked_array([[{"x": 1}, {"x": 2}]])[1:], [2]),
    ],
)
def test_nulls_and_offsets_are_accepted(lab, array_name, data, expected):
    lab.write(array_name, data)
    assert read_column(lab, array_name, "x") == expected
