"""Limits how many pulls from one source a node starts at once.

A running pull costs polls and catalog writes for as long as it lasts, so pulls that share the CPUs
cost more in total than the same pulls in sequence. journal/pull-bursts.md has the measurements.
"""

import asyncio
import math
import statistics
from collections import defaultdict, deque
from collections.abc import Callable, Hashable
from typing import Any

from shardwire.futures import FairQueue

SLOT_COUNT = 4
# A pull from a distant source mostly waits, so each multiple of this round trip adds a slot.
ROUND_TRIP_SECONDS_PER_SLOT = 0.01
MAX_SLOT_COUNT = 32
# Long or stalled pulls must not block the queue. A pull continues without its slot once no pull
# has ended for IDLE_SECONDS, or after MAX_SLOT_SECONDS. Slow workers extend both.
IDLE_SECONDS = 2.0
MAX_SLOT_SECONDS = 10.0
# A small pull lasts up to this multiple of the latency of a call to a destination worker.
_LATENCIES_PER_PULL = 60
_LATENCY_SAMPLE_COUNT = 32
# This many pulls may all run at once, whatever the workers' latency.
SHORT_QUEUE_LENGTH = 16
# A tenant's only pull does not wait, unless this many other tenants have or await a slot.
MAX_IMMEDIATE_TENANT_COUNT = 6
# This many users at a time have their own pacers. All further users share one.
DEDICATED_PACER_COUNT = 2


class StartPacer:
    """Grants slots to tenants in round-robin order."""

    def __init__(self, get_round_trip_seconds: Callable[[], float]) -> None:
        self._get_round_trip_seconds = get_round_trip_seconds
        self._waiters = FairQueue[None]()
        # The slots that are queued or granted.
        self._tenants: dict[asyncio.Future[None], Hashable] = {}
        self._grant_times: dict[asyncio.Future[None], float] = {}
        # The slots that have expired, until their pulls end.
        self._expiry_times: dict[asyncio.Future[None], float] = {}
        self._release_time = -math.inf
        # Each expiry adds a slot, so that n long pulls start within log(n) expiries.
        self._added_slot_count = 0
        self._worker_latencies = deque([0.0], _LATENCY_SAMPLE_COUNT)

    @property
    def has_many_tenants(self) -> bool:
        return len(set(self._tenants.values())) >= MAX_IMMEDIATE_TENANT_COUNT

    def count_pulls(self, is_counted: Callable[[Any], bool]) -> int:
        """Return how many pulls have or await a slot, of the tenants that match `is_counted`."""
        return sum(map(is_counted, self._tenants.values()))

    def list_tenants(self) -> list[Any]:
        """Return the tenant of each pull that has or awaits a slot."""
        return list(self._tenants.values())

    def count_starting_pulls(self) -> int:
        """Include recently expired slots, or a steady stream of pulls would never form a queue."""
        min_time = asyncio.get_running_loop().time() - MAX_SLOT_SECONDS
        return len(self._tenants) + sum(time > min_time for time in self._expiry_times.values())

    def record_worker_latency(self, seconds: float) -> None:
        """Record the duration of a successful call that needs no work from the worker."""
        self._worker_latencies.append(seconds)

    def request_slot(self, tenant: Hashable) -> asyncio.Future[None]:
        """Return a future that is done once the pull may start."""
        slot = self._waiters.add_waiter(tenant)
        is_immediate = tenant not in self._tenants.values() and not self.has_many_tenants
        if is_immediate or self._has_free_slot():
            self._grant_slot(slot)
        self._tenants[slot] = tenant
        return slot

    def release_slot(self, slot: asyncio.Future[None]) -> None:
        """Record the end of a pull, whose `slot` may be queued, granted or expired."""
        if not slot.cancel():
            self._release_time = slot.get_loop().time()
        if slot in self._grant_times:
            self._added_slot_count = max(0, self._added_slot_count - 1)
        self._expiry_times.pop(slot, None)
        self._remove_slot(slot)

    def get_position(self, slot: asyncio.Future[None]) -> int:
        """Return how many pulls that are older than the queued `slot` have or await a slot."""
        return list(self._tenants).index(slot)

    def _has_free_slot(self) -> bool:
        extra_count = self._get_round_trip_seconds() / ROUND_TRIP_SECONDS_PER_SLOT
        slot_count = min(SLOT_COUNT + extra_count, MAX_SLOT_COUNT) + self._added_slot_count
        return len(self._grant_times) + 1 <= slot_count

    def _grant_slot(self, slot: asyncio.Future[None]) -> None:
        slot.set_result(None)
        self._grant_times[slot] = slot.get_loop().time()
        slot.get_loop().call_later(IDLE_SECONDS, self._check_expiry, slot)

    def _check_expiry(self, slot: asyncio.Future[None]) -> None:
        if (grant_time := self._grant_times.get(slot)) is None:
            return
        expiry_time = min(self._release_time + IDLE_SECONDS, grant_time + MAX_SLOT_SECONDS)
        if self.count_starting_pulls() > SHORT_QUEUE_LENGTH:
            # Saturated workers make every pull slow, and each further pull would slow them more.
            latency = statistics.median(self._worker_latencies)
            pull_seconds = min(latency * _LATENCIES_PER_PULL, MAX_SLOT_SECONDS)
            start_time = min(max(self._release_time, grant_time), grant_time + MAX_SLOT_SECONDS)
            expiry_time = max(expiry_time, start_time + pull_seconds)
        if slot.get_loop().time() < expiry_time:
            slot.get_loop().call_at(expiry_time, self._check_expiry, slot)
        else:
            self._expiry_times[slot] = slot.get_loop().time()
            self._added_slot_count += 1
            self._remove_slot(slot)

    def _remove_slot(self, slot: asyncio.Future[None]) -> None:
        self._tenants.pop(slot, None)
        self._grant_times.pop(slot, None)
        while self._has_free_slot() and (waiter := self._waiters.pop_waiter()):
            self._grant_slot(waiter)
        if len(self._tenants) == len(self._grant_times):
            self._added_slot_count = 0


class PacerPool:
    """Bounds a node's slots for any number of users, and keeps one user's burst from the others."""

    def __init__(self, get_round_trip_seconds: Callable[[], float]) -> None:
        self._shared_pacer = StartPacer(get_round_trip_seconds)
        self._user_pacers = defaultdict[str, StartPacer](lambda: StartPacer(get_round_trip_seconds))
        self._bypass_pacer = StartPacer(get_round_trip_seconds)
        self._active_users: set[str] = set()

    def request_slot(self, user: str, size_class: int) -> tuple[StartPacer, asyncio.Future[None]]:
        """Return the result of StartPacer.request_slot, and the pacer that must release it."""
        self._active_users = {
            each for each in self._active_users if self._user_pacers[each].count_starting_pulls()
        }
        if len(self._active_users) < DEDICATED_PACER_COUNT:
            self._active_users.add(user)
        pacer = self._user_pacers[user] if user in self._active_users else self._shared_pacer
        if self._shared_pacer.has_many_tenants and pacer.count_starting_pulls():
            # While many users wait, a dedicated pacer only starts one pull without a wait.
            pacer = self._shared_pacer
        if pacer is self._shared_pacer and pacer.has_many_tenants:
            # A few pulls bypass the queue of larger size classes. They use another pacer, because
            # each pull that ends in this one postpones the expiry of its slots.
            is_smallest = not pacer.count_pulls(lambda tenant: tenant[1] <= size_class)
            # The tenants may also be the size classes of a few other users' bursts.
            users = {tenant[0] for tenant in pacer.list_tenants()}
            has_pull = user in users or self._bypass_pacer.count_pulls(lambda t: t[0] == user)
            may_bypass = is_smallest or (not has_pull and len(users) < SLOT_COUNT)
            if may_bypass and self._bypass_pacer.count_starting_pulls() < SLOT_COUNT:
                pacer = self._bypass_pacer
        return pacer, pacer.request_slot((user, size_class))
