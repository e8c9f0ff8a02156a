"""Lets a restore plan with every running node.

A node that has just started registers a moment later, and workers learn of that later still. A
restore in between would give its copies to the other nodes, which a full cluster cannot hold.
"""

import asyncio
from contextlib import suppress

from shardwire.backup.messages import GET_REGISTRATION, RegistrationState
from shardwire.cluster.messages import REFRESH_NODE, RefreshRequest
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, ShardwireError
from shardwire.maintenance.messages import JOB_POLL_SECONDS
from shardwire.maintenance.repair_loop import REPAIR_DELAY_SECONDS
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Empty

_TIMEOUT_SECONDS = 2.0


async def get_registration_state(context: ControlContext) -> RegistrationState:
    membership = context.membership
    with suppress(CatalogUnavailableError):
        await membership.refresh()
    is_complete = membership.is_registered and membership.is_listed
    return RegistrationState(is_pending=not is_complete and context.server.refusal is None)


async def wait_for_registrations(context: ControlContext) -> None:
    """Wait for the running nodes that are not listed yet, for as long as repair would."""

    async def wait_for_node(address: NodeAddress) -> None:
        # The restore's jobs handle a node that does not answer.
        with suppress(ShardwireError):
            while (
                await context.rpc.call_control(
                    address, GET_REGISTRATION, Empty(), timeout=_TIMEOUT_SECONDS
                )
            ).is_pending:
                await asyncio.sleep(JOB_POLL_SECONDS)

    with suppress(TimeoutError):
        async with asyncio.timeout(REPAIR_DELAY_SECONDS):
            await asyncio.gather(*map(wait_for_node, context.membership.iterate_addresses()))


async def refresh_member_views(context: ControlContext) -> None:
    await _refresh_nodes(context, RefreshRequest(checks_store=False), _TIMEOUT_SECONDS)


async def collect_garbage(context: ControlContext) -> None:
    """Wait until the nodes have freed the objects of the intents that are closed now."""
    revision = await context.catalog.get_revision(max_age=0)
    await _refresh_nodes(context, RefreshRequest(True, revision), REPAIR_DELAY_SECONDS)


async def _refresh_nodes(context: ControlContext, request: RefreshRequest, timeout: float) -> None:
    async def refresh_view(address: NodeAddress) -> None:
        with suppress(ShardwireError):
            await context.rpc.call_control(address, REFRESH_NODE, request, timeout=timeout)

    members = context.membership.list_members()
    await asyncio.gather(*(refresh_view(m.address) for m in members if m.is_healthy))
