import numpy as np
import pyarrow as pa
import pytest

from shardwire import ArrayExistsError, ArrayNotFoundError, InvalidRequestError
from shardwire.client import staging, writing
from tests.arrays.helpers import build_table, list_row_counts, read_table
from tests.encoding.columns import ALL_TYPES, generate_column, list_exact_values


def list_columns(table):
    return [[v for chunk in c.chunks for v in list_exact_values(chunk)] for c in table.columns]


@pytest.mark.parametrize("row_count", [0, 1, 3, 257, 5000])
def test_every_type_reads_back_bit_for_bit(mother, array_name, row_count):
    rng = np.random.default_rng(row_count)
    columns = {str(t): generate_column(rng, t, row_count) for t in ALL_TYPES}
    nulls = {f"null {t}": pa.nulls(row_count, t) for t in ALL_TYPES}
    table = pa.table(columns | nulls, metadata={"origin": "test"})

    mother.write(array_name, table.to_reader(max_chunksize=101))

    actual = read_table(mother, array_name)
    assert actual.schema.equals(table.schema, check_metadata=True)
    assert list_columns(actual) == list_columns(table)


def test_write_spreads_rows_evenly(mother, array_name):
    table = build_table(1000)
    mother.write(array_name, table)

    description = mother.describe(array_name)
    assert (description.schema, description.row_count) == (table.schema, 1000)
    assert [(s.node, s.start, s.stop, s.logical_bytes) for s in description.shards] == [
        (node, 200 * node, 200 * node + 200, 3200) for node in range(5)
    ]


@pytest.mark.parametrize("replicas", [1, 2, 3])
def test_stream_of_unknown_length_is_spread_evenly(mother, array_name, monkeypatch, replicas):
    monkeypatch.setattr(writing, "STREAM_BUFFER_BYTES", 100_000)
    table = build_table(500_000)

    mother.write(array_name, iter(table.to_batches(7001)), replicas=replicas)

    assert read_table(mother, array_name) == table
    assert list_row_counts(mother, array_name) == pytest.approx([100_000] * 5, rel=0.1)


def test_write_shards_keeps_the_given_partition(mother, array_name):
    table = build_table(300_000)
    empty = table.slice(0, 0)
    shards = [empty, table[:7], table[7:299_999].to_reader(999), empty.to_reader(), table[299_999:]]

    mother.write_shards(array_name, shards)

    assert list_row_counts(mother, array_name) == [0, 7, 299_992, 0, 1]
    assert read_table(mother, array_name) == table


def test_value_larger_than_an_extent(mother, array_name):
    table = pa.table({"blob": [b"a", np.random.default_rng(0).bytes(14 << 20), None, b""]})
    mother.write(array_name, table)
    assert read_table(mother, array_name) == table
    mother.drop(array_name)


def test_value_above_the_limit_is_refused(mother, array_name, monkeypatch):
    monkeypatch.setattr(staging, "MAX_VALUE_BYTES", 13 << 20)
    with pytest.raises(InvalidRequestError, match="column 'blob'"):
        mother.write(array_name, {"blob": [b"a", bytes(14 << 20), b"b"]})


def test_ten_thousand_columns(lab, array_name):
    table = pa.table({f"column_{index}": [index, None] for index in range(10_000)})
    lab.write(array_name, table)
    assert read_table(lab, array_name) == table
    lab.drop(array_name)


def test_dictionaries_that_together_overflow_their_index_type(lab, array_name):
    data_type = pa.dictionary(pa.int8(), pa.string())
    chunks = [pa.array([f"{i}/{j}" for j in range(100)], data_type) for i in range(12)]
    table = pa.table({"label": pa.chunked_array(chunks)})

    lab.write(array_name, table)

    actual = read_table(lab, array_name)
    assert (actual.schema, actual.to_pydict()) == (table.schema, table.to_pydict())


def test_create_replace_and_drop(mother, array_name):
    mother.write(array_name, build_table(10), mode="replace")
    first_version = mother.describe(array_name).version
    with pytest.raises(ArrayExistsError, match=array_name):
        mother.write(array_name, build_table(1))

    mother.write(array_name, {"text": ["a"]}, mode="replace")
    assert read_table(mother, array_name).to_pydict() == {"text": ["a"]}
    assert mother.describe(array_name).version != first_version
    assert array_name in mother.list_arrays()

    mother.drop(array_name)
    assert array_name not in mother.list_arrays()
    for command in (mother.drop, mother.describe, mother.read):
        with pytest.raises(ArrayNotFoundError, match=array_name):
            command(array_name)


def test_failing_stream_publishes_nothing(mother, array_name):
    def generate_batches():
        yield build_table(10)
        raise KeyError("source failed")

    with pytest.raises(KeyError, match="source failed"):
        mother.write(array_name, generate_batches())
    assert array_name not in mother.list_arrays()


REQUIRED_SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False)])


@pytest.mark.parametrize(
    ("data", "options", "message"),
    [
        ({"tags": pa.array([{}], pa.struct([]))}, {}, "'tags' has unsupported type"),
        ({"cube": np.zeros((2, 2, 2))}, {}, "'cube'"),
        ({"a": [1], "b": [1, 2]}, {}, "length"),
        ({}, {}, "0 columns"),
        (42, {}, "got int"),
        ("text", {}, "got str"),
        (pa.table([[1], [2]], names=["a", "a"]), {}, "duplicate"),
        (pa.table({"id": [1, None]}, REQUIRED_SCHEMA), {}, "'id' is not nullable"),
        ([{"a": [1]}, {"a": ["x"]}], {}, "'a' has type string, expected int64"),
        ({"a": [1]}, {"mode": "upsert"}, "mode='upsert'"),
        ({"a": [1]}, {"replicas": 0}, "replicas=0"),
        ({"a": [1]}, {"replicas": 6}, "replicas=6"),
    ],
)
def test_invalid_write_is_refused(mother, array_name, data, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        mother.write(array_name, data, **options)
    assert array_name not in mother.list_arrays()


@pytest.mark.parametrize(
    ("shards", "message"),
    [
        ([{"a": [1]}] * 2, "got 2 shards"),
        ([{"a": [1]}, {"a": [1]}, {"b": [1]}], "unexpected columns"),
        (pa.table({"a": [1]}), "must be a list"),
    ],
)
def test_invalid_shards_are_refused(lab, array_name, shards, message):
    with pytest.raises(InvalidRequestError, match=message):
        lab.write_shards(array_name, shards)
