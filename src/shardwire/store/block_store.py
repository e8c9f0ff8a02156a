"""Immutable objects, each a list of checksummed blocks, under a memory budget.

An object is in the index only while its memory is valid: sealing writes the blocks before the
record, and freeing removes the record before the memory is reused. Free space is not stored; it
is whatever no record covers, so a crash cannot leak memory.
"""

import itertools
import math
import threading
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from msgspec.structs import replace

from shardwire.checksum import compute_checksum
from shardwire.errors import DataUnavailableError
from shardwire.store.arena import Arena
from shardwire.store.budget import Budget, Usage
from shardwire.store.directory_lock import lock_directory
from shardwire.store.index import Index, Record
from shardwire.store.objects import (
    DISCARDED_BLOCK,
    Allocation,
    Block,
    BlockEntry,
    ObjectInfo,
    ObjectState,
    StoredObject,
    compute_layout,
    compute_page_ranges,
    hash_filter,
    is_partial,
    pack_blocks,
    unpack_blocks,
)
from shardwire.store.ranges import merge_ranges
from shardwire.store.segment import Segment
from shardwire.store.sharing import SharingGroups

# Address space is free, and this much of it makes fragmentation harmless.
_ADDRESS_SPACE_FACTOR = 8
_MAX_ADDRESS_SPACE_BYTES = 16 << 40


class BlockStore:
    """Thread-safe. Opening a directory re-attaches the objects that it holds."""

    def __init__(self, directory: str | Path, budget_bytes: int, preallocate: bool = False) -> None:
        directory = Path(directory)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        capacity = min(_ADDRESS_SPACE_FACTOR * budget_bytes + (1 << 30), _MAX_ADDRESS_SPACE_BYTES)
        with ExitStack() as resources:
            resources.enter_context(lock_directory(directory))
            self._segment = Segment(directory / "segment", capacity)
            resources.callback(self._segment.close)
            self._index = Index(directory / "index")
            resources.callback(self._index.close)
            records = self._index.load(self._segment.file_size)
            used_ranges = merge_ranges(pages for record in records for pages in record.ranges)
            self._arena = Arena(self._segment, used_ranges, budget_bytes if preallocate else 0)
            resources.callback(self._arena.close)
            self._resources = resources.pop_all()
        self.incarnation = self._index.incarnation

        # Readers take only `_lock`, so they never wait for the index file.
        self._index_lock = threading.Lock()
        self._lock = threading.Lock()
        self._budget = Budget(budget_bytes, sum(stop - start for start, stop in used_ranges))
        self._objects = {record.id: ObjectState(record) for record in records}
        self._ids_by_intent: defaultdict[str, dict[str, None]] = defaultdict(dict)
        for record in records:
            self._ids_by_intent[record.intent_id][record.id] = None
        # Includes objects that were freed but are still open.
        self._sharing_groups = SharingGroups(self._objects.values())
        self._partial = {state for state in self._objects.values() if is_partial(state.record)}
        self._corrupt: set[ObjectState] = set()
        last_group = max((record.sharing_group for record in records), default=0)
        self._group_numbers = itertools.count(last_group + 1)
        self._sequence = 0
        self._reservation_sequences: dict[str, int] = {}

    def close(self) -> None:
        """Detach. The objects stay in shared memory."""
        self._resources.close()

    def get_usage(self) -> Usage:
        with self._lock:
            return self._budget.get_usage()

    def get_sequence(self) -> int:
        """Return a counter of the seals, retags and reservations made by this process."""
        with self._lock:
            return self._sequence

    def reserve(self, intent_id: str, byte_count: int) -> None:
        """Set the intent's remaining reservation, or raise InsufficientMemoryError."""
        available_bytes = self._arena.get_available_bytes()
        with self._lock:
            self._budget.reserve(intent_id, byte_count, available_bytes)
            self._reservation_sequences[intent_id] = self._advance_sequence()

    def release_reservation(self, intent_id: str) -> None:
        with self._lock:
            self._budget.release_reservation(intent_id)
            self._reservation_sequences.pop(intent_id, None)

    def list_reservations(self) -> dict[str, int]:
        """Map each intent that has a reservation to the sequence number at which it was set."""
        with self._lock:
            return dict(self._reservation_sequences)

    @contextmanager
    def allocate(self, intent_id: str, block_sizes: Sequence[int]) -> Iterator[Allocation]:
        """Provide uninitialized blocks, which are freed on exit unless they were sealed."""
        relative_offsets, size = compute_layout(block_sizes)
        with self._lock:
            drawn_bytes = self._budget.charge(intent_id, size)
        allocation = Allocation(intent_id, [], [], ())
        try:
            start = self._arena.allocate(size) if size else 0
            allocation.ranges = ((start, start + size),) if size else ()
            allocation.offsets = [start + offset for offset in relative_offsets]
            allocation.blocks = [
                self._segment.memory[offset : offset + int(block_size)]
                for offset, block_size in zip(allocation.offsets, block_sizes, strict=True)
            ]
            yield allocation
        finally:
            if not allocation.is_sealed:
                self._arena.free(allocation.ranges)
                with self._lock:
                    self._budget.credit(size)
                    self._budget.restore_reservation(intent_id, drawn_bytes)

    def seal(
        self,
        allocation: Allocation,
        object_id: str,
        checksums: Sequence[int | None],
        metadata: bytes = b"",
        *,
        retag: bool = True,
        exclusions: tuple[bytes, ...] = (),
    ) -> None:
        """Make an allocation an object. A checksum of None marks a discarded block.

        An intact object with the same ID is kept instead. It takes the allocation's intent,
        unless `retag` is False.
        """
        entries = _build_entries(allocation, checksums)
        record = Record(
            object_id,
            allocation.intent_id,
            metadata,
            pack_blocks(entries),
            allocation.ranges,
            next(self._group_numbers),
            exclusions,
        )
        allocation.is_sealed = self._insert(ObjectState(record, verified_mask=-1), retag)

    def put(
        self, intent_id: str, object_id: str, blocks: Sequence[Block], metadata: bytes = b""
    ) -> None:
        with self.allocate(intent_id, [len(block) for block in blocks]) as allocation:
            self.seal(allocation, object_id, _copy_blocks(blocks, allocation), metadata)

    def derive(
        self,
        intent_id: str,
        object_id: str,
        base_id: str,
        replacements: Mapping[int, Block],
        base_indices: Sequence[int] | None = None,
    ) -> None:
        """Create an object that shares the base's blocks, apart from `replacements`.

        With `base_indices`, block i is the base's block base_indices[i] unless it is replaced.
        """
        blocks = list(replacements.values())
        with (
            self.open(base_id) as base,
            self.allocate(intent_id, [len(block) for block in blocks]) as allocation,
        ):
            entries = unpack_blocks(base.record)
            if base_indices is not None:
                entries = [entries[index] for index in base_indices]
            new_entries = _build_entries(allocation, _copy_blocks(blocks, allocation))
            for index, entry in zip(replacements, new_entries, strict=True):
                entries[index] = entry
            record = Record(
                object_id,
                intent_id,
                b"",
                pack_blocks(entries),
                compute_page_ranges(entries),
                base.record.sharing_group,
            )
            allocation.is_sealed = self._insert(ObjectState(record), retag=True)

    def retag(self, object_id: str, intent_id: str) -> bool:
        """Tag an object with an intent. Return False if it is absent, corrupt or partial."""
        with self._index_lock:
            state = self._objects.get(object_id)
            if state is None or state in self._corrupt or state in self._partial:
                return False
            self._retag(state, intent_id)
            return True

    @contextmanager
    def open(self, object_id: str) -> Iterator[StoredObject]:
        """Provide an object. Its memory is not reused before exit, even if it is freed."""
        with self._lock:
            state = self._objects.get(object_id)
            if state is None:
                raise DataUnavailableError(f"object {object_id} is not in this node's store")
            state.reference_count += 1
        try:
            yield StoredObject(state, self._segment.read_only_memory, self._corrupt)
        finally:
            self._release(state)

    def contains(self, object_id: str) -> bool:
        """Return whether the object is present and not known to be corrupt."""
        state = self._objects.get(object_id)
        return state is not None and state not in self._corrupt

    def filter_present(self, object_ids: Iterable[str]) -> list[str]:
        """Return those of the objects that exist, including corrupt ones."""
        return [object_id for object_id in object_ids if object_id in self._objects]

    def describe_objects(
        self, object_ids: Iterable[str], excluded_intents: Collection[str] = ()
    ) -> list[ObjectInfo]:
        states = filter(None, map(self._objects.get, object_ids))
        return [s.describe() for s in states if s.record.intent_id not in excluded_intents]

    def list_object_ids(self, after_sequence: int = -1) -> set[str]:
        """Return the objects created after `after_sequence`, including corrupt ones."""
        with self._lock:
            # `_objects` is in order of creation.
            states = itertools.takewhile(
                lambda state: state.created_sequence > after_sequence,
                reversed(self._objects.values()),
            )
            return {state.record.id for state in states}

    def list_corrupt_ids(self) -> set[str]:
        return self._list_current_ids(self._corrupt)

    def list_partial_ids(self) -> set[str]:
        """Return the objects that have discarded blocks."""
        return self._list_current_ids(self._partial)

    def list_objects(self, intent_id: str | None = None) -> list[ObjectInfo]:
        """Describe the objects that are not known to be corrupt."""
        with self._lock:
            ids = self._objects if intent_id is None else self._ids_by_intent.get(intent_id, ())
            states = [self._objects[object_id] for object_id in ids]
        return [state.describe() for state in states if state not in self._corrupt]

    def free(
        self, object_ids: Iterable[str], intent_id: str, max_sequence: float = math.inf
    ) -> None:
        """Free the objects whose last tag is `intent_id` and not later than `max_sequence`."""
        for object_id in object_ids:
            with self._index_lock:
                state = self._objects.get(object_id)
                if (
                    state is None
                    or state.record.intent_id != intent_id
                    or state.tagged_sequence > max_sequence
                ):
                    continue
                self._index.remove(object_id)
                with self._lock:
                    del self._objects[object_id]
                    self._remove_from_intent(state.record)
            self._release(state)
        with self._index_lock:
            self._index.compact()

    def retain_blocks(
        self,
        object_id: str,
        indices: Collection[int],
        excluding_filters: Iterable[str] = (),
        max_sequence: float = math.inf,
    ) -> None:
        """Discard the object's other blocks, unless it was tagged after `max_sequence`.

        `excluding_filters` select none of its rows, which `is_excluded_by` reports from then on.
        """
        with self._index_lock:
            state = self._objects.get(object_id)
            if state is None or state.tagged_sequence > max_sequence:
                return
            entries = [
                entry if index in indices else DISCARDED_BLOCK
                for index, entry in enumerate(unpack_blocks(state.record))
            ]
            record = replace(
                state.record,
                block_table=pack_blocks(entries),
                ranges=compute_page_ranges(entries),
                exclusions=tuple({*state.record.exclusions, *map(hash_filter, excluding_filters)}),
            )
            if record.block_table != state.record.block_table:
                self._publish(ObjectState(record, verified_mask=state.verified_mask))

    def _list_current_ids(self, states: set[ObjectState]) -> set[str]:
        return {s.record.id for s in list(states) if self._objects.get(s.record.id) is s}

    def _insert(self, state: ObjectState, retag: bool) -> bool:
        """Publish `state` and return True, or keep an equivalent existing object."""
        with self._index_lock:
            existing = self._objects.get(state.record.id)
            if existing is not None:
                if not retag:
                    state.record = replace(state.record, intent_id=existing.record.intent_id)
                has_blocks = _list_discarded(existing.record) <= _list_discarded(state.record)
                if has_blocks and existing not in self._corrupt:
                    self._retag(existing, state.record.intent_id)
                    return False
            self._publish(state)
            return True

    def _publish(self, state: ObjectState) -> None:
        self._index.add(state.record)
        with self._lock:
            replaced = self._objects.get(state.record.id)
            state.created_sequence = state.tagged_sequence = self._advance_sequence()
            if replaced is not None:
                state.created_sequence = replaced.created_sequence
                self._remove_from_intent(replaced.record)
            self._objects[state.record.id] = state
            self._ids_by_intent[state.record.intent_id][state.record.id] = None
            self._sharing_groups.add(state)
            if is_partial(state.record):
                self._partial.add(state)
        if replaced is not None:
            self._release(replaced)

    def _retag(self, state: ObjectState, intent_id: str) -> None:
        record = replace(state.record, intent_id=intent_id)
        if record != state.record:
            self._index.add(record)
        with self._lock:
            self._remove_from_intent(state.record)
            self._ids_by_intent[intent_id][record.id] = None
            state.record = record
            state.tagged_sequence = self._advance_sequence()

    def _remove_from_intent(self, record: Record) -> None:
        object_ids = self._ids_by_intent[record.intent_id]
        del object_ids[record.id]
        if not object_ids:
            del self._ids_by_intent[record.intent_id]

    def _advance_sequence(self) -> int:
        self._sequence += 1
        return self._sequence

    def _release(self, state: ObjectState) -> None:
        with self._lock:
            state.reference_count -= 1
            if state.reference_count:
                return
            self._corrupt.discard(state)
            self._partial.discard(state)
            ranges = self._sharing_groups.remove(state)
            self._budget.credit(sum(stop - start for start, stop in ranges))
        self._arena.free(ranges)


def _copy_blocks(blocks: Sequence[Block], allocation: Allocation) -> list[int]:
    for source, target in zip(blocks, allocation.blocks, strict=True):
        target[:] = source
    return [compute_checksum(block) for block in blocks]


def _build_entries(allocation: Allocation, checksums: Sequence[int | None]) -> list[BlockEntry]:
    return [
        DISCARDED_BLOCK if checksum is None else (offset, len(block), checksum)
        for offset, block, checksum in zip(
            allocation.offsets, allocation.blocks, checksums, strict=True
        )
    ]


def _list_discarded(record: Record) -> set[int]:
    return {index for index, entry in enumerate(unpack_blocks(record)) if entry == DISCARDED_BLOCK}
