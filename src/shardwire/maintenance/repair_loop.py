"""Replaces the copies on lost and draining nodes. The cluster's leader runs it."""

import asyncio
import logging
import time

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.arrays.records import (
    build_close_intent,
    build_open_intent,
    build_relocate,
    get_intent_key,
    get_retired_key,
    load_array,
)
from shardwire.catalog import Catalog, Transaction
from shardwire.catalog.backend import ABSENT
from shardwire.context import ControlContext
from shardwire.errors import OverloadedError, ShardwireError
from shardwire.maintenance.collection import MAX_REVISION_AGE
from shardwire.maintenance.repair import relocate_shards
from shardwire.maintenance.snapshot import CatalogSnapshot, VersionRecord, get_snapshot_reader
from shardwire.model import Shard, Version

logger = logging.getLogger(__name__)

# A node that restarts within this time keeps its copies, and nothing is moved.
REPAIR_DELAY_SECONDS = 10.0
_AUDIT_INTERVAL_SECONDS = 5.0
_INTENT_TTL_SECONDS = 15.0
_RENEWAL_INTERVAL_SECONDS = 2.0
_MAX_RETRY_SECONDS = 30.0
_MAX_CONCURRENT_ARRAYS = 4
# Writers replace shards during a round, and their replacements need another one.
_MAX_ROUND_COUNT = 64


class RepairIntent:
    """Protects an array's new copies until a version refers to them.

    Every repair of an array uses the same ID, so a delayed request from an earlier repair cannot
    take a copy out of the protection of a later one. Each transaction compares the revision that
    this instance wrote, which proves that the intent has been open ever since.
    """

    def __init__(self, catalog: Catalog, array: str) -> None:
        self.id = f"repair/{array}"
        self._catalog = catalog
        self._write_record = build_open_intent(self.id, array, _INTENT_TTL_SECONDS)
        self._revision = ABSENT

    def build_fence(self) -> Transaction:
        return Transaction({get_intent_key(self.id): self._revision})

    async def open(self) -> None:
        """Open the intent, or take it over from an earlier leader."""
        self._revision = await self._catalog.commit(self._write_record) or ABSENT

    async def renew(self) -> None:
        revision = await self._catalog.commit(self.build_fence() | self._write_record)
        if revision is None:
            raise OverloadedError(f"intent {self.id!r} expired, or another node took it over")
        self._revision = revision

    async def close(self) -> None:
        await self._catalog.commit(build_close_intent(self.id, self._revision))


class RepairLoop:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._reader = get_snapshot_reader(context.catalog)
        # When this node first saw each dead member, by node ID and record revision.
        self._failure_times: dict[tuple[int, int], float] = {}
        self._healthy_state: tuple[int, frozenset[int]] | None = None
        self._audit_time = 0.0
        self._slots = asyncio.Semaphore(_MAX_CONCURRENT_ARRAYS)
        self._tasks: dict[str, asyncio.Task[None]] = {}
        # The next attempt's time and the current delay, by array. Membership changes reset them.
        self._retries: dict[str, tuple[float, float]] = {}
        self._retry_state: tuple[int, frozenset[int]] | None = None

    async def start_repairs(self) -> None:
        usable_nodes = self._list_usable_nodes()
        if not self._context.membership.is_leader():
            await self._context.membership.wait_for_change()
            return
        # While every member is usable, writers make all their copies themselves.
        is_complete = len(usable_nodes) == len(self._context.membership.list_members())
        is_unchanged = self._retry_state == (self._context.membership.revision, usable_nodes)
        if (
            self._healthy_state
            and is_complete
            and is_unchanged
            and time.monotonic() < self._audit_time
        ):
            return
        self._audit_time = time.monotonic() + _AUDIT_INTERVAL_SECONDS
        max_age = MAX_REVISION_AGE * self._context.config.poll_interval_scale
        revision = await self._context.catalog.get_revision(max_age=max_age)
        if self._healthy_state == (revision, usable_nodes):
            return
        snapshot = await self._reader.read_snapshot()
        # The snapshot may name a node that has only just joined.
        await self._context.membership.refresh()
        usable_nodes = self._list_usable_nodes()
        arrays = {record.version.array for record in self._list_repairable(snapshot, usable_nodes)}
        self._healthy_state = None if arrays else (snapshot.revision, usable_nodes)

        retry_state = (self._context.membership.revision, usable_nodes)
        retries = self._retries if retry_state == self._retry_state else {}
        self._retries = {array: retries.get(array, (0.0, 0.5)) for array in arrays}
        self._retry_state = retry_state
        self._tasks = {array: task for array, task in self._tasks.items() if not task.done()}
        now = time.monotonic()
        for array, (retry_time, delay) in self._retries.items():
            if array not in self._tasks and now >= retry_time:
                self._retries[array] = (now + delay, min(2 * delay, _MAX_RETRY_SECONDS))
                self._tasks[array] = self._context.start_task(self._repair_array(array))

    def _list_usable_nodes(self) -> frozenset[int]:
        """Return the nodes that may keep their copies."""
        members, now = self._context.membership.list_members(), time.monotonic()
        failures = [(member.node, member.revision) for member in members if not member.is_alive]
        self._failure_times = {key: self._failure_times.get(key, now) for key in failures}
        return frozenset(
            member.node
            for member in members
            if not member.is_draining
            and now - self._failure_times.get((member.node, member.revision), now)
            < REPAIR_DELAY_SECONDS
        )

    def _list_repairable(
        self, snapshot: CatalogSnapshot, usable_nodes: frozenset[int]
    ) -> list[VersionRecord]:
        members = self._context.membership.list_members()
        domain_count = len({member.failure_domain for member in members if is_writable(member)})
        return [
            record
            for record in snapshot.records.values()
            # A transfer replicates its own result.
            if record.version.pending_transfer is None
            and record.version.replicas <= domain_count
            and record.needs_repair(usable_nodes)
        ]

    async def _repair_array(self, array: str) -> None:
        intent = RepairIntent(self._context.catalog, array)
        async with self._slots:
            try:
                await intent.open()
                for _ in range(_MAX_ROUND_COUNT):
                    if not await self._run_round(array, intent):
                        break
                await intent.close()
            except ShardwireError as error:
                # The intent stays open for its ttl, so the next attempt finds the copies.
                logger.warning("repair of array %r was interrupted: %s", array, error)

    async def _run_round(self, array: str, intent: RepairIntent) -> bool:
        """Repair each version of the array once. Return whether any shard was relocated."""
        snapshot = await self._reader.read_snapshot()
        usable_nodes = self._list_usable_nodes()
        has_progress = False
        for record in self._list_repairable(snapshot, usable_nodes):
            version = record.version
            if version.array != array:
                continue
            if replacements := await self._relocate_version(version, intent, usable_nodes):
                has_progress = True
                await self._commit_current_version(array, replacements, intent)
                # If the version is still current, this fails on its revision.
                await self._context.catalog.commit(
                    build_relocate(_replace_shards(version, replacements), record.revision)
                    | intent.build_fence()
                )
        return has_progress

    async def _relocate_version(
        self, version: Version, intent: RepairIntent, usable_nodes: frozenset[int]
    ) -> dict[Shard, Shard]:
        task = asyncio.create_task(
            relocate_shards(self._context, version, intent.id, usable_nodes, is_background=True)
        )
        try:
            while not (await asyncio.wait([task], timeout=_RENEWAL_INTERVAL_SECONDS))[0]:
                await intent.renew()
                if self._list_usable_nodes() != usable_nodes:
                    raise OverloadedError("a node failed, returned, joined or began to drain")
        finally:
            task.cancel()
        results = task.result()
        if errors := [error for error in results.values() if isinstance(error, BaseException)]:
            logger.warning(
                "cannot repair %d shards of array %r: %s", len(errors), version.array, errors[0]
            )
        return {old: new for old, new in results.items() if isinstance(new, Shard) and new != old}

    async def _commit_current_version(
        self, array: str, replacements: dict[Shard, Shard], intent: RepairIntent
    ) -> None:
        """Apply the replacements to whichever version is current, so writers never wait."""
        catalog = self._context.catalog
        while True:
            state = await load_array(catalog, array)
            if state.version is None or replacements.keys().isdisjoint(state.version.shards):
                return
            if await catalog.commit(
                build_relocate(_replace_shards(state.version, replacements), state.version_revision)
                | Transaction({get_retired_key(array, state.version.id): ABSENT})
                | intent.build_fence()
            ):
                logger.info("relocated %d shards of array %r", len(replacements), array)
                return
            await intent.renew()


def _replace_shards(version: Version, replacements: dict[Shard, Shard]) -> Version:
    return replace(
        version, shards=tuple(replacements.get(shard, shard) for shard in version.shards)
    )
