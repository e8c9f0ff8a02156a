"""Accounting of used and reserved bytes against a node's memory budget."""

from msgspec import Struct

from shardwire.errors import InsufficientMemoryError


class Usage(Struct, frozen=True):
    used_bytes: int
    reserved_bytes: int
    budget_bytes: int
    # The part of the budget that only deletes, their compaction, manifests and restoration may use.
    headroom_bytes: int = 0

    @property
    def free_bytes(self) -> int:
        """Negative if the headroom is in use, or the budget is exceeded."""
        return self.budget_bytes - self.headroom_bytes - self.used_bytes - self.reserved_bytes

    def get_available_bytes(self, uses_headroom: bool) -> int:
        return max(0, self.free_bytes + uses_headroom * self.headroom_bytes)


def compute_headroom(budget_bytes: int) -> int:
    """Allow for a bit per row of every extent, and for the rewrite of a few extents."""
    return min(budget_bytes // 32, budget_bytes // 64 + (256 << 20))


class Budget:
    """Not thread-safe."""

    def __init__(self, budget_bytes: int, used_bytes: int, headroom_bytes: int) -> None:
        self._headroom_bytes = headroom_bytes
        self._budget_bytes = budget_bytes
        self._used_bytes = used_bytes
        self._reservations: dict[str, int] = {}

    def get_usage(self) -> Usage:
        reserved_bytes = sum(self._reservations.values())
        return Usage(self._used_bytes, reserved_bytes, self._budget_bytes, self._headroom_bytes)

    def get_reserved_bytes(self, intent_id: str) -> int:
        return self._reservations.get(intent_id, 0)

    def reserve(
        self, intent_id: str, byte_count: int, shared_memory_bytes: int, uses_headroom: bool
    ) -> None:
        """Set a reservation. `shared_memory_bytes` is the free space of the file system."""
        added_bytes = byte_count - self._reservations.get(intent_id, 0)
        if added_bytes > 0:
            self._require_free_bytes(added_bytes, uses_headroom)
            reserved_bytes = self.get_usage().reserved_bytes
            if reserved_bytes + added_bytes > shared_memory_bytes:
                raise InsufficientMemoryError(
                    f"shared memory is full: requested_bytes={added_bytes}, "
                    f"available_bytes={shared_memory_bytes}, {reserved_bytes=}"
                )
        self._reservations[intent_id] = byte_count

    def release_reservation(self, intent_id: str) -> None:
        self._reservations.pop(intent_id, None)

    def allocate_bytes(self, intent_id: str, byte_count: int, uses_headroom: bool) -> int:
        """Count bytes as used, and return how many of them came from the reservation."""
        drawn_bytes = min(byte_count, self._reservations.get(intent_id, 0))
        if byte_count > drawn_bytes:
            self._require_free_bytes(byte_count - drawn_bytes, uses_headroom)
        if drawn_bytes:
            self._reservations[intent_id] -= drawn_bytes
        self._used_bytes += byte_count
        return drawn_bytes

    def release_bytes(self, byte_count: int) -> None:
        self._used_bytes -= byte_count

    def restore_reservation(self, intent_id: str, drawn_bytes: int) -> None:
        """Undo the draw of an abandoned allocation, unless the reservation was released."""
        if intent_id in self._reservations:
            self._reservations[intent_id] += drawn_bytes

    def _require_free_bytes(self, requested_bytes: int, uses_headroom: bool) -> None:
        usage = self.get_usage()
        available_bytes = usage.get_available_bytes(uses_headroom)
        if requested_bytes > available_bytes:
            raise InsufficientMemoryError(
                f"memory budget exceeded: {requested_bytes=}, {available_bytes=}, "
                f"used_bytes={usage.used_bytes}, reserved_bytes={usage.reserved_bytes}, "
                f"headroom_bytes={usage.headroom_bytes}, budget_bytes={usage.budget_bytes}"
            )
