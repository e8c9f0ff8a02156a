"""How a receiver retries, and what it reports as progress, which resets the stall timer."""

from queue import Queue
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shardwire.errors import CorruptDataError
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import ChunkHeader
from shardwire.scan.fetch_pool import FetchPool
from shardwire.scan.messages import Piece, RowRange
from shardwire.transfer.receiver import part_job
from shardwire.transfer.receiver.messages import Part, SourceRange
from tests.polling import wait_until


@pytest.fixture
def receiver(monkeypatch):
    """A job with one piece, whose requests the test answers."""
    requests, errors = Queue(), Queue()

    def fetch_chunk(client, address, request, **options):
        requests.put(SimpleNamespace(effort=request.options.effort, **options))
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
        max_chunk_bytes=1 << 20,
    )
    job = part_job.PartJob(Mock(config=Mock(core_count=1)), FetchPool(1), request, None)
    state = SimpleNamespace(job=job, request=requests.get(timeout=60), fail_request=fail_request)
    yield state
    job.stop()
    errors.put(SenderBusyError("busy"))


@pytest.mark.parametrize(("is_throttled", "cause"), [(False, "queue"), (True, "cap")])
@pytest.mark.parametrize("has_failed", [False, True])
def test_a_deferral_is_progress_unless_requests_fail(receiver, is_throttled, cause, has_failed):
    if has_failed:
        receiver.fail_request(CorruptDataError())
    receiver.request.record_header(ChunkHeader(retry_seconds=0.1, is_throttled=is_throttled))
    receiver.fail_request(SenderBusyError("busy"))
    status = receiver.job.get_status()
    assert (status.idle_seconds is None) == has_failed
    assert list(status.limit_seconds) == [cause]


def test_rows_that_failed_verification_are_retried_without_compression(receiver, caplog):
    receiver.fail_request(SenderBusyError("busy"))
    assert receiver.request.effort > 0
    receiver.fail_request(CorruptDataError("wrong checksum"))
    assert receiver.request.effort == 0
    assert "wrong checksum" in caplog.text


def test_bytes_of_an_unsealed_chunk_are_progress(receiver):
    assert receiver.job.get_status().idle_seconds is None
    receiver.request.handle.received_bytes = 50
    wait_until(lambda: receiver.job.get_status().idle_seconds is not None)
    assert receiver.job.get_status().row_count == 0
