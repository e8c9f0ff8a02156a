"""Enforces the operator's cap on the rate at which a node sends to a destination.

A short burst is shared. A longer payload is deferred, and its requester joins a queue, in whose
order the passing time becomes credit. Only that requester can spend it. So pulls take turns, and a
pull that has ended leaves no burst to the next. All amounts are durations at the capped rate.
"""

import threading
from collections.abc import Hashable
from dataclasses import dataclass, field

from shardwire.rpc.streams import MAX_SILENCE_SECONDS
from shardwire.scan.admission import SenderBusyError

# A requester that is silent for the first time yields its turn, and after the second its credit.
# The second is longer than a receiver waits before it repeats a deferred request.
_TURN_SECONDS, _DEMAND_SECONDS = 0.5, 4.0


class ThrottledError(SenderBusyError):
    """The destination is at its bandwidth cap."""


@dataclass(slots=True)
class _Account:
    request_time: float
    demand_seconds: float = 0.0
    credit_seconds: float = 0.0


@dataclass(slots=True)
class _TokenBucket:
    update_time: float
    credit_seconds: float = MAX_SILENCE_SECONDS
    # By requester, in the order of their turns.
    accounts: dict[Hashable, _Account] = field(default_factory=dict)

    def add_credit(self, now: float) -> None:
        self.credit_seconds += max(now - self.update_time, 0.0)
        self.update_time = now = max(now, self.update_time)
        self.accounts = {
            key: each
            for key, each in self.accounts.items()
            if now - each.request_time <= _DEMAND_SECONDS
        }
        for each in sorted(
            self.accounts.values(), key=lambda a: now - a.request_time > _TURN_SECONDS
        ):
            seconds = max(0.0, min(self.credit_seconds, each.demand_seconds - each.credit_seconds))
            each.credit_seconds += seconds
            self.credit_seconds -= seconds
        self.credit_seconds = min(self.credit_seconds, MAX_SILENCE_SECONDS)


class BandwidthLimiter:
    """Lets a payload go only once its requester has waited for it. It does no I/O."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._buckets: dict[str, _TokenBucket] = {}

    def schedule_payload(
        self, destination: str, seconds: float, now: float, requester: Hashable = None
    ) -> float:
        """Charge a payload's duration at the capped rate, and return when it may be sent."""
        with self._lock:
            bucket = self._buckets.setdefault(destination, _TokenBucket(now))
            bucket.add_credit(now)
            account = bucket.accounts.setdefault(requester, _Account(now))
            account.request_time, account.demand_seconds = now, seconds
            own_seconds = min(account.credit_seconds, seconds)
            if seconds - own_seconds - bucket.credit_seconds > MAX_SILENCE_SECONDS:
                raise ThrottledError(f"{destination!r} is at its cap", MAX_SILENCE_SECONDS / 2)
            del bucket.accounts[requester]
            if remaining_seconds := account.credit_seconds - own_seconds:
                bucket.accounts[requester] = _Account(now, credit_seconds=remaining_seconds)
            bucket.credit_seconds -= seconds - own_seconds
            return now + max(0.0, -bucket.credit_seconds)

    def correct_charge(self, destination: str, seconds: float, requester: Hashable = None) -> None:
        """Add the difference between a scheduled payload's actual and estimated durations."""
        with self._lock:
            bucket = self._buckets[destination]
            # A refund first repays the shared debt.
            credit_seconds = bucket.credit_seconds - seconds
            bucket.credit_seconds = min(credit_seconds, max(bucket.credit_seconds, 0.0))
            if refund_seconds := credit_seconds - bucket.credit_seconds:
                account = bucket.accounts.setdefault(requester, _Account(bucket.update_time))
                account.credit_seconds += refund_seconds
