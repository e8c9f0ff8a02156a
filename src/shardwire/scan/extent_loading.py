"""Reads a whole extent from this node or from any other holder."""

from contextlib import suppress

from shardwire.context import WorkerContext
from shardwire.encoding import Block, BlockTable, list_blocks
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.manifest.storage import is_responsive
from shardwire.model.metadata import Extent
from shardwire.scan.chunks import ObjectRequest
from shardwire.scan.holders import try_holders
from shardwire.scan.receiving import fetch_chunks


def load_extent_blocks(
    context: WorkerContext, extent: Extent, *, tries_suspects: bool = False
) -> list[Block]:
    """Return verified copies of the blocks, with the deletion vector if there is one.

    Raises NodeUnreachableError, which clients retry, if a silent holder may still have them.
    """
    if context.config.node in extent.holders and context.store.contains(extent.id):
        with suppress(DataUnavailableError), context.store.open(extent.id) as stored:
            return list(map(stored.get_block, range(stored.block_count)))
    return list_blocks(fetch_extent(context, extent, tries_suspects=tries_suspects), 0)


def fetch_extent(
    context: WorkerContext, extent: Extent, *, tries_suspects: bool = False
) -> BlockTable:
    """Like load_extent_blocks, from another holder."""

    def fetch_blocks(node: int) -> BlockTable:
        address = context.directory.get_address(node)
        [chunk] = fetch_chunks(context.rpc, address, ObjectRequest((extent.id,)))
        return chunk.table

    suspects = {node for node in extent.holders if not is_responsive(context, node)}
    holders = [node for node in extent.holders if tries_suspects or node not in suspects]
    try:
        return try_holders(holders, suspects | {context.config.node}, fetch_blocks)
    except DataUnavailableError as error:
        if all(is_responsive(context, node) for node in extent.holders):
            raise
        raise NodeUnreachableError(f"cannot load extent {extent.id}: {error}") from None
