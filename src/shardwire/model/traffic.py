"""Counts the bytes of chunks that a worker exchanges with each cluster."""

from collections import Counter

from msgspec import Struct

from shardwire.concurrency.locks import create_short_lock

# Stands for all users' reads. No cluster name contains a space.
CLIENTS_PEER = "client reads"


class Traffic(Struct, frozen=True):
    """Payload bytes since the worker started, by cluster name."""

    sent_bytes: dict[str, int] = {}
    received_bytes: dict[str, int] = {}


class TrafficCounter:
    def __init__(self) -> None:
        self._lock = create_short_lock()
        self._sent_bytes: Counter[str] = Counter()
        self._received_bytes: Counter[str] = Counter()

    def record_sent(self, peer: str, byte_count: int) -> None:
        with self._lock:
            self._sent_bytes[peer] += byte_count

    def record_received(self, peer: str, byte_count: int) -> None:
        with self._lock:
            self._received_bytes[peer] += byte_count

    def get_traffic(self) -> Traffic:
        with self._lock:
            return Traffic(dict(self._sent_bytes), dict(self._received_bytes))
