"""The state that the phases of one transfer attempt share on its coordinator."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable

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
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.progress import Progress
from shardwire.transfer.records import TransferRecord, save_record
from shardwire.transfer.source_client import SliceCounter, SourceClient

logger = logging.getLogger(__name__)

TRANSIENT_ERRORS = (DataUnavailableError, OutcomeUnknownError)
RETRY_SECONDS = 0.1
PIN_RENEWAL_SECONDS = 2.0
# The pin must outlast a stall that begins just before a renewal, and a takeover after it.
_PIN_MARGIN_SECONDS = 3 * PIN_RENEWAL_SECONDS


class Attempt:
    def __init__(
        self, context: ControlContext, source: SourceClient, record: TransferRecord
    ) -> None:
        self.context = context
        self.source = source
        self.record = record
        self.spec = record.status.request
        self.progress = Progress(record.status.phase_seconds)
        self.counter = SliceCounter(context, self.progress)
        self.record_changed = asyncio.Event()
        self._snapshot: Snapshot | None = None
        self._first_pin_lock = asyncio.Lock()
        self._pin_time = time.monotonic()

    async def save_record(self, record: TransferRecord, extra: Transaction | None = None) -> None:
        record = record.update_status(phase_seconds=dict(self.progress.phase_seconds))
        self.set_record(await save_record(self.context.catalog, record, extra))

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
                record.pin_keys[-1], status.id, self.spec, status.source_version, ttl
            )
        except ArrayNotFoundError as error:
            if status.source_version is None and not isinstance(error, PinReleasedError):
                raise
            raise TransferFailedError(f"the source's snapshot is gone: {error}") from error
        self._pin_time = time.monotonic()
        return self._snapshot
