"""Version records that share their schema and unchanged shards."""

import os
import random

import pytest
from msgspec.structs import replace

from shardwire.arrays import layout, records, version_records
from shardwire.arrays.pins import acquire_pin, release_pin
from shardwire.catalog import decode_record, encode_record
from shardwire.catalog.restore import Replay
from shardwire.errors import CorruptDataError
from shardwire.management.recovery.reconciliation import reconcile_arrays
from shardwire.model.metadata import Shard, Version, generate_id
from tests.catalog.test_record_races import ManualExpiry, run_before_next_commit

SCHEMA = os.urandom(200_000)


def build_shard():
    return Shard(1, 10**9, 10**12, 10**11, generate_id(), (1, 2), tuple(range(17)), 2)


def build_version(shards):
    return Version(array="events", id=generate_id(), schema=SCHEMA, replicas=2, shards=(*shards,))


async def publish_version(catalog, version):
    transaction = records.build_publish(await records.load_array(catalog, "events"), version)
    assert await catalog.commit(transaction)
    return transaction.puts


async def load_without_cache(catalog, version):
    version_records._parts.clear()
    return (await records.load_version(catalog, "events", version.id))[0]


async def count_parts(catalog):
    return len(await catalog.list_prefix(version_records.PART_PREFIX, keys_only=True))


async def test_append_size_is_independent_of_schema_and_shard_count(catalog):
    shards = [build_shard() for _ in range(4000)]
    await publish_version(catalog, build_version(shards))
    for _ in range(3):
        version = build_version([*shards[:-1], build_shard()])
        assert sum(map(len, (await publish_version(catalog, version)).values())) < 500
    assert await load_without_cache(catalog, version) == version


async def test_longest_shard_list_of_1000_nodes_fits_in_one_transaction(catalog):
    generator, bounds = random.Random(0), tuple((i, -(2**62), 2**62) for i in range(32))

    def build_merged_shard():
        holders = tuple(sorted(generator.sample(range(1000), 900)))
        return replace(build_shard(), extent_holders=holders, bounds=bounds)

    shards = [build_merged_shard() for _ in range(layout.get_max_shard_count(1000))]
    await publish_version(catalog, build_version(shards))
    version = build_version([build_merged_shard(), *shards[1:]])

    assert sum(map(len, (await publish_version(catalog, version)).values())) < 1500
    assert await load_without_cache(catalog, version) == version


async def test_versions_load_exactly_after_random_edits(catalog):
    generator, shards, versions = random.Random(0), [Shard(0), build_shard(), Shard(0)], []
    for _ in range(40):
        start = generator.randrange(len(shards) + 1)
        added = [generator.choice([build_shard(), Shard(0)]) for _ in range(generator.randrange(4))]
        shards[start : start + generator.randrange(2)] = added
        versions.append(build_version(shards))
        await publish_version(catalog, versions[-1])

    assert [await load_without_cache(catalog, version) for version in versions] == versions


async def test_whole_record_of_an_earlier_release_loads_and_gets_a_successor(catalog):
    old, new = build_version([build_shard()]), build_version([build_shard()])
    pointer = encode_record(records.ArrayPointer(old.id))
    key = records.get_version_key("events", old.id)
    await catalog.transact({}, {"arrays/events": pointer, key: encode_record(old)})

    assert (await records.load_array(catalog, "events")).version == old
    puts = await publish_version(catalog, new)
    assert await load_without_cache(catalog, new) == new
    # An earlier release must not mistake the differences for all shards.
    with pytest.raises(CorruptDataError):
        decode_record(puts[records.get_version_key("events", new.id)], Version)


async def test_parts_exist_while_a_version_refers_to_them(catalog):
    expiry, first = ManualExpiry(catalog), build_version([build_shard()])
    await publish_version(catalog, first)
    await acquire_pin(catalog, "pin", "events", ttl=None, holder="lab")
    await catalog.commit(records.build_drop(await records.load_array(catalog, "events")))
    await expiry.advance_time(60)
    assert await load_without_cache(catalog, first) == first

    await release_pin(catalog, "pin")
    await expiry.advance_time(60)
    assert await count_parts(catalog) == 0


async def test_part_that_is_reused_during_its_deletion_survives(harness, catalog):
    expiry, first = ManualExpiry(await harness.open(node=1)), build_version([build_shard()])
    await publish_version(catalog, first)
    await catalog.transact({}, {}, ["arrays/events", records.get_version_key("events", first.id)])
    second = replace(first, id=generate_id())
    run_before_next_commit(expiry.catalog, lambda: publish_version(catalog, second))

    await expiry.advance_time(60)

    assert await load_without_cache(catalog, second) == second


async def test_recovery_needs_only_the_log_of_the_last_commit_node(catalog):
    shards = [build_shard() for _ in range(100)]
    await publish_version(catalog, build_version(shards))
    records._proposed_ids.clear()  # Another node commits from here on.
    first = await publish_version(catalog, build_version(shards[1:]))
    second = await publish_version(catalog, build_version(shards[2:]))

    assert reconcile_arrays(Replay(first | second, set()), [0])[1].arrays == ["events"]
    report = reconcile_arrays(Replay(second, set()), [])[1]
    assert (report.arrays, report.unverified_arrays) == ([], ["events"])
