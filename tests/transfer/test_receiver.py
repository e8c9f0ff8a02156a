"""The receiver's handlers."""

import asyncio
from concurrent.futures import Future
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from shardwire.errors import StaleEpochError
from shardwire.model import NodeAddress
from shardwire.store import BlockStore
from shardwire.transfer.receiver import messages, worker

FENCE = messages.Fence("intent", 1)
POLL = messages.PollRequest(FENCE, "part", 0)
REQUEST = messages.ReceiveRequest(
    fence=FENCE,
    transfer_id="id",
    source_cluster="mother",
    part=messages.Part("part", 0, 0, 6, 100),
    ticket=b"ticket",
    sources=(),
    is_sender_bound=False,
    addresses=(),
    suspects=(),
)


@pytest.fixture
def store(tmp_path):
    with closing(BlockStore(tmp_path, 1 << 20)) as store:
        yield store


@pytest.fixture
def jobs(monkeypatch):
    """The fake jobs that receivers have started."""

    def start_job(context, pool, request, predecessor):
        job = Mock(request=request, finished=Future(), idle_seconds=0.0)
        job.stop, job.get_status = lambda: job.finished.set_result(None), lambda: job
        started.append(job)
        return job

    started = []
    monkeypatch.setattr(worker, "PartJob", start_job)
    monkeypatch.setattr(worker, "MIN_POLL_SECONDS", 0)
    return started


@pytest.fixture
def receiver(store):
    return worker.Receiver(SimpleNamespace(store=store, config=SimpleNamespace(core_count=1)))


def test_only_an_idle_job_restarts_for_new_holders(receiver, jobs):
    assert asyncio.run(receiver.poll_part(POLL, None)).status is None
    asyncio.run(receiver.receive_part(REQUEST, None))
    changed = replace(REQUEST, addresses=(NodeAddress("mother", 1, "host", 1, 2),))
    asyncio.run(receiver.receive_part(changed, None))
    assert len(jobs) == 1

    jobs[0].idle_seconds = 5.0
    asyncio.run(receiver.poll_part(POLL, None))
    assert [job.request for job in jobs] == [REQUEST, changed]
    assert jobs[0].finished.done()


def test_running_job_takes_a_new_ticket_without_a_restart(receiver, jobs):
    asyncio.run(receiver.receive_part(REQUEST, None))
    asyncio.run(receiver.receive_part(replace(REQUEST, ticket=b"new rate limit"), None))
    assert [job.request.ticket for job in jobs] == [b"new rate limit"]


@pytest.mark.parametrize("field", ["closed_intent_ids", "dropped_part_ids"])
def test_discarded_part_stops_and_cannot_start_again(receiver, jobs, field):
    asyncio.run(receiver.receive_part(REQUEST, None))
    request = messages.ReserveRequest(FENCE, 0)
    receiver.reserve_memory(request, None)
    assert not jobs[0].finished.done()
    receiver.reserve_memory(replace(request, **{field: ("intent", "part")}), None)
    assert jobs[0].finished.done()
    with pytest.raises(StaleEpochError):
        asyncio.run(receiver.receive_part(REQUEST, None))


def test_rows_take_the_memory_that_was_reserved_for_copies(receiver):
    request = messages.ReserveRequest(FENCE, 1 << 19, "copies", 1 << 19)
    assert receiver.reserve_memory(request, None).refusal is None
    capacity = receiver.reserve_memory(replace(request, byte_count=3 << 18), None)
    assert "budget" in capacity.refusal
    assert (capacity.attempt_bytes, capacity.available_bytes) == (3 << 18, 1 << 18)
