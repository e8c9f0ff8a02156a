"""Stores the extents that replace an updated extent, with all their copies."""

import math
from contextlib import suppress

import numpy as np

from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.arrays.messages import ExtentProof, WriteTicket
from shardwire.arrays.placement import is_writable
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.arrays.upload import Uploader
from shardwire.checksum import compute_checksum
from shardwire.cluster.domains import has_distinct_domains, map_domains
from shardwire.context import WorkerContext
from shardwire.encoding import (
    LOGICAL_BYTES,
    Block,
    Indices,
    Selections,
    borrow_table,
    gather_blocks,
    get_logical_bytes,
    get_row_count,
    measure_selections,
)
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.errors import DataUnavailableError
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.model import Extent, generate_id
from shardwire.query.messages import (
    DERIVE_EXTENT,
    DeriveExtentRequest,
    DeriveExtentResponse,
)
from shardwire.query.rewrite import RewrittenBlocks
from shardwire.rpc.data_server import DataCall
from shardwire.working_memory import reserve_working_memory

_DERIVE_TIMEOUT_SECONDS = 0.5
_UPLOAD_TIMEOUT_SECONDS = 60.0
# An extent may grow to this size before it is split, because a split shares no blocks.
_SPLIT_THRESHOLD_BYTES = 2 * MAX_EXTENT_BYTES


class ReplacementWriter:
    def __init__(self, context: WorkerContext, ticket: WriteTicket, owner: int) -> None:
        self._context = context
        self._ticket = ticket
        self._owner = owner

    def write_extents(
        self, base: Extent, extent_index: int, rewritten: RewrittenBlocks
    ) -> tuple[list[Extent], set[tuple[int, str]]]:
        """Return the new extents, and the store incarnation of each of their holders."""
        blocks, indices = rewritten.all_columns, rewritten.live_indices
        if not blocks:
            return [], set()
        if self._has_usable_holders(base, rewritten.is_delete) and (
            rewritten.is_delete or not _needs_split(blocks)
        ):
            with suppress(DataUnavailableError):
                return self._derive_on_holders(base, rewritten)
        reserve_working_memory(2 * sum(map(len, blocks)))
        blocks = blocks if indices is None else gather_blocks([(blocks, indices)])
        return self._upload_pieces(_split_blocks(blocks), extent_index)

    def _has_usable_holders(self, base: Extent, is_delete: bool) -> bool:
        """A delete leaves it to repair to move copies, because the other nodes may be full."""
        directory, suspects = self._context.directory, self._context.rpc.suspects
        members = list(map(directory.get_member, base.holders))
        if not (
            is_delete or has_distinct_domains(base.holders, map_domains(filter(None, members)))
        ):
            return False
        return len(base.holders) >= self._ticket.replicas and all(
            member
            and (member.is_alive if is_delete else is_writable(member))
            and member.address not in suspects
            for member in members
        )

    def _derive_on_holders(
        self, base: Extent, rewritten: RewrittenBlocks
    ) -> tuple[list[Extent], set[tuple[int, str]]]:
        """Store only the changed blocks, or raise DataUnavailableError if any holder fails."""
        context, blocks = self._context, list(rewritten.changed.values())
        request = DeriveExtentRequest(
            self._ticket.intent_id,
            generate_id(),
            base.id,
            list(rewritten.changed),
            list(map(len, blocks)),
            list(map(compute_checksum, blocks)),
            rewritten.is_delete,
        )
        incarnations = set()
        for node in base.holders:
            if node == context.config.node:
                response = _derive_local_extent(context, request, blocks)
            else:
                address = context.directory.get_address(node)
                response, _ = context.rpc.call(
                    address, DERIVE_EXTENT, request, timeout=_DERIVE_TIMEOUT_SECONDS, payload=blocks
                )
            incarnations.add((node, response.incarnation))
        row_count, logical_bytes = _measure_live_rows(rewritten.all_columns, rewritten.live_indices)
        extent = Extent(
            request.extent_id,
            row_count,
            logical_bytes,
            response.stored_bytes,
            base.holders,
            measure_block_bounds(rewritten.all_columns),
            rewritten.lineage,
            get_row_count(rewritten.all_columns[0]) - row_count,
        )
        return [extent], incarnations

    def _upload_pieces(
        self, pieces: list[list[Block]], extent_index: int
    ) -> tuple[list[Extent], set[tuple[int, str]]]:
        """Store whole extents on any writable nodes, as a write does."""
        context, ticket = self._context, self._ticket
        members = context.directory.list_members()
        uploader = Uploader(
            context.rpc,
            members,
            context.signer.sign(ticket),
            ticket.replicas,
            _UPLOAD_TIMEOUT_SECONDS,
        )
        staged = [uploader.upload_extent(piece, self._owner, extent_index) for piece in pieces]
        proofs = [
            context.signer.verify(proof, ExtentProof) for each in staged for proof in each.proofs
        ]
        incarnations = {(proof.extent.holders[0], proof.incarnation) for proof in proofs}
        return [each.extent for each in staged], incarnations


def derive_extent(
    context: WorkerContext, request: DeriveExtentRequest, call: DataCall
) -> DeriveExtentResponse:
    blocks = split_payload(call.payload, request.block_sizes)
    verify_checksums(blocks, request.checksums)
    return _derive_local_extent(context, request, blocks)


def _derive_local_extent(
    context: WorkerContext, request: DeriveExtentRequest, blocks: list[Block]
) -> DeriveExtentResponse:
    context.store.derive(
        request.intent_id,
        request.extent_id,
        request.base_id,
        dict(zip(request.block_indices, blocks, strict=True)),
        # The base may have no deletion vector yet.
        [*range(request.block_indices[0]), 0] if request.is_delete else None,
        uses_headroom=request.is_delete,
    )
    (info,) = context.store.describe_objects([request.extent_id])
    return DeriveExtentResponse(context.store.incarnation, info.stored_bytes)


def _measure_live_rows(blocks: list[Block], indices: Indices | None) -> tuple[int, int]:
    """Return the row count and the logical bytes."""
    row_count = get_row_count(blocks[0])
    if indices is None:
        return row_count, sum(map(get_logical_bytes, blocks))
    selections = Selections(build_bitmap(indices, row_count), np.array([0]), np.array([row_count]))
    return len(indices), int(
        measure_selections(borrow_table([blocks]), selections)[0, LOGICAL_BYTES]
    )


def _needs_split(blocks: list[Block]) -> bool:
    logical_bytes = sum(map(get_logical_bytes, blocks))
    return get_row_count(blocks[0]) > 1 and logical_bytes > _SPLIT_THRESHOLD_BYTES


def _split_blocks(blocks: list[Block]) -> list[list[Block]]:
    if not _needs_split(blocks):
        return [blocks]
    row_count, logical_bytes = get_row_count(blocks[0]), sum(map(get_logical_bytes, blocks))
    piece_count = min(row_count, math.ceil(logical_bytes / MAX_EXTENT_BYTES))
    return [
        piece
        for indices in np.array_split(np.arange(row_count, dtype=np.int32), piece_count)
        for piece in _split_blocks(gather_blocks([(blocks, indices)]))
    ]
