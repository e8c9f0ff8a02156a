"""The order in which waiting commands are served, at a node's gates and in a client's pool."""

from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

Item = TypeVar("Item")

# A command that has waited this long is late whatever happens, so newer ones go first.
LATE_SECONDS = 0.5
_MAX_STARVATION_SECONDS = 30.0


class Backlog(Generic[Item]):
    """First in, first out, until the oldest item is late. Then most items can still be on time."""

    def __init__(self) -> None:
        # The arrival time, and the time from which the item is at risk of timing out.
        self._times: dict[Item, tuple[float, float]] = {}
        self._order = deque[Item]()
        self._prefers_newest = False

    def __len__(self) -> int:
        return len(self._order)

    def __iter__(self) -> Iterator[Item]:
        return iter(self._order)

    def add(self, item: Item, now: float, timeout: float) -> None:
        self._times[item] = now, now + min(timeout / 2, _MAX_STARVATION_SECONDS)
        self._order.append(item)

    def remove(self, item: Item) -> None:
        del self._times[item]
        self._order.remove(item)

    def pop_oldest(self) -> Item:
        del self._times[self._order[0]]
        return self._order.popleft()

    def pop_next(self, now: float) -> Item:
        arrival_time, starvation_time = self._times[self._order[0]]
        # Items that could time out get every second turn.
        self._prefers_newest = now < starvation_time or not self._prefers_newest
        if now - arrival_time < LATE_SECONDS or not self._prefers_newest:
            return self.pop_oldest()
        del self._times[self._order[-1]]
        return self._order.pop()
