"""Writes and reads while nodes crash, pause, lose their memory or run out of it."""

from contextlib import contextmanager

import pyarrow as pa
import pytest

import shardwire
from shardwire.client import reading, writing
from tests.arrays.helpers import build_table, get_used_bytes, read_table
from tests.polling import wait_until

TABLE = build_table(400_000)
FAULTS = ["kill", "wipe", "pause"]


@pytest.fixture(scope="module")
def fault_platform():
    with shardwire.LocalPlatform({"test": 3}, node_memory_bytes=32 << 20) as platform:
        yield platform


@pytest.fixture
def nodes(fault_platform):
    return fault_platform.list_nodes("test")


@pytest.fixture
def client(fault_platform):
    with fault_platform.connect("test") as client:
        wait_until(lambda: len(list_owners(client)) == 3)
        yield client
        for name in client.list_arrays():
            client.drop(name)


def list_owners(client):
    with client.begin_write("probe", TABLE.schema, 1) as write:
        return write.handle.plan.owners


@contextmanager
def inject_fault(node, fault):
    if fault == "pause":
        node.pause()
    else:
        node.kill(wipe=fault == "wipe")
    try:
        yield
    finally:
        node.resume() if fault == "pause" else node.start()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_writes_continue_with_two_copies_while_a_node_is_down(client, nodes, fault):
    with inject_fault(nodes[1], fault):
        client.write_shards("events", [TABLE[:10], TABLE[10:20], TABLE[20:30]])
        client.write("events", TABLE[30:], mode="append")
        with inject_fault(nodes[2], "wipe"):
            assert read_table(client, "events") == TABLE


def test_appends_continue_whichever_node_is_paused(client, nodes):
    client.write("events", TABLE[:10])
    for index, node in enumerate(nodes):
        with inject_fault(node, "pause"):
            client.write("events", TABLE.slice(10 + index, 1), mode="append")
    assert read_table(client, "events") == TABLE[:13]


def test_append_does_not_need_the_only_holder_of_the_last_shard(client, nodes):
    client.write("events", TABLE[:30], replicas=1)
    with inject_fault(nodes[2], "kill"):
        client.write("events", TABLE[30:40], mode="append")
    assert read_table(client, "events") == TABLE[:40]


def test_append_bypasses_a_full_node(client):
    large, empty = build_table(2_500_000), TABLE[:0]
    wait_until(lambda: get_used_bytes(client) == 0)
    client.write_shards("events", [large, empty, empty], replicas=1)
    client.write_shards("events", [large, empty, empty], mode="append")
    assert read_table(client, "events") == pa.concat_tables([large, large])


@pytest.mark.parametrize("fault", FAULTS)
def test_read_fails_over_midway(client, nodes, monkeypatch, fault):
    monkeypatch.setattr(reading, "_FETCH_THREAD_COUNT", 1)
    client.write("events", TABLE)
    reader = client.read("events")
    row_count = reader.read_next_batch().num_rows

    with inject_fault(nodes[2], fault):
        assert reader.read_all() == TABLE[row_count:]


def test_stream_survives_the_loss_of_a_holder(client, nodes, monkeypatch):
    monkeypatch.setattr(writing, "STREAM_BUFFER_BYTES", 0)

    def generate_batches():
        yield TABLE[:300_000]
        nodes[0].kill(wipe=True)
        yield TABLE[300_000:]
        nodes[0].start()

    client.write("events", generate_batches())

    with inject_fault(nodes[1], "wipe"):
        assert read_table(client, "events") == TABLE


def test_commit_replaces_the_copies_of_a_node_that_restarted_empty(client, nodes):
    with client.begin_write("events", TABLE.schema, 1) as write:
        result = client.stage_shard(write.handle, 0, TABLE)
        nodes[0].kill(wipe=True)
        nodes[0].start()
        write.commit([result])

    with inject_fault(nodes[1], "wipe"):
        assert read_table(client, "events") == TABLE


def test_commit_fails_if_the_only_copy_was_lost(client, nodes):
    with client.begin_write("events", TABLE.schema, 1, replicas=1) as write:
        result = client.stage_shard(write.handle, 0, TABLE)
        nodes[0].kill(wipe=True)
        nodes[0].start()
        with pytest.raises(shardwire.DataUnavailableError):
            write.commit([result])
    assert client.list_arrays() == []


def test_write_is_not_acknowledged_with_too_few_copies(fault_platform, client, nodes):
    with (
        inject_fault(nodes[1], "kill"),
        pytest.raises(shardwire.DataUnavailableError, match="2 of replicas=3"),
    ):
        fault_platform.connect("test", timeout=3).write("events", TABLE[:1], replicas=3)
    assert client.list_arrays() == []


def test_read_names_lost_rows_and_never_ends_early(client, nodes):
    client.write_shards("events", [TABLE[:10], TABLE[10:30], TABLE[30:]], replicas=1)
    with inject_fault(nodes[1], "wipe"):
        reader = client.read("events")
        for _ in range(2):
            with pytest.raises(shardwire.DataUnavailableError, match=r"rows \[10, 30\)"):
                reader.read_all()
        assert read_table(client, "events", shard=2) == TABLE[30:]


def test_write_that_does_not_fit_names_the_pins_and_frees_its_memory(client):
    client.write("pinned", TABLE)
    with client.read("pinned"):
        client.drop("pinned")
        with pytest.raises(shardwire.InsufficientMemoryError, match="'admin' on array 'pinned'"):
            client.write("events", build_table(5_000_000), replicas=3)

    assert client.list_arrays() == []
    wait_until(lambda: get_used_bytes(client) == 0)
