"""Routes all mutations of an array to one commit node, where they queue instead of conflicting.

The choice is only a hint. Any node runs the mutation itself if the commit node does not answer.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardwire.arrays import intents
from shardwire.arrays.access import build_not_found_error
from shardwire.arrays.messages import (
    LEASE_RENEWAL_SECONDS,
    MutationRequest,
    Receipt,
    WriteTicket,
)
from shardwire.arrays.pins import list_pins
from shardwire.checksum import compute_checksum
from shardwire.cluster.messages import PING
from shardwire.cluster.periodic import run_periodically, wait_with_checks
from shardwire.context import ControlContext
from shardwire.errors import (
    RETRYABLE_ERRORS,
    ArrayNotFoundError,
    CatalogUnavailableError,
    InsufficientMemoryError,
    NodeUnreachableError,
    OutcomeUnknownError,
    ShardwireError,
)
from shardwire.limits import validate_name
from shardwire.model import NodeAddress, Version
from shardwire.rpc.endpoint import Access, Caller, Empty, Endpoint

Mutation = TypeVar("Mutation", bound=MutationRequest)

_FORWARD_TIMEOUT_SECONDS = 3600.0
_PROBE_INTERVAL_SECONDS = 0.15
_PROBE_TIMEOUT_SECONDS = 0.5
_MAX_LISTED_PIN_COUNT = 10


def register_mutation(
    context: ControlContext,
    endpoint: Endpoint[Mutation, Receipt],
    handler: Callable[[Mutation], Awaitable[Receipt]],
) -> None:
    """Authorize and audit a mutation, and run `handler` on the array's commit node."""

    async def handle_mutation(request: Mutation, caller: Caller) -> Receipt:
        validate_name("array", request.array)
        if caller.kind is not Access.NODE:
            await context.authorizer.require(caller, "write", request.array)
        context.rpc.suspects.add_reported(request.suspects, context.membership.iterate_addresses())
        if caller.kind is Access.NODE:
            return await _run_mutation(context, request, handler)
        try:
            receipt = await _route_mutation(context, endpoint, request, handler)
        except InsufficientMemoryError as error:
            summary = await summarize_pins(context, caller)
            raise InsufficientMemoryError(f"{error}{summary}") from None
        except ArrayNotFoundError:
            raise await build_not_found_error(context, caller, request.array) from None
        action = endpoint.name.rpartition(".")[2]
        details = {"version": receipt.version_id, "row_count": receipt.row_count}
        context.audit.record(caller, action, request.array, **details)
        return receipt

    context.server.register(endpoint, handle_mutation)


async def _run_mutation(
    context: ControlContext, request: Mutation, handler: Callable[[Mutation], Awaitable[Receipt]]
) -> Receipt:
    async def renew_intent() -> None:
        await intents.renew_open_intent(context.catalog, request)

    renewal = context.start_task(run_periodically(renew_intent, LEASE_RENEWAL_SECONDS))
    try:
        return await handler(request)
    except RETRYABLE_ERRORS:
        # The client repeats the request, so its intent stays open.
        raise
    except Exception:
        # A duplicate of the request may still be running. The abort makes the failure final.
        if receipt := await intents.abort_intent(context.catalog, request):
            return receipt
        raise
    finally:
        renewal.cancel()


def choose_commit_node(context: ControlContext, array: str) -> NodeAddress:
    return max(
        (member.address for member in context.membership.list_members() if member.is_alive),
        key=lambda address: compute_checksum(f"{array}/{address.node}".encode()),
        default=context.config.address,
    )


async def _route_mutation(
    context: ControlContext,
    endpoint: Endpoint[Mutation, Receipt],
    request: Mutation,
    handler: Callable[[Mutation], Awaitable[Receipt]],
) -> Receipt:
    commit_node = choose_commit_node(context, request.array)
    may_have_executed = False
    is_reported = (commit_node.host, commit_node.control_port) in request.suspects
    if commit_node.node != context.config.node and not is_reported:
        try:
            return await _forward_mutation(context, commit_node, endpoint, request)
        except (NodeUnreachableError, CatalogUnavailableError) as error:
            may_have_executed = isinstance(error, NodeUnreachableError)
    try:
        return await _run_mutation(context, request, handler)
    except RETRYABLE_ERRORS as error:
        if may_have_executed:
            raise OutcomeUnknownError(f"node {commit_node.node} did not answer; {error}") from error
        raise


async def _forward_mutation(
    context: ControlContext,
    address: NodeAddress,
    endpoint: Endpoint[Mutation, Receipt],
    request: Mutation,
) -> Receipt:
    """Wait for the result for as long as the node answers probes."""

    async def probe_node() -> None:
        try:
            await context.rpc.call_control(address, PING, Empty(), timeout=_PROBE_TIMEOUT_SECONDS)
        except ShardwireError as error:
            # Whatever refused the probe, the mutation may still be running.
            raise NodeUnreachableError(str(error)) from error

    call = context.rpc.call_control(
        address, endpoint, request, timeout=_FORWARD_TIMEOUT_SECONDS, is_mutation=True
    )
    return await wait_with_checks(call, probe_node, _PROBE_INTERVAL_SECONDS)


def build_node_ticket(context: ControlContext, version: Version, intent_id: str) -> WriteTicket:
    """Return the ticket with which this cluster's workers store a change to `version`."""
    return WriteTicket(
        intent_id=intent_id,
        holder=context.config.cluster,
        array=version.array,
        mode="append",
        schema=version.schema,
        replicas=version.replicas,
    )


async def summarize_pins(context: ControlContext, caller: Caller) -> str:
    """Return an error message suffix that names the pins which hold memory."""
    pins = await list_pins(context.catalog)
    descriptions = [
        f"pin {pin.id!r} of {pin.holder!r}"
        + (f" for transfer {pin.transfer_id!r}" if pin.transfer_id else "")
        + f" on array {pin.array!r}"
        for pin in pins
        if await context.authorizer.is_allowed(caller, "read", pin.array)
    ][:_MAX_LISTED_PIN_COUNT]
    if len(pins) > len(descriptions):
        descriptions.append(f"{len(pins) - len(descriptions)} unlisted pins")
    return f"; memory is held by {', '.join(descriptions)}" if pins else ""
