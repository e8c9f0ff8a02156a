"""The order in which waiting commands are served, in a node's queue and in a client's pool."""

from bisect import bisect_left, insort
from collections.abc import Iterator
from itertools import count
from typing import Generic, TypeVar

Item = TypeVar("Item")

# A command that has waited this long is late whatever happens, so newer ones go first.
LATE_SECONDS = 0.5
# A client process that sheds load gives up its waiting commands at this age.
STALE_SECONDS = 2 * LATE_SECONDS
_MAX_STARVATION_SECONDS = 30.0


class Backlog(Generic[Item]):
    """First in, first out, until the oldest item is late. Then most items can still be on time."""

    def __init__(self) -> None:
        # The start time, a unique number, and the time from which the item risks its deadline.
        self._keys: dict[Item, tuple[float, int, float]] = {}
        self._items: list[Item] = []
        self._numbers = count()
        self._prefers_newest = False

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[Item]:
        return iter(self._items)

    def add(self, item: Item, start_time: float, deadline: float) -> None:
        """`start_time` is that of the command, which may already have waited elsewhere."""
        starvation_time = start_time + min((deadline - start_time) / 2, _MAX_STARVATION_SECONDS)
        self._keys[item] = start_time, next(self._numbers), starvation_time
        insort(self._items, item, key=self._keys.__getitem__)

    def remove(self, item: Item) -> Item:
        del self._items[bisect_left(self._items, self._keys[item], key=self._keys.__getitem__)]
        del self._keys[item]
        return item

    def list_stale(self, now: float) -> list[Item]:
        cutoff = now - STALE_SECONDS, 0, 0.0
        return self._items[: bisect_left(self._items, cutoff, key=self._keys.__getitem__)]

    def get_oldest(self) -> Item:
        return self._items[0]

    def get_newest(self) -> Item:
        return self._items[-1]

    def pop_next(self, now: float) -> Item:
        start_time, _, starvation_time = self._keys[self._items[0]]
        # Items that could time out get every second turn.
        self._prefers_newest = now < starvation_time or not self._prefers_newest
        is_late = now - start_time >= LATE_SECONDS
        return self.remove(self._items[-1 if is_late and self._prefers_newest else 0])
