"""Faults where repair meets rebalancing, pins, full nodes and failure domains."""

import asyncio
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import shardwire
from shardwire.arrays import records
from shardwire.arrays.messages import DESCRIBE_ARRAY, ArrayRequest
from shardwire.catalog import Catalog
from shardwire.catalog.factory import create_backend
from shardwire.cluster.placement import MemoryLoads
from shardwire.maintenance.messages import Copy, DeficitRequest
from shardwire.maintenance.rebasing import rebase_manifest
from shardwire.maintenance.repair_planning import MAX_EXCESS_UTILIZATION, TargetChooser
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, Shard
from tests.arrays.test_placement import build_member
from tests.polling import wait_until

MIB = 1 << 20


def generate_table(row_count, start_id=0):
    """Return rows that store about 18 bytes each."""
    x, y = np.random.default_rng(start_id).integers(0, 2**62, (2, row_count))
    ids = np.arange(start_id, start_id + row_count)
    return pa.table({"id": ids, "x": x, "y": y, "flag": np.zeros(row_count, np.int8)})


def list_used_bytes(client):
    return np.array([node.used_bytes for node in client.get_status().nodes if node.is_alive])


def wait_for_repair(client):
    wait_until(lambda: client.get_status().under_replicated_bytes == 0)


def restart_empty(platform, cluster, indices):
    for index in indices:
        platform.get_node(cluster, index).kill(wipe=True)
    for index in indices:
        platform.get_node(cluster, index).start()


def list_shards(client, name):
    return client._session.control.call(DESCRIBE_ARRAY, ArrayRequest(name)).shards


def assert_manifests_outlive_two_nodes(client, name):
    for shard in list_shards(client, name):
        holders = set(shard.manifest_holders)
        assert len(holders) >= 3 or holders >= set(shard.extent_holders), shard


def test_manifests_of_written_appended_pulled_and_restored_arrays_outlive_two_nodes(mother, lab):
    table = generate_table(2_000_000)
    mother.write("written", table)
    mother.write("appended", table[:10])
    for start in range(10, 1_000_000, 100_000):
        mother.write("appended", table.slice(start, 100_000), mode="append")
    # A part needs several stripes to have more than two holders.
    lab.write("source", generate_table(5_000_000))
    mother.pull("lab", "source", name="pulled").wait(replicated=True)
    mother.create_backup("written")
    assert_manifests_outlive_two_nodes(mother, "written")
    mother.restore_backup("written", replace=True)
    wait_for_repair(mother)

    for name in ("written", "appended", "pulled"):
        assert_manifests_outlive_two_nodes(mother, name)
        assert max(len(shard.extent_holders) for shard in list_shards(mother, name)) > 2


def test_repair_adds_the_manifest_copies_that_an_earlier_release_did_not_make(cluster, tmp_path):
    client, table = cluster.client, generate_table(2_000_000)
    client.write("events", table)

    async def keep_two_copies():
        backend = create_backend(cluster.get_node(0).config.catalog, "mother")
        catalog = await Catalog.open(backend, tmp_path)
        state = await records.load_array(catalog, "events")
        shards = tuple(
            replace(shard, manifest_holders=(0, 1)) for shard in state.version.shards[:1]
        )
        version = replace(state.version, shards=shards + state.version.shards[1:])
        assert state.version.shards[0].manifest_holders == (0, 1, 2)
        assert await catalog.commit(records.build_relocate(version, state.version_revision))
        await catalog.close()

    asyncio.run(keep_two_copies())
    wait_for_repair(client)

    assert_manifests_outlive_two_nodes(client, "events")
    shard = client.describe("events").shards[0]
    restart_empty(cluster.platform, "mother", [0, 1])
    client.get_status()
    lost_ranges = client.describe("events").lost_ranges
    assert sum(len(rows) for rows in lost_ranges if rows.start < shard.stop) < 0.7 * shard.stop


def test_loss_of_two_nodes_after_rebalancing_loses_only_their_common_extents():
    table = generate_table(4_000_000)
    with shardwire.LocalPlatform({"mother": 5}) as platform:
        client = platform.connect("mother")
        client.write("events", table)
        max_total_bytes = 1.02 * list_used_bytes(client).sum()
        platform.add_node("mother")

        def is_balanced():
            sizes = list_used_bytes(client)
            return sizes.min() > 0.7 * sizes.max() and sizes.sum() < max_total_bytes

        wait_until(is_balanced)
        assert all(s.manifest_holders[0] == s.node for s in list_shards(client, "events"))
        assert_manifests_outlive_two_nodes(client, "events")

        restart_empty(platform, "mother", [0, 5])
        client.get_status()
        lost_ranges = client.describe("events").lost_ranges
        assert client.delete_lost_rows("events") == sum(map(len, lost_ranges)) < len(table) / 5
        is_kept = np.ones(len(table), np.bool_)
        for rows in lost_ranges:
            is_kept[rows.start : rows.stop] = False
        assert client.read("events").read_all().equals(table.filter(is_kept))


@pytest.mark.parametrize("fault", ["restart_empty", "drain"])
def test_versions_still_share_their_blocks_after_repair(fault):
    table = generate_table(2_000_000)
    with shardwire.LocalPlatform({"mother": 4}) as platform:
        client = platform.connect("mother")
        client.write("events", table)
        with client.pin_version("events") as first:
            client.update("events", {"flag": "1"})
            with client.pin_version("events") as second:
                client.update("events", {"x": "0"})
                max_total_bytes = 1.02 * list_used_bytes(client).sum()

                if fault == "drain":
                    client.drain_node(1)
                    platform.get_node("mother", 1).kill(wipe=True)
                else:
                    restart_empty(platform, "mother", [1])
                wait_for_repair(client)

                assert list_used_bytes(client).sum() < max_total_bytes
                # The new copies are then the only ones of some rows.
                platform.get_node("mother", 2).kill(wipe=True)
                assert client.read("events", version=first.version).read_all().equals(table)
                table = table.set_column(3, "flag", [np.ones(len(table), np.int8)])
                assert client.read("events", version=second.version).read_all().equals(table)
                table = table.set_column(1, "x", [np.zeros(len(table), np.int64)])
                assert client.read("events").read_all().equals(table)


def test_repair_of_several_arrays_fills_no_node_far_beyond_the_mean():
    with shardwire.LocalPlatform({"mother": 6}, node_memory_bytes=48 * MIB) as platform:
        client, table = platform.connect("mother"), generate_table(1_000_000)
        for index in range(4):
            client.write(f"even_{index}", table)
        client.write_shards("uneven", [table[:0], table[:600_000]] + [table[:0]] * 4, replicas=1)
        initial_bytes = list_used_bytes(client)

        client.drain_node(4)

        # The writes alone can leave node 1 over 10 points above the final mean.
        used_bytes, initial_bytes = (
            np.delete(each, 4) for each in (list_used_bytes(client), initial_bytes)
        )
        has_new_extents = used_bytes > initial_bytes + MIB // 4
        assert has_new_extents.sum() >= 3
        assert used_bytes[has_new_extents].max() < used_bytes.mean() + 0.1 * 48 * MIB


def test_rebased_manifest_has_the_new_holders_of_exactly_the_unchanged_extents():
    extents = [Extent(str(index), 1, 8, 8, (0, 1 + index % 3)) for index in range(1000)]
    old = build_manifest(extents)

    def relocate_extent(extent):
        return replace(extent, holders=(9, *extent.holders[1:]))

    new = old.replace_extents({i: [relocate_extent(extents[i])] for i in range(900)})
    written = {5: [Extent("updated", 1, 8, 8, (2, 3))], 6: [replace(extents[6], holders=(0, 7))]}
    current = build_manifest(old.replace_extents(written | {7: []}), written[5])

    rebased = rebase_manifest(current, old, new)

    assert list(rebased) == [*new[:5], *written[5], *written[6], *new[8:], *written[5]]
    assert rebase_manifest(rebased, old, new) is rebased


def test_drain_ends_while_a_writer_keeps_replacing_the_shard():
    table = generate_table(3_000_000)
    with shardwire.LocalPlatform({"mother": 4}) as platform, ThreadPoolExecutor(1) as pool:
        client, stop_event = platform.connect("mother"), threading.Event()
        client.write_shards("events", [table[:0], table, table[:0], table[:0]])

        def update_row():
            count = 0
            while not stop_event.wait(0.05):
                count += client.update("events", {"y": "y + 1"}, where="id = 0")
            return count

        updates = pool.submit(update_row)
        try:
            client.drain_node(2, timeout=60)
        finally:
            stop_event.set()
        values = table["y"].to_numpy().copy()
        values[0] += updates.result()
        for index in (1, 2):
            platform.get_node("mother", index).kill(wipe=True)
        assert client.read("events").read_all().equals(table.set_column(2, "y", [values]))


def test_targets_follow_free_memory_failure_domains_and_shared_blocks():
    members = [build_member(node, node // 4, is_alive=node != 0) for node in range(64)]
    loads, extent_bytes = MemoryLoads(MAX_EXCESS_UTILIZATION), 3 * MIB
    for node in range(1, 64):
        loads.set_load(node, (900 if node < 8 else 790) * extent_bytes, 1000 * extent_bytes)
    chooser, request = TargetChooser(members, loads), DeficitRequest(Shard(0), 2, frozenset([0]))
    pinned = [Copy(f"old-{i}", extent_bytes, (0, 8 + i % 16)) for i in range(790)]
    current = [replace(copy, object_id=f"new-{i}") for i, copy in enumerate(pinned)]
    shared_bytes = {f"new-{i}": {f"old-{i}": extent_bytes - 100} for i in range(790)}
    targets = {}

    added_bytes = chooser.assign_targets(request, pinned + current[::-1], shared_bytes, targets)

    assert added_bytes.total() == 790 * (extent_bytes + 100)
    assert all(targets[f"new-{i}"] == targets[f"old-{i}"] for i in range(790))
    assert all(targets[c.object_id][0] // 4 != c.sources[1] // 4 for c in pinned)
    counts = Counter(targets[copy.object_id][0] for copy in pinned)
    assert min(counts) == 8
    assert max(counts.values()) <= 1.3 * 790 / 56


@pytest.mark.parametrize(("is_alive", "expected_count"), [(True, 20), (False, 30)])
def test_copies_of_a_node_without_etcd_leave_memory_to_writers(is_alive, expected_count):
    marked = replace(build_member(2, is_alive=is_alive), lacks_catalog=True)
    loads, targets = MemoryLoads(MAX_EXCESS_UTILIZATION), {}
    for node in (0, 1):
        loads.set_load(node, 64 * MIB, 100 * MIB)
    chooser = TargetChooser([build_member(0), build_member(1), marked], loads)
    copies = [Copy(str(index), MIB, (0, 2)) for index in range(30)]

    chooser.assign_targets(DeficitRequest(Shard(0), 2, frozenset([2])), copies, {}, targets)

    assert list(targets.values()) == [(1,)] * expected_count


def test_current_version_is_readable_by_id_after_compaction_and_drain():
    table = generate_table(300_000)
    with shardwire.LocalPlatform({"mother": 5, "lab": 1}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.plan_pull("mother", "events")
        mother.limit_destination("lab", max_transfers=0)
        mother.delete("events", where="id = 0")
        # The queued pull pins the record that compaction replaces, and collection then prunes.
        lab.pull("mother", "events", columns=["id"])
        version = mother.describe("events").version
        wait_until(lambda: all(shard.is_clean for shard in list_shards(mother, "events")))
        time.sleep(4)

        for node in (3, 2):
            mother.drain_node(node)
            assert mother.read("events", version=version).read_all().equals(table[1:])


def test_keys_for_refresh_survive_the_loss_of_one_failure_domain_at_a_time():
    with shardwire.LocalPlatform({"mother": 1, "lab": 4}) as platform:
        for node in platform.list_nodes("lab"):
            node.kill()
            node.config = replace(node.config, failure_domain=f"rack-{node.config.node // 2}")
            node.start()
        lab, names = platform.connect("lab"), [f"slice_{index}" for index in range(9)]
        lab.get_status()
        platform.connect("mother").write("events", generate_table(9000))
        for index, name in enumerate(names):
            keys = {"id": np.arange(index, 9000, 9)}
            lab.pull("mother", "events", name=name, keys=keys).wait(replicated=True)

        for indices in ([0, 1], [2, 3], [0, 1]):
            restart_empty(platform, "lab", indices)
            wait_for_repair(lab)
            time.sleep(1)

        assert [lab.refresh(name).wait().row_count for name in names] == [1000] * 9
