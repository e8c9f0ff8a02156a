"""Immutable objects, each a list of checksummed blocks, under a memory budget.

An object is in the index only while its memory is valid: sealing writes the blocks before the
record, and freeing removes the record before the memory is reused. Free space is not stored; it
is whatever no record covers, so a crash cannot leak memory.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from shardwire.concurrency.locks import create_short_lock
from shardwire.encoding.tables import CHECKSUM, OFFSET, SIZE, BlockTable
from shardwire.errors import CorruptDataError, DataUnavailableError, StaleEpochError
from shardwire.store.arena import Arena
from shardwire.store.budget import Budget, Usage
from shardwire.store.directory_lock import lock_directory
from shardwire.store.index import Index, Record
from shardwire.store.objects import (
    BLOCK_ENTRY,
    DISCARDED_BLOCK,
    Allocation,
    Block,
    BlockEntry,
    ObjectInfo,
    ObjectState,
    StoredObject,
    compute_layout,
    compute_page_ranges,
    count_page_bytes,
    hash_filter,
    is_partial,
    pack_blocks,
    stack_block_tables,
    unpack_blocks,
)
from shardwire.store.ranges import Range, align_range, merge_ranges, round_up
from shardwire.store.segment import PAGE_BYTES, MappedSegment, SegmentMapping, is_linked
from shardwire.store.sharing import Sharing, SharingGroups, describe_sharing
from shardwire.system.checksum import compute_checksum
from shardwire.system.private_files import ensure_private_directory

# Address space is free, and this much of it makes fragmentation harmless.
_ADDRESS_SPACE_FACTOR = 8
_MAX_ADDRESS_SPACE_BYTES = 16 << 40


class BlockStore:
    """Thread-safe. Opening a directory re-attaches the objects that it holds."""

    def __init__(
        self,
        directory: str | Path,
        budget_bytes: int,
        preallocate: bool = False,
        headroom_bytes: int = 0,
    ) -> None:
        self._directory = directory = Path(directory)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        capacity = min(_ADDRESS_SPACE_FACTOR * budget_bytes + (1 << 30), _MAX_ADDRESS_SPACE_BYTES)
        with ExitStack() as resources:
            self._directory_locks = resources.enter_context(ExitStack())
            self._lock_directory()
            self._segment = MappedSegment(directory / "segment", capacity)
            resources.callback(self._segment.close)
            self._index = Index(directory / "index")
            resources.callback(self._index.close)
            records = self._index.load(self._segment.file_size)
            used_ranges = merge_ranges(pages for record in records for pages in record.ranges)
            self._arena = Arena(self._segment, used_ranges, budget_bytes if preallocate else 0)
            resources.callback(self._arena.close)
            self._resources = resources.pop_all()
        self.incarnation = self._index.incarnation
        self.memory = self._segment.read_only_memory
        self.mapping: SegmentMapping = self._segment

        # Readers take only `_lock`, so they never wait for the index file.
        self._index_lock = create_short_lock()
        self._lock = create_short_lock()
        used_bytes = sum(stop - start for start, stop in used_ranges)
        self._budget = Budget(budget_bytes, used_bytes, headroom_bytes)
        self._objects = {record.id: ObjectState(record) for record in records}
        self._ids_by_intent: defaultdict[str, dict[str, None]] = defaultdict(dict)
        # The pages of each intent's objects and unsealed allocations.
        self._held_bytes: Counter[str] = Counter()
        # The part of them that belongs to open allocations.
        self._allocated_bytes: Counter[str] = Counter()
        self._closed_intents: LRUCache[str, bool] = LRUCache(4096)
        for record in records:
            self._add_to_intent(record)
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

    def list_shared_descriptors(self) -> list[int] | None:
        """Return those of the segment and the directory lock, if another process can use them."""
        descriptor = self._segment.get_descriptor()
        return None if descriptor is None else [descriptor, self._directory_descriptor]

    def set_commit_context(
        self, create_context: Callable[[], AbstractContextManager[None]]
    ) -> None:
        """An allocating thread enters such a context while it commits many fresh pages."""
        self._arena.create_commit_context = create_context

    def has_deleted_files(self) -> bool:
        """Return whether a restart would find no objects, although they are still readable."""
        # `recreate_files` unlinks the index before it creates the segment.
        if self._segment.is_deleted():
            return True
        if not self._index.is_deleted():
            return False
        # Compaction may be replacing the file.
        with self._index_lock:
            return self._index.is_deleted()

    def recreate_files(self) -> None:
        """Write the deleted files again, while other threads use the store. Not reentrant."""
        if self._segment.is_renamed():
            # The migration would empty the file, which the next start may open by its new name.
            raise OSError(
                f"the files or their directory were moved: move them back to {self._directory}"
            )
        ensure_private_directory(self._directory)
        if not is_linked(self._directory_descriptor, self._directory.resolve()):
            self._lock_directory()
        # After a crash, an index must not describe an incomplete segment.
        with self._index_lock:
            self._index.unlink_file()
        self._arena.recreate_segment()
        with self._index_lock:
            self._index.recreate_file()

    def _lock_directory(self) -> None:
        lock = lock_directory(self._directory)
        self._directory_descriptor: int = self._directory_locks.enter_context(lock)

    def get_sequence(self) -> int:
        """Return a counter of the seals, retags and reservations made by this process."""
        with self._lock:
            return self._sequence

    def get_held_bytes(self, intent_id: str) -> int:
        """Return the size of the pages of the intent's objects and unsealed allocations."""
        with self._lock:
            return self._held_bytes[intent_id]

    def get_allocated_bytes(self, intent_id: str) -> int:
        """Return the size of the pages of the intent's open allocations."""
        with self._lock:
            return self._allocated_bytes[intent_id]

    def get_reserved_bytes(self, intent_id: str) -> int:
        return self._budget.get_reserved_bytes(intent_id)

    def get_available_bytes(self, uses_headroom: bool = False) -> int:
        """Return the largest reservation that both the budget and the file system permit."""
        shared_memory_bytes, usage = self._arena.get_available_bytes(), self.get_usage()
        free_bytes = usage.free_bytes + uses_headroom * usage.headroom_bytes
        return min(free_bytes, shared_memory_bytes - usage.reserved_bytes)

    def reserve(
        self,
        intent_id: str,
        byte_count: int,
        *,
        includes_held: bool = False,
        uses_headroom: bool = False,
    ) -> None:
        """Set the intent's remaining reservation, or raise InsufficientMemoryError.

        With `includes_held`, the bytes that the intent holds count toward `byte_count`.
        """
        available_bytes = self._arena.get_available_bytes()
        with self._lock:
            self._check_intent(intent_id)
            if includes_held:
                byte_count = max(0, byte_count - self._held_bytes[intent_id])
            self._budget.reserve(intent_id, byte_count, available_bytes, uses_headroom)
            self._reservation_sequences[intent_id] = self._advance_sequence()

    def close_intent(self, intent_id: str) -> None:
        """Free the intent's reservation and objects, and refuse to store anything more for it."""
        with self._index_lock, self._lock:
            self._closed_intents[intent_id] = True
            object_ids = list(self._ids_by_intent.get(intent_id, ()))
        self.release_reservation(intent_id)
        if object_ids:
            self.free(object_ids, intent_id)

    def release_reservation(self, intent_id: str) -> None:
        with self._lock:
            self._budget.release_reservation(intent_id)
            self._reservation_sequences.pop(intent_id, None)

    def list_reservations(self) -> dict[str, int]:
        """Map each intent that has a reservation to the sequence number at which it was set."""
        with self._lock:
            return dict(self._reservation_sequences)

    @contextmanager
    def allocate(
        self,
        intent_id: str,
        block_sizes: ArrayLike,
        uses_headroom: bool = False,
        *,
        is_committed: bool = True,
    ) -> Iterator[Allocation]:
        """Provide uninitialized blocks, which are freed on exit unless they were sealed.

        For several extents, `block_sizes` is indexed by extent and column. Unless the blocks are
        committed, their writer first runs `Allocation.commit`.
        """
        entries, byte_count = compute_layout(np.atleast_2d(block_sizes))
        size, memory = round_up(byte_count, PAGE_BYTES), self._segment.memory
        with self._lock:
            self._check_intent(intent_id)
            drawn_bytes = self._budget.allocate_bytes(intent_id, size, uses_headroom)
            self._add_held_bytes(intent_id, size)
            _add_count(self._allocated_bytes, intent_id, size)
        allocation = Allocation(intent_id, BlockTable(memory[:0], entries), ())
        write_ranges: tuple[Range, ...] = ()
        try:
            if size and not is_committed:
                allocation.commit = self._arena.allocate_uncommitted(size)
                start = allocation.commit.start
            else:
                start = self._arena.allocate(size) if size else 0
            allocation.ranges = write_ranges = ((start, start + size),) if size else ()
            allocation.table = BlockTable(memory[start : start + byte_count], entries)
            yield allocation
        finally:
            with self._lock:
                _add_count(self._allocated_bytes, intent_id, -size)
            self._arena.finish_write(write_ranges)
            parts = [*allocation.parts, allocation]
            free_bytes = size - sum(part.count_bytes() for part in parts if part.is_sealed)
            if free_bytes:
                self._arena.free([r for part in parts if not part.is_sealed for r in part.ranges])
                with self._lock:
                    self._budget.release_bytes(free_bytes)
                    self._add_held_bytes(intent_id, -free_bytes)
                    # The sealed parts keep their share of the reservation.
                    restored_bytes = max(0, drawn_bytes - (size - free_bytes))
                    self._budget.restore_reservation(intent_id, restored_bytes)

    def seal(
        self,
        allocation: Allocation,
        object_id: str,
        checksums: Sequence[int],
        metadata: bytes = b"",
    ) -> None:
        """Make an allocation an object, or retag an intact object that has the same ID."""
        _set_checksums(allocation, checksums)
        self.seal_extents(allocation, {object_id: metadata})

    def seal_extents(
        self,
        allocation: Allocation,
        metadata_by_id: Mapping[str, bytes],
        *,
        retag: bool = True,
        exclusions: tuple[bytes, ...] = (),
    ) -> None:
        """Make each extent of `allocation.table` an object, with the table's checksums.

        A negative offset marks a discarded block. Only a single extent may have an existing ID. An
        intact object with that ID is kept instead, and keeps its intent if `retag` is False.
        """
        self._insert(
            [(self._build_states(allocation, metadata_by_id, exclusions), allocation)], retag
        )

    def seal_allocations(self, items: Iterable[tuple[Allocation, Mapping[str, bytes]]]) -> None:
        """Like `seal_extents` for each, in one write to the index. It seals all or none."""
        self._insert([(self._build_states(*item, ()), item[0]) for item in items], retag=True)

    def _build_states(
        self,
        allocation: Allocation,
        metadata_by_id: Mapping[str, bytes],
        exclusions: tuple[bytes, ...],
    ) -> list[ObjectState]:
        group, states = next(self._group_numbers), []
        for (object_id, metadata), entries in zip(
            metadata_by_id.items(), _locate_blocks(allocation), strict=True
        ):
            ranges = allocation.ranges
            if len(metadata_by_id) > 1:
                start, stop = entries[0, OFFSET], entries[-1, OFFSET] + entries[-1, SIZE]
                ranges = (align_range(int(start), int(stop), PAGE_BYTES),)
            block_table, intent_id = entries.tobytes(), allocation.intent_id
            record = Record(object_id, intent_id, metadata, block_table, ranges, group, exclusions)
            states.append(ObjectState(record))
        return states

    def put(
        self,
        intent_id: str,
        object_id: str,
        blocks: Sequence[Block],
        metadata: bytes = b"",
        *,
        uses_headroom: bool = False,
    ) -> None:
        with self.allocate(intent_id, list(map(len, blocks)), uses_headroom) as allocation:
            self.seal(allocation, object_id, _copy_blocks(blocks, allocation), metadata)

    def derive(
        self,
        intent_id: str,
        object_id: str,
        base_id: str,
        replacements: Mapping[int, Block],
        base_indices: Sequence[int] | None = None,
        *,
        uses_headroom: bool = False,
        verifies: bool = True,
    ) -> None:
        """Create an object that shares the base's blocks, apart from `replacements`.

        With `base_indices`, block i is the base's block base_indices[i] unless it is replaced.
        Raises CorruptDataError for a corrupt base, because the new object counts as an intact copy.
        Unless it `verifies`, it finds only known corruption. Shared blocks keep their checksums.
        """
        with self.open(base_id) as base:
            if verifies or not self.contains(base_id):
                base.verify_blocks()
            if is_partial(base.record) and not verifies:
                raise DataUnavailableError(f"object {base_id} has blocks that were freed")
            entries = unpack_blocks(base.record)
            if base_indices is not None:
                entries = [entries[index] for index in base_indices]
            record = Record(object_id, intent_id, b"", b"", (), base.record.sharing_group)
            self._insert_derived(record, entries, replacements, uses_headroom, retag=True)

    def describe_sharing(self, object_ids: Iterable[str]) -> dict[str, Sharing]:
        """Describe those of the objects that share blocks with others."""
        return {
            state.record.id: sharing
            for state in filter(None, map(self._objects.get, object_ids))
            if (sharing := describe_sharing(state, self._sharing_groups.get_group(state)))
        }

    def put_shared(
        self,
        intent_id: str,
        object_id: str,
        sharing: Sharing,
        fetch_blocks: Callable[[list[int]], Mapping[int, Block]],
        *,
        uses_headroom: bool = False,
        retag: bool = True,
    ) -> bool:
        """Store a copy of another node's object, which shares the blocks that are already here.

        `fetch_blocks` returns the others by index. Returns False, and stores nothing, if none is.
        """
        with ExitStack() as resources:
            group, present = None, dict[tuple[int, int], BlockEntry]()
            for base_id in sorted(sharing.shared_bytes, key=lambda key: -sharing.shared_bytes[key]):
                with suppress(DataUnavailableError):
                    base = resources.enter_context(self.open(base_id))
                    entries = [entry for entry in unpack_blocks(base.record) if entry[1]]
                    found = {entry[1:]: entry for entry in entries if entry[1:] not in present}
                    is_useful = not found.keys().isdisjoint(sharing.blocks)
                    if is_useful and group in (None, base.record.sharing_group):
                        base.verify_blocks()
                        group, present = base.record.sharing_group, present | found
            if group is None:
                return False
            missing = [i for i, key in enumerate(sharing.blocks) if key and key not in present]
            entries = [present.get(key or (0, 0), DISCARDED_BLOCK) for key in sharing.blocks]
            blocks = fetch_blocks(missing) if missing else {}
            fetched = {i: (len(block), compute_checksum(block)) for i, block in blocks.items()}
            if fetched != {index: sharing.blocks[index] for index in missing}:
                raise CorruptDataError(f"the fetched blocks of object {object_id} do not match it")
            record = Record(object_id, intent_id, b"", b"", (), group, sharing.exclusions)
            self._insert_derived(record, entries, blocks, uses_headroom, retag)
            return True

    def link_objects(self, intent_id: str, links: Mapping[str, tuple[str, bytes]]) -> list[str]:
        """Create objects that share all blocks of their bases. Return the bases that are unusable.

        `links` maps a base's ID to the new object's ID and metadata.
        """
        states, missing_ids = [], []
        with self._index_lock:
            self._check_intent(intent_id)
            for base_id, (link_id, metadata) in links.items():
                if (base := self._get_intact_state(base_id)) is None:
                    missing_ids.append(base_id)
                    continue
                record = replace(base.record, id=link_id, intent_id=intent_id, metadata=metadata)
                states.append(ObjectState(record))
            self._publish(states)
        return missing_ids

    def retag(self, object_id: str, intent_id: str) -> bool:
        """Tag an object with an intent. Return False if it is absent, corrupt or partial."""
        with self._index_lock:
            if (state := self._get_intact_state(object_id)) is None:
                return False
            self._retag(state, intent_id)
            return True

    @contextmanager
    def open(self, object_id: str) -> Iterator[StoredObject]:
        """Provide an object. Its memory is not reused before exit, even if it is freed."""
        with self._lock:
            state = self._objects.get(object_id)
            if state is None:
                raise _build_absence_error(object_id)
            state.reference_count += 1
        try:
            yield StoredObject(state, self.memory, self._corrupt)
        finally:
            self._release(state)

    @contextmanager
    def open_table(
        self, extent_ids: Sequence[str], column_indices: ArrayLike
    ) -> Iterator[BlockTable]:
        """Provide the unverified blocks of several extents, which are valid until exit.

        If the body raises CorruptDataError, the corrupt extents are marked for repair.
        """
        with self._lock:
            try:
                states = [self._objects[extent_id] for extent_id in extent_ids]
            except KeyError as error:
                raise _build_absence_error(error.args[0]) from None
            for state in states:
                state.reference_count += 1
        try:
            indices = np.asarray(column_indices, np.int64)
            entries = stack_block_tables([state.record for state in states], indices)
            if not self._partial.isdisjoint(states) and (entries[..., OFFSET] < 0).any():
                raise DataUnavailableError("a requested block was freed because no pin needs it")
            yield BlockTable(self.memory, entries)
        except CorruptDataError:
            self.report_corruption(extent_ids)
            raise
        finally:
            self._release(*states)

    def report_corruption(self, object_ids: Iterable[str]) -> None:
        """Verify the objects. `contains` denies the corrupt ones until repair replaces them."""
        for object_id in filter(self.contains, object_ids):
            with suppress(DataUnavailableError), self.open(object_id) as stored:
                stored.verify_blocks()

    def filter_excluded(self, extent_ids: Iterable[str], where: str) -> set[str]:
        """Return the extents whose blocks were discarded because `where` selects no row."""
        if not self._partial:
            return set()
        digest, states = hash_filter(where), filter(None, map(self._objects.get, extent_ids))
        return {state.record.id for state in states if digest in state.record.exclusions}

    def contains(self, object_id: str) -> bool:
        """Return whether the object is present and not known to be corrupt."""
        state = self._objects.get(object_id)
        return state is not None and state not in self._corrupt

    def count_blocks(self, object_ids: Iterable[str]) -> list[int]:
        """Return each object's number of blocks, or raise DataUnavailableError."""
        try:
            states = [self._objects[object_id] for object_id in object_ids]
        except KeyError as error:
            raise _build_absence_error(error.args[0]) from None
        return [len(state.record.block_table) // BLOCK_ENTRY.size for state in states]

    def filter_present(self, object_ids: Iterable[str]) -> list[str]:
        """Return those of the objects that exist, including corrupt ones."""
        return [object_id for object_id in object_ids if object_id in self._objects]

    def describe_objects(
        self, object_ids: Iterable[str], excluded_intents: Collection[str] = ()
    ) -> list[ObjectInfo]:
        states = filter(None, map(self._objects.get, object_ids))
        return [s.describe() for s in states if s.record.intent_id not in excluded_intents]

    def get_object_count(self) -> int:
        return len(self._objects)

    def list_object_ids(self, after_sequence: int = -1) -> set[str]:
        """Return the objects created after `after_sequence`, including corrupt ones."""
        with self._lock:
            # `_objects` is in order of creation.
            states = itertools.takewhile(
                lambda state: state.created_sequence > after_sequence,
                reversed(self._objects.values()),
            )
            return {state.record.id for state in states}

    def iterate_object_ids(self) -> Iterator[str]:
        """Yield the objects that have the current blocks, including those derived meanwhile."""
        with self._lock:
            groups = self._sharing_groups.iterate_groups()
        return (state.record.id for group in groups for state in group)

    def list_corrupt_ids(self) -> set[str]:
        return self._list_current_ids(self._corrupt)

    def list_corrupt_copies(self) -> set[tuple[str, int]]:
        """Add each object's creation sequence, which tells it from its replacement."""
        states = [s for s in list(self._corrupt) if self._objects.get(s.record.id) is s]
        return {(state.record.id, state.created_sequence) for state in states}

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
                self._publish([ObjectState(record)])

    def _get_intact_state(self, object_id: str) -> ObjectState | None:
        state = self._objects.get(object_id)
        return None if state in self._corrupt or state in self._partial else state

    def _list_current_ids(self, states: set[ObjectState]) -> set[str]:
        return {s.record.id for s in list(states) if self._objects.get(s.record.id) is s}

    def _insert(self, items: Sequence[tuple[list[ObjectState], Allocation]], retag: bool) -> None:
        """Publish each allocation's states, unless an existing object is equivalent to them."""
        with self._index_lock:
            for _, allocation in items:
                self._check_intent(allocation.intent_id)
            if added := [item for item in items if not self._keep_existing(item[0][0], retag)]:
                states = [state for states, _ in added for state in states]
                self._publish(states, [allocation for _, allocation in added])

    def _keep_existing(self, state: ObjectState, retag: bool) -> bool:
        if (existing := self._objects.get(state.record.id)) is None:
            return False
        if not retag:
            state.record = replace(state.record, intent_id=existing.record.intent_id)
        has_blocks = _list_discarded(existing.record) <= _list_discarded(state.record)
        if is_kept := has_blocks and existing not in self._corrupt:
            self._retag(existing, state.record.intent_id)
        return is_kept

    def _insert_derived(
        self,
        record: Record,
        entries: list[BlockEntry],
        replacements: Mapping[int, Block],
        uses_headroom: bool,
        retag: bool,
    ) -> None:
        """The caller keeps the objects open whose blocks `entries` names."""
        blocks = list(replacements.values())
        with self.allocate(record.intent_id, list(map(len, blocks)), uses_headroom) as allocation:
            _set_checksums(allocation, _copy_blocks(blocks, allocation))
            new_entries = BLOCK_ENTRY.iter_unpack(_locate_blocks(allocation).tobytes())
            for index, entry in zip(replacements, new_entries, strict=True):
                entries[index] = entry
            ranges = compute_page_ranges(entries)
            record = replace(record, block_table=pack_blocks(entries), ranges=ranges)
            self._insert([([ObjectState(record)], allocation)], retag)

    def _publish(
        self, states: Sequence[ObjectState], allocations: Iterable[Allocation] = ()
    ) -> None:
        self._index.add(*[state.record for state in states])
        replaced_states = []
        with self._lock:
            for allocation in allocations:
                allocation.is_sealed = True
                for start, stop in allocation.ranges:
                    self._add_held_bytes(allocation.intent_id, start - stop)
            for state in states:
                state.created_sequence = state.tagged_sequence = self._advance_sequence()
                if (replaced := self._objects.get(state.record.id)) is not None:
                    state.created_sequence = replaced.created_sequence
                    self._remove_from_intent(replaced.record)
                    replaced_states.append(replaced)
                self._objects[state.record.id] = state
                self._add_to_intent(state.record)
                self._sharing_groups.add(state)
                if is_partial(state.record):
                    self._partial.add(state)
        if replaced_states:
            self._release(*replaced_states)

    def _retag(self, state: ObjectState, intent_id: str) -> None:
        self._check_intent(intent_id)
        record = replace(state.record, intent_id=intent_id)
        if record != state.record:
            self._index.add(record)
        with self._lock:
            self._remove_from_intent(state.record)
            self._add_to_intent(record)
            state.record = record
            state.tagged_sequence = self._advance_sequence()

    def _check_intent(self, intent_id: str) -> None:
        if intent_id in self._closed_intents:
            raise StaleEpochError(f"intent {intent_id} has been aborted")

    def _add_held_bytes(self, intent_id: str, byte_count: int) -> None:
        _add_count(self._held_bytes, intent_id, byte_count)

    def _add_to_intent(self, record: Record) -> None:
        self._ids_by_intent[record.intent_id][record.id] = None
        self._add_held_bytes(record.intent_id, count_page_bytes(record))

    def _remove_from_intent(self, record: Record) -> None:
        self._add_held_bytes(record.intent_id, -count_page_bytes(record))
        object_ids = self._ids_by_intent[record.intent_id]
        del object_ids[record.id]
        if not object_ids:
            del self._ids_by_intent[record.intent_id]

    def _advance_sequence(self) -> int:
        self._sequence += 1
        return self._sequence

    def _release(self, *states: ObjectState) -> None:
        ranges: list[Range] = []
        with self._lock:
            for state in states:
                state.reference_count -= 1
                if not state.reference_count:
                    self._corrupt.discard(state)
                    self._partial.discard(state)
                    ranges += self._sharing_groups.remove(state)
            if not ranges:
                return
            self._budget.release_bytes(sum(stop - start for start, stop in ranges))
        self._arena.free(ranges)


def _build_absence_error(object_id: str) -> DataUnavailableError:
    return DataUnavailableError(f"object {object_id} is not in this node's store")


def _copy_blocks(blocks: Sequence[Block], allocation: Allocation) -> list[int]:
    for source, target in zip(blocks, allocation.blocks, strict=True):
        target[:] = source
    return [compute_checksum(block) for block in blocks]


def _add_count(counts: Counter[str], key: str, count: int) -> None:
    counts[key] += count
    if not counts[key]:
        del counts[key]


def _set_checksums(allocation: Allocation, checksums: Sequence[int]) -> None:
    allocation.table.entries[0, :, CHECKSUM] = np.array(checksums, np.uint64).view(np.int64)


def _locate_blocks(allocation: Allocation) -> NDArray[np.int64]:
    """Return the allocation's entries, with offsets in the segment."""
    entries = allocation.table.entries.copy()
    offsets = entries[..., OFFSET]
    np.add(
        offsets, allocation.ranges[0][0] if allocation.ranges else 0, offsets, where=offsets >= 0
    )
    return entries


def _list_discarded(record: Record) -> set[int]:
    return {index for index, entry in enumerate(unpack_blocks(record)) if entry == DISCARDED_BLOCK}
