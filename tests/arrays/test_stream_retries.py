"""Streams and iterators lose no rows to retries, refusals or reused buffers."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardwire
from tests.support.cases import list_cases, with_control
from tests.support.platforms import capture_error
from tests.support.rows import is_write_refused, read_column

pytestmark = pytest.mark.clusters(lab=3)

TABLE = pa.table({"x": range(10)})


@with_control
@pytest.mark.parametrize("kind", ["reader", "map", "column"])
def test_retry_after_error_in_first_item_loses_no_rows(
    client, array_name, tmp_path, kind, has_trigger
):
    """XL1 (A3). The producer raises before its first item, so it is not marked as consumed."""
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    missing_path = paths[0 if has_trigger else 1]
    for path in set(paths) - {missing_path}:
        pq.write_table(TABLE, path)
    batches = (batch for path in paths for batch in pq.read_table(path).to_batches())
    data = {
        "reader": pa.RecordBatchReader.from_batches(TABLE.schema, batches),
        "map": map(pq.read_table, paths),
        "column": {"x": (value for batch in batches for value in batch["x"].to_pylist())},
    }[kind]
    client.write(array_name, [TABLE] * 3)
    with pytest.raises(FileNotFoundError):
        client.write(array_name, data, mode="replace")
    pq.write_table(TABLE, missing_path)

    capture_error(lambda: client.write(array_name, data, mode="replace"))

    assert client.read(array_name).read_all().num_rows == 30


@with_control
@pytest.mark.parametrize("wrap_parts", [list, iter])
def test_iterator_of_chunked_shards_can_be_appended(client, array_name, wrap_parts, has_trigger):
    """XL2 (A3). An iterator of shards does not align its chunks with the array's types."""
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.50")]})
    client.write(array_name, frame)
    shards = [wrap_parts([frame[1:], frame]) for _ in range(3)]

    client.write_shards(array_name, iter(shards) if has_trigger else shards, mode="append")

    expected = pd.concat([frame, *[frame[1:], frame] * 3])["x"].tolist()
    assert client.read(array_name).read_all()["x"].to_pylist() == expected


@list_cases("source", control="strings", dictionary_reader="dictionaries", generator="generator")
def test_refused_write_consumes_no_rows(client, array_name, source):
    """A2: a `create` that raises ArrayExistsError has no effect, so an append can follow it."""
    values = pa.array(["a"] * 10)
    values = values.dictionary_encode() if source == "dictionaries" else values
    batches = [pa.record_batch({"x": values})] * 5
    client.write(array_name, batches[0])
    reader = pa.RecordBatchReader.from_batches(batches[0].schema, batches)
    data = (batch for batch in batches) if source == "generator" else reader
    with pytest.raises(shardwire.ArrayExistsError):
        client.write(array_name, data)
    if not is_write_refused(client, array_name, data, mode="append"):
        assert client.describe(array_name).row_count == 60


@with_control
@pytest.mark.parametrize("container", ["numpy", "pandas"])
def test_stream_with_reused_buffer_keeps_each_batch(client, array_name, container, has_trigger):
    """A5: a stream's batch has the values that it had when the producer yielded it."""

    def generate_arrays():
        buffer = np.empty(1000)
        for index in range(5):
            buffer[:] = index
            yield {"x": buffer if has_trigger else buffer.copy()}

    def generate_frames():
        frame = pd.DataFrame({"x": np.zeros(1000), "y": np.arange(1000)})
        for index in range(5):
            frame.loc[:, "x"] = float(index)
            yield frame if has_trigger else frame.copy()

    client.write(array_name, generate_arrays() if container == "numpy" else generate_frames())
    assert client.read(array_name).read_all()["x"].unique().to_pylist() == [0, 1, 2, 3, 4]


@with_control
def test_failed_reader_never_reports_the_end_of_the_rows(client, array_name, has_trigger):
    """A9: a reader never returns fewer rows. `cast` returns a native pyarrow reader."""
    client.write(array_name, {"x": np.arange(3_000_000)})
    source = client.read(array_name)
    reader = source.cast(pa.schema([("x", pa.float64())])) if has_trigger else source
    reader.read_next_batch()
    source.close()
    for _ in range(2):
        with pytest.raises(shardwire.InvalidRequestError):
            reader.read_all()


@list_cases(
    "convert", control=lambda table: table, batches=pa.Table.to_batches, reader=pa.Table.to_reader
)
def test_generated_shards_with_reused_buffer_keep_their_rows(client, array_name, convert):
    """FV7."""
    buffer = np.zeros(1, np.int64)

    def generate_shards():
        for index in range(3):
            buffer[:] = index
            yield convert(pa.table({"x": buffer}))

    client.write_shards(array_name, generate_shards())
    assert read_column(client, array_name, "x") == [0, 1, 2]


def test_iterator_without_items_is_refused_as_shard(client, array_name):
    """WO1."""
    table = pa.table({"x": [1]})
    for wrap_shards in (list, iter):
        with pytest.raises(shardwire.InvalidRequestError, match="non-empty"):
            client.write_shards(array_name, wrap_shards([table, iter([]), table]))
    with (
        client.begin_write(array_name, table.schema, 1) as write,
        pytest.raises(shardwire.InvalidRequestError, match="non-empty"),
    ):
        client.stage_shard(write.handle, 0, iter([]))
    assert array_name not in client.list_arrays()
