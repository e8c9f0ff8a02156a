"""Has other nodes receive a part's new rows, so that the owner's link does not limit a refresh.

A delegate receives its rows as a part of its own. The owner lists them as copies on the delegate,
and gets its own copies by replication, after the commit.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.errors import ShardwireError
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS
from shardwire.manifest.storage import read_manifest
from shardwire.model import Extent
from shardwire.transfer.receiver.messages import (
    RECEIVE_PART,
    Part,
    PartStatus,
    ReceiveRequest,
    SourceRange,
)


class DelegatedPart:
    def __init__(self, part: Part, sources: tuple[SourceRange, ...]) -> None:
        self.part = part
        self.status: PartStatus | None = None
        # Empty until the delegate has all rows.
        self.extents: list[Extent] = []
        self._sources = sources

    def start_polling(
        self,
        context: WorkerContext,
        get_request: Callable[[], ReceiveRequest | None],
        record_end: Callable[["DelegatedPart"], None],
    ) -> None:
        """`get_request` returns the owner's current request, or None once its job has stopped."""

        def poll_and_report() -> None:
            try:
                with suppress(ShardwireError):
                    self._poll_delegate(context, get_request)
            finally:
                record_end(self)

        threading.Thread(target=poll_and_report, name="delegate", daemon=True).start()

    def _poll_delegate(
        self, context: WorkerContext, get_request: Callable[[], ReceiveRequest | None]
    ) -> None:
        address, start_time = context.directory.get_address(self.part.node), time.monotonic()
        while request := get_request():
            request = replace(request, part=self.part, sources=self._sources, is_sender_bound=True)
            status, _ = context.rpc.call(
                address, RECEIVE_PART, request, timeout=JOB_POLL_TIMEOUT_SECONDS
            )
            self.status = status
            if status.shard is not None:
                self.extents = list(read_manifest(context, status.shard))
                return
            idle_seconds = status.idle_seconds or time.monotonic() - start_time
            if status.fault and idle_seconds > JOB_POLL_TIMEOUT_SECONDS:
                return


def add_statuses(status: PartStatus, other: PartStatus) -> PartStatus:
    """Return the owner's `status` with the work of a delegate."""
    idle_times = [each.idle_seconds for each in (status, other) if each.idle_seconds is not None]
    sender_bytes, limit_seconds = dict(status.sender_bytes), dict(status.limit_seconds)
    for sender, byte_count in other.sender_bytes.items():
        sender_bytes[sender] = sender_bytes.get(sender, 0) + byte_count
    for cause, seconds in other.limit_seconds.items():
        limit_seconds[cause] = limit_seconds.get(cause, 0.0) + seconds
    return replace(
        status,
        row_count=status.row_count + other.row_count,
        wire_bytes=status.wire_bytes + other.wire_bytes,
        resent_bytes=status.resent_bytes + other.resent_bytes,
        peak_stream_count=status.peak_stream_count + other.peak_stream_count,
        sender_bytes=sender_bytes,
        idle_seconds=min(idle_times, default=None),
        limit_seconds=limit_seconds,
        fault=status.fault or other.fault,
    )
