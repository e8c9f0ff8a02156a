"""Scans many shards with one call to each node, wherever their manifests and extents are.

An extent belongs to the first of its holders that is not excluded. If that node fails, its share is
divided among the extents' next holders. A share is therefore named by a sequence of nodes, and
needs no list of extents. The shares' row counts add up to the total only if no extent was left out.
If few nodes own the shards, the holders count from the last one, because those are spread wider.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardwire.cluster.silence import TICK_SECONDS
from shardwire.cluster.tasks import discard_task, run_all
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.manifest.holdings import load_holdings
from shardwire.manifest.pages import NO_HOLDER, Page
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Shard
from shardwire.query.messages import NodeShare, QueryShardResponse, ShardAssignment, ShardReference
from shardwire.query.scatter import Scatter
from shardwire.scan.dispatcher import Indices


class ShareExtents(NamedTuple):
    # This node's extents of all the shards.
    manifest: Manifest
    # For each of them, its first row in the version minus its first row in `manifest`.
    row_shifts: Indices
    # Those that are in the share.
    indices: Indices


def load_share(context: WorkerContext, share: NodeShare) -> ShareExtents:
    pages, first_rows, holders = list[Page](), [], (context.config.node,)
    for each in share.shards:
        shard = Shard(
            each.owner, each.row_count, 0, 0, each.manifest_id, each.manifest_holders, holders
        )
        holdings = load_holdings(context, shard)
        pages += holdings.extents.pages
        first_rows.append(holdings.first_rows + each.start_row)
    manifest = Manifest(pages)
    ordered_holders = manifest.holders[:, ::-1] if share.is_reversed else manifest.holders
    indices = select_share(ordered_holders, share.excluded_nodes, share.nodes)
    return ShareExtents(manifest, np.concatenate(first_rows) - manifest.row_offsets[:-1], indices)


def select_share(
    holders: NDArray[np.int32], excluded_nodes: Sequence[int], nodes: Sequence[int]
) -> Indices:
    """Return the extents whose holders, without `excluded_nodes`, begin with `nodes`."""
    is_usable = ~np.isin(holders, [NO_HOLDER, *excluded_nodes])
    ranks, is_selected = is_usable.cumsum(axis=1) * is_usable, np.ones(len(holders), np.bool_)
    for rank, node in enumerate(nodes, 1):
        is_selected &= ((holders == node) & (ranks == rank)).any(axis=1)
    return np.flatnonzero(is_selected)


def has_few_owners(shards: Collection[Shard]) -> bool:
    holders = {node for shard in shards for node in shard.extent_holders}
    return 2 * len({shard.node for shard in shards}) < len(holders)


class NodeScatter:
    def __init__(
        self,
        scatter: Scatter,
        assignments: Collection[ShardAssignment],
        call_node: Callable[[int, NodeShare], Awaitable[QueryShardResponse]],
        accept_response: Callable[[int, QueryShardResponse], Awaitable[None]],
    ) -> None:
        """If `accept_response` raises, it must have had no effect."""
        self._peers, self._call_node, self._accept_response = (
            scatter.peers,
            call_node,
            accept_response,
        )
        self._references: dict[int, list[ShardReference]] = {}
        for assignment in assignments:
            shard = assignment.shard
            reference = ShardReference(
                shard.node,
                shard.row_count,
                shard.manifest_id,
                shard.manifest_holders,
                assignment.start_row,
            )
            for node in shard.extent_holders:
                self._references.setdefault(node, []).append(reference)
        self._is_reversed = has_few_owners([each.shard for each in assignments])
        self._row_count = sum(each.shard.row_count for each in assignments)
        self._copy_count = min(each.shard.copy_count for each in assignments)
        suspects = sorted(filter(self._peers.is_suspect, self._references))
        # Suspicion may be false, so it moves no more shares than leave each extent a holder.
        self._excluded_nodes = tuple(
            node
            for node in suspects
            if len(suspects) < self._copy_count or self._peers.is_dead(node)
        )
        self._hedge_count = self._copy_count - 1 - len(self._excluded_nodes)

    async def run(self) -> None:
        """Raise DataUnavailableError unless a response was accepted for every extent."""
        if missing_count := self._row_count - await self._scan_shares(()):
            raise DataUnavailableError(f"{missing_count} rows have no reachable holder")

    async def _scan_shares(self, failed_nodes: tuple[int, ...]) -> int:
        nodes = self._references.keys() - {*failed_nodes, *self._excluded_nodes}
        return sum(await run_all(self._scan_share((*failed_nodes, node)) for node in nodes))

    async def _scan_share(self, nodes: tuple[int, ...]) -> int:
        node = nodes[-1]
        share = NodeShare(self._references[node], self._excluded_nodes, nodes, self._is_reversed)
        call = asyncio.ensure_future(self._call_node(node, share))
        try:
            while (
                self._hedge_count > 0 and not (await asyncio.wait([call], timeout=TICK_SECONDS))[0]
            ):
                if self._hedge_count > 0 and self._peers.is_suspect(node):
                    raise NodeUnreachableError(f"node {node} is silent")
            await self._accept_response(node, response := await call)
            return response.share_row_count
        except NodeUnreachableError:
            # A second failure would multiply the calls again.
            if len(nodes) >= self._copy_count:
                raise
            self._hedge_count -= 1
        finally:
            discard_task(call)
        return await self._scan_shares(nodes)
