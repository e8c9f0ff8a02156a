"""A commit log claims to be complete only if it is."""

import asyncio
import errno
import struct
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest

from shardwire.catalog import Transaction, commit_log, encode_record
from shardwire.catalog.checkpoint import (
    load_coverage,
    publish_checkpoint,
    save_checkpoint,
)
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import CommitLog, Proposal
from shardwire.catalog.restore import replay_proposals
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError

with_sqlite = pytest.mark.parametrize("harness", ["sqlite"], indirect=True)
with_etcd = pytest.mark.parametrize("harness", ["etcd"], indirect=True)


@pytest.fixture
def log(harness, tmp_path):
    log = CommitLog(tmp_path / "log", tmp_path)
    harness.run(log.start(0))
    return log


async def load_after_restart(log):
    return await CommitLog(log.directory, log.directory.parent).load_contents()


async def append_keys(log, *keys):
    for key in keys:
        await log.append_proposal(Transaction(puts={key: b"value"}), 0)


def list_keys(contents):
    return [key for proposal in contents.proposals for key in proposal.puts]


async def test_truncated_log_starts_at_its_checkpoint(catalog):
    await catalog.commit_log.start(0)
    await catalog.transact({}, {"key": b""})
    revision = (await save_checkpoint(catalog)).revision
    await publish_checkpoint(catalog, revision)
    for _ in range(2):
        await catalog.commit_log.truncate(*await load_coverage(catalog), ["events"])

    contents = await catalog.commit_log.load_contents()

    assert (contents.start_revision, contents.truncation.array_names) == (revision, ("events",))


@with_sqlite
async def test_lost_record_is_remembered_without_the_disk(log, monkeypatch):
    def fail_on_read_only_disk(*arguments, **options):
        raise OSError(errno.EROFS, "Read-only file system")

    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", fail_on_read_only_disk)
        patch.setattr(Path, "unlink", fail_on_read_only_disk)
        await append_keys(log, "lost")

    assert (await load_after_restart(log)).start_revision is None
    # Revision 5 may precede the lost record's commit.
    await log.truncate(5, 0)
    assert (await log.load_contents()).start_revision is None
    await log.truncate(9, 0)
    assert (await load_after_restart(log)).start_revision == 9


@contextmanager
def block_disk(log):
    may_write = threading.Event()
    log._executor.submit(may_write.wait, 30)
    try:
        yield
    finally:
        may_write.set()


def list_backlog_files(log):
    return list(log.directory.parent.glob("*.backlog"))


@with_sqlite
async def test_hanging_disk_delays_no_commit_and_loses_no_record(log):
    with block_disk(log):
        await asyncio.wait_for(append_keys(log, "a", "b"), 20)
        assert log.get_stall_seconds() > 0

    contents = await log.load_contents()
    assert (contents.start_revision, list_keys(contents)) == (0, ["a", "b"])
    assert not list_backlog_files(log)


@with_sqlite
async def test_crash_while_the_disk_hangs_loses_no_record(log):
    """KA46: "a" is written, "b" and "c" wait for the disk at once, and "d" comes later."""
    await append_keys(log, "a")
    with block_disk(log):
        await asyncio.gather(append_keys(log, "b"), append_keys(log, "c"))
        proposal = await log.append_proposal(Transaction(puts={"d": b""}), 0)
        log.append_outcome(proposal.id, 7)
        await log.wait_for_outcomes()

        for _ in range(2):
            contents = await load_after_restart(log)
            assert (contents.start_revision, sorted(list_keys(contents))) == (0, list("abcd"))
            assert contents.own_commit_revision == 7
        assert not list_backlog_files(log)


@with_sqlite
@pytest.mark.parametrize("fault", ["full", "deleted", "damaged", "limit"])
async def test_crash_with_an_incomplete_backlog_file_is_a_gap(log, monkeypatch, fault):
    with block_disk(log):
        await append_keys(log, "a", "b")
        [path] = list_backlog_files(log)
        if fault == "full":
            monkeypatch.setattr(log, "_backlog_path", Path("/dev/full"))
        elif fault == "deleted":
            path.unlink()
        elif fault == "damaged":
            path.write_bytes(path.read_bytes().replace(b"value", b"other", 1))
        else:
            monkeypatch.setattr(commit_log, "_MAX_BACKLOG_BYTES", 1)
        await append_keys(log, "c")
        monkeypatch.undo()

        assert (await load_after_restart(log)).start_revision is None


@with_sqlite
async def test_any_damaged_byte_is_reported_and_costs_one_record(log):
    await append_keys(log, "a", "b", "c")
    (segment,) = await log.list_segments()
    content = segment.read_bytes()
    for index, byte in enumerate(content):
        segment.write_bytes(content[:index] + bytes([byte ^ 0x40]) + content[index + 1 :])

        contents = await log.load_contents()

        assert contents.start_revision is None, f"{index=}"
        assert len(contents.proposals) == 2 and set(list_keys(contents)) < {"a", "b", "c"}


@with_sqlite
async def test_record_without_a_checksum_is_read(log):
    expected = Proposal("release 0.4.0", 1, {"key": b"value"}, [], 2)
    content = encode_record((expected,))
    (log.directory / "old.log").write_bytes(struct.pack("<I", len(content)) + content)

    contents = await log.load_contents()

    assert (contents.start_revision, contents.proposals) == (0, [expected])


async def commit_without_reply(catalog, monkeypatch, is_delivered):
    await catalog.transact({}, {"earlier": b""})
    send = catalog.backend._client.send

    async def send_without_reply(request):
        if is_delivered:
            await send(request)
        request.unresolved_count += 1
        raise CatalogUnavailableError("injected")

    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknownError):
        patch.setattr(catalog.backend._client, "send", send_without_reply)
        await catalog.transact({}, {"key": b""})


async def list_outcomes(catalog):
    proposals = (await catalog.commit_log.load_contents()).proposals
    return [proposal.revision for proposal in proposals if "key" in proposal.puts]


@with_etcd
@pytest.mark.parametrize("is_delivered", [False, True])
async def test_unknown_outcome_is_logged_once_etcd_answers(catalog, monkeypatch, is_delivered):
    await commit_without_reply(catalog, monkeypatch, is_delivered)

    await catalog.settle_commits()

    entry = await catalog.get("key")
    assert await list_outcomes(catalog) == ([entry.revision] if is_delivered else [])


@with_etcd
async def test_empty_etcd_settles_no_outcome(harness, catalog, monkeypatch):
    await commit_without_reply(catalog, monkeypatch, is_delivered=True)
    await harness.erase()

    with pytest.raises(CatalogUnavailableError):
        await catalog.settle_commits()

    assert await list_outcomes(catalog) == [None]


@pytest.mark.parametrize(
    ("observed_revision", "expected_keys"), [(6, set()), (7, {"key"}), (None, {"key"})]
)
def test_unknown_outcome_counts_unless_no_node_saw_its_revision(observed_revision, expected_keys):
    proposals = [Proposal("a", 5, {"other": b""}, [], 6), Proposal("b", 5, {"key": b""}, [])]

    replay = replay_proposals(CatalogCheckpoint(5), proposals, observed_revision=observed_revision)

    assert replay.uncertain_keys == expected_keys
