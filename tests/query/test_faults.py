"""Queries, updates and deletes with failed nodes and exhausted memory."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.arrays.helpers import get_used_bytes
from tests.polling import wait_until

NODE_COUNT = 4
# Three extents per shard, whose second copies are on different nodes.
ROWS_PER_SHARD = 300_000
ROW_COUNT = NODE_COUNT * ROWS_PER_SHARD


@pytest.fixture
def cluster():
    with shardwire.LocalPlatform({"main": NODE_COUNT}, node_memory_bytes=64 << 20) as platform:
        yield platform


def write_rows(client, replicas=None):
    ids = np.arange(ROW_COUNT)
    noise = np.random.default_rng(0).integers(2**63, size=ROW_COUNT)
    table = pa.table({"id": ids, "value": ids % 10, "noise": noise})
    shards = [table.slice(start, ROWS_PER_SHARD) for start in ids[::ROWS_PER_SHARD]]
    client.write_shards("numbers", shards, replicas=replicas)
    return ids, ids % 10


def query_totals(client):
    result = client.query("SELECT count(id), sum(id * value) FROM numbers")
    return [column[0].as_py() for column in result]


@pytest.mark.parametrize("fault", ["pause", "kill", "restart_empty"])
def test_statements_fail_over_to_replicas(cluster, fault):
    client, node = cluster.connect("main"), cluster.get_node("main", 1)
    ids, values = write_rows(client)
    assert query_totals(client) == [len(ids), ids @ values]
    if fault == "pause":
        node.pause()
    else:
        node.kill(wipe=fault == "restart_empty")
    if fault == "restart_empty":
        node.start()

    assert query_totals(client) == [len(ids), ids @ values]
    first_rows = client.query("SELECT id FROM numbers WHERE id % 50000 = 0 LIMIT 11")
    assert first_rows["id"].to_pylist() == ids[::50_000][:11].tolist()
    assert client.update("numbers", {"value": "value + 1"}, where="id % 3 = 0") == ROW_COUNT // 3
    values[::3] += 1
    assert client.delete("numbers", where="value = 4") == np.sum(values == 4)
    ids, values = ids[values != 4], values[values != 4]

    # The new extents have two copies, even though a holder of the old ones was down.
    if fault == "pause":
        node.resume()
    cluster.get_node("main", 2).kill(wipe=True)
    assert query_totals(client) == [len(ids), ids @ values]


def test_lost_rows_fail_statements_instead_of_shrinking_them(cluster):
    client, node = cluster.connect("main"), cluster.get_node("main", 1)
    ids, values = write_rows(client, replicas=1)
    node.kill()

    with pytest.raises(shardwire.DataUnavailableError, match=r"rows \[300000, 600000\)"):
        query_totals(client)
    with pytest.raises(shardwire.DataUnavailableError, match=r"rows \[300000, 600000\)"):
        client.query("SELECT count(*) FROM numbers")
    with pytest.raises(shardwire.DataUnavailableError, match=r"rows \[300000, 600000\)"):
        client.update("numbers", {"value": "0"})

    node.start()
    assert query_totals(client) == [len(ids), ids @ values]

    node.kill(wipe=True)
    node.start()
    with pytest.raises(shardwire.DataUnavailableError, match=r"rows \[300000, 600000\)"):
        client.query("SELECT count(*) FROM numbers")


def test_update_shares_unchanged_blocks_and_frees_the_rest(cluster):
    client = cluster.connect("main")
    empty_bytes = get_used_bytes(client)
    write_rows(client)
    array_bytes = get_used_bytes(client) - empty_bytes

    client.update("numbers", {"value": "9 - value"})

    # The retired version is still stored, so a copy of the noise column would exceed this.
    assert get_used_bytes(client) - empty_bytes < 1.5 * array_bytes
    client.drop("numbers")
    wait_until(lambda: get_used_bytes(client) == empty_bytes)


def test_slow_query_pins_its_version_and_waits_for_the_only_holder(cluster):
    client, node = cluster.connect("main"), cluster.get_node("main", 1)
    ids, values = write_rows(client, replicas=1)
    node.pause()

    with ThreadPoolExecutor(1) as pool:
        totals = pool.submit(query_totals, client)
        wait_until(lambda: client.get_status().pin_count == 1)
        node.resume()

    assert totals.result() == [len(ids), ids @ values]
    wait_until(lambda: client.get_status().pin_count == 0)


def test_query_past_its_memory_limit_fails_and_releases_its_memory(cluster):
    client = cluster.connect("main")
    write_rows(client)

    for _ in range(4):
        with pytest.raises(shardwire.InsufficientMemoryError, match="memory limit of 16,777,216"):
            client.query("SELECT * FROM numbers")

    assert client.query("SELECT * FROM numbers WHERE value = 0").num_rows == ROW_COUNT // 10


def test_second_holder_has_the_result_of_an_update_and_delete(cluster):
    client = cluster.connect("main")
    ids, values = write_rows(client)
    stored_bytes = get_used_bytes(client)

    assert client.update("numbers", {"value": "value + 1000"}, where="id = 7") == 1
    # A copy of the extent's noise column would exceed this.
    assert get_used_bytes(client) - stored_bytes < 1 << 20
    assert client.delete("numbers", where="id = 299999") == 1
    cluster.get_node("main", 0).kill(wipe=True)

    assert query_totals(client) == [len(ids) - 1, ids @ values + 7 * 1000 - 299_999 * 9]
