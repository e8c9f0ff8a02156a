"""Leases and command latency under partial faults. Each "control" case omits the trigger."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_samples,
    requires_etcd,
    requires_root,
    start_shaped_platform,
)

pytestmark = [requires_etcd, requires_root]

LEASE_TTL_SECONDS = 20
SMALL_TABLE = pa.table({"x": np.arange(1000)})


def connect_to_node(platform, cluster, index, **options):
    """Return a client that starts on node `index` and has discovered the other nodes."""
    client = platform.connect(
        cluster, addresses=[platform.get_addresses(cluster)[index]], **options
    )
    client.list_arrays()
    return client


def cut_from_peers(platform, cluster, index):
    hosts = [node.host.index for node in platform.list_nodes(cluster)]
    platform.network.cut([hosts.pop(index)], hosts)


def measure_call(operation):
    """Return the seconds that operation() took, and its ShardwireError or None."""
    start_time = time.monotonic()
    error = capture_error(operation)
    return round(time.monotonic() - start_time, 2), error


def is_late(sample):
    seconds, error = sample
    return seconds > MAX_LATENCY_SECONDS or error is not None


@with_control
def test_pinned_version_survives_a_pause_of_all_nodes(has_trigger):
    """A10, A11: the control kills and restarts all nodes for the same time instead."""
    with shardwire.LocalPlatform({"lab": 3}, catalog="etcd") as platform:
        client, nodes = platform.connect("lab"), platform.list_nodes("lab")
        client.write("pinned", SMALL_TABLE)
        with client.pin_version("pinned") as pin:
            client.write("pinned", {"x": [0]}, mode="replace")
            time.sleep(2)
            for node in nodes:
                (node.pause if has_trigger else node.kill)()
            time.sleep(LEASE_TTL_SECONDS + 2)
            for node in nodes:
                (node.resume if has_trigger else node.start)()
            time.sleep(6)
            error = capture_error(lambda: client.read("pinned", version=pin.version).read_all())
        assert error is None, f"the pinned version of a live client is gone: {error!r}"


def build_small_commands(client, prefix):
    """Create one array for each kind of command, and return the commands by kind."""
    names = {kind: f"{prefix}_{kind}" for kind in ("replace", "append", "update", "query", "read")}
    for name in names.values():
        client.write(name, SMALL_TABLE)
    return {
        "replace": lambda: client.write(names["replace"], SMALL_TABLE, mode="replace"),
        "append": lambda: client.write(names["append"], SMALL_TABLE, mode="append"),
        "update": lambda: client.update(names["update"], {"x": "x + 1"}),
        "query": lambda: client.query(f"SELECT sum(x) FROM {names['query']}"),
        "read": lambda: client.read(names["read"]).read_all(),
    }


@pytest.mark.parametrize("entry_node", [2, 1], ids=["cut_node", "healthy_node"])
@with_control
@pytest.mark.idle_cores
def test_small_commands_are_prompt_while_a_node_is_cut_from_its_peers(has_trigger, entry_node):
    """P3.a: the control isolates the same node from the clients too."""
    with start_shaped_platform({"lab": 4}) as platform:
        commands = {}
        for index in range(4):
            client = connect_to_node(platform, "lab", entry_node, timeout=20)
            for kind, command in build_small_commands(client, f"array{index}").items():
                commands[kind, index] = command
        if has_trigger:
            cut_from_peers(platform, "lab", 2)
        else:
            platform.get_node("lab", 2).isolate()
        # Failure detection takes about 2 s.
        time.sleep(4)
        deadline = time.monotonic() + 8

        def collect_calls(command):
            samples = []
            while time.monotonic() < deadline:
                samples.append(measure_call(command))
                time.sleep(0.5)
            return samples

        with ThreadPoolExecutor(len(commands)) as pool:
            results = dict(zip(commands, pool.map(collect_calls, commands.values()), strict=True))
        samples = [(key, sample) for key, values in results.items() for sample in values]
        late_calls = [(key, sample) for key, sample in samples if is_late(sample)]
        assert len(late_calls) <= len(samples) / 100, f"of {len(samples)} calls: {late_calls=}"


@with_control
def test_node_cut_from_its_peers_does_not_report_healthy_nodes_as_failed(has_trigger):
    """O6, O11: the control isolates the same node from etcd too."""
    with start_shaped_platform({"lab": 6}) as platform:
        client = connect_to_node(platform, "lab", 0)
        client.write("array", SMALL_TABLE)
        if has_trigger:
            cut_from_peers(platform, "lab", 2)
        else:
            platform.get_node("lab", 2).isolate()
        with collect_samples(client.get_status) as statuses:
            time.sleep(60)
        failed_nodes = {node.node for s in statuses for node in s.nodes if not node.is_alive}
        assert failed_nodes == {2}, f"get_status reported {failed_nodes=}"


def test_new_client_leaves_its_only_seed_if_that_is_cut_from_its_peers():
    with start_shaped_platform({"lab": 4}) as platform:
        cut_from_peers(platform, "lab", 2)
        time.sleep(6)

        client = platform.connect("lab", addresses=platform.get_addresses("lab")[2:3])
        client.write("array", SMALL_TABLE)

        assert client.read("array").read_all().equals(SMALL_TABLE)
