"""Runs backup operations: one at a time for each array, while polled, and through faults."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from functools import cache, partial
from typing import TypeVar

from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.arrays.records import get_intent_key
from shardwire.backup.messages import Backup, OperationRequest
from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.cluster.call_fence import CALL_PREFIX, ExpiredCallError, load_call_record
from shardwire.cluster.jobs import JobTable
from shardwire.context import ControlContext
from shardwire.errors import (
    RETRYABLE_ERRORS,
    ConflictError,
    DataUnavailableError,
    ErrorReason,
    ShardwireError,
)
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JOB_POLL_TIMEOUT_SECONDS
from shardwire.security.principals import Authorization

Result = TypeVar("Result")

_LOCK_PREFIX = "backup/"
_MARKER_SUFFIX = "/has-effect"
_current_lock = ContextVar[ExclusiveIntent]("current_lock")


@cache
def get_operations(context: ControlContext) -> JobTable[list[Backup]]:
    return JobTable(JOB_POLL_SECONDS, LEASE_TTL_SECONDS)


async def list_locked_arrays(context: ControlContext) -> set[str]:
    prefix = get_intent_key(_LOCK_PREFIX)
    return {entry.key.removeprefix(prefix) for entry in await context.catalog.list_prefix(prefix)}


async def run_exclusively(
    context: ControlContext,
    array: str,
    holder: str,
    operate: Callable[[], Awaitable[Result]],
    timeout_seconds: float,
    has_caller: Callable[[], bool] = lambda: True,
) -> Result:
    async def open_lock() -> ExclusiveIntent:
        lock = ExclusiveIntent(
            context.catalog, _LOCK_PREFIX + array, array, Priority.OPERATOR, holder
        )
        await lock.open()
        # A caller that has given up may have completed later operations, which this must not undo.
        if not has_caller():
            await lock.close()
            raise ConflictError(f"the client stopped waiting for the backups of array {array!r}")
        return lock

    lock = await retry_step(open_lock, timeout_seconds)
    _current_lock.set(lock)
    try:
        result = await lock.renew_during(retry_step(operate, timeout_seconds))
        # Without the lock, a deletion may have taken a new backup for an abandoned one.
        await lock.load_fence()
    finally:
        await lock.close()
    return result


async def load_lock_fence() -> Transaction:
    """Raise ConflictError if the calling operation has lost the lock of run_exclusively."""
    return await _current_lock.get().load_fence()


async def commit_with_lock(
    context: ControlContext, transaction: Transaction, authorization: Authorization | None = None
) -> None:
    """Commit `transaction`, which has no comparisons, unless the operation has lost its lock."""
    # A renewal of the lock also fails the comparison.
    while not await context.catalog.commit(
        transaction | await load_lock_fence() | await context.authorizer.fence_grants(authorization)
    ):
        pass


def _get_call_key(request: OperationRequest) -> str:
    return f"{CALL_PREFIX}{request.operation_id}/{request.array}"


def build_effect_marker(request: OperationRequest, deleted: Sequence[Backup] = ()) -> Transaction:
    """Commit this before the first visible effect. A later failure then has an unknown outcome."""
    return Transaction(puts={_get_call_key(request) + _MARKER_SUFFIX: encode_record(deleted)})


async def load_deleted_backups(context: ControlContext, request: OperationRequest) -> list[Backup]:
    """Return what earlier attempts of `request` deleted, on any node."""
    entry = await context.catalog.get(_get_call_key(request) + _MARKER_SUFFIX)
    return decode_record(entry.value, list[Backup]) if entry else []


async def _build_failure(
    context: ControlContext, request: OperationRequest, error: ShardwireError
) -> ShardwireError:
    if (reason := await _load_failure_reason(context, request)) is None:
        return error
    # OutcomeUnknownError itself would make every caller retry.
    return DataUnavailableError(f"the operation may have taken effect: {error}", reason=reason)


async def _load_failure_reason(
    context: ControlContext, request: OperationRequest
) -> ErrorReason | None:
    with suppress(ShardwireError):
        if await context.catalog.get(_get_call_key(request) + _MARKER_SUFFIX) is None:
            return None
    return ErrorReason.PARTIAL_EFFECT


async def run_once(
    context: ControlContext,
    request: OperationRequest,
    operate: Callable[[], Awaitable[list[Backup]]],
) -> list[Backup]:
    """Record the outcome, so that a delayed request does not repeat `operate`. Needs the lock."""
    key = _get_call_key(request)
    entry, _ = await load_call_record(context.catalog, key)
    if entry is not None:
        backups, cause = decode_record(entry.value, tuple[list[Backup], str | None])
        if cause is not None:
            raise DataUnavailableError(cause, reason=await _load_failure_reason(context, request))
        return backups
    try:
        backups = await retry_step(operate, request.timeout_seconds)
    except ShardwireError as error:
        failure = await _build_failure(context, request, error)
        with suppress(ShardwireError):
            await commit_with_lock(
                context, Transaction(puts={key: encode_record(([], str(failure)))})
            )
        raise failure from None
    receipt = Transaction(puts={key: encode_record((backups, None))})
    try:
        await retry_step(partial(commit_with_lock, context, receipt), LEASE_TTL_SECONDS)
    except ShardwireError as error:
        raise await _build_failure(context, request, error) from None
    return backups


async def retry_step(step: Callable[[], Awaitable[Result]], timeout_seconds: float) -> Result:
    """Raise DataUnavailableError once failed attempts have waited for `timeout_seconds`."""
    while True:
        start_time = time.monotonic()
        try:
            return await step()
        except ExpiredCallError:
            raise
        except RETRYABLE_ERRORS as error:
            # The rest of a long attempt was progress, which the next attempt reuses.
            timeout_seconds -= min(time.monotonic() - start_time, 2 * JOB_POLL_TIMEOUT_SECONDS)
            if timeout_seconds <= 0:
                raise DataUnavailableError(str(error)) from None
        await asyncio.sleep(JOB_POLL_SECONDS)
        timeout_seconds -= JOB_POLL_SECONDS
