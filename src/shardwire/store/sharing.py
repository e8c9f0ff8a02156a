"""Tracks which objects may share pages, so that the last user of a page frees it."""

from collections.abc import Iterable, Sequence

from shardwire.store.objects import ObjectState
from shardwire.store.ranges import Range, RangeSet


class SharingGroups:
    """A group is an object and those derived from it. Not thread-safe."""

    def __init__(self, states: Iterable[ObjectState]) -> None:
        self._groups: dict[int, tuple[ObjectState, ...]] = {}
        for state in states:
            self.add(state)

    def add(self, state: ObjectState) -> None:
        group = state.record.sharing_group
        self._groups[group] = (*self._groups.get(group, ()), state)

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
