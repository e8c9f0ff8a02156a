"""The receiver's handlers and its ledger."""

import asyncio
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from shardwire.errors import CorruptDataError, StaleEpochError
from shardwire.model.metadata import Extent, NodeAddress
from shardwire.store import BlockStore
from shardwire.transfer.receiver import assigned_work, messages, worker
from shardwire.transfer.receiver.ledger import Ledger, LedgerEntry
from shardwire.transfer.reuse.messages import AdoptedExtent

FENCE = messages.Fence("intent", 1)
POLL = messages.PollRequest(FENCE, 0)
STRIPES = (messages.Stripe(0, 6, 100, (0, 1)), messages.Stripe(6, 9, 100, (0, 1)))
SOURCE = messages.SourceAccess(
    cluster="mother",
    ticket=b"ticket",
    sources=(),
    is_sender_bound=False,
    addresses=(NodeAddress("mother", 1, "host", 1, 2),),
    suspects=(),
)
REQUEST = messages.Assignment(
    fence=FENCE,
    sequence=1,
    transfer_id="id",
    replicas=2,
    stripes=STRIPES,
    pulls=frozenset([0]),
    source=SOURCE,
)


@pytest.fixture
def store(tmp_path):
    with closing(BlockStore(tmp_path, 1 << 20)) as store:
        yield store


@pytest.fixture
def jobs(monkeypatch):
    """The fake jobs that receivers have started."""

    def start_job(reception, source, stripes):
        job = Mock(reception=reception, source=source, stripes=stripes, list_arrivals=list)
        job.is_running, job.stop = True, lambda: setattr(job, "is_running", False)
        started.append(job)
        return job

    started = []
    monkeypatch.setattr(assigned_work, "PullJob", start_job)
    monkeypatch.setattr(worker, "MIN_POLL_SECONDS", 0)
    return started


@pytest.fixture
def receiver(store):
    config = SimpleNamespace(core_count=1, node=0, cluster="lab")
    return worker.Receiver(Mock(store=store, config=config))


def assign_stripes(receiver, **changes):
    return asyncio.run(receiver.assign_stripes(replace(REQUEST, **changes), None)).status


def store_extent(store, start, stop, part_id=""):
    entry = LedgerEntry(part_id, start, stop, f"extent-{start}-{stop}", 8, 8, 8)
    store.put("intent", entry.extent_id, [np.zeros(8, np.uint8)], msgspec.msgpack.encode(entry))


def test_only_an_idle_job_restarts_for_new_holders(receiver, jobs):
    assert asyncio.run(receiver.poll_receiver(POLL, None)).status is None
    assign_stripes(receiver)
    jobs[0].reception.record_seal()
    changed = replace(SOURCE, addresses=(NodeAddress("mother", 1, "other", 1, 2),))
    assign_stripes(receiver, source=changed)
    assert len(jobs) == 1

    jobs[0].reception.progress_time -= 5.0
    asyncio.run(receiver.poll_receiver(POLL, None))
    assert [(job.source, job.is_running) for job in jobs] == [(SOURCE, False), (changed, True)]


def test_running_job_takes_a_new_ticket_without_a_restart(receiver, jobs):
    assign_stripes(receiver)
    assign_stripes(receiver, source=replace(SOURCE, ticket=b"new rate limit"))
    assert [job.source.ticket for job in jobs] == [b"new rate limit"]


def test_added_stripe_gets_its_own_job_and_a_late_assignment_is_refused(receiver, jobs):
    assign_stripes(receiver)
    assign_stripes(receiver, sequence=2, pulls=frozenset([0, 6]))
    assert [(job.stripes, job.is_running) for job in jobs] == [([s], True) for s in STRIPES]
    with pytest.raises(StaleEpochError):
        assign_stripes(receiver)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_ended_attempt_stops_and_cannot_start_again(receiver, jobs, store, is_aborted):
    store_extent(store, 0, 2)
    assign_stripes(receiver)
    receiver.reserve_memory(messages.ReserveRequest(FENCE, 0), None)
    assert jobs[0].is_running
    receiver.reserve_memory(messages.ReserveRequest(FENCE, 0, True, is_aborted), None)
    assert not jobs[0].is_running
    assert store.contains("extent-0-2") != is_aborted
    with pytest.raises(StaleEpochError):
        assign_stripes(receiver)


def test_stripe_that_a_copy_will_replace_is_not_reported_as_complete(receiver, jobs, store):
    store_extent(store, 0, 6)
    digest = assign_stripes(receiver).stripes[0].digest
    assert digest and not jobs
    for copied_digest, expected in [(digest, digest), (digest + 1, 0)]:
        copies = (messages.VerifiedStripe(STRIPES[0], copied_digest, ()),)
        status = assign_stripes(receiver, pulls=frozenset(), copies=copies)
        assert status.stripes[0].digest == expected
    receiver.reserve_memory(messages.ReserveRequest(FENCE, 0, has_ended=True), None)


def test_recorded_plan_frees_the_early_plans_rows_but_never_the_reverse(receiver, jobs, store):
    def seal_stripe(extent_id):
        with store.allocate("intent", [8]) as allocation:
            entry = LedgerEntry("", 0, 6, extent_id, 8, 8, 8)
            jobs[-1].reception.ledger.seal_chunks([allocation], [[entry]])

    def restart_worker():
        return worker.Receiver(receiver._context)

    assign_stripes(receiver, is_plan_early=True)
    seal_stripe("early")
    assert assign_stripes(restart_worker(), is_plan_early=True).stripes[0].digest

    assert not assign_stripes(receiver, sequence=2).stripes
    assert not jobs[0].is_running and not store.contains("early")
    seal_stripe("recorded")

    # A restarted worker does not know that this assignment is stale.
    receiver = restart_worker()
    status = assign_stripes(receiver, is_plan_early=True)
    assert status.is_plan_early and not status.stripes
    assert assign_stripes(receiver, sequence=3).stripes[0].digest and store.contains("recorded")


def test_node_outside_the_recorded_plan_stops_and_frees_only_early_rows(receiver, jobs, store):
    assign_stripes(receiver, is_plan_early=True)
    with store.allocate("intent", [8]) as allocation:
        entry = LedgerEntry("", 0, 6, "early", 8, 8, 8)
        jobs[0].reception.ledger.seal_chunks([allocation], [[entry]])
    store_extent(store, 6, 9)

    receiver.reserve_memory(messages.ReserveRequest(FENCE, 0), None)
    assert jobs[0].is_running and store.contains("early")
    receiver.reserve_memory(messages.ReserveRequest(FENCE, 0, frees_early_rows=True), None)
    assert not jobs[0].is_running and not store.contains("early") and store.contains("extent-6-9")


def test_digest_changes_with_the_holders_of_a_link(store):
    def get_digest(holders):
        ledger = Ledger(store, "intent", 0)
        ledger.load_stripes(STRIPES)
        ledger.add_links([AdoptedExtent(0, Extent("link", 6, 8, 8, holders))], {})
        return ledger.get_digest(0)

    assert get_digest((1, 2)) == get_digest((2, 1)) != get_digest((1,))


def test_ledger_resumes_from_extents_that_neither_overlap_nor_cross_stripes(store):
    for rows in [(0, 2), (1, 3), (4, 7), (7, 9)]:
        store_extent(store, *rows, part_id="a part of release 0.3.0")
    ledger = Ledger(store, "intent", 0)
    ledger.load_stripes(STRIPES)
    assert ledger.list_missing_rows([0, 6]) == [(2, 6), (6, 7)]

    for rows in [(1, 4), (5, 7)]:
        with store.allocate("intent", [8]) as allocation, pytest.raises(CorruptDataError):
            ledger.seal_chunks([allocation], [[LedgerEntry("", *rows, "new", 8, 8, 8)]])
    assert ledger.retain_extents(6, ()) == set() and not store.contains("extent-7-9")
