"""Tracks which objects may share pages, so that the last user of a page frees it."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec import Struct

from shardwire.store.objects import ObjectState, unpack_blocks
from shardwire.store.ranges import Range, RangeSet


class Sharing(Struct, frozen=True, array_like=True):
    """What another node needs to store an object without duplicating its shared blocks."""

    # The size and checksum of each block. None for a discarded one.
    blocks: list[tuple[int, int] | None]
    exclusions: tuple[bytes, ...]
    # By the ID of each object that has some of the same blocks.
    shared_bytes: dict[str, int]


def describe_sharing(state: ObjectState, group: Iterable[ObjectState]) -> Sharing | None:
    """Return None if the object shares no block with another member of its group."""
    others = [other.record for other in group if other.record.id != state.record.id]
    if not others:
        return None
    entries = unpack_blocks(state.record)
    shared_bytes = {
        other.id: byte_count
        for other in others
        if (byte_count := sum(size for _, size, _ in set(entries) & set(unpack_blocks(other))))
    }
    blocks = [None if offset < 0 else (size, checksum) for offset, size, checksum in entries]
    return Sharing(blocks, state.record.exclusions, shared_bytes) if shared_bytes else None


class SharingGroups:
    """A group is an object and those derived from it. Not thread-safe."""

    def __init__(self, states: Iterable[ObjectState]) -> None:
        self._groups: dict[int, tuple[ObjectState, ...]] = {}
        for state in states:
            self.add(state)

    def add(self, state: ObjectState) -> None:
        group = state.record.sharing_group
        self._groups[group] = (*self._groups.get(group, ()), state)

    def get_group(self, state: ObjectState) -> tuple[ObjectState, ...]:
        return self._groups.get(state.record.sharing_group, ())

    def iterate_groups(self) -> Iterator[tuple[ObjectState, ...]]:
        """Yield each existing group, with the members that it has when the iterator reaches it."""
        return (self._groups.get(group, ()) for group in list(self._groups))

    def remove(self, state: ObjectState) -> Sequence[Range]:
        """Return the object's pages that no other object uses."""
        group = state.record.sharing_group
        others = tuple(other for other in self._groups.pop(group) if other is not state)
        if not others:
            return state.record.ranges
        self._groups[group] = others
        unshared = RangeSet(state.record.ranges)
        for pages in {pages for other in others for pages in other.record.ranges}:
            unshared.remove(*pages)
        return list(unshared)
