"""Control endpoints that authorize a statement, choose its version and hand it to the worker."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from shardwire.arrays import records
from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.assembly import verify_staged_shards
from shardwire.arrays.commit_queue import Change, CommitConflictError, get_commit_queue
from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS, Receipt
from shardwire.arrays.mutations import build_node_ticket, register_mutation
from shardwire.arrays.pins import acquire_pin, release_pin
from shardwire.context import ControlContext
from shardwire.errors import (
    DataUnavailableError,
    InvalidRequestError,
    OverloadedError,
    ShardwireError,
)
from shardwire.model import Version, generate_id
from shardwire.query import messages
from shardwire.query.rebase import rebase_shards
from shardwire.query.rewrite import compile_mutation
from shardwire.query.statement import get_array_name, parse_select
from shardwire.rpc.endpoint import Caller, Endpoint, Request, Response

# A statement that ends sooner relies on the grace period of retired versions, and needs no pin.
_PIN_DELAY_SECONDS = records.RETIREMENT_GRACE_SECONDS / 4
# The worker enforces the time limit. This margin lets its error arrive first.
_WORKER_MARGIN_SECONDS = 0.5
# Parsing this many characters takes about a millisecond.
_MAX_INLINE_PARSE_LENGTH = 400
# A slow scan blocks the array's other writers only after it has lost this many races.
_SLOW_SCAN_SECONDS = 0.1
_MAX_CONCURRENT_SCAN_COUNT = 3
# Copies that were sealed this recently need no check: a commit itself can take as long.
_MAX_UNCHECKED_AGE_SECONDS = 1.0


async def _run_query(
    context: ControlContext, request: messages.QueryRequest, caller: Caller
) -> messages.ResultReference:
    select = await _run_parser(partial(parse_select, request.sql), len(request.sql))
    array = get_array_name(select)
    await authorize_array(context, caller, "read", array)
    version = await load_current_version(context, caller, array)
    message = messages.RunQueryRequest(request, caller.name, version)
    with _pin_if_slow(context, version, holder=caller.name):
        return await _scan_version(context, version, messages.RUN_QUERY, message, request.timeout)


async def _run_mutation(
    context: ControlContext, is_delete: bool, request: messages.MutateRequest
) -> Receipt:
    if is_delete != (request.mutation.assignments is None):
        raise InvalidRequestError("an update needs assignments, and a delete takes none")

    change = _MutationChange(context, request)
    return await get_commit_queue(context).commit_change(
        request, change.build_change, change.prepare_change
    )


class _MutationChange:
    """Scans before it enters the commit queue, and again if a writer changes the same shards."""

    def __init__(self, context: ControlContext, request: messages.MutateRequest) -> None:
        self._context = context
        self._request = request
        self._latest_scan: tuple[Version, Change] | None = None
        self._scan_count = 0
        self._may_block_queue = False

    async def prepare_change(self, version: Version) -> None:
        if not self._may_block_queue and await self._rebase_change(version) is None:
            await self._scan_for_change(version)

    async def build_change(self, version: Version, _: Sequence[messages.MutateRequest]) -> Change:
        if change := await self._rebase_change(version):
            return change
        if not self._may_block_queue:
            raise CommitConflictError
        return await self._scan_for_change(version)

    async def _rebase_change(self, version: Version) -> Change | None:
        if self._latest_scan is None:
            return None
        scanned, change = self._latest_scan
        if scanned.schema != version.schema:
            return None
        if scanned.shards == version.shards:
            return change
        mutation = self._request.mutation
        text_length = len(mutation.where or "") + sum(
            len(text) for _, text in mutation.assignments or ()
        )
        plan = await _run_parser(partial(compile_mutation, mutation, version.schema), text_length)
        shards = rebase_shards(scanned.shards, change.shards, version.shards, plan.filter)
        return None if shards is None else Change(shards, change.row_counts)

    async def _scan_for_change(self, version: Version) -> Change:
        context, request, start_time = self._context, self._request, time.monotonic()
        ticket = build_node_ticket(context, version, request.intent_id)
        job = messages.MutationJob(ticket, request.mutation)
        message = messages.RunMutationRequest(job, request.timeout, version)
        with _pin_if_slow(context, version, holder=ticket.holder):
            response = await _scan_version(
                context, version, messages.RUN_MUTATION, message, request.timeout
            )
        seconds = time.monotonic() - start_time
        staged = response.changed_shards
        is_recent = seconds + response.reused_age_seconds < _MAX_UNCHECKED_AGE_SECONDS
        verified = await verify_staged_shards(
            context, ticket, list(staged.values()), checks_holders=not is_recent
        )
        changed = dict(zip(staged, verified, strict=True))
        shards = tuple(changed.get(index, shard) for index, shard in enumerate(version.shards))
        self._scan_count += 1
        self._may_block_queue |= (
            seconds < _SLOW_SCAN_SECONDS or self._scan_count >= _MAX_CONCURRENT_SCAN_COUNT
        )
        self._latest_scan = version, Change(shards, [response.row_count])
        return self._latest_scan[1]


async def _run_parser(parse: Callable[[], Response], text_length: int) -> Response:
    return parse() if text_length <= _MAX_INLINE_PARSE_LENGTH else await asyncio.to_thread(parse)


async def _scan_version(
    context: ControlContext,
    version: Version,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout: float,
) -> Response:
    try:
        return await context.rpc.call_data(
            context.config.address, endpoint, request, timeout=timeout + _WORKER_MARGIN_SECONDS
        )
    except DataUnavailableError as error:
        # The rows may have been moved, or collected before the pin. The client retries this error.
        if (await records.load_array(context.catalog, version.array)).version != version:
            raise OverloadedError(
                f"array {version.array!r} changed during a scan: {error}"
            ) from None
        raise


@contextlib.contextmanager
def _pin_if_slow(context: ControlContext, version: Version, holder: str) -> Iterator[None]:
    is_finished = asyncio.Event()

    async def hold_pin() -> None:
        pin_id = f"query:{generate_id()}"
        while not is_finished.is_set():
            with contextlib.suppress(ShardwireError):
                await acquire_pin(
                    context.catalog,
                    pin_id,
                    version.array,
                    version_id=version.id,
                    ttl=LEASE_TTL_SECONDS,
                    holder=holder,
                )
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_finished.wait(), LEASE_RENEWAL_SECONDS)
        # A pin that cannot be released expires.
        with contextlib.suppress(ShardwireError):
            await release_pin(context.catalog, pin_id)

    loop = asyncio.get_running_loop()
    timer = loop.call_later(_PIN_DELAY_SECONDS, lambda: context.start_task(hold_pin()))
    try:
        yield
    finally:
        timer.cancel()
        is_finished.set()


def register_control(context: ControlContext) -> None:
    context.server.register(messages.QUERY, partial(_run_query, context), may_speculate=True)
    register_mutation(context, messages.UPDATE, partial(_run_mutation, context, False))
    register_mutation(context, messages.DELETE, partial(_run_mutation, context, True))
