"""The call with which a node asks a listed node, its *sponsor*, to register it."""

import asyncio
from collections.abc import Sequence

from msgspec import Struct

from shardwire.cluster.members import Member
from shardwire.concurrency.futures import ignore_exception
from shardwire.errors import ShardwireError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Access, Empty, Endpoint

_HEDGE_DELAY_SECONDS = 0.5
_CALL_TIMEOUT_SECONDS = 5.0
_ADDRESS_TIMEOUT_SECONDS = 1.0


class RegistrationRequest(Struct, frozen=True):
    # Its revision is that of the record to replace, so at most one sponsor succeeds.
    member: Member
    epoch: str
    # Whether the sponsor must reach the node first, so that a node that is cut off does not flap.
    is_rejoin: bool


class RegistrationReply(Struct, frozen=True):
    # None if the record has changed, or the sponsor cannot reach the node.
    registration: int | None


REGISTER_MEMBER = Endpoint(
    "cluster.register_member", RegistrationRequest, RegistrationReply, Access.NODE
)
GET_OWN_ADDRESS = Endpoint("cluster.get_own_address", Empty, NodeAddress, Access.NODE)


async def request_registration(
    rpc: AsyncClient, sponsors: Sequence[Member], request: RegistrationRequest
) -> RegistrationReply | list[ShardwireError]:
    """Ask one sponsor after another. Return the best reply, or their errors if there is none."""
    remaining = list(reversed(sponsors))
    calls: set[asyncio.Task[RegistrationReply]] = set()
    errors: list[ShardwireError] = []
    reply = None
    try:
        while calls or (remaining and reply is None):
            if remaining and reply is None:
                address, timeout = remaining.pop().address, _CALL_TIMEOUT_SECONDS
                call = rpc.call_control(address, REGISTER_MEMBER, request, timeout=timeout)
                calls.add(asyncio.create_task(call))
            finished, calls = await asyncio.wait(
                calls, timeout=_HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for task in finished:
                ignore_exception(task)
            for task in finished:
                try:
                    reply = task.result()
                except ShardwireError as error:
                    errors.append(error)
                if reply is not None and reply.registration is not None:
                    return reply
    finally:
        for task in calls:
            task.cancel()
    return reply or errors


async def is_running_at(rpc: AsyncClient, address: NodeAddress) -> bool:
    """An answer alone proves nothing, because `address` may be another name of this host."""
    try:
        timeout = _ADDRESS_TIMEOUT_SECONDS
        return await rpc.call_control(address, GET_OWN_ADDRESS, Empty(), timeout=timeout) == address
    except ShardwireError:
        return False
