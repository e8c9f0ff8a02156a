"""Stores the extents that replace an updated extent, with all their copies."""

import math
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import count

import numpy as np

from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.arrays.messages import ExtentProof
from shardwire.arrays.placement import is_writable
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.arrays.upload import Uploader
from shardwire.checksum import compute_checksum
from shardwire.context import WorkerContext
from shardwire.encoding import Block, gather_blocks, get_logical_bytes, get_row_count
from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.model import Extent, generate_id
from shardwire.query.messages import (
    DERIVE_EXTENT,
    REPLAY_MUTATION,
    DeriveExtentRequest,
    DeriveExtentResponse,
    MutationTaskRequest,
    ReplayMutationRequest,
)
from shardwire.query.rewrite import MutationPlan, compile_mutation
from shardwire.query.tasks import Match
from shardwire.rpc.data_server import DataCall
from shardwire.schema import deserialize_schema
from shardwire.threads import track_command

_DERIVE_TIMEOUT = 0.5
# On a busy link, sending changed blocks takes longer than rewriting them. So the other holders
# repeat a small mutation. A large one sends its blocks, because repetition doubles its CPU time.
_MAX_REPLAYED_EXTENT_COUNT = 2
_MAX_REPLAYED_ROW_SHARE = 1 / 256
_MIN_REPLAY_BYTES_PER_SECOND = 50e6
_replay_threads = ThreadPoolExecutor(64, "replay")
# An extent may grow to this size before it is split, because a split shares no blocks.
_SPLIT_THRESHOLD_BYTES = 2 * MAX_EXTENT_BYTES

_Reply = tuple[DeriveExtentResponse, memoryview]


class ReplacementWriter:
    def __init__(self, context: WorkerContext, request: MutationTaskRequest) -> None:
        self._context = context
        self._ticket = request.job.ticket
        self._task = request.task
        self._job = request.job
        self._extent_counter = count()

    def write_extents(
        self, match: Match, plan: MutationPlan
    ) -> tuple[list[Extent], set[tuple[int, str]]]:
        """Return the new extents, and the store incarnation of each of their holders."""
        base, extent_id = match.extent, generate_id()
        keeps_holders = self._has_usable_holders(base)
        replays = self._start_replays(match, extent_id) if keeps_holders else {}
        changed_blocks = plan.rewrite_blocks(match.get_block, base.row_count, match.indices)
        if not changed_blocks:
            return [], set()
        blocks = [
            changed_blocks[index] if index in changed_blocks else match.get_block(index)
            for index in range(len(deserialize_schema(self._ticket.schema)))
        ]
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
                return [extent], self._derive_on_holders(base, extent_id, changed_blocks, replays)
        return self._upload_pieces(pieces, match.extent_index)

    def _has_usable_holders(self, base: Extent) -> bool:
        directory, suspects = self._context.directory, self._context.rpc.suspects
        return len(base.holders) >= self._ticket.replicas and all(
            member and is_writable(member) and member.address not in suspects
            for member in map(directory.get_member, base.holders)
        )

    def _start_replays(self, match: Match, extent_id: str) -> dict[int, Future[_Reply]]:
        context, base = self._context, match.extent
        if (
            next(self._extent_counter) >= _MAX_REPLAYED_EXTENT_COUNT
            or match.indices is None
            or len(match.indices) > _MAX_REPLAYED_ROW_SHARE * base.row_count
        ):
            return {}
        request = ReplayMutationRequest(self._job, extent_id, base, match.indices.tolist())
        timeout = _DERIVE_TIMEOUT + base.logical_bytes / _MIN_REPLAY_BYTES_PER_SECOND

        def call_holder(node: int) -> _Reply:
            address = context.directory.get_address(node)
            return context.rpc.call(address, REPLAY_MUTATION, request, timeout=timeout)

        others = [node for node in base.holders if node != context.config.node]
        return {node: _replay_threads.submit(call_holder, node) for node in others}

    def _derive_on_holders(
        self,
        base: Extent,
        extent_id: str,
        changed_blocks: Mapping[int, Block],
        replays: Mapping[int, Future[_Reply]],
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
                response = DeriveExtentResponse(context.store.incarnation, checksums)
            elif node in replays:
                response, _ = replays[node].result()
            else:
                address = context.directory.get_address(node)
                response, _ = context.rpc.call(
                    address, DERIVE_EXTENT, request, timeout=_DERIVE_TIMEOUT, payload=blocks
                )
            if response.checksums != checksums:
                raise CorruptDataError(f"node {node} computed other blocks for extent {extent_id}")
            incarnations.add((node, response.incarnation))
        return incarnations

    def _upload_pieces(
        self, pieces: list[list[Block]], extent_index: int
    ) -> tuple[list[Extent], set[tuple[int, str]]]:
        """Store whole extents on any writable nodes, as a write does."""
        context, ticket, task = self._context, self._ticket, self._task
        members = context.directory.list_members()
        uploader = Uploader(
            context.rpc, members, context.signer.sign(ticket), ticket.replicas, task.timeout
        )
        staged = [uploader.upload_extent(piece, task.shard.node, extent_index) for piece in pieces]
        proofs = [
            context.signer.verify(proof, ExtentProof) for each in staged for proof in each.proofs
        ]
        incarnations = {(proof.extent.holders[0], proof.incarnation) for proof in proofs}
        return [each.extent for each in staged], incarnations


@track_command()
def derive_extent(
    context: WorkerContext, request: DeriveExtentRequest, call: DataCall
) -> DeriveExtentResponse:
    blocks = split_payload(call.payload, request.block_sizes)
    verify_checksums(blocks, request.checksums)
    changed_blocks = dict(zip(request.column_indices, blocks, strict=True))
    context.store.derive(request.intent_id, request.extent_id, request.base_id, changed_blocks)
    return DeriveExtentResponse(context.store.incarnation, request.checksums)


@track_command()
def replay_mutation(
    context: WorkerContext, request: ReplayMutationRequest, call: DataCall
) -> DeriveExtentResponse:
    ticket, base = request.job.ticket, request.base
    plan = compile_mutation(request.job.mutation, ticket.schema)
    with context.store.open(base.id) as stored:
        indices = np.array(request.row_indices, np.int32)
        blocks = plan.rewrite_blocks(stored.get_block, base.row_count, indices)
        context.store.derive(ticket.intent_id, request.extent_id, base.id, blocks)
        checksums = list(map(compute_checksum, blocks.values()))
    return DeriveExtentResponse(context.store.incarnation, checksums)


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
