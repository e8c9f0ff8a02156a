"""The one rule for when the bytes of an unfinished reply are progress."""

from collections.abc import Hashable

# Work that is repeated this many times no longer counts as progress.
MAX_REPEAT_COUNT = 3


class Arrivals:
    """A reply can take longer than stall_timeout, and a reset restarts it from its first byte."""

    def __init__(self) -> None:
        # By reply: the last byte count, the highest one, and how often the count has fallen.
        self._counts: dict[Hashable, tuple[int, int, int]] = {}

    def record_bytes(self, key: Hashable, byte_count: int) -> bool:
        """Return whether it is progress that the reply `key` now has `byte_count` bytes."""
        last_count, peak_count, repeat_count = self._counts.get(key, (0, 0, 0))
        repeat_count += byte_count < last_count
        self._counts[key] = byte_count, max(peak_count, byte_count), repeat_count
        return byte_count > (last_count if repeat_count < MAX_REPEAT_COUNT else peak_count)

    def clear(self) -> None:
        self._counts.clear()
