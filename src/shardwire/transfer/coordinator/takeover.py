"""Keeps this node's coordinators, takes over unclaimed transfers and expires old records."""

import asyncio
import logging
import math
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import compress, islice

from msgspec.structs import replace

from shardwire.catalog import Entry
from shardwire.cluster.tasks import map_concurrently, run_all, run_until_first
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, StaleEpochError
from shardwire.rpc.endpoint import Empty
from shardwire.transfer import records
from shardwire.transfer.coordinator.attempt import get_queued_write_seconds
from shardwire.transfer.coordinator.driver import Coordinator
from shardwire.transfer.coordinator.state import (
    TRANSIENT_ERRORS,
    continue_checkpoint,
    get_queue_position,
    record_restart,
)
from shardwire.transfer.messages import LIST_COORDINATED
from shardwire.transfer.receiver.messages import Fence
from shardwire.transfer.records import Checkpoint, TransferRecord, decode_active_record
from shardwire.transfer.retention import RetentionClock
from shardwire.transfer.source_client import get_source_client

logger = logging.getLogger(__name__)

WATCH_SECONDS = 0.4
# Added after a round that found no active transfer.
_IDLE_WATCH_SECONDS = 0.8
# By wall clocks, which can be wrong. RetentionClock ensures the promised seven days.
_RETENTION_SECONDS = 30 * 24 * 3600
# Only the lowest live nodes watch, so the catalog's idle load does not grow with the cluster.
_WATCHER_COUNT = 3
_EXPIRY_BATCH_SIZE = 5000
# Covers a handshake and a catalog read through a link that a transfer saturates.
_PROBE_TIMEOUT_SECONDS = 3.0
# A new watcher does not know the age of the records, so it lets the older watchers act first.
_NEW_WATCHER_ROUND_COUNT = 4
# Each takeover writes both clusters' catalogs, where other commands would wait behind a long queue.
_MAX_QUEUED_TAKEOVER_COUNT = 4


class Supervisor:
    def __init__(self, context: ControlContext) -> None:
        self.coordinators: dict[str, Coordinator] = {}
        self.get_source = partial(get_source_client, context)
        self._context = context
        self._retention_clock = RetentionClock(context.catalog)
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._confirmed_states: dict[str, tuple[Fence, int | None]] = {}
        self._suspected: set[Entry] = set()
        # Nodes' clocks may differ, so a record's age is the time for which this node has seen it.
        self._first_seen_times: dict[Entry, float] = {}
        # The start of the latest listing, and of the latest one that lacked each record.
        self._listing_time = -math.inf
        self._absence_times: dict[Entry, float] = {}
        self._round_count = 0

    def start_coordinator(self, record: TransferRecord, checkpoint: Checkpoint) -> Coordinator:
        """Coordinate a record that this node has just written under a new epoch."""
        transfer_id = record.status.id
        if current := self.coordinators.get(transfer_id):
            if current.record.revision > record.revision:
                return current
            self._tasks[transfer_id].cancel()
        source = self.get_source(record.status.request.source_cluster)
        coordinator = Coordinator(self._context, source, record, checkpoint)
        self.coordinators[transfer_id] = coordinator
        self._tasks[transfer_id] = self._context.start_task(coordinator.run())
        self._tasks[transfer_id].add_done_callback(partial(self._remove_coordinator, transfer_id))
        return coordinator

    def _remove_coordinator(self, transfer_id: str, task: asyncio.Task[None]) -> None:
        if self._tasks.get(transfer_id) is task:
            del self._tasks[transfer_id], self.coordinators[transfer_id]

    async def list_current_transfers(self) -> set[str]:
        """Return the transfers that this node coordinates under their recorded epoch.

        A node without a catalog can neither commit nor abort. It raises, and so is replaced.
        """
        catalog = self._context.catalog
        local = {key: value.record for key, value in self.coordinators.items()}
        # Each write of a record also writes its active key, so one read shows which are unchanged.
        entries = await catalog.list_prefix(records.ACTIVE_PREFIX, keys_only=True)
        revisions = {_get_transfer_id(entry): entry.revision for entry in entries}
        states = {key: (record.fence, revisions.get(key)) for key, record in local.items()}
        changed = [
            key
            for key in local
            if revisions.get(key) != local[key].revision
            and self._confirmed_states.get(key) != states[key]
        ]
        checks = await run_all(records.is_record_current(catalog, local[key]) for key in changed)
        current = (local.keys() - changed) | set(compress(changed, checks))
        # The coordinator itself may have written the others since.
        stored = await records.load_records(catalog, list(local.keys() - current))
        current |= {r.status.id for r in stored if r.fence == local[r.status.id].fence}
        self._confirmed_states = {key: states[key] for key in current}
        return current

    async def resume_own_transfers(self) -> None:
        """Take back the transfers of this node's previous process, without waiting for watchers."""
        with suppress(*TRANSIENT_ERRORS):
            await self._take_over_all(
                entry
                for entry in await self._context.catalog.list_prefix(records.ACTIVE_PREFIX)
                if decode_active_record(entry).coordinator == self._context.config.node
                if _get_transfer_id(entry) not in self.coordinators
            )

    async def take_over_transfers(self) -> None:
        """Take over the transfers that no coordinator claimed in two consecutive rounds."""
        context = self._context
        live_nodes = (m.node for m in context.membership.list_members() if m.is_healthy)
        if context.config.node not in islice(live_nodes, _WATCHER_COUNT):
            self._round_count = 0
            await context.membership.wait_for_change()
            return
        listing_time = time.monotonic()
        entries = await context.catalog.list_prefix(records.ACTIVE_PREFIX)
        self._absence_times = {e: self._absence_times.get(e, self._listing_time) for e in entries}
        self._listing_time, now = listing_time, time.monotonic()
        self._first_seen_times = {e: self._first_seen_times.get(e, now) for e in entries}
        self._round_count += 1
        if not entries:
            self._round_count = _NEW_WATCHER_ROUND_COUNT
            await asyncio.sleep(_IDLE_WATCH_SECONDS * context.config.poll_interval_scale)
            return
        # Most transfers write their record again within one round, and so need no probe.
        nodes = {
            entry: decode_active_record(entry).coordinator
            for entry, seen_time in self._first_seen_times.items()
            if seen_time < now
        }
        probed_nodes = list(set(nodes.values()))
        listings = await run_all(map(self._list_coordinated, probed_nodes))
        coordinated = dict(zip(probed_nodes, listings, strict=True))
        unclaimed = {e for e, node in nodes.items() if _get_transfer_id(e) not in coordinated[node]}
        confirmed, self._suspected = (
            unclaimed & self._suspected,
            unclaimed | (set(entries) - nodes.keys()),
        )
        if self._round_count > _NEW_WATCHER_ROUND_COUNT:
            await self._take_over_all(confirmed)

    async def _list_coordinated(self, node: int) -> set[str]:
        context, transfer_ids = self._context, set[str]()
        if node == context.config.node:
            return await self.list_current_transfers()

        async def probe_node() -> None:
            response = await context.rpc.call_control(
                context.membership.get_address(node),
                LIST_COORDINATED,
                Empty(),
                timeout=_PROBE_TIMEOUT_SECONDS * context.config.poll_interval_scale,
            )
            transfer_ids.update(response.transfer_ids)

        async def wait_for_failure_report() -> None:
            while context.membership.is_alive(node):
                await asyncio.sleep(WATCH_SECONDS / 4)

        if context.membership.is_alive(node):
            with suppress(DataUnavailableError):
                await run_until_first(probe_node(), wait_for_failure_report())
        return transfer_ids

    async def _take_over_all(self, entries: Iterable[Entry]) -> None:
        """Running pulls go first. Queued ones follow in order, a few at a time."""
        positions = {e: get_queue_position(decode_active_record(e).checkpoint) for e in entries}
        await run_all(self._take_over(entry) for entry in positions if not positions[entry])
        queued = sorted(filter(positions.__getitem__, positions), key=positions.__getitem__)
        await map_concurrently(self._take_over, queued, _MAX_QUEUED_TAKEOVER_COUNT)

    async def _take_over(self, entry: Entry) -> None:
        context, transfer_id = self._context, _get_transfer_id(entry)
        current, stored = await context.catalog.get_many(
            [entry.key, records.RECORD_PREFIX + transfer_id]
        )
        if current != entry or stored is None:
            return
        record = await records.restore_request(context.catalog, records.decode_entry(stored))
        if record is None:
            return
        active, age = decode_active_record(entry), self._get_min_age(entry)
        checkpoint = continue_checkpoint(active.checkpoint, age, record.stall_timeout)
        if record.deadline is None:
            # No timeout may depend on another node's clock.
            checkpoint = replace(checkpoint, elapsed_seconds=self.estimate_elapsed_seconds(entry))
        if active.coordinator == context.config.node:
            checkpoint = record_restart(checkpoint, active.coordinator)
        with suppress(StaleEpochError):
            successor = record.assign_coordinator(context.config.node)
            successor = await records.save_record(context.catalog, successor, checkpoint)
            self.start_coordinator(successor, checkpoint)
            logger.warning(
                "took over from node %d at epoch %d",
                record.status.coordinator,
                successor.epoch,
                extra={"transfer_id": transfer_id},
            )

    def _get_min_age(self, entry: Entry) -> float:
        now, node = time.monotonic(), self._context.config.node
        seen_seconds = now - self._first_seen_times.get(entry, now)
        return max(seen_seconds, decode_active_record(entry).get_age(node))

    def estimate_elapsed_seconds(self, entry: Entry) -> float:
        """Return the elapsed time of the attempt whose ActiveRecord is `entry`.

        A queued pull's checkpoint can be minutes old when this node first sees it. Wall clocks
        give that age, within the bounds that this node's own clock and the write interval set.
        """
        active, age = decode_active_record(entry), self._get_min_age(entry)
        if active.clock_times is not None:
            max_age = min(
                age + get_queued_write_seconds(get_queue_position(active.checkpoint)),
                time.monotonic() - self._absence_times.get(entry, self._listing_time),
            )
            age = max(age, min(time.time() - active.clock_times[0], max_age))
        return active.checkpoint.elapsed_seconds + age

    async def expire_records(self) -> None:
        catalog = self._context.catalog
        if not self._context.membership.is_leader():
            return
        if not await records.list_transfer_ids(catalog, 1):
            return
        expired_revision = await self._retention_clock.find_expired_revision()
        cutoff_time = int(time.time()) - _RETENTION_SECONDS
        for transfer_id in await records.list_transfer_ids(
            catalog, _EXPIRY_BATCH_SIZE, cutoff_time
        ):
            record = await records.load_record(catalog, transfer_id)
            if record is None or record.is_active or record.revision > expired_revision:
                continue
            if record.status.start_time < cutoff_time:
                await catalog.commit(records.build_delete_record(record))


@lru_cache(maxsize=1024)
def get_supervisor(context: ControlContext) -> Supervisor:
    return Supervisor(context)


def _get_transfer_id(entry: Entry) -> str:
    return entry.key.removeprefix(records.ACTIVE_PREFIX)
