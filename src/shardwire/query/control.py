"""Control endpoints that authorize a statement, choose its version and hand it to the worker."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial

from shardwire.arrays import records
from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.assembly import verify_staged_shards
from shardwire.arrays.commit import Change, commit_change
from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS, Receipt, WriteTicket
from shardwire.arrays.mutations import register_mutation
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


async def _run_query(
    context: ControlContext, request: messages.QueryRequest, caller: Caller
) -> messages.ResultReference:
    if len(request.sql) <= _MAX_INLINE_PARSE_LENGTH:
        select = parse_select(request.sql)
    else:
        select = await asyncio.to_thread(parse_select, request.sql)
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

    async def scan_for_change(version: Version) -> Change:
        ticket = WriteTicket(
            intent_id=request.intent_id,
            holder=context.config.cluster,
            array=request.array,
            mode="append",
            schema=version.schema,
            replicas=version.replicas,
        )
        job = messages.MutationJob(ticket, request.mutation)
        message = messages.RunMutationRequest(job, request.timeout, version)
        with _pin_if_slow(context, version, holder=ticket.holder):
            response = await _scan_version(
                context, version, messages.RUN_MUTATION, message, request.timeout
            )
        staged = response.changed_shards
        verified = await verify_staged_shards(context, ticket, list(staged.values()))
        changed = dict(zip(staged, verified, strict=True))
        shards = tuple(changed.get(index, shard) for index, shard in enumerate(version.shards))
        return Change(shards, response.row_count)

    previous: tuple[Version, Change] | None = None

    async def build_change(version: Version) -> Change:
        nonlocal previous
        if previous is not None and previous[0].schema == version.schema:
            scanned, change = previous
            plan = await asyncio.to_thread(compile_mutation, request.mutation, version.schema)
            shards = rebase_shards(scanned.shards, change.shards, version.shards, plan.filter)
            if shards is not None:
                return Change(shards, change.row_count)
        previous = version, await scan_for_change(version)
        return previous[1]

    return await commit_change(context, request, build_change)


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
    context.server.register(messages.QUERY, partial(_run_query, context))
    register_mutation(context, messages.UPDATE, partial(_run_mutation, context, False))
    register_mutation(context, messages.DELETE, partial(_run_mutation, context, True))
