"""Iterables without items, where the schema is known."""

import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control

pytestmark = pytest.mark.clusters(mother=2, lab=1)


@pytest.fixture
def client(platform, monkeypatch):
    monkeypatch.setenv("SHARDWIRE_PROFILE", str(platform.get_profile_path("mother")))
    with shardwire.connect() as client:
        yield client


@with_control
def test_shard_may_be_an_empty_list(client, array_name, has_trigger):
    """UL12."""
    table = pa.table({"x": [1]})
    with client.begin_write(array_name, table.schema, 2) as write:
        shards = [iter([table]), [] if has_trigger else iter([table[:0]])]
        write.commit(client.stage_shard(write.handle, *pair) for pair in enumerate(shards))

    assert client.read(array_name).read_all().equals(table)


@pytest.mark.parametrize("wrap_shards", [list, iter])
@pytest.mark.parametrize("wrap_parts", [list, tuple])
def test_empty_shards_and_appends(client, array_name, wrap_shards, wrap_parts):
    table = pa.table({"x": [1]})

    def write_shards(mode, *shards):
        client.write_shards(array_name, wrap_shards(list(map(wrap_parts, shards))), mode=mode)

    write_shards("create", [], [table])
    write_shards("replace", [table], [])
    write_shards("append", [], [table])
    write_shards("append", [], [])
    client.write(array_name, wrap_parts([]), mode="append")
    with pytest.raises(shardwire.InvalidRequestError, match="without a schema"):
        write_shards("replace", [], [])
    with pytest.raises(shardwire.InvalidRequestError, match="without a schema"):
        client.write(array_name, wrap_parts([]), mode="replace")

    assert client.read(array_name).read_all().to_pydict() == {"x": [1, 1]}


def test_exhausted_stream_is_not_an_empty_one(client, array_name):
    parts = [pa.table({"x": [1]})]
    client.write(array_name, parts)
    streams = [iter(parts), map(pa.table, parts), (part for part in parts)]
    for stream in streams:
        client.write(array_name, stream, mode="append")
    streams.append({"x": [1 // divisor]} for divisor in (0, 1))
    with pytest.raises(ZeroDivisionError):
        client.write(array_name, streams[-1], mode="append")
    for stream, expected in zip(streams, ["non-empty"] * 3 + ["has consumed"], strict=True):
        with pytest.raises(shardwire.InvalidRequestError, match=expected):
            client.write(array_name, stream, mode="append")
