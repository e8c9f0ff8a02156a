"""The state that the phases of one transfer attempt share on its coordinator."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shardwire.catalog import Transaction
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayNotFoundError,
    DataUnavailableError,
    OutcomeUnknownError,
    PinReleasedError,
    TransferFailedError,
    TransferLimitError,
)
from shardwire.statement_time import bind_time
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.progress import Progress, Timers
from shardwire.transfer.receiver.messages import Part, RelayedChunk
from shardwire.transfer.records import TransferRecord, build_save_timers, save_record
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

logger = logging.getLogger(__name__)

TRANSIENT_ERRORS = (DataUnavailableError, OutcomeUnknownError)
RETRY_SECONDS = 0.1
PIN_RENEWAL_SECONDS = 2.0
# The pin must outlast a stall that begins just before a renewal, and a takeover after it.
_PIN_MARGIN_SECONDS = 3 * PIN_RENEWAL_SECONDS
# Reports of the same progress differ by their time in transit.
_STALL_TOLERANCE_SECONDS = 0.5


class Attempt:
    def __init__(
        self, context: ControlContext, source: SourceClient, record: TransferRecord, timers: Timers
    ) -> None:
        self.context = context
        self.source = source
        self.record = record
        self.spec = record.status.request
        self.progress = Progress(record.status.phase_seconds, timers)
        self.counter = SliceCounter(context, self.progress)
        self.record_changed = asyncio.Event()
        self.relayed_chunks: dict[Part, list[RelayedChunk]] = {}
        self.has_unsaved_plan = False
        self.has_tried_commit = False
        self._snapshot: Snapshot | None = None
        # When the stall that the catalog shows began. Infinite if it shows none.
        self._saved_stall_time = _get_stall_time(timers)
        self._first_pin_lock = asyncio.Lock()
        self._pin_time = time.monotonic()

    async def save_record(self, record: TransferRecord, extra: Transaction | None = None) -> None:
        record = record.update_status(phase_seconds=dict(self.progress.phase_seconds))
        timers = self.progress.get_timers()
        stall_time = _get_stall_time(timers)
        self.set_record(await save_record(self.context.catalog, record, timers, extra))
        self.has_unsaved_plan, self._saved_stall_time = False, stall_time

    async def save_stall(self) -> None:
        """Record the start or the end of a stall, so that a successor continues its timer."""
        timers, revision = self.progress.get_timers(), self.record.revision
        stall_time = _get_stall_time(timers)
        if math.isclose(stall_time, self._saved_stall_time, abs_tol=_STALL_TOLERANCE_SECONDS):
            return
        # NaN equals nothing, so the next call repeats a write whose outcome is unknown.
        self._saved_stall_time = math.nan
        is_saved = await self.context.catalog.commit(build_save_timers(self.record, timers))
        if is_saved and revision == self.record.revision:
            self._saved_stall_time = stall_time

    async def wait_for_acceptance(self) -> None:
        while self.record.status.state == "accepting":
            await self.record_changed.wait()

    def set_record(self, record: TransferRecord) -> None:
        status = record.status
        if status.state != self.record.status.state:
            self.progress.record_progress()
            logger.info(
                "attempt %d is %s%s",
                status.attempt,
                status.state,
                f": {status.error}" if status.error else "",
                extra={"transfer_id": status.id},
            )
        self.record = record
        self.notify_waiters()

    def notify_waiters(self) -> None:
        self.record_changed.set()
        self.record_changed.clear()

    async def retry_operation(self, operation: Callable[[], Awaitable[object]]) -> None:
        """Repeat `operation` after transient errors. The stall timeout bounds the repetition."""
        while True:
            try:
                await operation()
                return
            except TransferLimitError:
                raise
            except TRANSIENT_ERRORS as error:
                self.progress.fault = str(error)
                await asyncio.sleep(RETRY_SECONDS)

    def get_pin_age(self) -> float:
        return time.monotonic() - self._pin_time

    async def get_snapshot(self) -> Snapshot:
        async with self._first_pin_lock:
            return self._snapshot or await self.pin_snapshot()

    async def pin_snapshot(self, is_expiring: bool = True) -> Snapshot:
        """Take or renew the pin. The reply also brings the source's current holders."""
        record, status = self.record, self.record.status
        ttl = record.stall_timeout + _PIN_MARGIN_SECONDS if is_expiring else None
        try:
            self._snapshot = await self.source.pin_snapshot(
                record.pin_keys[-1],
                status.id,
                replace(self.spec, where=bind_time(self.spec.where, record.statement_time)),
                status.source_version,
                self._snapshot,
                ttl,
            )
        except ArrayNotFoundError as error:
            if status.source_version is None and not isinstance(error, PinReleasedError):
                raise
            raise TransferFailedError(f"the source's snapshot is gone: {error}") from error
        self._pin_time = time.monotonic()
        return self._snapshot


def _get_stall_time(timers: Timers) -> float:
    if timers.stalled_seconds is None:
        return math.inf
    return time.monotonic() - timers.stalled_seconds
