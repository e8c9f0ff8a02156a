"""What a process's commits leave for its next changes: intents, commit nodes and row schemas."""

import math
import threading
import time
from collections.abc import Hashable, MutableMapping

from cachetools import LRUCache, TTLCache

from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS, Receipt
from shardwire.model.metadata import NodeAddress

# Nobody renews an unused intent. This leaves the time for its first renewals.
_MAX_AGE_SECONDS = LEASE_TTL_SECONDS - 2.5 * LEASE_RENEWAL_SECONDS
_MAX_ARRAY_COUNT = 1024
_MAX_SCHEMA_BYTES = 4 << 20


class ChangeCache:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # Each ID with a time from before the intent was opened.
        self._intents: list[tuple[str, float]] = []
        self._commit_nodes: MutableMapping[str, NodeAddress | None] = TTLCache(
            _MAX_ARRAY_COUNT, _MAX_AGE_SECONDS
        )
        self._row_schemas = LRUCache[Hashable, bytes](_MAX_SCHEMA_BYTES, len)
        self._commit_time = -math.inf

    def has_recent_change(self) -> bool:
        """A process that makes one change should leave no intent behind."""
        return time.monotonic() < self._commit_time + _MAX_AGE_SECONDS

    def take_intent(self) -> str | None:
        with self._lock:
            while self._intents:
                intent_id, open_time = self._intents.pop()
                if time.monotonic() < open_time + _MAX_AGE_SECONDS:
                    return intent_id
        return None

    def get_commit_node(self, array: str) -> NodeAddress | None:
        with self._lock:
            return self._commit_nodes.get(array)

    def get_row_schema(self, key: Hashable) -> bytes | None:
        with self._lock:
            return self._row_schemas.get(key)

    def set_row_schema(self, key: Hashable, schema: bytes) -> None:
        with self._lock:
            if len(schema) <= _MAX_SCHEMA_BYTES:
                self._row_schemas[key] = schema

    def record_commit(self, array: str, receipt: Receipt, start_time: float) -> None:
        with self._lock:
            self._commit_time, self._commit_nodes[array] = time.monotonic(), receipt.commit_node
            if receipt.next_intent_id is not None:
                self._intents.append((receipt.next_intent_id, start_time))
