"""The calls and catalog writes of each command, which must not grow with the load."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle
from statistics import median

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until

NODE_COUNT = 4
ROW_COUNT = 400_000
COMMAND_COUNT = 96
# These depend on the elapsed time, not on the commands.
PERIODIC_PREFIXES = (
    "call cluster.ping",
    "call cluster.save_checkpoint",
    "call probe_worker",
    "call maintenance.get_state",
    "call maintenance.collect",
    "call maintenance.wait_for_store",
    "call manifests.read_holdings",
)


def generate_table(start, row_count):
    ids = np.arange(start, start + row_count)
    return pa.table({"id": ids, "value": np.zeros(row_count, np.int64)})


def run_limit_query(client, name, index):
    table = client.query(f"SELECT id FROM {name} WHERE id >= {index} LIMIT 2")
    assert table["id"].to_pylist() == [index, index + 1]


def run_full_scan(client, name, index):
    assert client.query(f"SELECT sum(value) + {index} FROM {name}")[0][0].as_py() == index


def run_append(client, name, index):
    client.write(name, generate_table(ROW_COUNT + index, 1), mode="append")


def run_update(client, name, index):
    assert client.update(name, {"value": "value + 1"}, where=f"id = {index}") == 1


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform(
        {"lab": NODE_COUNT}, preload=["tests.overload.call_log"]
    ) as result:
        client = result.connect("lab")
        client.write("probe", generate_table(0, ROW_COUNT))

        def has_checked_stores():
            """Until then, `describe` asks the holders for lost rows."""
            with count_events(result) as counts:
                client.describe("probe")
            return not counts["call losses.check_shard"]

        wait_until(has_checked_stores)
        yield result


@contextmanager
def count_events(platform):
    counts = Counter()
    with (platform.directory / "calls").open() as file:
        file.read()
        yield counts
        counts.update(file.read().splitlines())


def sum_counts(counts, prefix):
    return sum(
        count
        for event, count in counts.items()
        if event.startswith(prefix) and not event.startswith(PERIODIC_PREFIXES)
    )


@pytest.mark.parametrize("caller_count", [1, 48], ids=["idle", "saturated"])
@pytest.mark.parametrize(
    ("run_command", "max_calls", "max_writes"),
    [
        (lambda client, name, index: client.list_arrays(), 0, 0),
        (lambda client, name, index: client.describe(name), 0, 0),
        (run_limit_query, 2, 0),
        (run_full_scan, 1 + NODE_COUNT, 0),
        (run_append, 6, 2),
        (run_update, 8, 2),
    ],
    ids=["list", "describe", "limit", "scan", "append", "update"],
)
def test_command_cost(platform, array_name, run_command, max_calls, max_writes, caller_count):
    addresses = platform.get_addresses("lab")
    clients = [platform.connect("lab", addresses=[address]) for address in addresses]
    clients[0].write(array_name, generate_table(0, ROW_COUNT))

    with count_events(platform) as counts, ThreadPoolExecutor(caller_count) as pool:
        list(pool.map(run_command, cycle(clients), cycle([array_name]), range(COMMAND_COUNT)))
    clients[0].drop(array_name)

    # The allowance is for expiry, compaction, checkpoints and hedges.
    allowance = 0.5 * COMMAND_COUNT
    # Recovery needs a change's one commit on two other nodes.
    counts -= Counter({"call cluster.store_commit": 2 * bool(max_writes) * COMMAND_COUNT})
    assert sum_counts(counts, "call") <= max_calls * COMMAND_COUNT + allowance, counts
    if caller_count == 1:
        # A commit opens the intent of the caller's next change.
        max_writes = min(max_writes, 1)
    assert sum_counts(counts, "write") <= max_writes * COMMAND_COUNT + allowance, counts
    assert counts["call query.derive_extent"] <= 1.1 * COMMAND_COUNT, counts


def test_describe_after_restarts_checks_each_shard_at_most_once(monkeypatch):
    preload = ["tests.overload.call_log", "tests.cluster.suspended_collection"]
    with shardwire.LocalPlatform({"lab": NODE_COUNT}, preload=preload) as platform:
        client, nodes = platform.connect("lab"), platform.list_nodes("lab")
        client.write("events", generate_table(0, ROW_COUNT))

        def restart_node(node):
            node.kill()
            # The node never checks its store, so it stays as it is just after a restart.
            monkeypatch.setitem(node.environment, "SUSPEND_COLLECTION", "1")
            node.start()

        def count_calls():
            with count_events(platform) as counts:
                client.describe("events")
            return sum_counts(counts, "call losses.")

        restart_node(nodes[0])
        # One restart costs no call once the other nodes have checked their stores.
        wait_until(lambda: count_calls() == 0)
        for node in nodes[1:]:
            restart_node(node)
        shard_count = len(client.describe("events").shards)
        # The median omits hedges.
        assert 0 < median(count_calls() for _ in range(9)) <= shard_count * NODE_COUNT


def test_concurrent_stagers_write_nothing_to_their_intent(platform, array_name):
    client, schema = platform.connect("lab"), generate_table(0, 1).schema
    with client.begin_write(array_name, schema, COMMAND_COUNT) as write:

        def stage_shard(index):
            return client.stage_shard(write.handle, index, generate_table(index, 1))

        with count_events(platform) as counts, ThreadPoolExecutor(48) as pool:
            results = list(pool.map(stage_shard, range(COMMAND_COUNT)))
        write.commit(results)

    assert not any("intents" in event for event in counts if event.startswith("write"))
    assert sum_counts(counts, "write") <= 0.25 * COMMAND_COUNT, counts
    assert counts["call verify_token"] <= 0.75 * COMMAND_COUNT, counts
    assert client.read(array_name).read_all() == generate_table(0, COMMAND_COUNT)
