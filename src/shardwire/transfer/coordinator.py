"""Runs one attempt under one epoch: retries its phases, enforces its timeouts and cleans up."""

import asyncio
import logging
import math
from contextlib import suppress

from msgspec.structs import replace

from shardwire import errors
from shardwire.arrays.records import build_close_intent
from shardwire.scan.messages import COUNT_POLL_SECONDS
from shardwire.transfer import phases
from shardwire.transfer.attempt import PIN_RENEWAL_SECONDS, RETRY_SECONDS, TRANSIENT_ERRORS, Attempt
from shardwire.transfer.delivery import Delivery
from shardwire.transfer.messages import FINAL_STATES, Milestone, TransferStatus
from shardwire.transfer.receivers import finish_attempt
from shardwire.transfer.records import build_delete_record, load_record
from shardwire.transfer.tasks import gather_results, run_until_first

logger = logging.getLogger(__name__)

# The source answered and refused. Before acceptance these leave no record.
_REJECTIONS = (
    errors.ArrayNotFoundError,
    errors.InvalidRequestError,
    errors.PermissionDeniedError,
    errors.TransferLimitError,
    errors.VersionMismatchError,
)
_MAX_RETRY_SECONDS = 2.0
_STALL_SAVE_SECONDS = 0.25
_CLEAN_UP_WAIT_SECONDS = 0.5


class Coordinator:
    def __init__(self, attempt: Attempt) -> None:
        self.attempt = attempt
        self.rejection: Exception | None = None
        self._delivery = Delivery(attempt)
        self._ended = asyncio.Event()

    def get_status(self) -> TransferStatus:
        status = self.attempt.record.status
        if status.state in FINAL_STATES:
            return status
        return self._delivery.add_statistics(status, with_flows=True)

    async def wait_for_milestone(self, milestone: Milestone, timeout: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not (
                    self.attempt.record.status.has_reached(milestone) or self._ended.is_set()
                ):
                    await self.attempt.record_changed.wait()
                # Callers expect the memory and the pin to be free once they hear the outcome.
                is_aborted = self.attempt.record.status.state in ("failed", "cancelled")
                if is_aborted or milestone == "replicated":
                    await asyncio.wait_for(self._ended.wait(), _CLEAN_UP_WAIT_SECONDS)

    async def run(self) -> None:
        """Return when nothing is owed any more, or another epoch has taken over."""
        attempt = self.attempt
        fence = attempt.record.fence
        failure_count = 0
        try:
            while attempt.record.is_active and self.rejection is None:
                try:
                    if failure_count:
                        # A write with an unknown outcome may have applied.
                        record = await load_record(
                            attempt.context.catalog, attempt.record.status.id
                        )
                        if record is None or record.fence != fence:
                            return
                        # The local copy of an unchanged record may also have an unsaved plan.
                        if record.revision != attempt.record.revision:
                            attempt.set_record(record)
                    await self._run_stage()
                    failure_count = 0
                except Exception as error:
                    self._log_error(error)
                    await asyncio.sleep(min(RETRY_SECONDS * failure_count, 0.5))
                    failure_count += 1
        finally:
            self._ended.set()
            attempt.notify_waiters()

    async def _run_stage(self) -> None:
        record = self.attempt.record
        if record.status.state not in FINAL_STATES:
            await self._commit_or_abort()
        elif record.is_replicating:
            await self._replicate()
        elif record.is_active:
            await self._clean_up()

    async def _commit_or_abort(self) -> None:
        try:
            self._check_deadline()
            await run_until_first(
                self.attempt.retry_operation(self._run_phases),
                self._watch_deadline(),
                self._watch_progress(),
                self._save_stalls(),
                self._renew_pin(),
            )
        except errors.StaleEpochError:
            raise
        except Exception as error:
            if self.attempt.record.status.state not in FINAL_STATES:
                await self._abort(error)

    async def _run_phases(self) -> None:
        attempt = self.attempt
        if attempt.record.status.state == "accepting":
            await attempt.get_snapshot()
            await gather_results([phases.accept_transfer(attempt), phases.plan_transfer(attempt)])
        elif attempt.record.status.state == "counting":
            await phases.plan_transfer(attempt)
        await phases.stream_and_commit(attempt, self._delivery)

    def _check_deadline(self) -> float:
        """Return the seconds until the deadline, or raise if it has passed."""
        record = self.attempt.record
        seconds = (record.deadline or math.inf) - self.attempt.progress.get_elapsed_seconds()
        if seconds <= 0:
            raise errors.TransferFailedError(
                f"deadline={record.deadline} s passed while {record.status.state}"
            )
        return seconds

    async def _watch_deadline(self) -> None:
        while True:
            await asyncio.sleep(self._check_deadline())

    async def _watch_progress(self) -> None:
        attempt, progress = self.attempt, self.attempt.progress
        timeout = attempt.record.stall_timeout
        while True:
            while (seconds := timeout - progress.get_idle_seconds()) > 0:
                await asyncio.sleep(seconds)
            # Progress that occurred in time is reported only when the open polls return.
            is_counting = attempt.record.status.state == "counting"
            poll_seconds = COUNT_POLL_SECONDS if is_counting else self._delivery.get_poll_seconds()
            await asyncio.sleep(poll_seconds + RETRY_SECONDS)
            if progress.get_idle_seconds() > timeout + poll_seconds:
                state = attempt.record.status.state
                cause = f": {progress.fault}" if progress.fault else ""
                raise errors.TransferFailedError(
                    f"no progress for stall_timeout={timeout} s while {state}{cause}"
                )

    async def _save_stalls(self) -> None:
        while True:
            await asyncio.sleep(_STALL_SAVE_SECONDS)
            with suppress(*TRANSIENT_ERRORS):
                await self.attempt.save_stall()

    async def _renew_pin(self) -> None:
        attempt = self.attempt
        while True:
            await asyncio.sleep(max(RETRY_SECONDS, PIN_RENEWAL_SECONDS - attempt.get_pin_age()))
            if attempt.record.status.state != "accepting":
                with suppress(*TRANSIENT_ERRORS):
                    await attempt.pin_snapshot()

    async def _abort(self, error: Exception) -> None:
        """Compete with the commit transaction, which compares the same record."""
        attempt, record = self.attempt, self.attempt.record
        self._log_error(error)
        close_intent = build_close_intent(record.intent_id)
        is_new = record.status.state == "accepting" and record.status.attempt == 1
        if is_new and isinstance(error, _REJECTIONS):
            if not await attempt.context.catalog.commit(build_delete_record(record) | close_intent):
                raise errors.StaleEpochError(f"transfer {record.status.id!r} changed concurrently")
            self.rejection = error
            return
        status = replace(
            self._delivery.add_statistics(record.status),
            state="failed",
            error=str(error),
            error_type=type(error).__name__,
        )
        await attempt.save_record(replace(record, status=status), close_intent)

    async def _replicate(self) -> None:
        try:
            await run_until_first(
                phases.replicate_array(self.attempt, self._delivery), self._renew_pin()
            )
        except (errors.TransferFailedError, errors.PermissionDeniedError) as error:
            # The source's operator released the pin or revoked the grant.
            await phases.finish_replication(
                self.attempt,
                error=f"replication continues without the source's copy: {error}",
                error_type=type(error).__name__,
            )

    async def _clean_up(self) -> None:
        attempt, record = self.attempt, self.attempt.record
        is_committed = record.status.state == "committed"
        await gather_results(
            [
                finish_attempt(attempt.context, record.fence, is_committed),
                *map(self._release_pin, record.pin_keys),
            ]
        )
        await attempt.save_record(replace(record, pin_keys=(), source_row_counts=(), parts=()))

    async def _release_pin(self, pin_key: str) -> None:
        delay = RETRY_SECONDS
        while True:
            try:
                return await self.attempt.source.release_pin(pin_key)
            except _REJECTIONS as error:
                # The source no longer serves this cluster, so only its operator can release.
                return self._log_error(error)
            except TRANSIENT_ERRORS:
                await asyncio.sleep(delay)
                delay = min(2 * delay, _MAX_RETRY_SECONDS)

    def _log_error(self, error: Exception) -> None:
        status = self.attempt.record.status
        is_expected = isinstance(error, errors.ShardwireError)
        logger.log(
            logging.WARNING if is_expected else logging.ERROR,
            "error in state %s: %s",
            status.state,
            error,
            exc_info=None if is_expected else error,
            extra={"transfer_id": status.id},
        )
