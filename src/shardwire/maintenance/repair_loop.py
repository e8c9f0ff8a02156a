"""Replaces the copies on lost and draining nodes, and colocates partitions. The leader runs it."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Collection, Iterable

from shardwire.arrays.records import build_relocate, get_namespace, get_version_key
from shardwire.catalog.version_index import DEFICIENT, PARTITIONED, Group
from shardwire.cluster.domains import map_domains
from shardwire.cluster.holder_fence import load_holder_fence
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.maintenance.collection import MAX_REVISION_AGE_SECONDS
from shardwire.maintenance.colocation import Colocation
from shardwire.maintenance.exclusive_intent import (
    ExclusiveIntent,
    Priority,
    build_members_changed_error,
    get_copy_intent_id,
)
from shardwire.maintenance.health import awaits_absent_domain
from shardwire.maintenance.publication import (
    commit_replacements,
    replace_shards,
    select_replacements,
)
from shardwire.maintenance.repair import run_relocations
from shardwire.maintenance.repair_planning import RepairDomains, RepairPlanner
from shardwire.maintenance.snapshot import SnapshotReader, VersionRecord, list_groups

logger = logging.getLogger(__name__)

# A node that restarts within this time keeps its copies, and nothing is moved.
REPAIR_DELAY_SECONDS = 10.0
_AUDIT_INTERVAL_SECONDS = 5.0
MAX_RETRY_SECONDS = 30.0
# Added for the arrays that only await a failure domain. Its return starts their repair at once.
_OUTAGE_RETRY_SECONDS = 600.0
MAX_CONCURRENT_ARRAYS = 4
# Writers replace shards during a round, and their replacements need another one.
_MAX_ROUND_COUNT = 64
# While more arrays wait for their repair, no audit looks for others.
_MAX_BACKLOG_COUNT = 256


def _list_index_groups(unusable_nodes: Collection[int]) -> frozenset[Group] | None:
    groups = list_groups(unusable_nodes)
    return groups and groups | {PARTITIONED}


class RepairLoop:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._groups = _list_index_groups(())
        self._reader = SnapshotReader(context.catalog, self._groups)
        self._planner = RepairPlanner(context)
        # When this node first saw each unhealthy member, by node ID and record revision.
        self._failure_times: dict[tuple[int, int], float] = {}
        self._healthy_state: tuple[int, frozenset[int]] | None = None
        self._audit_time = 0.0
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_ARRAYS)
        # By namespace, because the arrays of one namespace have one intent.
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._arrays: dict[str, set[str]] = {}
        # The next attempt's time and the current delay, which membership changes reset.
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
        if is_unchanged and sum(not t.done() for t in self._tasks.values()) > _MAX_BACKLOG_COUNT:
            return
        self._audit_time = time.monotonic() + _AUDIT_INTERVAL_SECONDS
        max_age = MAX_REVISION_AGE_SECONDS * self._context.config.poll_interval_scale
        revision = await self._context.catalog.get_revision(max_age=max_age)
        if self._healthy_state == (revision, usable_nodes):
            return
        unusable_nodes = self._list_unusable_nodes(usable_nodes)
        if (groups := _list_index_groups(unusable_nodes)) != self._groups:
            self._groups, self._reader = groups, SnapshotReader(self._context.catalog, groups)
        snapshot = await self._reader.read_snapshot()
        # The snapshot may name a node that has only just joined.
        await self._context.membership.refresh()
        usable_nodes = self._list_usable_nodes()
        if self._list_unusable_nodes(usable_nodes) != unusable_nodes:
            self._healthy_state = None
            return
        namespaces, urgent_namespaces = defaultdict[str, set[str]](set), set()
        colocation = Colocation(snapshot, usable_nodes)
        for record in self._list_repairable(snapshot.records.values(), usable_nodes, colocation):
            version = record.version
            namespaces[namespace := get_namespace(version)].add(version.array)
            shards = (shard for shard in version.shards if shard.row_count)
            if not all(awaits_absent_domain(s, version.replicas, usable_nodes) for s in shards):
                urgent_namespaces.add(namespace)
        self._arrays = namespaces
        self._healthy_state = None if namespaces else (snapshot.revision, usable_nodes)

        retry_state = (self._context.membership.revision, usable_nodes)
        retries = self._retries if retry_state == self._retry_state else {}
        self._retries = {key: retries.get(key, (0.0, 0.5)) for key in namespaces}
        self._retry_state = retry_state
        self._planner.retain_plans(namespaces)
        self._tasks = {key: task for key, task in self._tasks.items() if not task.done()}
        now = time.monotonic()
        for key, (retry_time, delay) in self._retries.items():
            is_waiting = delay == MAX_RETRY_SECONDS and key not in urgent_namespaces
            if key not in self._tasks and now >= retry_time + is_waiting * _OUTAGE_RETRY_SECONDS:
                self._retries[key] = (now + delay, min(2 * delay, MAX_RETRY_SECONDS))
                self._tasks[key] = self._context.start_task(self._repair_namespace(key))
        await self._delete_unused_entries(snapshot.revision, unusable_nodes)

    async def _delete_unused_entries(self, revision: int, unusable_nodes: Collection[int]) -> None:
        """A running node deletes its own entries."""
        members = self._context.membership.list_members()
        nodes, domains = frozenset(member.node for member in members), map_domains(members)

        def needs_entry(group: Group, record: VersionRecord) -> bool:
            if group == DEFICIENT:
                return record.needs_repair(nodes, domains)
            if group == PARTITIONED:
                return bool(record.partition_owners)
            return group in record.holders

        groups: list[Group] = [DEFICIENT, PARTITIONED, *unusable_nodes]
        await self._reader.delete_unused_entries(needs_entry, groups, revision)

    def _list_unusable_nodes(self, usable_nodes: frozenset[int]) -> set[int]:
        return {member.node for member in self._context.membership.list_members()} - usable_nodes

    def _list_usable_nodes(self) -> frozenset[int]:
        """Return the nodes that may keep their copies."""
        members, now = self._context.membership.list_members(), time.monotonic()
        failures = [(member.node, member.revision) for member in members if not member.is_healthy]
        self._failure_times = {key: self._failure_times.get(key, now) for key in failures}
        return frozenset(
            member.node
            for member in members
            if not member.is_draining
            and now - self._failure_times.get((member.node, member.revision), now)
            < REPAIR_DELAY_SECONDS
        )

    def _list_repairable(
        self, records: Iterable[VersionRecord], usable_nodes: frozenset[int], colocation: Colocation
    ) -> list[VersionRecord]:
        domains = RepairDomains(self._context.membership.list_members())
        return [
            record
            for record in records
            # A transfer replicates its own result.
            if (version := record.version).pending_transfer is None
            # With fewer domains than `replicas`, an extent still gets a copy in each of them.
            and (
                min(version.replicas, 2) <= domains[version.replicas].copy_count
                or any(shard.earlier_manifests for shard in version.shards)
            )
            and (
                record.needs_repair(usable_nodes, domains[version.replicas].domains)
                or colocation.list_misplaced_shards(record)
            )
        ]

    async def _repair_namespace(self, namespace: str) -> None:
        catalog = self._context.catalog
        intent = ExclusiveIntent(catalog, get_copy_intent_id(namespace), namespace, Priority.REPAIR)

        def check_nodes() -> None:
            if self._list_usable_nodes() != usable_nodes:
                raise build_members_changed_error()

        async def run_rounds() -> None:
            for _ in range(_MAX_ROUND_COUNT):
                if not await self._run_round(namespace, intent, usable_nodes):
                    break

        async with self._slots:
            usable_nodes = self._list_usable_nodes()
            try:
                await intent.open()
                await intent.renew_during(run_rounds(), check_nodes)
                await intent.close()
            except ShardwireError as error:
                # The intent stays open for its ttl, so the next attempt finds the copies.
                logger.warning("repair of array %r was interrupted: %s", namespace, error)

    async def _run_round(
        self, namespace: str, intent: ExclusiveIntent, usable_nodes: frozenset[int]
    ) -> bool:
        """Repair each version in the namespace once. Return whether any shard was relocated."""
        catalog, membership = self._context.catalog, self._context.membership
        reader = self._reader
        snapshot, _ = await asyncio.gather(reader.read_snapshot(), membership.refresh())
        member_revision = membership.revision
        keys = [
            key
            for name in self._arrays.get(namespace, ())
            for key in reader.versions.list_keys(name)
        ]
        found = filter(None, map(snapshot.records.get, keys))
        colocation = Colocation(snapshot, usable_nodes)
        repairable = self._list_repairable(found, usable_nodes, colocation)
        records = [record for record in repairable if get_namespace(record.version) == namespace]
        if not records:
            return False
        for record in records:
            # Empty shards of different partitions are equal, so `replacements` cannot have them.
            moved = colocation.move_empty_shards(record)
            if moved != record.version and await catalog.commit(
                build_relocate(moved, record.revision)
            ):
                return True
        plan = self._planner.plan_relocations(records, intent.id, usable_nodes, colocation)
        async with plan as requests:
            results = await run_relocations(self._context, requests)
        if not (replacements := select_replacements(namespace, results)):
            return False
        for record in records:
            if (
                get_version_key(record.version.array, record.version.id)
                not in snapshot.retired_keys
            ):
                await commit_replacements(
                    self._context,
                    record.version,
                    replacements,
                    intent,
                    member_revision,
                    is_in_place=True,
                )
        for record in records:
            if not replacements.keys().isdisjoint(record.version.shards):
                # If the version is still current, this fails on its revision.
                relocated = replace_shards(record.version, replacements)
                await catalog.commit(
                    build_relocate(relocated, record.revision)
                    | await intent.load_copy_fence(member_revision)
                    | await load_holder_fence(
                        membership, relocated, record.version.shards, member_revision
                    )
                )
        return True
