"""Encodes record batches and stores them as the shards of an open write."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, count, zip_longest
from typing import TypeVar

import pyarrow as pa
from msgspec import msgpack
from msgspec.structs import replace

from shardwire.arrays import layout, messages
from shardwire.arrays.messages import StagedExtent, StagedShard, WritePlan
from shardwire.arrays.placement import get_scatter_offset
from shardwire.arrays.upload import Uploader
from shardwire.client.parallel import map_parallel
from shardwire.client.session import Session
from shardwire.client.splitting import BatchCursor, measure_batches
from shardwire.cluster.members import Member
from shardwire.encoding import Block, encode_batch, gather_blocks
from shardwire.errors import (
    DataUnavailableError,
    InsufficientMemoryError,
    InvalidRequestError,
    ShardwireError,
)
from shardwire.limits import MAX_VALUE_BYTES, check_limit
from shardwire.system.checksum import compute_checksum

Result = TypeVar("Result")

# Each thread holds one extent and keeps one link busy. See journal/write-path.md.
_THREAD_COUNT = 16
# Keeps six links busy even with the largest extents.
_MAX_PENDING_SHARD_BYTES = 256 << 20
# Shards of a stream of unknown length are cut between extents, so those start small.
_MIN_STREAM_EXTENT_BYTES = 128 << 10
# A streamed shard is assumed to be this many times its rows so far, so few extents are small.
_STREAM_SIZE_FACTOR = 16
# Long enough for the memory of an array that was just dropped or replaced to be freed.
_MEMORY_WAIT_SECONDS = 5.0
# A small write must be answered promptly, so it polls only once.
_MEMORY_POLL_SECONDS = 0.5


@dataclass(frozen=True)
class _ExtentTask:
    shard_index: int
    owner: int
    extent_index: int
    extent_count: int | None
    batches: list[pa.RecordBatch]
    max_bytes: float


class Stager:
    def __init__(self, session: Session, plan: WritePlan, schema: pa.Schema) -> None:
        self._session = session
        self._plan = plan
        self._schema = schema
        self._required_indices = [i for i, field in enumerate(schema) if not field.nullable]
        self._uploader = Uploader(
            session.data,
            plan.members,
            plan.ticket,
            plan.replicas,
            session.timeout,
            refresh_members=self.renew_intent,
        )
        self._encoded_bytes = 0
        self._is_append = self._skips_full_nodes = plan.mode == "append"
        self._first_extent_index = get_scatter_offset(plan.intent.intent_id)

    def renew_intent(self) -> None:
        response = self._session.control.call(messages.RENEW_INTENT, self._plan.intent)
        self.set_members(response.members)

    def set_members(self, members: list[Member]) -> None:
        self._uploader.set_members(members)

    def choose_owners(self, total_bytes: float) -> list[int]:
        """Return the nodes over which to spread `total_bytes` of new rows."""
        owners, min_bytes = self._plan.owners, self._plan.min_shard_bytes
        owner_count = max(1, int(total_bytes // min_bytes)) if min_bytes else len(owners)
        if self._is_append or owner_count >= len(owners):
            return owners[:owner_count]
        # Nobody asked for these owners, so a full one must not fail the write.
        self._skips_full_nodes = True
        start = compute_checksum(self._plan.intent.array.encode()) % len(owners)
        return sorted((owners[start:] + owners[:start])[:owner_count])

    def stage_shards(
        self,
        owners: Sequence[int],
        shards: Iterable[Iterable[pa.RecordBatch]],
        *,
        is_sequential: bool = False,
    ) -> list[StagedShard]:
        """Store one shard for each owner. They are consumed in turns, unless `is_sequential`."""
        streams = list(map(self._cut_extents, count(), owners, shards))
        # Taking turns keeps the links of all owners busy.
        tasks = chain(*streams) if is_sequential else chain.from_iterable(zip_longest(*streams))

        def upload_task(task: _ExtentTask) -> tuple[int, StagedExtent]:
            return task.shard_index, self._upload_extent(task)

        extents: list[list[StagedExtent]] = [[] for _ in owners]
        for shard_index, extent in map_parallel(
            upload_task, filter(None, tasks), _THREAD_COUNT, _measure_task, _MAX_PENDING_SHARD_BYTES
        ):
            extents[shard_index].append(extent)
        return self._save_shards(owners, extents)

    def stage_stream(self, batches: Iterable[pa.RecordBatch], min_bytes: int) -> list[StagedShard]:
        """Spread a stream of unknown length, at least `min_bytes`, evenly.

        Shard boundaries are known only at the end. Until then extents go to the nodes in turn;
        the nodes then move them to their owners, which does not use the client's link.
        """
        tasks = self._cut_temporary_extents(batches, min_bytes)
        upload_task = partial(self._upload_extent, is_temporary=True)
        temporary = list(map_parallel(upload_task, tasks, _THREAD_COUNT, _measure_task))
        sizes = [staged.extent.logical_bytes for staged in temporary]
        owners = self.choose_owners(sum(sizes))
        parts = layout.partition_sizes(sizes, len(owners))
        moves = [
            (staged, messages.MoveExtentRequest(self._plan.ticket, staged.extent.id, owner, i, n))
            for owner, part in zip(owners, parts, strict=True)
            if (n := part.stop - part.start)
            for i, staged in enumerate(temporary[part], self._first_extent_index)
        ]
        moves.sort(key=lambda move: move[1].extent_index)
        moved = dict(map_parallel(lambda move: self._move_extent(*move), moves, _THREAD_COUNT))
        extents = [moved[staged.extent.id] for staged in temporary]
        return self._save_shards(owners, [extents[part] for part in parts])

    def _limit_extent_bytes(self, batches: list[pa.RecordBatch], shard_bytes: float) -> float:
        """On small nodes, the encoding of one extent shows whether smaller ones would cost more."""
        size = layout.choose_extent_bytes(shard_bytes, len(self._schema), layout.MIN_EXTENT_BYTES)
        if layout.limit_extent_bytes(size, self._plan.memory_bytes) >= min(size, shard_bytes):
            return size
        cursor = BatchCursor(batches)
        blocks = self._encode_rows(cursor.take_rows(size, layout.MAX_EXTENT_ROWS))
        stored_ratio = sum(map(len, blocks)) / cursor.taken_bytes
        return layout.limit_extent_bytes(size, self._plan.memory_bytes, stored_ratio)

    def _cut_extents(
        self, shard_index: int, owner: int, batches: Iterable[pa.RecordBatch]
    ) -> Iterator[_ExtentTask]:
        known_bytes, known_extent_bytes = 0.0, 0.0
        if isinstance(batches, list) and (known_bytes := measure_batches(batches)):
            known_extent_bytes = self._limit_extent_bytes(batches, known_bytes)
        cursor = BatchCursor(batches)
        for extent_index in count(self._first_extent_index):
            extent_bytes = known_extent_bytes or layout.choose_extent_bytes(
                _STREAM_SIZE_FACTOR * cursor.taken_bytes, len(self._schema), layout.MIN_EXTENT_BYTES
            )
            if not (rows := cursor.take_rows(extent_bytes, layout.MAX_EXTENT_ROWS)):
                return
            extent_count = int(known_bytes // extent_bytes) or None
            yield _ExtentTask(shard_index, owner, extent_index, extent_count, rows, extent_bytes)

    def _cut_temporary_extents(
        self, batches: Iterable[pa.RecordBatch], min_bytes: int
    ) -> Iterator[_ExtentTask]:
        cursor, nodes = BatchCursor(batches), self._plan.owners
        for index in count():
            # A shard can be one extent smaller than the mean.
            shard_bytes = 0.9 * max(min_bytes, cursor.taken_bytes) / len(nodes)
            extent_bytes = layout.choose_extent_bytes(
                shard_bytes, len(self._schema), _MIN_STREAM_EXTENT_BYTES
            )
            if not (rows := cursor.take_rows(extent_bytes, layout.MAX_EXTENT_ROWS)):
                return
            extent_index, node_index = divmod(index, len(nodes))
            yield _ExtentTask(0, nodes[node_index], extent_index, None, rows, extent_bytes)

    def _upload_extent(self, task: _ExtentTask, is_temporary: bool = False) -> StagedExtent:
        blocks = self._encode_rows(task.batches)
        encoded_bytes = sum(map(len, blocks))
        self._encoded_bytes += encoded_bytes
        return self._wait_for_memory(
            lambda: self._uploader.upload_extent(
                blocks,
                task.owner,
                task.extent_index,
                task.extent_count,
                is_temporary=is_temporary,
                skips_full_nodes=self._skips_full_nodes,
            )
        )

    def _encode_rows(self, batches: list[pa.RecordBatch]) -> list[Block]:
        for index in self._required_indices:
            if any(batch.column(index).null_count for batch in batches):
                name = self._schema.field(index).name
                raise InvalidRequestError(f"column {name!r} is not nullable but contains nulls")
        _check_value_sizes(batches[-1].slice(batches[-1].num_rows - 1))
        # Concatenation fails if string forms differ or a merged dictionary outgrows its indices.
        with suppress(pa.ArrowInvalid, pa.ArrowCapacityError, pa.ArrowNotImplementedError):
            batches = [pa.concat_batches(batches)] if len(batches) > 1 else batches
        return gather_blocks([(encode_batch(batch), None) for batch in batches])

    def _move_extent(
        self, staged: StagedExtent, request: messages.MoveExtentRequest
    ) -> tuple[str, StagedExtent]:
        extent, uploader = staged.extent, self._uploader
        moved = self._wait_for_memory(
            lambda: uploader.call_any_node(
                extent.holders, messages.MOVE_EXTENT, lambda: request, extent.stored_bytes
            )
        )
        discard = messages.DiscardExtentRequest(self._plan.ticket, extent.id)
        for node in uploader.list_responsive(extent.holders):
            # Collection frees the copy after the commit anyway.
            with suppress(DataUnavailableError):
                uploader.call_node(node, messages.DISCARD_EXTENT, discard)
        return extent.id, moved

    def _save_shards(
        self, owners: Sequence[int], extents: Sequence[Sequence[StagedExtent]]
    ) -> list[StagedShard]:
        shards = zip(owners, extents, strict=True)
        return list(map_parallel(lambda shard: self._save_shard(*shard), shards, _THREAD_COUNT))

    def _save_shard(self, owner: int, extents: Sequence[StagedExtent]) -> StagedShard:
        if not extents:
            return StagedShard(owner)
        nodes = list(dict.fromkeys(node for staged in extents for node in staged.extent.holders))
        proofs = msgpack.encode([staged.proofs for staged in extents])
        request = messages.SaveShardRequest(self._plan.ticket, owner, compute_checksum(proofs))

        def add_suspects() -> messages.SaveShardRequest:
            return replace(request, suspects=self._session.data.suspects.list_keys())

        return self._wait_for_memory(
            lambda: self._uploader.call_any_node(
                nodes, messages.SAVE_SHARD, add_suspects, len(proofs), [proofs]
            )
        )

    def _wait_for_memory(self, operation: Callable[[], Result]) -> Result:
        start_time = time.monotonic()
        while True:
            try:
                return operation()
            except InsufficientMemoryError as error:
                # Other threads encode more extents meanwhile.
                is_small = self._encoded_bytes <= messages.MAX_INLINE_BYTES
                wait_seconds = _MEMORY_POLL_SECONDS if is_small else _MEMORY_WAIT_SECONDS
                if time.monotonic() >= start_time + min(wait_seconds, self._session.timeout):
                    raise InsufficientMemoryError(f"{error}{self._summarize_pins()}") from None
            time.sleep(_MEMORY_POLL_SECONDS)

    def _summarize_pins(self) -> str:
        request = messages.ArrayRequest(self._plan.intent.array)
        with suppress(ShardwireError):
            return self._session.control.call(messages.SUMMARIZE_PINS, request).text
        return ""


def _measure_task(task: _ExtentTask) -> float:
    return task.max_bytes


def _check_value_sizes(last_row: pa.RecordBatch) -> None:
    """A large value ends its extent, so only the last row can exceed the limit."""
    if last_row.get_total_buffer_size() > MAX_VALUE_BYTES:
        for name in last_row.schema.names:
            # The measure includes a four-byte offset.
            value_bytes = int(measure_batches([last_row.select([name])])) - 4
            check_limit(
                f"the byte count of a value in column {name!r}", value_bytes, MAX_VALUE_BYTES
            )
