"""Iterators as sources of writes."""

import gc
import weakref
from itertools import repeat

import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error

TABLE = pa.table({"x": range(10)})


@pytest.fixture(scope="module")
def client():
    with shardwire.LocalPlatform({"mother": 2}, node_memory_bytes=128 << 20) as platform:
        yield platform.connect("mother")


@with_control
def test_retry_with_wrapped_stream_loses_no_rows(client, has_trigger):
    """WO1 (A3): the retry wraps a generator that has raised, which passes for an empty shard."""

    def generate_tables(should_fail):
        yield TABLE
        if should_fail:
            raise OSError("the producer failed")
        yield TABLE

    client.write("events", pa.concat_tables([TABLE] * 4), mode="replace")
    stream = generate_tables(has_trigger)

    def replace_array():
        shards = [(table.select(["x"]) for table in stream), [TABLE, TABLE]]
        client.write_shards("events", shards, mode="replace")

    try:
        replace_array()
    except OSError:
        capture_error(replace_array)

    assert client.read("events").read_all().num_rows == 40


@with_control
def test_write_releases_source_of_map(client, has_trigger):
    """WO2: the client retains the exhausted `map`, and through its function the whole table."""
    table = pa.table({"x": range(1000)})
    reference, parts = weakref.ref(table), map(table.slice, range(0, 1000, 100), repeat(100))

    client.write("events", parts if has_trigger else list(parts), mode="replace")

    del table, parts
    gc.collect()
    assert reference() is None
