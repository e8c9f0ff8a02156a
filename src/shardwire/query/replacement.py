"""Stores the extents that replace an updated extent, with all their copies."""

import math
from collections.abc import Mapping
from contextlib import suppress

import numpy as np

from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.arrays.messages import ExtentProof, WriteTicket
from shardwire.arrays.placement import is_writable
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.arrays.upload import Uploader
from shardwire.checksum import compute_checksum
from shardwire.context import WorkerContext
from shardwire.encoding import Block, gather_blocks, get_logical_bytes, get_row_count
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
        (changed_blocks, blocks), extent_id = rewritten, generate_id()
        keeps_holders = self._has_usable_holders(base)
        if not changed_blocks:
            return [], set()
        pieces = _split_blocks(blocks)
        if keeps_holders and len(pieces) == 1:
            extent = Extent(
                extent_id,
                get_row_count(blocks[0]),
                sum(map(get_logical_bytes, blocks)),
                sum(map(len, blocks)),
                base.holders,
                measure_block_bounds(blocks),
            )
            with suppress(DataUnavailableError):
                return [extent], self._derive_on_holders(base, extent_id, changed_blocks)
        return self._upload_pieces(pieces, extent_index)

    def _has_usable_holders(self, base: Extent) -> bool:
        directory, suspects = self._context.directory, self._context.rpc.suspects
        return len(base.holders) >= self._ticket.replicas and all(
            member and is_writable(member) and member.address not in suspects
            for member in map(directory.get_member, base.holders)
        )

    def _derive_on_holders(
        self,
        base: Extent,
        extent_id: str,
        changed_blocks: Mapping[int, Block],
    ) -> set[tuple[int, str]]:
        """Store only the changed blocks, or raise DataUnavailableError if any holder fails."""
        context, intent_id = self._context, self._ticket.intent_id
        blocks = list(changed_blocks.values())
        sizes, checksums = list(map(len, blocks)), list(map(compute_checksum, blocks))
        request = DeriveExtentRequest(
            intent_id, extent_id, base.id, list(changed_blocks), sizes, checksums
        )
        incarnations = set()
        for node in base.holders:
            if node == context.config.node:
                context.store.derive(intent_id, extent_id, base.id, changed_blocks)
                response = DeriveExtentResponse(context.store.incarnation)
            else:
                address = context.directory.get_address(node)
                response, _ = context.rpc.call(
                    address, DERIVE_EXTENT, request, timeout=_DERIVE_TIMEOUT_SECONDS, payload=blocks
                )
            incarnations.add((node, response.incarnation))
        return incarnations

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
    changed_blocks = dict(zip(request.column_indices, blocks, strict=True))
    context.store.derive(request.intent_id, request.extent_id, request.base_id, changed_blocks)
    return DeriveExtentResponse(context.store.incarnation)


def _split_blocks(blocks: list[Block]) -> list[list[Block]]:
    row_count, logical_bytes = get_row_count(blocks[0]), sum(map(get_logical_bytes, blocks))
    if row_count == 1 or logical_bytes <= _SPLIT_THRESHOLD_BYTES:
        return [blocks]
    piece_count = min(row_count, math.ceil(logical_bytes / MAX_EXTENT_BYTES))
    return [
        piece
        for indices in np.array_split(np.arange(row_count, dtype=np.int32), piece_count)
        for piece in _split_blocks(gather_blocks([(blocks, indices)]))
    ]
