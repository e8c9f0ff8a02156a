"""The receiver's handlers, and the chunks that a coordinator relays to it."""

import threading
from contextlib import closing
from types import SimpleNamespace

import pyarrow as pa
import pytest
from msgspec.structs import replace

from shardwire.checksum import compute_checksum
from shardwire.encoding import encode_column
from shardwire.model import NodeAddress
from shardwire.scan.fetch import compute_chunk_checksum
from shardwire.scan.messages import ChunkRequest, InlineChunk, RowRange
from shardwire.store import BlockStore
from shardwire.transfer.receiver import messages, worker
from shardwire.transfer.receiver.ledger import load_ledger
from shardwire.transfer.relay import seal_relayed_chunks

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
        job = SimpleNamespace(request=request, finished=threading.Event(), idle_seconds=0.0)
        job.stop, job.get_status = job.finished.set, lambda: job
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
    assert receiver.poll_part(POLL, None).status is None
    receiver.receive_part(REQUEST, None)
    changed = replace(REQUEST, addresses=(NodeAddress("mother", 1, "host", 1, 2),))
    receiver.receive_part(changed, None)
    assert len(jobs) == 1

    jobs[0].idle_seconds = 5.0
    receiver.poll_part(POLL, None)
    assert [job.request for job in jobs] == [REQUEST, changed]
    assert jobs[0].finished.is_set()


def test_running_job_takes_a_new_ticket_without_a_restart(receiver, jobs):
    receiver.receive_part(REQUEST, None)
    receiver.receive_part(replace(REQUEST, ticket=b"new rate limit"), None)
    assert [job.request.ticket for job in jobs] == [b"new rate limit"]


def test_new_plan_stops_the_jobs_of_an_unrecorded_one(receiver, jobs):
    receiver.receive_part(REQUEST, None)
    request = messages.ReserveRequest(replace(FENCE, epoch=2), 100)
    receiver.reserve_memory(request, None)
    assert not jobs[0].finished.is_set()
    receiver.reserve_memory(replace(request, is_new_plan=True), None)
    assert jobs[0].finished.is_set()


def build_chunk(start):
    ranges = (RowRange("extent", b"tag", start, start + 3),)
    block = encode_column(pa.array(range(start, start + 3)))
    request = ChunkRequest(REQUEST.ticket, ranges)
    checksum = compute_chunk_checksum(request, [compute_checksum(block)])
    return messages.RelayedChunk(start, ranges, InlineChunk((bytes(block),), checksum))


def test_relayed_chunk_is_sealed_once_and_only_if_its_checksum_matches(store):
    first, second = build_chunk(0), build_chunk(3)
    wrong_rows = replace(second, content=replace(second.content, blocks=first.content.blocks))
    wrong_identity = replace(second, content=first.content)
    for _ in range(2):
        seal_relayed_chunks(store, replace(REQUEST, chunks=(first, wrong_rows, wrong_identity)))
    entries = load_ledger(store, FENCE.intent_id, REQUEST.part)
    assert [(entry.start, entry.stop) for entry in entries] == [(0, 3)]
