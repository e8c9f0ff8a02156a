"""Streams that reuse their buffers, and retries with a stream that can be read only once."""

import queue
import threading
import time
from collections import deque
from itertools import groupby

import numpy as np
import pyarrow as pa
import pytest

from shardwire import ArrayExistsError, ArrayNotFoundError, InvalidRequestError
from shardwire.client.shard_iterators import report_stall
from shardwire.client.streams import BatchCopier
from tests.arrays.helpers import read_table
from tests.encoding.columns import ENCODED_TYPES, generate_column, list_exact_values

SCHEMA = pa.schema({"x": pa.int64()})
EXPECTED = {"x": [0, 0, 1, 1, 2, 2]}


def generate_batches():
    buffer = np.empty(2, np.int64)
    for index in range(3):
        buffer[:] = index
        yield pa.record_batch([buffer], SCHEMA)


STREAM_FACTORIES = {
    "generator": generate_batches,
    "map": lambda: map(pa.table, generate_batches()),
    "reader": lambda: pa.RecordBatchReader.from_batches(SCHEMA, generate_batches()),
    "reader_in_list": lambda: [pa.RecordBatchReader.from_batches(SCHEMA, generate_batches())],
    "column": lambda: {"x": iter(EXPECTED["x"])},
}


@pytest.fixture(params=STREAM_FACTORIES)
def stream(request):
    return STREAM_FACTORIES[request.param]()


def list_buffers(array):
    buffers = array.buffers() + (array.dictionary.buffers() if hasattr(array, "dictionary") else [])
    return [buffer for buffer in buffers if buffer]


@pytest.mark.parametrize("data_type", ENCODED_TYPES, ids=str)
def test_copy_shares_no_memory(data_type):
    rng = np.random.default_rng(0)
    for row_count in [0, 1, *[100] * 10]:
        column = generate_column(rng, data_type, row_count)
        copy = BatchCopier().copy_batch(pa.record_batch({"x": column}))["x"]
        assert list_exact_values(copy) == list_exact_values(column)
        for original in list_buffers(column):
            offsets = [buffer.address - original.address for buffer in list_buffers(copy)]
            assert not any(0 <= offset < original.size for offset in offsets)


def test_generator_of_shards_may_reuse_its_buffer(lab, array_name):
    lab.write_shards(array_name, generate_batches())
    assert read_table(lab, array_name).to_pydict() == EXPECTED


def test_stream_of_keys_selects_all_its_rows_once(lab, array_name, stream):
    lab.write(array_name, {"x": range(5)})
    assert read_table(lab, array_name, keys=stream).to_pydict() == {"x": [0, 1, 2]}
    with pytest.raises(InvalidRequestError, match=r"has consumed|non-empty"):
        lab.read(array_name, keys=stream)


def test_refusals_that_do_not_depend_on_rows_consume_none(lab, array_name, stream):
    with pytest.raises(ArrayNotFoundError):
        lab.write(array_name, stream, mode="append")
    for options in ({"replicas": 9}, {"mode": "upsert"}):
        with pytest.raises(InvalidRequestError):
            lab.write(array_name, stream, **options)
    with pytest.raises(InvalidRequestError, match="got 1 shards"):
        lab.write_shards(array_name, [stream])
    lab.write(array_name, {"x": [9]})
    with pytest.raises(ArrayExistsError):
        lab.write(array_name, stream)
    lab.write(array_name, stream, mode="replace")
    assert read_table(lab, array_name).to_pydict() == EXPECTED


def test_retry_after_schema_mismatch_never_omits_rows(lab, array_name, stream):
    lab.write(array_name, {"x": ["text"]})
    with pytest.raises(InvalidRequestError, match="'x' has type int64, expected string"):
        lab.write(array_name, stream, mode="append")
    if isinstance(stream, pa.RecordBatchReader | list):
        lab.write(array_name, stream, mode="replace")
        assert read_table(lab, array_name).to_pydict() == EXPECTED
    else:
        with pytest.raises(InvalidRequestError, match="has consumed rows"):
            lab.write(array_name, stream, mode="replace")


def test_repeated_stage_shard_refuses_consumed_stream(lab, array_name, stream):
    with lab.begin_write(array_name, SCHEMA, 1) as write:
        result = lab.stage_shard(write.handle, 0, stream)
        with pytest.raises(InvalidRequestError, match=r"has consumed|non-empty"):
            lab.stage_shard(write.handle, 0, stream)
        write.commit([result])
    assert read_table(lab, array_name).to_pydict() == EXPECTED


@pytest.mark.parametrize("shard_count", [0, 2, 5])
@pytest.mark.parametrize("convert", [pa.Table.to_batches, pa.Table.to_reader])
def test_wrong_number_of_generated_shards_is_refused(lab, array_name, shard_count, convert):
    shards = (convert(pa.table(EXPECTED)) for _ in range(shard_count))
    with pytest.raises(InvalidRequestError, match=f"got {shard_count} shards"):
        lab.write_shards(array_name, shards)
    with pytest.raises(ArrayNotFoundError):
        lab.describe(array_name)


@pytest.mark.parametrize(
    "collect",
    [
        *(list, deque, iter, None),
        *(lambda items: iter(list(items)), lambda items: dict(enumerate(items)).values()),
    ],
    ids=["list", "deque", "map", "generator_expression", "list_iterator", "dict_values"],
)
def test_streams_of_one_producer_do_not_deadlock(lab, array_name, collect):
    """Without the timeout of `get`, a deadlock would never end."""
    queues = [queue.Queue(100) for _ in range(3)]
    table = pa.table({"x": np.zeros(125_000, np.int64)})

    def produce_tables():
        for item in [table] * 150 + [None]:
            for each in queues:
                each.put(item)

    def iterate_tables(tables):
        while (item := tables.get(timeout=8)) is not None:
            yield item

    threading.Thread(target=produce_tables, daemon=True).start()
    streams = (iterate_tables(each) for each in queues)
    lab.write_shards(array_name, collect(map(iterate_tables, queues)) if collect else streams)
    assert lab.describe(array_name).row_count == 3 * 150 * len(table)
    lab.drop(array_name)


def test_generator_expression_that_prepares_each_stream_is_read_in_order(lab, array_name):
    queues, buffer = [queue.Queue() for _ in range(3)], np.zeros(1, np.int64)

    def fill_buffer(tables):
        buffer[:] = queues.index(tables)
        return tables

    def iterate_tables(tables):
        yield {"x": buffer}

    lab.write_shards(array_name, (iterate_tables(fill_buffer(each)) for each in queues))
    assert read_table(lab, array_name)["x"].to_pylist() == [0, 1, 2]


@pytest.mark.xfail(raises=BlockingIOError, strict=True, reason="FW3: they are read in order")
def test_lazy_iterator_of_streams_of_one_producer_does_not_block(lab, array_name):
    started_indices = set()

    def iterate_tables(index):
        started_indices.add(index)
        yield {"x": [index]}
        # A producer cannot end one stream while the bounded queue of another is full.
        if len(started_indices) < 3:
            raise BlockingIOError(f"stream {index} waits for a stream that has not started")

    lab.write_shards(array_name, (iterate_tables(index) for index in range(3)))
    assert read_table(lab, array_name)["x"].to_pylist() == [0, 1, 2]


@pytest.mark.parametrize("kind", ["indices", "objects", "repeated_cursor", "groups", "expression"])
def test_streams_of_one_cursor_are_read_in_order(lab, array_name, kind):
    cursor = ({"x": [index]} for index in range(6))

    def read_pair(_):
        yield next(cursor)
        yield next(cursor)

    shards = {
        "indices": map(read_pair, [0, 1, 2]),
        "expression": (read_pair(index) for index in [0, 1, 2]),
        "objects": map(read_pair, [object() for _ in range(3)]),
        "repeated_cursor": map(read_pair, [cursor] * 3),
        "groups": (group for _, group in groupby(cursor, lambda part: part["x"][0] // 2)),
    }
    lab.write_shards(array_name, shards[kind])
    assert read_table(lab, array_name)["x"].to_pylist() == list(range(6))


def test_blocked_stream_of_a_lazy_iterator_logs_the_remedy(lab, array_name, monkeypatch, caplog):
    monkeypatch.setattr("shardwire.client.writing.report_stall", lambda _: report_stall(0.01))

    def iterate_parts():
        deadline = time.monotonic() + 30
        while "list(shards)" not in caplog.text and time.monotonic() < deadline:
            time.sleep(0.01)
        yield {"x": [1]}

    lab.write_shards(array_name, (iterate_parts() for _ in range(3)))
    assert caplog.text.count("list(shards)") == 1
    assert lab.describe(array_name).row_count == 3
