"""The control process's part of collection: tell the worker what the catalog refers to.

Invariants:

1. The store is listed before the catalog is read. An object in that listing was written under an
   intent that the snapshot shows as open, committed or aborted, so none is freed too early.
2. The snapshot has every version that lists this node, as of one revision.
3. A request with only the changed references names its base, and the worker refuses it unless it
   has applied that base last. After any error, the next request has all references.

A node is *idle* if current versions need all its objects. Only a change of its store, of the
members or of an array that it holds then leads to a pass. Otherwise it runs one when a transaction
announces much garbage, when the catalog becomes quiet, when its store grows, and every few seconds.
"""

import asyncio
import dataclasses
import logging
import random
import time
from collections.abc import Callable, Collection
from contextlib import nullcontext, suppress
from functools import cache

from msgspec.structs import replace

from shardwire.arrays.expiry import RETIREMENT_DELAY_SECONDS
from shardwire.arrays.records import GARBAGE_KEY, RETIREMENT_GRACE_SECONDS, get_namespace
from shardwire.catalog.backend import KeyRange
from shardwire.catalog.version_index import HAS_KEYS, WIDE, Group
from shardwire.cluster.release import OWN_RELEASE
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError, ShardwireError
from shardwire.maintenance.key_copies import choose_key_holders
from shardwire.maintenance.messages import (
    COLLECT,
    GET_STORE_STATE,
    WAIT_FOR_STORE,
    CollectRequest,
    CollectResponse,
    PinnedSelection,
    Reference,
    StoreState,
    StoreWaitRequest,
)
from shardwire.maintenance.missed_commits import get_missed_commits
from shardwire.maintenance.snapshot import CatalogSnapshot, SnapshotReader, VersionRecord
from shardwire.model.metadata import Shard, generate_id
from shardwire.rpc.endpoint import Empty
from shardwire.system.cyclic_gc import defer_collections

logger = logging.getLogger(__name__)

# Lets an idle node reuse the revision that its membership poll returned.
MAX_REVISION_AGE_SECONDS = 1.2
_INTERVAL_SECONDS = 1.0
_MIN_INTERVAL_SECONDS = 0.1
_MAX_INTERVAL_SECONDS = 10.0
_WORKER_TIMEOUT_SECONDS = 120.0
_PASS_TIMEOUT_SECONDS = 0.5


class CollectionLoop:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._interval_scale = context.config.poll_interval_scale
        # The revisions of the catalog and of GARBAGE_KEY at the latest poll.
        self._polled_revision = self._announced_revision = 0
        self._hint = asyncio.Event()
        self._pass_completed = asyncio.Event()
        self._missing_bytes: int | None = None
        # The last request that left the worker nothing to do, and the catalog state behind it.
        self._completed_request: CollectRequest | None = None
        self._completed_revision = 0
        # Of the snapshot behind the worker's latest pass.
        self._applied_revision = 0
        # The members' revision at the last pass, if that left the node idle.
        self._idle_member_revision: int | None = None
        self._is_worker_idle = False
        node = context.config.node
        self._reader = SnapshotReader(context.catalog, [node, WIDE, HAS_KEYS])
        # The remaining collections are indexed by version key.
        self.records: dict[str, VersionRecord] = {}
        self._keyed_records: dict[str, VersionRecord] = {}
        self._references: dict[str, Reference] = {}
        # The pinned and the retired versions, whose references can change without their records.
        self._marked_keys: set[str] = set()
        # The references that have changed since the request `_base_id`.
        self._unsent_keys: set[str] = set()
        self._base_id: str | None = None
        # Called with the keys of the changed `records`.
        self.observers: list[Callable[[Collection[str]], None]] = []
        # When this node first saw each retired version held by transfers alone.
        self._transfer_only_times: dict[str, float] = {}
        self._awaits_pruning = False
        # The intents that were open when the worker started may commit copies that it has lost.
        self._process_id: str | None = None
        self._inherited_intents: frozenset[str] = frozenset()
        self._has_registered = False
        self._incarnation: str | None = None

    @property
    def is_indexed(self) -> bool:
        return self._reader.versions.is_indexed

    def list_arrays(self) -> list[str]:
        """Return the arrays that this node held at its last pass, and perhaps others."""
        return self._reader.versions.list_arrays()

    async def poll_catalog(self) -> None:
        snapshot = await self._reader.poll_changes([KeyRange(GARBAGE_KEY)])
        announced_revision = max((entry.revision for entry in snapshot.ranges[0]), default=0)
        if announced_revision != self._announced_revision:
            # The first pass finds the garbage, which retired versions protect until the second.
            self._hint.set()
            asyncio.get_running_loop().call_later(RETIREMENT_DELAY_SECONDS, self._hint.set)
        elif snapshot.revision == self._polled_revision and (
            self._completed_revision < snapshot.revision or self._reader.versions.has_changes()
        ):
            self._hint.set()
        self._polled_revision, self._announced_revision = snapshot.revision, announced_revision

    async def watch_store(self) -> None:
        rpc, address = self._context.rpc, self._context.config.address
        while True:
            seconds = _MAX_INTERVAL_SECONDS * self._interval_scale * random.uniform(0.5, 1.0)
            request, timeout = StoreWaitRequest(seconds), seconds + _WORKER_TIMEOUT_SECONDS
            try:
                await rpc.call_data(address, WAIT_FOR_STORE, request, timeout=timeout)
            except ShardwireError:
                await asyncio.sleep(_INTERVAL_SECONDS)
            self._hint.set()

    async def wait_for_pass(self, min_revision: int = 0) -> None:
        """Have the worker compare its store with the catalog.

        A long pass is awaited only until the worker has applied `min_revision`.
        """
        while True:
            self._pass_completed.clear()
            self._completed_request = None
            self._hint.set()
            await self.get_missing_bytes()
            if self._applied_revision >= min_revision:
                return

    async def get_missing_bytes(self) -> int | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_PASS_TIMEOUT_SECONDS):
                await self._pass_completed.wait()
        return self._missing_bytes

    async def run_forever(self) -> None:
        is_failing = False
        while True:
            self._hint.clear()
            try:
                await self._run_pass()
                is_failing = False
            except Exception as error:
                if not is_failing and self._pass_completed.is_set():
                    is_unexpected = not isinstance(error, ShardwireError)
                    logger.warning("collection is suspended: %s", error, exc_info=is_unexpected)
                is_failing = True
                self._completed_request = None
            await asyncio.sleep(_MIN_INTERVAL_SECONDS)
            interval = _INTERVAL_SECONDS * self._interval_scale * random.uniform(0.7, 1.0)
            if self._process_id is None:
                # A node that restarted empty restores nothing until its first pass.
                interval = _MIN_INTERVAL_SECONDS * self._interval_scale
            with suppress(TimeoutError):
                async with asyncio.timeout(interval if self._has_pending_work() else None):
                    await self._hint.wait()

    def _has_pending_work(self) -> bool:
        return (
            self._completed_request is None or self._awaits_pruning or bool(self._inherited_intents)
        )

    async def _run_pass(self) -> None:
        rpc, address = self._context.rpc, self._context.config.address
        completed = self._completed_request
        self._has_registered |= self._context.membership.is_registered
        state = await rpc.call_data(
            address, GET_STORE_STATE, Empty(), timeout=_WORKER_TIMEOUT_SECONDS
        )
        if self._has_registered and self._incarnation not in (None, state.incarnation):
            # The worker alone has restarted and lost objects. This fences the unfinished writers.
            await self._context.membership.register()
        self._incarnation = state.incarnation
        if not self._has_registered and await self._is_upgrading():
            return
        is_unchanged = completed and state == completed.state and not self._awaits_pruning
        if completed and is_unchanged and await self._is_catalog_unchanged(completed):
            return
        self._idle_member_revision, member_revision = None, self._context.membership.revision
        snapshot, unsettled_epoch = await self._read_snapshot()
        self._completed_revision = snapshot.revision
        if state.process_id != self._process_id:
            self._process_id, self._inherited_intents = state.process_id, snapshot.open_intents
            self._base_id = None
        self._inherited_intents &= snapshot.open_intents
        request = replace(
            self._build_request(state, snapshot),
            has_registered=self._has_registered,
            unsettled_epoch=unsettled_epoch,
        )
        if request != completed or self._unsent_keys:
            response = await self._send_request(request)
            self._completed_request = request if response.is_complete else None
            self._missing_bytes, self._is_worker_idle = response.missing_bytes, response.is_idle
            self._applied_revision = snapshot.revision
            self._pass_completed.set()
        has_retired = any(key in self._references for key in snapshot.retired_keys)
        if self._is_worker_idle and not (has_retired or self._inherited_intents or unsettled_epoch):
            self._idle_member_revision = member_revision
        await self._delete_unused_entries(snapshot.revision)

    async def _is_upgrading(self) -> bool:
        """The index may lack the records of an earlier release until this node has registered."""
        await self._context.membership.refresh()
        member = self._context.membership.get_member(self._context.config.node)
        return member is not None and member.release != OWN_RELEASE.shardwire

    async def _is_catalog_unchanged(self, completed: CollectRequest) -> bool:
        """Return whether no change since the last pass concerns this node."""
        context, versions = self._context, self._reader.versions
        if self._idle_member_revision == context.membership.revision and not versions.has_changes():
            self._completed_revision = versions.revision
            return True
        max_age = MAX_REVISION_AGE_SECONDS * context.config.poll_interval_scale
        revision = await context.catalog.get_revision(0 if completed.expiring_versions else max_age)
        return revision <= self._completed_revision and not versions.has_changes()

    async def _send_request(self, request: CollectRequest) -> CollectResponse:
        base_id, self._base_id = self._base_id, None
        keys = self._references.keys() if base_id is None else self._unsent_keys
        request = replace(
            request,
            references=tuple(filter(None, map(self._references.get, keys))),
            removed_keys=frozenset(key for key in keys if key not in self._references),
            id=generate_id(),
            base_id=base_id,
        )
        response = await self._context.rpc.call_data(
            self._context.config.address, COLLECT, request, timeout=_WORKER_TIMEOUT_SECONDS
        )
        self._base_id, self._unsent_keys = request.id, set()
        return response

    async def _delete_unused_entries(self, revision: int) -> None:
        def needs_entry(group: Group, record: VersionRecord) -> bool:
            if group == HAS_KEYS:
                return record.version.key_digest is not None
            return group == WIDE or group in record.holders

        shared_groups = [WIDE, HAS_KEYS] if self._context.membership.is_leader() else []
        groups: list[Group] = [self._context.config.node, *shared_groups]
        # An entry that remains only costs a read at the next start.
        with suppress(CatalogUnavailableError, OutcomeUnknownError):
            await self._reader.delete_unused_entries(needs_entry, groups, revision)

    async def _read_snapshot(self) -> tuple[CatalogSnapshot, str | None]:
        """Return a snapshot with this node's forks, and its epoch if other nodes may add more."""
        catalog, missed_commits = self._context.catalog, get_missed_commits(self._context)
        while True:
            identity = catalog.identity
            await missed_commits.publish_versions()
            is_unsettled = bool(await missed_commits.list_awaited_nodes())
            # The first snapshot decodes all of this node's versions.
            with defer_collections() if self._process_id is None else nullcontext():
                snapshot = await self._reader.read_snapshot()
                self._update_references(snapshot)
            if catalog.identity == identity:
                return snapshot, identity.epoch if is_unsettled else None

    def _update_references(self, snapshot: CatalogSnapshot) -> None:
        selections = self._list_pinned_selections(snapshot)
        self._awaits_pruning = len(selections) < len(self._transfer_only_times)
        marked_keys = {*snapshot.pins, *snapshot.retired_keys}
        for key in snapshot.changed_keys | marked_keys | self._marked_keys:
            record, previous = snapshot.records.get(key), self._references.pop(key, None)
            self._keyed_records.pop(key, None)
            if record is not None and record.version.key_digest:
                self._keyed_records[key] = record
            is_known = previous is not None and key not in snapshot.changed_keys
            if record and (
                shards := previous.shards if previous and is_known else self._select_shards(record)
            ):
                self._references[key] = Reference(
                    shards,
                    selections.get(key),
                    key in snapshot.pins,
                    key in snapshot.retired_keys,
                    get_namespace(record.version),
                    key,
                )
            if self._references.get(key) != previous:
                self._unsent_keys.add(key)
        self.records, self._marked_keys = snapshot.records, marked_keys
        for observe_changes in self.observers:
            observe_changes(snapshot.changed_keys - snapshot.retired_keys)

    def _select_shards(self, record: VersionRecord) -> tuple[Shard, ...]:
        node = self._context.config.node
        # The other holders and the bounds would make the request grow with the cluster.
        return tuple(
            replace(shard, extent_holders=(node,) if has_extents else (), bounds=())
            for shard in record.version.shards
            if (has_extents := node in shard.extent_holders) or node in shard.list_manifest_nodes()
        )

    def _build_request(self, state: StoreState, snapshot: CatalogSnapshot) -> CollectRequest:
        """Return a request without references."""
        keyed = dataclasses.replace(snapshot, records=self._keyed_records)
        key_holders = choose_key_holders(self._context.membership, keyed)
        node = self._context.config.node
        return CollectRequest(
            state=state,
            open_intents=snapshot.open_intents,
            key_digests=frozenset(key_holders),
            pinned_key_digests=snapshot.list_pinned_digests(),
            held_key_digests=frozenset(key for key, nodes in key_holders.items() if node in nodes),
            expiring_versions=snapshot.retired_keys.difference(snapshot.pins),
        )

    def _list_pinned_selections(
        self, snapshot: CatalogSnapshot
    ) -> dict[str, frozenset[PinnedSelection]]:
        """Find the retired versions that only transfers hold, and no unpinned read can use."""
        now = time.monotonic()
        self._transfer_only_times = {
            key: self._transfer_only_times.get(key, now)
            for key in snapshot.retired_keys
            if key in snapshot.records
            and all(pin.transfer_id is not None for pin in snapshot.pins[key])
        }
        return {
            key: frozenset(
                PinnedSelection(
                    snapshot.records[key].version.schema, pin.retained_columns, pin.where
                )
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
