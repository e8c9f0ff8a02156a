"""Rebuilding a lost catalog from a checkpoint and commit logs."""

import random

import pytest

from shardwire.arrays.records import ArrayPointer
from shardwire.catalog import Entry, encode_record
from shardwire.catalog.backend import ReadResult
from shardwire.catalog.checkpoint import (
    load_checkpoint,
    load_coverage,
    publish_checkpoint,
    save_checkpoint,
)
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.restore import (
    fence_catalog,
    load_stored_copy,
    replay_proposals,
    restore_catalog,
)
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError
from shardwire.maintenance.epoch_records import (
    build_record,
    encode_epoch_record,
    load_epoch_records,
)
from shardwire.management.recovery.reconciliation import get_record_meaning


async def replay_logs(catalogs):
    logs = [await catalog.commit_log.load_contents() for catalog in catalogs]
    proposals = [proposal for log in logs for proposal in log.proposals]
    return replay_proposals(await load_checkpoint(catalogs[0]), proposals)


async def load_values(catalog):
    return {entry.key: entry.value for entry in await catalog.list_prefix("key")}


async def test_restored_catalog_equals_the_lost_one(harness):
    generator = random.Random(1)
    catalogs = [await harness.open(node) for node in range(3)]
    expected = {}
    for _ in range(2):
        for _ in range(100):
            catalog = generator.choice(catalogs)
            deleted, *keys = (f"key/{index}" for index in generator.sample(range(200), 4))
            puts = {key: generator.randbytes(8) for key in keys}
            if await catalog.transact({keys[0]: 0}, puts, [deleted]):
                expected |= puts
                expected.pop(deleted, None)
            if generator.random() < 0.05:
                await publish_checkpoint(catalog, (await save_checkpoint(catalogs[0])).revision)
            if generator.random() < 0.3:
                await catalog.commit_log.truncate(*await load_coverage(catalog))
        await harness.erase()

        replay = await replay_logs(catalogs)
        await restore_catalog(catalogs[0].backend, catalogs[0].identity, replay.values)

        assert replay.uncertain_keys == set()
        assert [await load_values(catalog) for catalog in catalogs] == [expected] * 3


async def test_revisions_keep_increasing_across_a_recovery(harness, catalog):
    revisions = [await catalog.transact({}, {"key": b""}) for _ in range(10)]
    await harness.erase()
    await restore_catalog(catalog.backend, catalog.identity, {"key": b"restored"})

    for revision in revisions:
        assert await catalog.transact({"key": revision}, {"key": b"stale"}) is None
    (entry,) = await catalog.list_prefix("key", min_revision=revisions[-1] + 1)
    assert await catalog.transact({"key": entry.revision}, {"key": b""}) > entry.revision


async def test_node_that_initialized_the_empty_catalog_adopts_the_restored_one(harness, catalog):
    await harness.erase()
    new_node = await harness.open(node=1)
    await new_node.transact({}, {"key/foreign": b""})

    await restore_catalog(catalog.backend, catalog.identity, {"key": b"restored"})

    assert await load_values(new_node) == {"key": b"restored"}
    assert new_node.cluster_uuid == catalog.cluster_uuid


async def test_interrupted_restore_is_invisible_and_repeatable(harness, catalog, monkeypatch):
    values = {f"key/{index:03}": b"" for index in range(300)}
    await harness.erase()
    backend = harness.create_backend()
    commit = backend.commit

    async def fail_last_batch(transaction):
        if "key/299" in transaction.puts:
            raise OutcomeUnknownError("injected")
        return await commit(transaction)

    monkeypatch.setattr(backend, "commit", fail_last_batch)
    with pytest.raises(OutcomeUnknownError):
        await restore_catalog(backend, catalog.identity, values)
    with pytest.raises(CatalogUnavailableError):
        await load_values(catalog)

    await restore_catalog(catalog.backend, catalog.identity, values)
    assert await load_values(catalog) == values


async def test_catalog_restored_from_an_old_backup_is_refused(harness, catalog, monkeypatch):
    revision = await catalog.transact({}, {"key": b""})
    await catalog.save_state()
    restarted = await harness.open()
    unaware = await harness.open(node=1)
    await unaware.get("key")

    async def read_old_backup(ranges):
        return ReadResult(revision - 1, (await catalog.backend.read(ranges)).ranges)

    monkeypatch.setattr(restarted.backend, "read", read_old_backup)
    with pytest.raises(CatalogUnavailableError, match=f"at revision {revision} or later"):
        await restarted.transact({}, {"key": b""})

    # Otherwise its writes would raise the revision until no node could detect the rollback.
    with pytest.raises(CatalogUnavailableError, match="shardwire recover"):
        await unaware.transact({}, {"key": b""})


async def test_log_is_truncated_only_up_to_the_published_checkpoint(catalog):
    async def count_proposals_after_truncation():
        for _ in range(2):
            await catalog.commit_log.truncate(*await load_coverage(catalog))
        return len((await catalog.commit_log.load_contents()).proposals)

    await catalog.transact({}, {"key": b""})
    assert await count_proposals_after_truncation() == 1
    await publish_checkpoint(catalog, (await save_checkpoint(catalog)).revision)
    assert await count_proposals_after_truncation() == 0


async def test_crash_while_logging_an_outcome_leaves_the_key_uncertain(catalog):
    await catalog.transact({}, {"key": b"old"})
    await catalog.transact({}, {"key": b"new"})
    (segment,) = await catalog.commit_log.list_segments()
    segment.write_bytes(segment.read_bytes()[:-1])

    replay = await replay_logs([catalog])

    assert (replay.values, replay.uncertain_keys) == ({"key": b"old"}, {"key"})


def test_replay_does_not_restore_a_key_deleted_before_the_checkpoint():
    checkpoint = CatalogCheckpoint(5, (Entry("kept", b"newer", 7),))
    proposals = [Proposal("a", 1, {"dropped": b""}, [], 2), Proposal("b", 5, {"kept": b""}, [], 6)]

    assert replay_proposals(checkpoint, proposals).values == {"kept": b"newer"}


@pytest.mark.parametrize(("version_id", "expected_keys"), [("a+1", set()), ("b", {"arrays/t"})])
def test_compaction_with_an_unknown_outcome_leaves_its_array_certain(version_id, expected_keys):
    checkpoint = CatalogCheckpoint(5, (Entry("arrays/t", encode_record(ArrayPointer("a")), 4),))
    proposal = Proposal("p", 5, {"arrays/t": encode_record(ArrayPointer(version_id))}, [], None)

    replay = replay_proposals(checkpoint, [proposal], get_record_meaning)
    assert replay.uncertain_keys == expected_keys


async def test_stored_copy_outlasts_an_interrupted_restore(harness, catalog, monkeypatch):
    values = {f"key/{index:03}": b"stored" for index in range(300)}
    for start in range(0, 300, 100):
        await catalog.transact({}, dict(list(values.items())[start : start + 100]))
    identity, backend = catalog.identity, harness.create_backend()
    await fence_catalog(backend, identity)
    with pytest.raises(CatalogUnavailableError):
        await catalog.transact({}, {"key/late": b""})
    copy, commit = await load_stored_copy(backend, identity), backend.commit

    async def fail_last_batch(transaction):
        if "key/299" in transaction.puts:
            raise OutcomeUnknownError("injected")
        return await commit(transaction)

    monkeypatch.setattr(backend, "commit", fail_last_batch)
    with pytest.raises(OutcomeUnknownError):
        await restore_catalog(backend, identity, values, copy.revision)

    repeated_copy = await load_stored_copy(backend, identity)
    assert repeated_copy.revision == copy.revision
    assert {entry.key: entry.value for entry in repeated_copy.entries} == values


async def test_stored_copy_is_read_over_a_link_that_fits_few_values(catalog, monkeypatch):
    """Small values have let the pages grow by the time that the large ones follow."""
    values = {f"key/{index:03}": bytes(100_000 if index >= 100 else 1) for index in range(130)}
    for key, value in values.items():
        await catalog.transact({}, {key: value})
    read = catalog.backend.read

    async def read_small_pages(ranges):
        result = await read(ranges)
        if sum(len(entry.value) for page in result.ranges for entry in page) > 500_000:
            raise CatalogUnavailableError("no response")
        return result

    monkeypatch.setattr(catalog.backend, "read", read_small_pages)
    copy = await load_stored_copy(catalog.backend, catalog.identity)

    assert {entry.key: entry.value for entry in copy.entries} == values


async def test_record_of_many_long_names_fits_in_a_request(catalog):
    keys = [f"arrays/{index:04}" + "\U00020000" * 251 for index in range(2000)]
    commits = [Proposal(key, 0, {key: b""}, [], index + 1) for index, key in enumerate(keys)]
    identity, replay = catalog.identity, replay_proposals(CatalogCheckpoint(), commits)
    record = build_record(identity, identity, replay, 0, None, {})

    await restore_catalog(catalog.backend, identity, encode_epoch_record(identity.epoch, record))

    assert await load_epoch_records(catalog, node=0) == [record]
    assert not record.lacks_change(0, keys[-1], len(keys))
    assert record.lacks_change(0, keys[0], 1)
