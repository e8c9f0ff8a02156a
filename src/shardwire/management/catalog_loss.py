"""Takes a node that alone has lost etcd out of placement, until its link returns.

Such a node cannot free memory, restore its copies or report failures. It still serves its blocks,
which may be the only copies, so it stays alive, and `Member.lacks_catalog` marks it instead.

It cannot write that mark, so it asks a peer. It does so only if its own read fails after most peers
have succeeded in theirs. An outage of etcd therefore marks no node.
"""

import asyncio
import logging
import random
from contextlib import suppress

from msgspec import Struct

from shardwire.cluster.members import Member
from shardwire.cluster.quorum import sample_members
from shardwire.cluster.silence import PROBE_TIMEOUT_SECONDS
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError
from shardwire.management.continuity import fetch_report
from shardwire.rpc.endpoint import Access, Caller, Endpoint

logger = logging.getLogger(__name__)

# A node polls the catalog about once a second.
_MAX_READ_AGE_SECONDS = 1.5
_SAMPLE_SIZE = 5
# A single node cannot hold both copies of an extent.
_MIN_PEER_COUNT = 2


class CatalogLoss(Struct, frozen=True):
    node: int
    view_revision: int


# Returns the member records that are newer than `view_revision`.
REPORT_CATALOG_LOSS = Endpoint(
    "cluster.report_catalog_loss", CatalogLoss, list[Member], Access.NODE
)


async def check_catalog_link(context: ControlContext) -> None:
    config, catalog, membership = context.config, context.catalog, context.membership
    member = membership.get_member(config.node)
    is_connected = catalog.get_read_age() <= _MAX_READ_AGE_SECONDS * config.poll_interval_scale
    if is_connected:
        context.server.catalog_loss_message = None
    if config.catalog.sqlite_path or member is None or not membership.is_listed:
        return
    if is_connected:
        if member.lacks_catalog:
            await membership.set_catalog_loss(config.node, False)
        return
    peers = [m for m in membership.list_members() if m.is_alive and m.node != config.node]
    if member.lacks_catalog:
        # The report is repeated for its reply, which keeps the view current.
        witnesses = [peer for peer in peers if not peer.lacks_catalog]
    elif witnesses := await _find_connected_peers(context, sample_members(peers, _SAMPLE_SIZE)):
        with suppress(CatalogUnavailableError):
            await catalog.get_revision()
            return
    if witnesses:
        request = CatalogLoss(config.node, membership.get_view_revision())
        address, timeout = random.choice(witnesses).address, PROBE_TIMEOUT_SECONDS
        records = await context.rpc.call_control(
            address, REPORT_CATALOG_LOSS, request, timeout=timeout
        )
        membership.merge_records(records)
        # A client takes CatalogUnavailableError from two nodes for the loss of etcd's quorum.
        context.server.catalog_loss_message = f"node {config.node} cannot reach etcd"


async def _find_connected_peers(context: ControlContext, peers: list[Member]) -> list[Member]:
    """Return peers that can read the catalog, if they are half of `peers` and this node."""
    required_count, connected = max(_MIN_PEER_COUNT, len(peers) // 2 + 1), []

    async def ask_peer(peer: Member) -> None:
        report = await fetch_report(context, peer, context.catalog.identity.epoch)
        if report is not None and report.is_vouching:
            connected.append(peer)

    for call in asyncio.as_completed([context.start_task(ask_peer(peer)) for peer in peers]):
        await call
        if len(connected) >= required_count:
            return connected
    return []


async def report_catalog_loss(
    context: ControlContext, request: CatalogLoss, caller: Caller
) -> list[Member]:
    membership = context.membership
    await membership.refresh()
    if (member := membership.get_member(request.node)) and member.is_healthy:
        await membership.set_catalog_loss(request.node, True)
        logger.warning("node %d cannot reach etcd, and takes no copies meanwhile", request.node)
    return [each for each in membership.list_members() if each.revision > request.view_revision]
