"""Accounts for the recent time of a part's streams, by cause and by sender. It does no I/O."""

from collections import defaultdict

_HALF_LIFE_SECONDS = 3.0
SLOWDOWN_FACTOR = 3


class StreamTimes:
    """All totals decay, so that a limit which no longer applies is soon forgotten."""

    def __init__(self, now: float) -> None:
        self.limit_seconds: defaultdict[str, float] = defaultdict(float)
        self._sender_seconds: defaultdict[int, float] = defaultdict(float)
        self._sender_bytes: defaultdict[int, float] = defaultdict(float)
        self._decay_time = now

    def record_request(self, sender: int, byte_count: int, start_time: float, now: float) -> None:
        self._sender_seconds[sender] += now - start_time
        self._sender_bytes[sender] += byte_count
        if now - self._decay_time >= _HALF_LIFE_SECONDS:
            self._decay_time = now
            for cause in self.limit_seconds:
                self.limit_seconds[cause] /= 2
            for node in self._sender_seconds:
                self._sender_seconds[node] /= 2
                self._sender_bytes[node] /= 2

    def find_slow_sender(self) -> int | None:
        """Return the sender that took the most time, if its requests are far slower than others."""
        seconds, byte_counts = dict(self._sender_seconds), dict(self._sender_bytes)
        if len(seconds) < 2:
            return None
        sender = max(seconds, key=seconds.__getitem__)
        own_seconds, own_bytes = seconds.pop(sender), byte_counts.pop(sender)
        other_seconds, other_bytes = sum(seconds.values()), sum(byte_counts.values())
        is_slow = SLOWDOWN_FACTOR * own_bytes * other_seconds < other_bytes * own_seconds
        return sender if is_slow else None
