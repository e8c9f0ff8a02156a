"""A cache of some index groups equals the catalog at one revision, whatever runs beside it."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.index_maintenance import StampExpiry, build_index, delete_entries
from shardwire.arrays.version_records import decode_version
from shardwire.catalog import Transaction
from shardwire.catalog.backend import ABSENT, build_prefix_range
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.etcd import EtcdBackend
from shardwire.catalog.version_index import (
    DEFICIENT,
    INDEX_EPOCH_KEY,
    INDEX_PREFIX,
    STAMP_PREFIX,
    VERSION_PREFIX,
    WIDE,
    count_writes,
    get_array_name,
    get_entry_key,
)
from shardwire.cluster.members import Member
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.maintenance.snapshot import SnapshotReader
from shardwire.model.metadata import NodeAddress, Shard, Version, generate_id

NODE = 0


def build_shard(*holders):
    return Shard(holders[0], 1, 1, 1, generate_id(), holders, holders, len(holders))


def build_version(array, *shards):
    return Version(array=array, id=generate_id(), schema=b"", replicas=1, shards=shards)


def build_membership(domains="abcd"):
    async def refresh():
        pass

    members = [Member(NodeAddress("lab", i, "", 1, 2), name) for i, name in enumerate(domains)]
    return SimpleNamespace(refresh=refresh, revision=ABSENT, list_members=lambda: members)


async def publish_version(catalog, array, *shards):
    state, version = await records.load_array(catalog, array), build_version(array, *shards)
    assert await catalog.commit(records.build_publish(state, version))
    return version


async def publish_arrays(catalog, prefix, array_count, node):
    for start in range(0, array_count, 25):
        transaction = Transaction()
        for index in range(start, min(start + 25, array_count)):
            version = build_version(f"{prefix}{index}", build_shard(node))
            transaction |= records.build_publish(records.ArrayState(version.array), version)
        assert await catalog.commit(transaction)


def list_arrays(snapshot):
    return sorted({record.version.array for record in snapshot.records.values()})


def record_reads(catalog):
    responses, read = [], catalog.read

    async def read_and_record(ranges):
        responses.append(await read(ranges))
        return responses[-1]

    catalog.read = read_and_record
    return responses


def list_read_keys(responses, prefix):
    ranges = (entries for response in responses for entries in response.ranges)
    return [entry.key for entries in ranges for entry in entries if entry.key.startswith(prefix)]


def needs_entry(group, record):
    return group == WIDE or group in record.holders


@pytest.fixture
def reader(harness, catalog):
    harness.run(build_index(catalog, build_membership()))
    return SnapshotReader(catalog, [NODE, WIDE])


async def test_node_reads_only_the_records_of_its_own_arrays(catalog, reader):
    await publish_arrays(catalog, "other", 200, node=1)
    await publish_version(catalog, "own", build_shard(1, NODE))
    await publish_version(catalog, "wide", build_shard(*range(1, 40)))
    responses = record_reads(catalog)

    assert list_arrays(await reader.read_snapshot()) == ["own", "wide"]
    assert len(list_read_keys(responses, VERSION_PREFIX)) == 2


async def test_polls_dismiss_a_change_to_another_nodes_array(harness, catalog, reader):
    writer = await harness.open(node=1)
    await reader.read_snapshot()
    responses = record_reads(catalog)

    for _ in range(3):
        await publish_version(writer, "other", build_shard(1))
        await reader.poll_changes()
        assert not reader.versions.has_changes()
    assert (len(responses), list_read_keys(responses, VERSION_PREFIX)) == (3, [])

    await publish_version(writer, "other", build_shard(NODE))
    for _ in range(3):
        await reader.poll_changes()
    assert reader.versions.has_changes()
    assert list_arrays(await reader.read_snapshot()) == ["other"]


async def test_reader_that_missed_expired_stamps_lists_its_arrays_again(catalog, reader):
    await publish_version(catalog, "dropped", build_shard(NODE))
    await reader.read_snapshot()
    await catalog.commit(records.build_drop(await records.load_array(catalog, "dropped")))
    await publish_version(catalog, "added", build_shard(NODE))
    await publish_arrays(catalog, "other", 100, node=1)
    expiry = StampExpiry(catalog)
    await expiry.expire_stamps()
    await expiry.expire_stamps()

    assert await catalog.list_prefix(STAMP_PREFIX) == []
    assert list_arrays(await reader.read_snapshot()) == ["added"]


@pytest.mark.parametrize("groups", [[NODE, WIDE], [NODE, WIDE, *range(2, 10)]])
async def test_snapshot_ends_although_many_arrays_change_before_each_read(harness, catalog, groups):
    await build_index(catalog, build_membership())
    reader, writer = SnapshotReader(catalog, groups), await harness.open(node=1)
    await reader.read_snapshot()
    await publish_version(writer, "own", build_shard(NODE))
    await publish_arrays(writer, "other", 50, node=1)
    busy_records = {e.key: e.value for e in await writer.list_prefix(VERSION_PREFIX + "other")}
    read, read_count = catalog.read, 0

    async def read_after_changes(ranges):
        nonlocal read_count
        read_count += 1
        assert read_count < 100
        await writer.transact({}, busy_records)
        return await read(ranges)

    catalog.read = read_after_changes

    assert list_arrays(await reader.read_snapshot()) == ["own"]


@pytest.mark.parametrize("is_compacted", [False, True], ids=["retained", "compacted"])
async def test_busy_arrays_make_no_listing_of_all_while_history_lasts(
    harness, catalog, reader, monkeypatch, is_compacted
):
    """RV1."""
    monkeypatch.setattr("shardwire.catalog.etcd_space._MIN_COMPACTION_BYTES", 0)
    writer = await harness.open(node=1)
    await publish_arrays(writer, "idle", 25, node=1)
    await reader.read_snapshot()
    await publish_arrays(writer, "busy", 100, node=NODE)
    busy_records = {e.key: e.value for e in await writer.list_prefix(VERSION_PREFIX + "busy")}
    stamps = {STAMP_PREFIX + get_array_name(key): b"" for key in busy_records}
    responses = record_reads(catalog)
    read = catalog.read

    async def read_after_changes(ranges):
        await writer.transact({}, stamps)
        if is_compacted:
            await writer.backend.reclaim_space()
        return await read(ranges)

    catalog.read = read_after_changes

    assert (await reader.read_snapshot()).records.keys() == busy_records.keys()
    has_history = isinstance(catalog.backend, EtcdBackend) and not is_compacted
    assert len(list_read_keys(responses, VERSION_PREFIX + "idle")) == (0 if has_history else 25)


async def test_drop_is_a_change_for_the_holders(catalog, reader):
    await publish_version(catalog, "events", build_shard(NODE))
    await reader.read_snapshot()

    await catalog.commit(records.build_drop(await records.load_array(catalog, "events")))
    await reader.poll_changes()

    assert reader.versions.has_changes()


async def test_records_without_entries_are_found_before_and_after_indexing(catalog):
    version = build_version("old", build_shard(NODE))
    puts = records.build_publish(records.ArrayState("old"), version).puts
    await catalog.backend.commit(Transaction(puts={k: v for k, v in puts.items() if k[0] != "."}))
    assert list_arrays(await SnapshotReader(catalog, [NODE]).read_snapshot()) == ["old"]

    await build_index(catalog, build_membership())

    assert list_arrays(await SnapshotReader(catalog, [NODE]).read_snapshot()) == ["old"]
    assert list_arrays(await SnapshotReader(catalog, [1]).read_snapshot()) == []


async def test_index_of_another_epoch_is_not_used(catalog, reader):
    await publish_version(catalog, "events", build_shard(NODE))
    await catalog.transact({}, {INDEX_EPOCH_KEY: b"earlier"}, [get_entry_key(NODE, "events")])

    assert list_arrays(await reader.read_snapshot()) == ["events"]


async def test_index_stays_incomplete_if_a_node_registers_during_indexing(catalog):
    await catalog.transact({}, {CHANGE_KEY: b""})

    await build_index(catalog, build_membership())

    assert await catalog.get(INDEX_EPOCH_KEY) is None


async def test_indexing_finds_shared_domains_and_unknown_holders(catalog):
    for name, holders in {"distinct": (0, 2), "shared": (0, 1), "unknown": (0, 9)}.items():
        version = replace(build_version(name, build_shard(*holders)), replicas=2)
        await catalog.commit(records.build_publish(records.ArrayState(name), version))

    await build_index(catalog, build_membership("aabc"))

    snapshot = await SnapshotReader(catalog, [DEFICIENT]).read_snapshot()
    assert list_arrays(snapshot) == ["shared", "unknown"]


async def test_entry_that_a_writer_renews_after_the_snapshot_is_not_deleted(catalog, reader):
    version = await publish_version(catalog, "events", build_shard(NODE))
    state = await records.load_array(catalog, "events")
    moved = replace(version, shards=(build_shard(1),))
    await catalog.commit(records.build_relocate(moved, state.version_revision))
    snapshot = await reader.read_snapshot()
    keys = reader.versions.list_unused_entries([NODE], needs_entry)
    assert keys == [get_entry_key(NODE, "events")]

    await publish_version(catalog, "events", build_shard(NODE))
    await delete_entries(catalog, keys, snapshot.revision)

    assert list_arrays(await SnapshotReader(catalog, [NODE]).read_snapshot()) == ["events"]


async def test_entry_lasts_until_the_last_retired_version_is_deleted(catalog, reader):
    version = await publish_version(catalog, "events", build_shard(NODE))
    await catalog.commit(records.build_drop(await records.load_array(catalog, "events")))
    snapshot = await reader.read_snapshot()
    await reader.delete_unused_entries(needs_entry, [NODE], snapshot.revision)
    assert await catalog.get(get_entry_key(NODE, "events"))

    keys = [key("events", version.id) for key in (records.get_version_key, records.get_retired_key)]
    await catalog.transact({}, {}, keys)
    snapshot = await reader.read_snapshot()
    await reader.delete_unused_entries(needs_entry, [NODE], snapshot.revision)

    assert await catalog.list_prefix(INDEX_PREFIX) == []


@pytest.mark.parametrize("is_reset", [False, True])
async def test_reader_that_deletes_no_entries_forgets_a_deleted_array(catalog, reader, is_reset):
    version = await publish_version(catalog, "events", build_shard(NODE))
    await reader.read_snapshot()

    keys = [records.get_version_key("events", version.id), get_entry_key(NODE, "events")]
    puts = {INDEX_EPOCH_KEY: catalog.identity.epoch.encode()} if is_reset else {}
    await catalog.transact({}, puts, keys)
    await reader.read_snapshot()

    assert reader.versions.list_unused_entries([NODE], needs_entry) == []


def test_full_transaction_gets_one_entry_for_all_nodes():
    version = build_version("events", build_shard(*range(30)))
    transaction = records.build_publish(records.ArrayState("events"), version)
    assert records.limit_index_entries(transaction) == transaction

    transaction |= Transaction(puts={f"receipts/{index}": b"" for index in range(100)})
    limited = records.limit_index_entries(transaction)

    assert count_writes(limited) <= MAX_OPERATION_COUNT
    assert [key for key in limited.puts if key[0] == "."] == [get_entry_key(WIDE, "events")]


class RandomWriter:
    """Changes arrays as commands and maintenance do, and records each state of the catalog."""

    def __init__(self, catalog, seed):
        self._catalog, self._random = catalog, random.Random(seed)
        self._stamp_expiry = StampExpiry(catalog)
        self._cleaner = SnapshotReader(catalog, [NODE, WIDE])
        # The current versions that list NODE, by the revision from which they did.
        self.history = {0: {}}

    def get_expected(self, revision):
        return self.history[max(each for each in self.history if each <= revision)]

    async def make_change(self):
        catalog, choice = self._catalog, self._random.random()
        if choice < 0.08:
            return await self._stamp_expiry.expire_stamps()
        if choice < 0.2:
            revision = (await self._cleaner.read_snapshot()).revision
            return await self._cleaner.delete_unused_entries(needs_entry, [NODE, WIDE], revision)
        if choice < 0.35:
            markers = (await catalog.list_prefix(records.RETIRED_PREFIX))[:30]
            names = [marker.key.removeprefix(records.RETIRED_PREFIX) for marker in markers]
            keys = [marker.key for marker in markers] + [VERSION_PREFIX + name for name in names]
            return await catalog.commit(Transaction(deletes=keys))
        if choice < 0.37:
            await catalog.transact({}, {}, [INDEX_EPOCH_KEY])
            return await build_index(catalog, build_membership())
        revision = await catalog.commit(await self._build_array_change())
        ranges = map(build_prefix_range, (VERSION_PREFIX, records.RETIRED_PREFIX))
        entries, markers = (await catalog.read(list(ranges))).ranges
        retired_names = {marker.key.removeprefix(records.RETIRED_PREFIX) for marker in markers}
        versions = {
            entry.key: await decode_version(catalog, entry)
            for entry in entries
            if entry.key.removeprefix(VERSION_PREFIX) not in retired_names
        }
        self.history[revision] = select_held(versions)

    async def _build_array_change(self):
        generator = self._random
        state, other = [
            await records.load_array(self._catalog, f"array{index}")
            for index in generator.sample(range(6), 2)
        ]
        shard = build_shard(*generator.choice([(NODE, 1), (1, 2), (2,), range(40), range(1, 40)]))
        if (version := state.version) is None:
            return records.build_publish(state, build_version(state.name, shard))
        appended = build_version(state.name, *version.shards[-2:], shard)
        return generator.choice(
            [
                records.build_drop(state),
                records.build_publish(state, appended),
                records.build_relocate(replace(version, shards=(shard,)), state.version_revision),
                records.build_drop(state)
                | records.build_publish(other, build_version(other.name, *version.shards)),
            ]
        )


def select_held(versions):
    return {
        key: version
        for key, version in versions.items()
        if any(NODE in shard.extent_holders for shard in version.shards)
    }


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("attempt_count", [0, 3])
async def test_snapshot_is_exact_although_arrays_change_between_its_reads(
    harness, catalog, reader, monkeypatch, seed, attempt_count
):
    monkeypatch.setattr("shardwire.arrays.version_cache._MAX_BATCHED_ATTEMPT_COUNT", attempt_count)
    monkeypatch.setattr("shardwire.arrays.index_maintenance._MAX_RETAINED_STAMP_COUNT", 0)
    monkeypatch.setattr("shardwire.arrays.version_cache._MAX_RANGE_COUNT", 6)
    writer, generator = RandomWriter(await harness.open(node=1), seed), random.Random(seed)
    read = catalog.read

    async def read_after_changes(ranges):
        while generator.random() < 0.45:
            await writer.make_change()
        return await read(ranges)

    catalog.read = read_after_changes
    for _ in range(100):
        if generator.random() < 0.3:
            await reader.poll_changes()
        snapshot = await reader.read_snapshot()

        versions = {key: record.version for key, record in snapshot.records.items()}
        assert select_held(versions) == writer.get_expected(snapshot.revision)
    assert len(writer.history) > 50
