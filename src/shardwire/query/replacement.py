"""Stores the extents that replace a changed extent, with all their copies."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate, islice, pairwise

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays.layout import MAX_EXTENT_BYTES, MAX_EXTENT_ROWS
from shardwire.arrays.messages import ExtentProof, WriteTicket
from shardwire.arrays.placement import is_writable
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.arrays.upload import Uploader
from shardwire.cluster.domains import has_distinct_domains, map_domains, select_distinct_holders
from shardwire.cluster.placement import subdivide_domains
from shardwire.concurrency.working_memory import reserve_working_memory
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
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, NodeUnreachableError
from shardwire.expressions.rows import GetBlock
from shardwire.manifest.bounds import measure_block_bounds, update_bounds
from shardwire.manifest.deletions import (
    build_deletion_filter,
    decode_deletion_vector,
    encode_deletion_vector,
    read_deleted_rows,
)
from shardwire.manifest.lineage import NEW_ORIGIN, Ancestry, assign_ancestry, slice_ancestry
from shardwire.model.metadata import Extent, NodeAddress, generate_id
from shardwire.model.schema import serialize_schema
from shardwire.query.extent_plan import Derivation, RewrittenBlocks
from shardwire.query.messages import (
    DERIVE_EXTENT,
    DerivedExtent,
    DeriveExtentsRequest,
    DeriveExtentsResponse,
)
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.suspects import Suspects
from shardwire.store.segment import PAGE_BYTES
from shardwire.system.checksum import compute_checksum

_DERIVE_TIMEOUT_SECONDS = 0.5
# Giving up on a holder costs a copy of every extent that it has, and the memory for that.
_SHARE_TIMEOUT_SECONDS = 3.0
_MAX_BYPASS_UTILIZATION = 0.75
_UPLOAD_TIMEOUT_SECONDS = 60.0
# An extent may grow to this size before it is split, because a split shares no blocks.
_SPLIT_THRESHOLD_BYTES = 2 * MAX_EXTENT_BYTES

# Compaction copies an extent whose pages have more unused bytes than both of these.
_MAX_GAP_SHARE, _MIN_GAP_BYTES = 1 / 16, 32 << 10
# Vectors of up to this share of their extents leave at least half of the headroom to compaction.
_MAX_VECTOR_SHARE = 1 / 128

# New extents, and the store incarnation of each of their holders.
Replacement = tuple[list[Extent], set[tuple[int, str]]]

# Other calls suspect a node much sooner.
_long_silent_holders = Suspects()


class ReplacementWriter:
    def __init__(
        self, context: WorkerContext, ticket: WriteTicket, owner: int, schema: pa.Schema
    ) -> None:
        """`schema` is that of the new extents."""
        self._schema = schema
        self._context = context
        self._ticket = ticket
        self._owner = owner
        # Full nodes cannot hold the copies that bypass a slow holder, so they wait longer for it.
        usage = context.store.get_usage()
        self._is_full = usage.used_bytes > _MAX_BYPASS_UTILIZATION * usage.budget_bytes
        self._timeout = _SHARE_TIMEOUT_SECONDS if self._is_full else _DERIVE_TIMEOUT_SECONDS

    def write_extents(
        self, base: Extent, extent_index: int, rewritten: RewrittenBlocks, get_block: GetBlock
    ) -> Replacement:
        """`get_block` verifies a block of `base`."""
        changed, blocks, is_delete = rewritten.changed, rewritten.all_columns, rewritten.is_delete
        if rewritten.is_unchanged or (blocks is not None and not blocks):
            return [], set()
        derivation = self._assign_holders(
            _describe_derivation(base, rewritten, get_block), is_delete
        )
        derived = None
        if derivation is not None and is_delete:
            derived = self._delete_rows(base, derivation, rewritten)
        elif derivation is not None and not _is_overgrown(
            base, derivation.extent, changed, get_block, len(self._schema)
        ):
            derivation = self._replace_filter(derivation, len(self._schema))
            [derived] = self._derive_on_holders(
                [derivation], self._timeout, False, verifies=blocks is not None
            )
        if derived is not None:
            return derived
        columns = range(len(self._schema))
        blocks = blocks or [changed[i] if i in changed else get_block(i) for i in columns]
        return self.upload_rows(blocks, rewritten.live_indices, extent_index, rewritten.ancestry)

    def _delete_rows(
        self, base: Extent, derivation: Derivation, rewritten: RewrittenBlocks
    ) -> Replacement | None:
        """Large vectors of all extents would exceed the headroom, so a filter replaces them."""
        derive = partial(self._derive_on_holders, timeout=self._timeout, verifies=True)
        column_count, condition = len(self._schema), rewritten.condition
        vector = derivation.replacements[column_count]
        if condition and len(vector) > max(PAGE_BYTES, _MAX_VECTOR_SHARE * base.stored_bytes):
            with suppress(InsufficientMemoryError):
                return derive([derivation], uses_headroom=False)[0]
            is_deleted = decode_deletion_vector(vector, base.row_count + base.deleted_count)
            with self._context.store.open(base.id) as stored:
                arguments = build_deletion_filter(condition, stored, column_count, is_deleted)
            if arguments and sum(map(len, arguments[0].values())) < len(vector):
                derivation = Derivation(derivation.extent, *arguments)
        return derive([derivation], uses_headroom=True)[0]

    def _replace_filter(self, derivation: Derivation, column_count: int) -> Derivation:
        """Store a vector if the base has a deletion filter, whose columns may change or move."""
        extent = derivation.extent
        if not extent.deleted_count:
            return derivation
        with self._context.store.open(extent.id) as stored:
            if stored.block_count <= column_count + 1:
                return derivation
            row_count = extent.row_count + extent.deleted_count
            is_deleted = read_deleted_rows(stored.get_block, column_count, row_count)
        indices = derivation.base_indices or list(range(column_count + 1))
        vector = {len(indices) - 1: encode_deletion_vector(is_deleted)}
        return Derivation(extent, {**derivation.replacements, **vector}, indices)

    def share_extents(
        self, derivations: Sequence[Derivation], base_column_count: int
    ) -> list[Replacement | None]:
        """Store extents without reading their blocks. None marks one that a holder cannot share."""

        def prepare_derivation(derivation: Derivation) -> Derivation | None:
            with suppress(DataUnavailableError):
                derivation = self._replace_filter(derivation, base_column_count)
                return self._assign_holders(derivation, True)
            return None

        assigned = list(map(prepare_derivation, derivations))
        usable = list(filter(None, assigned))
        # A vector that replaces a filter may use the headroom, as its delete could have.
        has_vectors = any(len(self._schema) in each.replacements for each in usable)
        results = iter(
            self._derive_on_holders(usable, _SHARE_TIMEOUT_SECONDS, has_vectors, verifies=False)
        )
        shared = (next(results) if each else None for each in assigned)
        return [each and (list(map(self._mark_gaps, each[0])), each[1]) for each in shared]

    def _mark_gaps(self, extent: Extent) -> Extent:
        """Only whole pages are freed, so dropping blocks that are smaller frees nothing."""
        with self._context.store.open(extent.id) as stored:
            gap_bytes = (
                sum(stop - start for start, stop in stored.record.ranges) - extent.stored_bytes
            )
        max_gap_bytes = max(_MAX_GAP_SHARE * extent.stored_bytes, _MIN_GAP_BYTES)
        return replace(extent, has_gaps=gap_bytes > max_gap_bytes)

    def _assign_holders(self, derivation: Derivation, keeps_holders: bool) -> Derivation | None:
        """Restrict `derivation` to its usable holders. Return None if it needs other nodes.

        With `keeps_holders`, only repair moves copies, because the other nodes may be full.
        """
        context, extent, replicas = self._context, derivation.extent, self._ticket.replicas
        members = [
            member
            for member in filter(None, map(context.directory.get_member, extent.holders))
            if (member.is_alive if keeps_holders else is_writable(member))
            and not self._is_bypassed(member.address)
        ]
        holders = tuple(member.node for member in members)
        if len(holders) < replicas:
            return None
        if len(holders) == len(extent.holders) and (
            keeps_holders or has_distinct_domains(holders, map_domains(members))
        ):
            return derivation
        # The holders must span as many domains as those of an uploaded extent would.
        domains = map_domains(subdivide_domains(context.directory.list_members(), replicas))
        has_local_copy = context.config.node in holders
        if not has_local_copy or len(select_distinct_holders(holders, domains)) < replicas:
            return None
        return derivation._replace(extent=replace(extent, holders=holders))

    def _is_bypassed(self, address: NodeAddress) -> bool:
        is_suspect = address in self._context.rpc.suspects
        return is_suspect and (not self._is_full or address in _long_silent_holders)

    def _derive_on_holders(
        self,
        derivations: Sequence[Derivation],
        timeout: float,
        uses_headroom: bool,
        *,
        verifies: bool,
    ) -> list[Replacement | None]:
        """Store only the changed blocks. An extent's result is None if any of its holders fails."""
        context = self._context
        extents = [
            DerivedExtent(generate_id(), extent.id, list(replacements), base_indices)
            for extent, replacements, base_indices in derivations
        ]
        positions_by_node = defaultdict[int, list[int]](list)
        for position, derivation in enumerate(derivations):
            for node in derivation.extent.holders:
                positions_by_node[node].append(position)
        stored_bytes: dict[int, int | None] = dict.fromkeys(range(len(extents)), 0)
        incarnations = {}
        for node, held in positions_by_node.items():
            if not (positions := [each for each in held if stored_bytes[each] is not None]):
                continue
            blocks = [block for i in positions for block in derivations[i].replacements.values()]
            request = DeriveExtentsRequest(
                self._ticket.intent_id,
                [extents[position] for position in positions],
                list(map(len, blocks)),
                [] if node == context.config.node else list(map(compute_checksum, blocks)),
                uses_headroom,
                verifies,
            )
            try:
                response = self._call_holder(node, request, blocks, timeout)
            except DataUnavailableError:
                response = DeriveExtentsResponse("", [None] * len(positions))
            incarnations[node] = response.incarnation
            stored_bytes.update(zip(positions, response.stored_bytes, strict=True))
        return [
            None
            if size is None
            else (
                [replace(each.extent, id=derived.extent_id, stored_bytes=size)],
                {(node, incarnations[node]) for node in each.extent.holders},
            )
            for each, derived, size in zip(derivations, extents, stored_bytes.values(), strict=True)
        ]

    def _call_holder(
        self, node: int, request: DeriveExtentsRequest, blocks: list[Block], timeout: float
    ) -> DeriveExtentsResponse:
        context = self._context
        if node == context.config.node:
            return _derive_local_extents(context, request, blocks)
        address = context.directory.get_address(node)
        try:
            return context.rpc.call(
                address, DERIVE_EXTENT, request, timeout=timeout, payload=blocks
            )[0]
        except NodeUnreachableError:
            if timeout >= _SHARE_TIMEOUT_SECONDS:
                _long_silent_holders.add(address)
            raise

    def upload_rows(
        self,
        blocks: list[Block],
        indices: Indices | None,
        extent_index: int,
        ancestry: Ancestry = NEW_ORIGIN,
        is_insert: bool = False,
    ) -> Replacement:
        """Store whole extents on any writable nodes, as a write does."""
        reserve_working_memory(2 * sum(map(len, blocks)))
        pieces = _split_blocks(gather_blocks([(blocks, indices)]))
        context, ticket = (
            self._context,
            replace(self._ticket, schema=serialize_schema(self._schema)),
        )
        members = context.directory.list_members()
        uploader = Uploader(
            context.rpc,
            members,
            context.signer.sign(ticket),
            ticket.replicas,
            _UPLOAD_TIMEOUT_SECONDS,
        )
        staged = [
            uploader.upload_extent(piece, self._owner, index, skips_full_nodes=is_insert)
            for index, piece in enumerate(pieces, extent_index)
        ]
        proofs = [
            context.signer.verify(proof, ExtentProof) for each in staged for proof in each.proofs
        ]
        incarnations = {(proof.extent.holders[0], proof.incarnation) for proof in proofs}
        offsets = pairwise(accumulate((each.extent.row_count for each in staged), initial=0))
        extents = [
            assign_ancestry(each.extent, slice_ancestry(ancestry, *rows))
            for each, rows in zip(staged, offsets, strict=True)
        ]
        return extents, incarnations


def derive_extents(
    context: WorkerContext, request: DeriveExtentsRequest, call: DataCall
) -> DeriveExtentsResponse:
    blocks = split_payload(call.payload, request.block_sizes) if request.block_sizes else []
    verify_checksums(blocks, request.checksums)
    return _derive_local_extents(context, request, blocks)


def _derive_local_extents(
    context: WorkerContext, request: DeriveExtentsRequest, blocks: list[Block]
) -> DeriveExtentsResponse:
    store, remaining_blocks, stored_bytes = context.store, iter(blocks), list[int | None]()
    for extent in request.extents:
        replacements = islice(remaining_blocks, len(extent.block_indices))
        try:
            store.derive(
                request.intent_id,
                extent.extent_id,
                extent.base_id,
                dict(zip(extent.block_indices, replacements, strict=True)),
                extent.base_indices,
                uses_headroom=request.uses_headroom,
                verifies=request.verifies,
            )
        except DataUnavailableError:
            stored_bytes.append(None)
        else:
            (info,) = store.describe_objects([extent.extent_id])
            stored_bytes.append(info.stored_bytes)
    return DeriveExtentsResponse(store.incarnation, stored_bytes)


def _describe_derivation(
    base: Extent, rewritten: RewrittenBlocks, get_block: GetBlock
) -> Derivation:
    changed, blocks, indices = rewritten.changed, rewritten.all_columns, rewritten.live_indices
    if blocks is None:
        blocks, bounds = list(changed.values()), update_bounds(base.bounds, changed)
        other_bytes = (
            base.logical_bytes - _measure_live_rows(list(map(get_block, changed)), indices)[1]
        )
    else:
        bounds, other_bytes = measure_block_bounds(blocks), 0
    row_count, logical_bytes = _measure_live_rows(blocks, indices)
    extent = Extent(
        base.id,
        row_count,
        logical_bytes + other_bytes,
        base.stored_bytes,
        base.holders,
        bounds,
        rewritten.ancestry.lineage,
        get_row_count(blocks[0]) - row_count,
        has_gaps=base.has_gaps,
        history=rewritten.ancestry.history,
    )
    # The base of a delete may have no deletion vector yet.
    return Derivation(extent, changed, [*range(len(blocks)), 0] if rewritten.is_delete else None)


def _measure_live_rows(blocks: list[Block], indices: Indices | None) -> tuple[int, int]:
    """Return the row count and the logical bytes."""
    row_count = get_row_count(blocks[0])
    if indices is None:
        return row_count, sum(map(get_logical_bytes, blocks))
    selections = Selections(build_bitmap(indices, row_count), np.array([0]), np.array([row_count]))
    return len(indices), int(
        measure_selections(borrow_table([blocks]), selections)[0, LOGICAL_BYTES]
    )


def _needs_split(row_count: int, logical_bytes: int) -> bool:
    return row_count > MAX_EXTENT_ROWS or (row_count > 1 and logical_bytes > _SPLIT_THRESHOLD_BYTES)


def _is_overgrown(
    base: Extent,
    extent: Extent,
    changed: Mapping[int, Block],
    get_block: GetBlock,
    column_count: int,
) -> bool:
    """Return whether the `changed` blocks, not the shared ones, have made `extent` too large."""
    # Blocks below this limit total at most MAX_EXTENT_BYTES, however many changes enlarge them.
    max_block_bytes = MAX_EXTENT_BYTES / column_count
    shared_sizes = (
        get_logical_bytes(get_block(i)) for i in range(column_count) if i not in changed
    )
    return (
        extent.logical_bytes > base.logical_bytes
        and _needs_split(extent.row_count, extent.logical_bytes)
        and any(get_logical_bytes(block) > max_block_bytes for block in changed.values())
        # A split would only copy the large value that a block of over this size has.
        and extent.logical_bytes - sum(size for size in shared_sizes if size > MAX_EXTENT_BYTES)
        > MAX_EXTENT_BYTES
    )


def _split_blocks(blocks: list[Block]) -> list[list[Block]]:
    row_count, logical_bytes = _measure_live_rows(blocks, None)
    if not _needs_split(row_count, logical_bytes):
        return [blocks]
    share = max(logical_bytes / MAX_EXTENT_BYTES, row_count / MAX_EXTENT_ROWS)
    piece_count = min(row_count, math.ceil(share))
    return [
        piece
        for indices in np.array_split(np.arange(row_count, dtype=np.int32), piece_count)
        for piece in _split_blocks(gather_blocks([(blocks, indices)]))
    ]
