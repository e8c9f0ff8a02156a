"""How a receiver retries, and what it reports as progress, which resets the stall timer."""

from queue import Queue
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shardwire.errors import CorruptDataError
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.messages import ChunkHeader, Piece, RowRange
from shardwire.transfer.receiver import part_job
from shardwire.transfer.receiver.messages import Part, SourceRange
from shardwire.transfer.receiver.streams import StreamPool
from tests.polling import wait_until


@pytest.fixture
def receiver(monkeypatch):
    """A job with one piece, whose requests the test answers."""
    requests, errors = Queue(), Queue()

    def fetch_chunk(client, address, request, **options):
        requests.put(SimpleNamespace(effort=request.effort, **options))
        raise errors.get()

    def fail_request(error):
        errors.put(error)
        state.request = requests.get(timeout=60)

    monkeypatch.setattr(part_job, "fetch_chunk", fetch_chunk)
    monkeypatch.setattr(part_job, "load_ledger", lambda *arguments: [])
    piece = Piece(RowRange("extent", b"", 0, 10), 100, 100, (0,))
    request = Mock(
        part=Part("part", 0, 0, 10, 100),
        sources=[SourceRange(None, 0, 10, (piece,))],
        addresses=[Mock(node=0)],
        suspects=(),
    )
    job = part_job.PartJob(Mock(config=Mock(core_count=1)), StreamPool(1), request, None)
    state = SimpleNamespace(job=job, request=requests.get(timeout=60), fail_request=fail_request)
    yield state
    job.stop()
    errors.put(SenderBusyError())


@pytest.mark.parametrize(
    ("load", "throttle_seconds", "has_failed", "is_progress"),
    [(4, 0, False, True), (0, 0.2, False, True), (0, 0, False, False), (4, 0.2, True, False)],
)
def test_only_waiting_behind_other_chunks_is_progress(
    receiver, load, throttle_seconds, has_failed, is_progress
):
    if has_failed:
        receiver.fail_request(CorruptDataError())
    receiver.request.record_header(ChunkHeader((), 0, 0, throttle_seconds, 0, load, True))
    receiver.fail_request(SenderBusyError())
    assert (receiver.job.get_status().idle_seconds is not None) == is_progress


def test_rows_that_failed_verification_are_retried_without_compression(receiver, caplog):
    receiver.fail_request(SenderBusyError())
    assert receiver.request.effort > 0
    receiver.fail_request(CorruptDataError("wrong checksum"))
    assert receiver.request.effort == 0
    assert "wrong checksum" in caplog.text


def test_bytes_of_an_unsealed_chunk_are_progress(receiver):
    assert receiver.job.get_status().idle_seconds is None
    receiver.request.handle.received_bytes = 50
    wait_until(lambda: receiver.job.get_status().idle_seconds is not None)
    assert receiver.job.get_status().row_count == 0
