"""Orders the updates and deletes that may change the same shard, before they scan.

Concurrent ones would each rewrite and send their blocks, and all but one would then do so again.
Like the commit queue, this only prevents wasted work.
"""

import asyncio
import time
from dataclasses import dataclass, field
from functools import cache

from shardwire.context import ControlContext

# How long a running mutation delays one that may be much shorter.
_MAX_DELAY_SECONDS = 0.5


@dataclass(eq=False)
class QueuedMutation:
    array: str
    filter_shape: str
    shard_indices: frozenset[int]
    # Set if it is scanned inside the commit queue, where it conflicts with no other such mutation.
    is_batched: bool = False
    start_time: float | None = None
    ended: asyncio.Future[None] = field(default_factory=asyncio.Future)


class MutationQueue:
    def __init__(self) -> None:
        self._mutations: dict[QueuedMutation, None] = {}

    def list_conflicts(self, mutation: QueuedMutation) -> list[QueuedMutation]:
        return [
            other
            for other in self._mutations
            if other.array == mutation.array
            and other.shard_indices & mutation.shard_indices
            and not (other.is_batched and mutation.is_batched)
        ]

    async def enter(self, mutation: QueuedMutation) -> bool:
        """Return whether the mutation waited. Call `leave` also after a cancellation."""
        earlier = self.list_conflicts(mutation)
        self._mutations[mutation] = None
        has_waited = False
        for other in reversed(earlier):
            is_similar = other.filter_shape == mutation.filter_shape
            if is_similar and other.shard_indices <= mutation.shard_indices:
                timeout = None
            else:
                timeout = (other.start_time or 0.0) + _MAX_DELAY_SECONDS - time.monotonic()
            if not other.ended.done() and (timeout is None or timeout > 0):
                await asyncio.wait([other.ended], timeout=timeout)
                has_waited = True
        mutation.start_time = time.monotonic()
        return has_waited

    def leave(self, mutation: QueuedMutation) -> None:
        del self._mutations[mutation]
        mutation.ended.set_result(None)


@cache
def get_mutation_queue(context: ControlContext) -> MutationQueue:
    return MutationQueue()
