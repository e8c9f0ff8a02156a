"""Iterables without items, where the schema is known."""

import uuid

import pyarrow as pa
import pytest

import shardwire

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"mother": 2, "lab": 1}) as platform:
        yield platform


@pytest.fixture
def client(platform, monkeypatch):
    monkeypatch.setenv("SHARDWIRE_PROFILE", str(platform.get_profile_path("mother")))
    with shardwire.connect() as client:
        yield client


@pytest.fixture
def name():
    return f"array_{uuid.uuid4().hex}"


@with_control
def test_shard_may_be_an_empty_list(client, name, has_trigger):
    """UL12."""
    table = pa.table({"x": [1]})
    with client.begin_write(name, table.schema, 2) as write:
        shards = [iter([table]), [] if has_trigger else iter([table[:0]])]
        write.commit(client.stage_shard(write.handle, *pair) for pair in enumerate(shards))

    assert client.read(name).read_all().equals(table)


@pytest.mark.parametrize("wrap_shards", [list, iter])
@pytest.mark.parametrize("wrap_parts", [list, tuple])
def test_empty_shards_and_appends(client, name, wrap_shards, wrap_parts):
    table = pa.table({"x": [1]})

    def write_shards(mode, *shards):
        client.write_shards(name, wrap_shards(list(map(wrap_parts, shards))), mode=mode)

    write_shards("create", [], [table])
    write_shards("replace", [table], [])
    write_shards("append", [], [table])
    write_shards("append", [], [])
    client.write(name, wrap_parts([]), mode="append")
    with pytest.raises(shardwire.InvalidRequestError, match="without a schema"):
        write_shards("replace", [], [])
    with pytest.raises(shardwire.InvalidRequestError, match="without a schema"):
        client.write(name, wrap_parts([]), mode="replace")

    assert client.read(name).read_all().to_pydict() == {"x": [1, 1]}


def test_exhausted_stream_is_not_an_empty_one(client, name):
    parts = [pa.table({"x": [1]})]
    client.write(name, parts)
    streams = [iter(parts), map(pa.table, parts), (part for part in parts)]
    for stream in streams:
        client.write(name, stream, mode="append")
    streams.append({"x": [1 // divisor]} for divisor in (0, 1))
    with pytest.raises(ZeroDivisionError):
        client.write(name, streams[-1], mode="append")
    for stream, expected in zip(streams, ["non-empty"] * 3 + ["has consumed"], strict=True):
        with pytest.raises(shardwire.InvalidRequestError, match=expected):
            client.write(name, stream, mode="append")
