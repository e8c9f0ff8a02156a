"""Moving copies onto the nodes that join or return."""

import random
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import shardwire
from shardwire.maintenance.messages import HolderGroup
from shardwire.maintenance.relocation import assign_moves
from shardwire.management.balance import NodeCapacity, measure_deviations, plan_moves
from shardwire.model.metadata import Extent, Shard
from tests.polling import wait_until

TABLE = pa.table({"value": np.random.default_rng(0).integers(0, 2**63, 8_000_000)})


def is_even(client):
    status = client.get_status()
    used_bytes = np.array([node.used_bytes for node in status.nodes])
    return not status.under_replicated_bytes and abs(used_bytes / used_bytes.mean() - 1).max() < 0.1


def test_rebooted_node_of_a_full_cluster_gets_its_share_back():
    with shardwire.LocalPlatform({"lab": 4}, node_memory_bytes=38_000_000) as platform:
        lab, node = platform.connect("lab"), platform.get_node("lab", 3)
        lab.write("values", TABLE)
        node.kill(wipe=True)
        # Repair fills the other nodes, and then runs out of memory.
        wait_until(lambda: "shards of array" in platform.get_node("lab", 0).read_log())
        node.start()
        wait_until(lambda: is_even(lab))
        platform.get_node("lab", 0).kill(wipe=True)
        assert lab.read("values").read_all().equals(TABLE)


def test_node_gets_its_share_of_a_write_that_preceded_the_report_of_its_failure():
    # At this polling interval, the write ends long before the report.
    with shardwire.LocalPlatform({"lab": 3}, poll_interval_scale=10) as platform:
        lab, node = platform.connect("lab"), platform.get_node("lab", 2)
        lab.write("first", TABLE[:10])
        time.sleep(6)
        node.kill()
        lab.write("values", TABLE[:2_000_000])
        logs = [platform.get_node("lab", index).read_log for index in (0, 1)]
        wait_until(lambda: any("does not answer heartbeats" in read_log() for read_log in logs))
        node.start()
        wait_until(lambda: is_even(lab))


def test_paused_node_frees_its_replaced_copies_and_gets_a_share_on_return():
    with shardwire.LocalPlatform({"lab": 4}) as platform:
        lab, node = platform.connect("lab"), platform.get_node("lab", 0)
        lab.write("values", TABLE)
        max_total_bytes = 1.02 * sum(each.used_bytes for each in lab.get_status().nodes)
        node.pause()
        assert lab.get_status().under_replicated_bytes > 0
        wait_until(lambda: lab.get_status().under_replicated_bytes == 0)

        node.resume()

        def has_no_garbage():
            return sum(each.used_bytes for each in lab.get_status().nodes) < max_total_bytes

        wait_until(lambda: is_even(lab) and has_no_garbage())
        # A copy that was freed after its reuse would show as lost now.
        platform.get_node("lab", 1).kill(wipe=True)
        assert lab.read("values").read_all().equals(TABLE)


def test_new_nodes_get_their_share_during_appends_and_a_pinned_read():
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        lab, must_stop = platform.connect("lab"), threading.Event()
        lab.write("values", TABLE)
        lab.write("single", TABLE, replicas=1)
        description, reader = lab.describe("single"), lab.read("single")
        wait_until(lambda: lab.get_status().pin_count)

        def append_rows():
            parts = [TABLE]
            while not must_stop.wait(0.005):
                parts.append(TABLE.slice(len(parts) * 10, 10))
                lab.write("values", parts[-1], mode="append")
            return pa.concat_tables(parts)

        with ThreadPoolExecutor(1) as pool:
            appender = pool.submit(append_rows)
            try:
                for _ in range(2):
                    platform.add_node("lab")
                wait_until(lambda: min(n.used_bytes for n in lab.get_status().nodes) > 40e6)
                assert reader.read_all().equals(TABLE)
                wait_until(lambda: is_even(lab))
            finally:
                must_stop.set()

        assert lab.describe("single") == description
        assert lab.read("single").read_all().equals(TABLE)
        platform.get_node("lab", 0).kill(wipe=True)
        assert lab.read("values").read_all().equals(appender.result())


def group_extents(extents):
    sizes = defaultdict(list)
    for extent in extents:
        sizes[extent.holders].append(extent.stored_bytes)
    return [HolderGroup(holders, len(each), sum(each)) for holders, each in sizes.items()]


@pytest.mark.parametrize("seed", range(10))
def test_plans_converge_within_allowances_and_failure_domains(seed):
    generator = random.Random(seed)
    old_count = generator.choice([4, 8, 16])
    nodes = {
        node: NodeCapacity(f"rack-{node // 2}", generator.choice([900, 1000]), 2_000_000)
        for node in range(old_count + generator.randint(1, 4))
    }

    def generate_extent():
        racks = generator.sample(range(old_count // 2), 2)
        holders = tuple(2 * rack + generator.randrange(2) for rack in racks)
        return Extent("", 1, 1, generator.choice([100, 30_000, 60_000]), holders)

    shards = {Shard(node): [generate_extent() for _ in range(200)] for node in range(old_count)}
    moved_bytes = 0
    for _ in range(30):
        groups = {shard: group_extents(extents) for shard, extents in shards.items()}
        if not (plan := plan_moves(groups, groups, nodes)):
            break
        planned_bytes = Counter()
        for shard, moves in plan.items():
            for move in moves:
                planned_bytes[move.target] += move.byte_count
            for index, move in assign_moves(shards[shard], moves).items():
                holders = tuple(move.target if n == move.source else n for n in move.holders)
                assert len({nodes[node].failure_domain for node in holders}) == 2
                shards[shard][index] = replace(shards[shard][index], holders=holders)
                moved_bytes += shards[shard][index].stored_bytes
        assert max(planned_bytes.values()) <= 2_000_000

    assert not plan
    shares, excess = measure_deviations((g for each in groups.values() for g in each), nodes)
    assert max(abs(excess[node]) / shares[node] for node in nodes) < 0.05
    assert moved_bytes < 1.5 * sum(shares[node] for node in nodes if node >= old_count)
