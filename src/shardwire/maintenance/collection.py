"""The control process's part of collection: tell the worker what the catalog refers to.

The store is listed before the catalog is read. An object in that listing was written under an
intent that the snapshot shows as open, committed or aborted, so none is freed too early.
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import cache

from msgspec.structs import replace

from shardwire.arrays.records import RETIREMENT_GRACE_SECONDS
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.maintenance.messages import (
    COLLECT,
    GET_STORE_STATE,
    HINT_COLLECTION,
    CollectRequest,
    PinnedSelection,
    Reference,
    StoreState,
    StoreStateRequest,
)
from shardwire.maintenance.snapshot import CatalogSnapshot, VersionRecord, get_snapshot_reader
from shardwire.model import Shard
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

# Lets an idle node reuse the revision that its membership poll returned.
MAX_REVISION_AGE = 1.2
_INTERVAL_SECONDS = 1.0
_MIN_INTERVAL_SECONDS = 0.1
_WORKER_TIMEOUT = 120.0
_HINT_TIMEOUT = 2.0
_FIRST_PASS_TIMEOUT = 0.5


class CollectionLoop:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._interval_scale = context.config.poll_interval_scale
        self._last_state: StoreState | None = None
        self._hint = asyncio.Event()
        self._first_pass = asyncio.Event()
        self._missing_bytes: int | None = None
        # The last request that left the worker nothing to do, and the catalog state behind it.
        self._completed_request: CollectRequest | None = None
        self._completed_revision = 0
        self._local_shards: dict[VersionRecord, tuple[Shard, ...]] = {}
        # When this node first saw each retired version held by transfers alone.
        self._transfer_only_times: dict[str, float] = {}

    def schedule_pass(self) -> None:
        self._hint.set()

    async def get_missing_bytes(self) -> int | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_FIRST_PASS_TIMEOUT):
                await self._first_pass.wait()
        return self._missing_bytes

    async def run_forever(self) -> None:
        is_failing = False
        while True:
            is_hinted = self._hint.is_set()
            self._hint.clear()
            try:
                await self._run_pass(is_hinted)
                is_failing = False
            except Exception as error:
                if not is_failing and self._first_pass.is_set():
                    is_unexpected = not isinstance(error, ShardwireError)
                    logger.warning("collection is suspended: %s", error, exc_info=is_unexpected)
                is_failing = True
                self._completed_request = None
            await asyncio.sleep(_MIN_INTERVAL_SECONDS)
            interval = _INTERVAL_SECONDS * self._interval_scale * random.uniform(0.7, 1.0)
            with suppress(TimeoutError):
                async with asyncio.timeout(interval):
                    await self._hint.wait()

    async def _run_pass(self, is_hinted: bool) -> None:
        catalog, rpc = self._context.catalog, self._context.rpc
        address = self._context.config.address
        completed = self._completed_request
        known_state = completed.state if completed and not self._missing_bytes else None
        state = await rpc.call_data(
            address, GET_STORE_STATE, StoreStateRequest(known_state), timeout=_WORKER_TIMEOUT
        )
        previous_state, self._last_state = self._last_state, state
        if completed and not self._transfer_only_times:
            # New objects alone need no pass until they stop arriving.
            is_growing = (
                not is_hinted
                and state != previous_state
                and replace(completed.state, sequence=state.sequence) == state
            )
            if is_growing or state == completed.state:
                is_urgent = is_hinted or bool(completed.expiring_versions)
                max_age = 0 if is_urgent else MAX_REVISION_AGE * self._interval_scale
                # A change that this node has already seen makes a fresh revision unnecessary.
                if (
                    await catalog.get_revision(max_age=math.inf) <= self._completed_revision
                    and await catalog.get_revision(max_age=max_age) <= self._completed_revision
                ):
                    return
        snapshot = await get_snapshot_reader(catalog).read_snapshot()
        self._completed_revision = snapshot.revision
        request = self._build_request(state, snapshot)
        if request != completed:
            response = await rpc.call_data(address, COLLECT, request, timeout=_WORKER_TIMEOUT)
            self._completed_request = request if response.is_complete else None
            self._missing_bytes = response.missing_bytes
            self._first_pass.set()

    def _build_request(self, state: StoreState, snapshot: CatalogSnapshot) -> CollectRequest:
        self._local_shards = {
            record: self._get_local_shards(record) for record in snapshot.records.values()
        }
        selections = self._list_pinned_selections(snapshot)
        return CollectRequest(
            state=state,
            open_intents=snapshot.open_intents,
            references=tuple(
                Reference(self._local_shards[record], selections.get(key))
                for key, record in sorted(snapshot.records.items())
                if self._local_shards[record]
            ),
            expiring_versions=snapshot.retired_keys.difference(snapshot.records),
            # A transfer's pin stops expiring once its rows have been sent.
            has_outbound_transfers=any(
                pin.transfer_id and pin.ttl for pins in snapshot.pins.values() for pin in pins
            ),
        )

    def _get_local_shards(self, record: VersionRecord) -> tuple[Shard, ...]:
        if record in self._local_shards:
            return self._local_shards[record]
        node = self._context.config.node
        return tuple(
            shard
            for shard in record.version.shards
            if node in shard.extent_holders or node in shard.manifest_holders
        )

    def _list_pinned_selections(
        self, snapshot: CatalogSnapshot
    ) -> dict[str, frozenset[PinnedSelection]]:
        """Find the retired versions that only transfers hold, and no unpinned read can use."""
        now = time.monotonic()
        self._transfer_only_times = {
            key: self._transfer_only_times.get(key, now)
            for key in snapshot.retired_keys.intersection(snapshot.records)
            if all(pin.transfer_id is not None for pin in snapshot.pins[key])
        }
        return {
            key: frozenset(
                PinnedSelection(snapshot.records[key].version.schema, pin.columns, pin.where)
                for pin in snapshot.pins[key]
            )
            for key, start_time in self._transfer_only_times.items()
            if now - start_time >= RETIREMENT_GRACE_SECONDS
        }


@cache
def get_collection_loop(context: ControlContext) -> CollectionLoop:
    return CollectionLoop(context)


async def get_missing_bytes(context: ControlContext) -> int | None:
    """Return the size of the copies that this node has lost and not yet restored.

    None means that the node has not compared its store with the catalog since it started, or has
    not verified its other copies since it found a corrupt one.
    """
    return await get_collection_loop(context).get_missing_bytes()


def request_collection(context: ControlContext, nodes: Iterable[int]) -> None:
    """Ask `nodes` to collect now rather than at their next pass. Does not wait."""

    async def send_hint(node: int) -> None:
        with suppress(ShardwireError):
            address = context.membership.get_address(node)
            await context.rpc.call_control(address, HINT_COLLECTION, Empty(), timeout=_HINT_TIMEOUT)

    for node in set(nodes):
        context.start_task(send_hint(node))
