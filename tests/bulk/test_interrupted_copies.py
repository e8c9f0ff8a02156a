"""The exit of a bulk process does not make a copy's only source look unavailable."""

from contextlib import nullcontext
from unittest.mock import MagicMock, Mock

import pytest

from shardwire.bulk.pool import BulkProcessError
from shardwire.errors import NodeUnreachableError
from shardwire.maintenance.copying import Copier
from shardwire.maintenance.messages import Copy
from shardwire.rpc.data_client import OpenCall
from shardwire.scan import receiving
from shardwire.scan.chunk_reader import Chunk, ChunkSample, Report
from shardwire.scan.chunks import ChunkHeader, StreamHeader


@pytest.mark.parametrize(
    ("errors", "expected_failure_count", "expected_call_count"),
    [
        ([BulkProcessError("the local process has exited")], 0, 4),
        ([ConnectionResetError("the source's process has exited")] * 3, 0, 6),
        ([ConnectionResetError("every stream breaks")] * 20, 3, 4),
        ([TimeoutError("the source is silent")], 3, 1),
    ],
)
def test_interrupted_stream_is_repeated(
    monkeypatch, errors, expected_failure_count, expected_call_count
):
    remaining_errors = iter(errors)

    def receive_chunks(function, stream, request, sender, recipient, is_link_bound):
        if error := next(remaining_errors, None):
            raise error
        recipient.send_report(Report(demand=(0, 8)))
        return Report([Chunk(MagicMock(), ChunkHeader(), ChunkSample(), is_private=False)], 8)

    def open_call(*arguments, **options):
        return nullcontext(
            OpenCall(StreamHeader(), Mock(), Mock(), lambda error: NodeUnreachableError(str(error)))
        )

    monkeypatch.setattr(receiving, "get_round_trip_seconds", lambda _: 0.001)
    context = MagicMock(config=MagicMock(core_count=2))
    # No object shares blocks.
    context.rpc.call.return_value = {}, None
    context.rpc.open_call.side_effect, context.bulk.run.side_effect = open_call, receive_chunks
    copies = (Copy(str(index), 1000, (1,)) for index in range(3))

    failures = Copier(context).fetch_objects(copies, "intent")

    assert len(failures) == expected_failure_count
    assert context.rpc.open_call.call_count == expected_call_count
