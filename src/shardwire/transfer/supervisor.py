"""Keeps this node's coordinators, takes over orphaned transfers and expires old records."""

import asyncio
import logging
import time
from collections import defaultdict
from contextlib import suppress
from functools import cache, partial
from itertools import islice

from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, StaleEpochError
from shardwire.rpc.endpoint import Empty
from shardwire.transfer import records
from shardwire.transfer.attempt import Attempt
from shardwire.transfer.coordinator import Coordinator
from shardwire.transfer.messages import LIST_COORDINATED
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.source_client import SourceClient
from shardwire.transfer.tasks import gather_results

logger = logging.getLogger(__name__)

WATCH_SECONDS = 0.4
# Well above the promised seven days, so that clock skew cannot break the promise.
_RETENTION_SECONDS = 30 * 24 * 3600
# Only the lowest live nodes watch, so the catalog's idle load does not grow with the cluster.
_WATCHER_COUNT = 3
_EXPIRY_BATCH_SIZE = 5000
# Covers a handshake and a catalog read through a link that a transfer saturates.
_PROBE_TIMEOUT_SECONDS = 3.0


class Supervisor:
    def __init__(self, context: ControlContext) -> None:
        self.coordinators: dict[str, Coordinator] = {}
        self.get_source = cache(partial(SourceClient, context))
        self._context = context
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._suspected: set[tuple[str, int]] = set()

    def start_coordinator(self, record: TransferRecord) -> Coordinator:
        """Coordinate a record that this node has just written under a new epoch."""
        transfer_id = record.status.id
        if current := self.coordinators.get(transfer_id):
            if current.attempt.record.revision > record.revision:
                return current
            self._tasks[transfer_id].cancel()
        source = self.get_source(record.status.request.source_cluster)
        coordinator = Coordinator(Attempt(self._context, source, record))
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
        fences = {key: value.attempt.record.fence for key, value in self.coordinators.items()}
        stored = await records.load_records(self._context.catalog, list(fences))
        return {record.status.id for record in stored if record.fence == fences[record.status.id]}

    async def adopt_orphans(self) -> None:
        """Take over the transfers that had no coordinator in two consecutive rounds."""
        context = self._context
        live_nodes = (m.node for m in context.membership.list_members() if m.is_alive)
        if context.config.node not in islice(live_nodes, _WATCHER_COUNT):
            return
        transfers_by_node = defaultdict(set)
        for entry in await context.catalog.list_prefix(records.ACTIVE_PREFIX):
            transfer_id = entry.key.removeprefix(records.ACTIVE_PREFIX)
            transfers_by_node[int(entry.value)].add((transfer_id, entry.revision))
        listings = await gather_results(map(self._list_coordinated, transfers_by_node))
        orphans = {
            (transfer_id, revision)
            for transfers, coordinated in zip(transfers_by_node.values(), listings, strict=True)
            for transfer_id, revision in transfers
            if transfer_id not in coordinated
        }
        confirmed, self._suspected = orphans & self._suspected, orphans
        await gather_results(self._take_over(*orphan) for orphan in confirmed)

    async def _list_coordinated(self, node: int) -> set[str]:
        context = self._context
        if node == context.config.node:
            return await self.list_current_transfers()
        if not context.membership.is_alive(node):
            return set()
        try:
            response = await context.rpc.call_control(
                context.membership.get_address(node),
                LIST_COORDINATED,
                Empty(),
                timeout=_PROBE_TIMEOUT_SECONDS * context.config.poll_interval_scale,
            )
        except DataUnavailableError:
            return set()
        return set(response.transfer_ids)

    async def _take_over(self, transfer_id: str, revision: int) -> None:
        context = self._context
        record = await records.load_record(context.catalog, transfer_id)
        if record is None or record.revision != revision:
            return
        with suppress(StaleEpochError):
            adopted = record.assign_coordinator(context.config.node)
            self.start_coordinator(await records.save_record(context.catalog, adopted))
            logger.warning(
                "took over from node %d at epoch %d",
                record.status.coordinator,
                adopted.epoch,
                extra={"transfer_id": transfer_id},
            )

    async def expire_records(self) -> None:
        catalog = self._context.catalog
        if not self._context.membership.is_leader():
            return
        cutoff_time = int(time.time()) - _RETENTION_SECONDS
        for transfer_id in await records.list_transfer_ids(
            catalog, _EXPIRY_BATCH_SIZE, cutoff_time
        ):
            record = await records.load_record(catalog, transfer_id)
            if record and not record.is_active and record.status.start_time < cutoff_time:
                await catalog.commit(records.build_delete_record(record))
