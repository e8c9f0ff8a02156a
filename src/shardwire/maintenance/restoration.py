"""Finds this node's corrupt copies, and fetches its lost and corrupt copies from other holders."""

import logging
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial

from shardwire.concurrency import fibers
from shardwire.concurrency.thread_starts import start_background_thread
from shardwire.concurrency.threads import lower_thread_priority
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, ShardwireError
from shardwire.maintenance.copying import Copier
from shardwire.maintenance.jobs import Lease
from shardwire.maintenance.messages import RESTORE_INTENT, Copy
from shardwire.store import BlockStore
from shardwire.store.segment import PAGE_BYTES

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 3.0
_POLL_SECONDS = 0.1
# The reservation overestimates shared blocks, so it leaves this share of the headroom to manifests.
_UNRESERVED_HEADROOM_SHARE = 1 / 16
# Covers 625 GB in 11 hours.
_SCRUB_BYTES_PER_SECOND = 16e6
# Applies after a corrupt copy is found. Covers 625 GB in 10 minutes.
_URGENT_SCRUB_BYTES_PER_SECOND = 1e9
_SCRUB_PAUSE_SECONDS = 30.0
# Limits the rate of small objects too.
_MIN_SCRUB_COST_BYTES = 64_000


class Restorer:
    """Restored copies keep their holder, so manifests and the catalog do not change."""

    def __init__(
        self, store: BlockStore, copier: Copier, is_responsive: Callable[[int], bool]
    ) -> None:
        self._store = store
        self._is_responsive = is_responsive
        self._copier = copier
        self._lock = fibers.Condition()
        self._missing: dict[str, Copy] = {}
        self._round_ended = threading.Event()
        self._round_ended.set()
        self._is_failing = self._has_listing = False
        # The copies that every other holder lacks too. They get no reservation.
        self._lost_ids: set[str] = set()
        self._retired_ids: Collection[str] = ()
        # The number of jobs that are storing each object. Their allocations count as used memory.
        self._claim_counts = Counter[str]()
        self._fetching_ids: set[str] = set()

    @property
    def needs_headroom(self) -> bool:
        """Whether copies without a reservation may still arrive. Other memory may not be free."""
        return not self._has_listing or (bool(self._missing) and not self._is_failing)

    def set_missing_copies(self, copies: Sequence[Copy], retired_ids: Collection[str] = ()) -> None:
        """`retired_ids` are fetched last. They may share the blocks of the others."""
        with self._lock:
            self._retired_ids = retired_ids
            self._missing = {
                copy.object_id: copy
                for copy in copies
                if len(copy.sources) > 1 and copy.object_id not in self._claim_counts
            }
            self._reserve_memory()
            self._has_listing = True
            if self._missing and self._round_ended.is_set():
                self._round_ended = start_background_thread(self._run_round, "restore")

    def is_holder(self, object_id: str) -> bool:
        """Return whether the store has the object, or will fetch it from another holder."""
        is_queued = object_id in self._missing and object_id not in self._lost_ids
        return is_queued or object_id in self._claim_counts or self._store.contains(object_id)

    @contextmanager
    def claim_copy(self, object_id: str) -> Iterator[bool]:
        """Leave a missing copy, and the memory reserved for it, to a job that stores it now.

        A collection pass lists the copy as missing until it is sealed, but reserves nothing for it.
        The result is whether it was missing, and may therefore use the headroom.
        """
        with self._lock:
            # A full node has no memory for a second copy of an object that it is fetching.
            self._lock.wait_for(lambda: object_id not in self._fetching_ids)
            is_missing = object_id in self._missing
            self._release_copy(object_id)
            self._claim_counts[object_id] += 1
        try:
            yield is_missing
        finally:
            with self._lock:
                self._claim_counts -= Counter([object_id])

    def finish_fetch(self, object_id: str) -> None:
        """Report the end of an attempt to fetch a copy that a round has taken."""
        with self._lock:
            self._fetching_ids.discard(object_id)
            self._lock.notify_all()

    def _release_copy(self, object_id: str) -> None:
        if (copy := self._missing.pop(object_id, None)) is None:
            return
        if reserved_bytes := self._store.get_reserved_bytes(RESTORE_INTENT):
            reserved_bytes = max(0, reserved_bytes - self._count_required_bytes(copy))
            with suppress(InsufficientMemoryError):
                self._store.reserve(RESTORE_INTENT, reserved_bytes)
            if not reserved_bytes:
                self._store.release_reservation(RESTORE_INTENT)

    def wait_for_round(self, lease: Lease) -> None:
        """Return once the reservation omits the copies that are lost, or already stored."""
        round_ended = self._round_ended
        while not round_ended.is_set() and self._store.get_reserved_bytes(RESTORE_INTENT):
            lease.require_valid()
            round_ended.wait(_POLL_SECONDS)
        with self._lock:
            self._reserve_memory()

    def _run_round(self) -> None:
        lower_thread_priority()

        def get_priority(copy: Copy) -> tuple[bool, bool, str]:
            # IDs are random, so their order spreads the load over the sources.
            return not copy.is_manifest, copy.object_id in self._retired_ids, copy.object_id

        with self._lock:
            queue = deque(sorted(self._missing.values(), key=get_priority))
        object_count = len(queue)
        try:
            copies = iter(partial(self._take_next, queue), None)
            failures = self._copier.fetch_objects(copies, RESTORE_INTENT)
            errors = list(failures.values())
            with self._lock:
                self._lost_ids = {
                    object_id
                    for object_id in failures.keys() & self._missing
                    if all(map(self._is_responsive, self._missing[object_id].sources))
                }
                self._reserve_memory()
        except ShardwireError as error:
            errors = [str(error)]
        if not errors:
            logger.info("restored %d objects", object_count)
        elif not self._is_failing:
            logger.warning("cannot restore %d objects: %s", len(errors), errors[0])
        self._is_failing = bool(errors)
        if errors:
            time.sleep(_RETRY_SECONDS)

    def _reserve_memory(self) -> None:
        """Keep writers from taking the memory that the missing copies need."""
        store = self._store
        sizes = {key: self._count_required_bytes(copy) for key, copy in self._missing.items()}
        if not (total_bytes := sum(sizes.values())):
            # Unlike a reservation of 0 bytes, this does not make the next pass see a changed store.
            return store.release_reservation(RESTORE_INTENT)
        # The running fetches have already drawn their memory from the reservation.
        total_bytes -= store.get_allocated_bytes(RESTORE_INTENT)
        current_bytes = total_bytes - sum(sizes.get(key, 0) for key in self._retired_ids)
        reserved_bytes = store.get_reserved_bytes(RESTORE_INTENT)
        unreserved_bytes = int(_UNRESERVED_HEADROOM_SHARE * store.get_usage().headroom_bytes)
        available_bytes = max(0, store.get_available_bytes(uses_headroom=True) - unreserved_bytes)
        byte_count = max(
            0,
            min(current_bytes, reserved_bytes + available_bytes),
            # The size of retired copies can be far too high, so they leave the headroom to deletes.
            min(total_bytes, reserved_bytes + store.get_available_bytes()),
        )
        # If a writer is faster, the next collection pass reserves what is left.
        with suppress(InsufficientMemoryError):
            store.reserve(RESTORE_INTENT, byte_count, uses_headroom=True)

    def _count_required_bytes(self, copy: Copy) -> int:
        is_exempt = copy.object_id in self._lost_ids or self._store.contains(copy.object_id)
        return 0 if is_exempt else copy.stored_bytes + PAGE_BYTES

    def _take_next(self, queue: deque[Copy]) -> Copy | None:
        """Return the next queued copy that is still missing, with its latest sources."""
        with self._lock:
            while queue:
                if copy := self._missing.get(queue.popleft().object_id):
                    self._fetching_ids.add(copy.object_id)
                    return copy
        return None


class Scrubber:
    """Verifies every block at a low rate, so that corruption is found while another copy exists."""

    def __init__(self, store: BlockStore) -> None:
        self._store = store
        self._corruption_found = threading.Event()
        self._is_urgent = False

    @property
    def suspects_corruption(self) -> bool:
        """Whether a corrupt copy was found, and the other copies have not been verified since."""
        return self._corruption_found.is_set() or self._is_urgent

    def report_corruption(self) -> None:
        if not self._is_urgent:
            self._corruption_found.set()

    def run_forever(self) -> None:
        lower_thread_priority()
        while True:
            if self._corruption_found.wait(_SCRUB_PAUSE_SECONDS):
                self._is_urgent = True
                self._corruption_found.clear()
            self._run_pass()
            self._is_urgent = False

    def _run_pass(self) -> None:
        store, unpaced_bytes = self._store, 0
        rate = _URGENT_SCRUB_BYTES_PER_SECOND if self._is_urgent else _SCRUB_BYTES_PER_SECOND
        for object_id in filter(store.contains, store.iterate_object_ids()):
            try:
                with store.open(object_id) as stored:
                    unpaced_bytes += max(stored.verify_blocks(), _MIN_SCRUB_COST_BYTES)
            except DataUnavailableError:
                continue  # The object was freed, or is now marked as corrupt.
            if unpaced_bytes >= rate:
                if self._corruption_found.wait(unpaced_bytes / rate):
                    return
                unpaced_bytes = 0
