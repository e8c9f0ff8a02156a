"""Decides when to compact. Each node compacts the arrays whose changes it commits.

The holders of an array audit it, because only they read its record.
"""

import asyncio
import logging
import random
import time
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from itertools import islice

from cachetools import LRUCache
from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.commit_routing import choose_commit_node
from shardwire.arrays.expiry import RETIREMENT_DELAY_SECONDS
from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.arrays.pins import list_pins
from shardwire.arrays.tags import get_tag_name
from shardwire.cluster.periodic import run_periodically
from shardwire.cluster.placement import is_writable
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, ShardwireError
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.compaction import policy
from shardwire.maintenance.compaction.messages import (
    AUDIT_ARRAYS,
    PLAN_RUNS,
    ArrayList,
    PlanRequest,
    Run,
)
from shardwire.maintenance.compaction.rounds import CompactionRound, call_manifest_holder
from shardwire.maintenance.health import needs_repair
from shardwire.maintenance.snapshot import VersionRecord
from shardwire.maintenance.tag_usage import find_tagged_extents
from shardwire.model.metadata import NodeAddress, Shard, Version

logger = logging.getLogger(__name__)

ROUND_INTERVAL_SECONDS = 1.0
AUDIT_INTERVAL_SECONDS = 30.0
_MAX_ROUND_SHARD_COUNT = 64
_MAX_CONCURRENT_ARRAYS = 4
_MAX_AUDITED_ARRAY_COUNT = 1000
# A pin keeps the extents that compaction replaces, so those may total this share of the array.
_MAX_PINNED_SHARE = 1 / 64
# Appends have only just filled this many shards at the end, so that limit does not apply to them.
_RECENT_SHARD_COUNT = 2
# Rounds that lack memory repeat for this long, which covers the collection of what the last one
# has replaced, and short reads. Audits continue them.
_MEMORY_WAIT_SECONDS = 20.0


def start_compaction(context: ControlContext) -> None:
    compactor = _Compactor(context)
    get_commit_queue(context).observers.append(compactor.request_compaction)
    get_collection_loop(context).observers.append(compactor.add_audited_keys)
    context.server.register(AUDIT_ARRAYS, lambda request, _: compactor.check_arrays(request))
    interval = AUDIT_INTERVAL_SECONDS * context.config.poll_interval_scale
    context.start_task(run_periodically(compactor.audit_arrays, interval))


class _Compactor:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_ARRAYS)
        # An array has an entry while its task runs. The value requests another round.
        self._requests: dict[str, bool] = {}
        self._arrays: LRUCache[str, _ArrayCompactor] = LRUCache(1024)
        # The keys of this node's versions that may need compaction.
        self._audited_keys: set[str] = set()

    def request_compaction(self, array: str) -> None:
        if array not in self._requests:
            self._context.start_task(self._compact_array(array))
        self._requests[array] = True

    def add_audited_keys(self, keys: Collection[str]) -> None:
        self._audited_keys.update(keys)

    async def audit_arrays(self) -> None:
        """Find the work that a fault, a pin, a lack of memory or an earlier release has left."""
        context, collection = self._context, get_collection_loop(self._context)
        keys_by_node = defaultdict[NodeAddress, dict[str, str]](dict)
        for key in list(self._audited_keys):
            record = collection.records.get(key)
            if record is None or not self._needs_compaction(record.version, is_changed=True):
                self._audited_keys.discard(key)
            elif self._is_auditor(record):
                array = record.version.array
                keys_by_node[choose_commit_node(context, array)][array] = key
            await asyncio.sleep(0)

        async def ask_commit_node(address: NodeAddress) -> None:
            keys = dict(islice(keys_by_node[address].items(), _MAX_AUDITED_ARRAY_COUNT))
            with suppress(DataUnavailableError):
                reply = await context.rpc.call_control(
                    address, AUDIT_ARRAYS, ArrayList(list(keys)), timeout=AUDIT_INTERVAL_SECONDS
                )
                self._audited_keys.difference_update(keys[n] for n in keys.keys() - reply.names)

        await map_concurrently(ask_commit_node, keys_by_node, _MAX_CONCURRENT_ARRAYS)

    def _is_auditor(self, record: VersionRecord) -> bool:
        node, get_member = self._context.config.node, self._context.membership.get_member
        commit_node = choose_commit_node(self._context, record.version.array).node
        if commit_node in record.holders:
            return commit_node == node
        holders = filter(None, map(get_member, record.holders))
        return min((each.node for each in holders if each.is_healthy), default=None) == node

    async def check_arrays(self, request: ArrayList) -> ArrayList:
        names = []
        for name in request.names:
            version = (await records.load_array(self._context.catalog, name)).version
            if version and self._needs_compaction(version, is_changed=name in self._arrays):
                self.request_compaction(name)
                names.append(name)
        return ArrayList(names)

    def _needs_compaction(self, version: Version, is_changed: bool) -> bool:
        if all(shard.is_clean and shard.extent_count <= 1 for shard in version.shards):
            return False
        target_bytes = _choose_target_bytes(self._context, version)
        ratio = _choose_extent_ratio(version, is_changed)
        return any(policy.needs_compaction(shard, target_bytes, ratio) for shard in version.shards)

    async def _compact_array(self, array: str) -> None:
        compactor = self._arrays.setdefault(array, _ArrayCompactor(self._context, array))
        try:
            while self._requests[array]:
                if not compactor.has_backlog:
                    await asyncio.sleep(ROUND_INTERVAL_SECONDS)
                self._requests[array] = False
                async with self._slots:
                    if await compactor.run_round():
                        self._requests[array] = True
                if compactor.lacks_memory:
                    await asyncio.sleep(RETIREMENT_DELAY_SECONDS)
        except ShardwireError as error:
            logger.info("compaction of array %r was interrupted: %s", array, error)
        finally:
            del self._requests[array]


class _ArrayCompactor:
    def __init__(self, context: ControlContext, array: str) -> None:
        self._context = context
        self._array = array
        self.lacks_memory = False
        # Whether the last round made progress, and ended before it had rewritten all its runs.
        self.has_backlog = False
        # The plan requests that found no run, by shard.
        self._empty_plans: dict[Shard, PlanRequest] = {}
        # The stored bytes that were rewritten since each pin was first seen.
        self._pinned_bytes: dict[str, int] = {}
        # While rounds lack memory: the pins whose end they await, and until when they repeat.
        self._awaited_pin_ids: frozenset[str] = frozenset()
        self._retry_deadline = 0.0

    async def run_round(self) -> bool:
        """Return whether another round may make progress."""
        context = self._context
        lacked_memory, self.lacks_memory = self.lacks_memory, False
        self.has_backlog = False
        version = (await records.load_array(context.catalog, self._array)).version
        if version is None or version.pending_transfer is not None:
            return False
        if not (requests := self._list_plan_requests(version)):
            return False
        pins = [pin for pin in await list_pins(context.catalog) if pin.array == self._array]
        pin_ids = [pin.id for pin in pins if not get_tag_name(pin)]
        self._pinned_bytes = {key: self._pinned_bytes.get(key, 0) for key in pin_ids}
        stored_bytes = sum(shard.stored_bytes for shard in version.shards)
        limit = max(_MAX_PINNED_SHARE * stored_bytes, MAX_EXTENT_BYTES) if pin_ids else stored_bytes
        recent_shards = version.shards[-_RECENT_SHARD_COUNT:]
        if len(pins) > len(pin_ids):
            runs = await self._plan_untagged_runs(requests, recent_shards)
        else:
            runs = await self._plan_runs(requests)
        for each in runs.values() if lacked_memory else ():
            each.sort(key=partial(policy.get_run_priority, True))
        runs = _limit_runs(runs, recent_shards, limit - max(self._pinned_bytes.values(), default=0))
        if not runs:
            return False
        frees_memory = any(
            e.deleted_count or e.has_gaps for each in runs.values() for run in each for e in run
        )
        compaction = CompactionRound(context, version, runs)
        # A long pin would keep the headroom occupied, so the previous ones must have ended.
        awaited_ids = self._awaited_pin_ids if lacked_memory else frozenset()
        has_short_pins = bool(awaited_ids) and awaited_ids.isdisjoint(pin_ids)
        uses_headroom = frees_memory and (has_short_pins or not pin_ids)
        await compaction.compact_runs(uses_headroom, bool(pin_ids), is_sequential=lacked_memory)
        self.lacks_memory = compaction.lacks_memory
        self._awaited_pin_ids = awaited_ids.intersection(pin_ids) or frozenset(pin_ids)
        if compaction.rewrites or not lacked_memory:
            self._retry_deadline = time.monotonic() + _MEMORY_WAIT_SECONDS
        self.has_backlog = 0 < len(compaction.rewrites) < sum(map(len, runs.values()))
        rewritten_bytes = sum(each.extent.stored_bytes for each in compaction.rewrites.values())
        for pin_id in pin_ids:
            self._pinned_bytes[pin_id] += rewritten_bytes
        if compaction.rewrites and (frees_memory or self.lacks_memory):
            await context.catalog.commit(records.ANNOUNCE_GARBAGE)
        may_gain_memory = self.lacks_memory and time.monotonic() < self._retry_deadline
        return bool(compaction.rewrites) or may_gain_memory

    def _list_plan_requests(self, version: Version) -> list[PlanRequest]:
        target_bytes = _choose_target_bytes(self._context, version)
        members = self._context.membership.list_members()
        usable_nodes = frozenset(m.node for m in members if is_writable(m))
        self._empty_plans = {
            shard: request
            for shard in version.shards
            if (request := self._empty_plans.get(shard))
            and request.is_growing == (shard is version.shards[-1])
            and target_bytes < policy.APPENDED_EXTENT_RATIO * request.target_bytes
        }
        requests = [
            PlanRequest(shard, target_bytes, shard is version.shards[-1], bool(version.pull))
            for shard in version.shards
            if shard not in self._empty_plans
            and policy.needs_compaction(shard, target_bytes, _choose_extent_ratio(version))
            # Repair starts again whenever its shard changes, and an absent domain loses the shard.
            and (
                (shard is version.shards[-1] and usable_nodes >= {*shard.list_manifest_nodes()})
                or not needs_repair(shard, version.replicas, usable_nodes)
            )
        ]
        requests.sort(key=lambda request: (not request.is_growing, random.random()))
        return requests[:_MAX_ROUND_SHARD_COUNT]

    async def _plan_runs(self, requests: list[PlanRequest]) -> dict[Shard, list[Run]]:
        plans = await asyncio.gather(
            *(call_manifest_holder(self._context, each.shard, PLAN_RUNS, each) for each in requests)
        )
        runs = {}
        for request, plan in zip(requests, plans, strict=True):
            if plan and plan.runs:
                runs[request.shard] = plan.runs
            elif plan and not request.skipped_count:
                self._empty_plans[request.shard] = request
        return runs

    async def _plan_untagged_runs(
        self, requests: list[PlanRequest], recent_shards: Collection[Shard]
    ) -> dict[Shard, list[Run]]:
        """A plan is bounded, so a shard needs a further one if tags retain all its runs."""
        runs: dict[Shard, list[Run]] = {}
        while planned := await self._plan_runs(requests):
            runs |= await self._omit_tagged_runs(planned, recent_shards)
            requests = [
                replace(each, skipped_count=each.skipped_count + sum(map(len, planned[each.shard])))
                for each in requests
                if each.shard in planned and not runs[each.shard]
            ]
            requests = [each for each in requests if each.skipped_count < each.shard.extent_count]
        return runs

    async def _omit_tagged_runs(
        self, runs: dict[Shard, list[Run]], recent_shards: Collection[Shard]
    ) -> dict[Shard, list[Run]]:
        """A tag keeps its blocks indefinitely, so their rewrite would only add memory."""
        extents = [
            extent
            for shard, each in runs.items()
            for run in each
            if not _is_recent_merge(shard, run, recent_shards)
            for extent in run
        ]
        tagged_ids = await find_tagged_extents(self._context, self._array, extents)
        return {
            shard: [run for run in each if tagged_ids.isdisjoint(extent.id for extent in run)]
            for shard, each in runs.items()
        }


def _choose_extent_ratio(version: Version, is_changed: bool = True) -> float:
    """The small extents of a refresh must not cause a rewrite of the array's other shards."""
    is_appended = is_changed and not version.pull
    return policy.APPENDED_EXTENT_RATIO if is_appended else policy.LOADED_EXTENT_RATIO


def _choose_target_bytes(context: ControlContext, version: Version) -> int:
    node_count = max(1, len(context.membership.list_members()))
    return policy.choose_target_bytes(version, node_count, context.config.memory_bytes)


def _is_recent_merge(shard: Shard, run: Run, recent_shards: Collection[Shard]) -> bool:
    return len(run) > 1 and shard in recent_shards


def _limit_runs(
    runs: dict[Shard, list[Run]], recent_shards: Collection[Shard], max_bytes: float
) -> dict[Shard, list[Run]]:
    """Keep about `max_bytes` of runs, and all merges in `recent_shards`."""
    limited: dict[Shard, list[Run]] = {}
    for shard, run in ((shard, run) for shard, each in runs.items() for run in each):
        if max_bytes > 0 or _is_recent_merge(shard, run, recent_shards):
            limited.setdefault(shard, []).append(run)
            max_bytes -= sum(extent.stored_bytes for extent in run)
    return limited
