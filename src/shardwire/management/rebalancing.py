"""Moves copies onto the nodes that have joined or returned. The cluster's leader runs it.

Only such a node starts rebalancing, so a layout that is uneven on purpose otherwise stays as it is.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from msgspec import Struct, field
from msgspec.structs import replace

from shardwire.arrays.records import get_namespace, load_changed_arrays
from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.cluster.members import Member
from shardwire.cluster.placement import is_writable
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, OverloadedError, ShardwireError
from shardwire.maintenance.colocation import list_fixed_shards
from shardwire.maintenance.exclusive_intent import (
    ExclusiveIntent,
    Priority,
    build_members_changed_error,
    get_copy_intent_id,
    has_running_repair,
)
from shardwire.maintenance.health import needs_repair
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.messages import (
    JOB_POLL_SECONDS,
    MEASURE_SHARD,
    HolderGroup,
    Move,
    RelocateRequest,
    ShardRequest,
)
from shardwire.maintenance.publication import commit_replacements, select_replacements
from shardwire.maintenance.repair import MAX_CONCURRENT_SHARDS, run_relocations
from shardwire.maintenance.repair_loop import (
    MAX_CONCURRENT_ARRAYS,
    MAX_RETRY_SECONDS,
)
from shardwire.maintenance.snapshot import SnapshotReader
from shardwire.management import balance
from shardwire.management.balance import NodeCapacity
from shardwire.management.status import collect_usage
from shardwire.model.metadata import Shard, Version, list_holders

logger = logging.getLogger(__name__)

_STATE_KEY = "rebalancing"
# A node that keeps restarting would lose the only copy of a row, so those wait for stable members.
_STABLE_MEMBERSHIP_SECONDS = 10.0


class _State(Struct, frozen=True):
    # The nodes that have accepted copies ever since rebalancing last ended.
    balanced_nodes: frozenset[int] = field(default=frozenset(), name="settled_nodes")
    # The revision at which a balanced node failed or began to drain.
    absence_revisions: dict[int, int] = {}
    is_running: bool = False
    # The Member.answer_revision of the failures that this state accounts for.
    answer_revisions: dict[int, int] = {}


def _map_answer_revisions(members: Sequence[Member]) -> dict[int, int]:
    return {member.node: member.answer_revision for member in members if member.answer_revision}


class Rebalancer:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._groups: dict[Shard, list[HolderGroup]] = {}
        # Of all arrays, so it is kept only while there is work.
        self._reader: SnapshotReader | None = None
        self._retry_seconds = 0.0
        self._members_revision, self._members_change_time = 0, 0.0

    async def run_forever(self) -> None:
        membership = self._context.membership
        while True:
            revision, is_done = membership.revision, False
            if revision != self._members_revision:
                self._members_revision, self._members_change_time = revision, time.monotonic()
            self._retry_seconds = min(
                1.5 * self._retry_seconds + JOB_POLL_SECONDS, MAX_RETRY_SECONDS
            )
            try:
                is_done = not membership.is_leader() or await self._run_round()
            except Exception as error:
                is_unexpected = not isinstance(error, ShardwireError)
                logger.info("rebalancing is postponed: %s", error, exc_info=is_unexpected)
            if is_done:
                self._groups, self._reader = {}, None
            with suppress(TimeoutError):
                async with asyncio.timeout(None if is_done else self._retry_seconds):
                    if membership.revision == revision:
                        await membership.wait_for_change()
                    self._retry_seconds = 0.0

    async def _run_round(self) -> bool:
        """Return True if nothing is left to do until the members change."""
        members = self._context.membership.list_members()
        writable_nodes = frozenset(member.node for member in members if is_writable(member))
        state = await self._record_absences(members)
        joined_nodes = writable_nodes - state.balanced_nodes
        if not (joined_nodes or state.is_running):
            return True
        # A repair that chose its targets without a joined node may commit after the snapshot.
        awaits_repair = bool(joined_nodes) and await has_running_repair(self._context.catalog)
        candidates = await self._list_candidates(state, joined_nodes)
        if candidates or state.is_running:
            self._reader = self._reader or SnapshotReader(self._context.catalog)
            snapshot = await self._reader.read_snapshot()
            current_keys = sorted(snapshot.records.keys() - snapshot.retired_keys)
            versions = [snapshot.records[key].version for key in current_keys]
            nodes, _ = await asyncio.gather(self._load_capacities(), self._measure_shards(versions))
            groups = (group for each in self._groups.values() for group in each)
            if not state.is_running and balance.has_underused_node(
                groups, nodes, nodes.keys() & candidates
            ):
                state = await self._save_state(replace(state, is_running=True))
            if state.is_running and not await self._move_copies(versions, nodes):
                return False
        if awaits_repair:
            return False
        absences = {
            n: value for n, value in state.absence_revisions.items() if n not in joined_nodes
        }
        await self._save_state(
            _State(writable_nodes, absences, False, _map_answer_revisions(members))
        )
        return True

    async def _list_candidates(self, state: _State, joined_nodes: frozenset[int]) -> set[int]:
        """A node still has its share if little was written or repaired in its absence."""
        candidates = {node for node in joined_nodes if node not in state.absence_revisions}
        revisions = {node: state.absence_revisions[node] for node in joined_nodes - candidates}
        if not revisions:
            return candidates
        # Writers bypass a node before its failure is reported.
        starts = {node: state.answer_revisions.get(node, revisions[node]) for node in revisions}
        states = await load_changed_arrays(
            self._context.catalog, min(*revisions.values(), *starts.values())
        )
        if states is None:
            return set(joined_nodes)
        usage = await collect_usage(self._context) if states else {}
        for node, revision in revisions.items():
            changed_bytes = sum(
                shard.stored_bytes * each.version.replicas
                for each in states
                if each.version
                and each.version_revision
                > (
                    revision
                    if node in list_holders(each.version.shards)
                    else min(revision, starts[node])
                )
                for shard in each.version.shards
            )
            used_bytes = usage[node].used_bytes if node in usage else 0
            if changed_bytes > balance.STOP_TOLERANCE * used_bytes:
                candidates.add(node)
        return candidates

    async def _record_absences(self, members: Sequence[Member]) -> _State:
        entry = await self._context.catalog.get(_STATE_KEY)
        state = decode_record(entry.value, _State) if entry else _State()
        # A node can fail and return between two polls.
        answers = _map_answer_revisions(members)
        present_nodes = state.balanced_nodes.intersection(
            m.node
            for m in members
            if is_writable(m) and answers.get(m.node) == state.answer_revisions.get(m.node)
        )
        if not (absent_nodes := state.balanced_nodes - present_nodes):
            return state
        revisions = {m.node: m.revision for m in members if m.node in absent_nodes}
        return await self._save_state(
            _State(present_nodes, state.absence_revisions | revisions, state.is_running, answers)
        )

    async def _save_state(self, state: _State) -> _State:
        await self._context.catalog.commit(Transaction(puts={_STATE_KEY: encode_record(state)}))
        return state

    async def _load_capacities(self) -> dict[int, NodeCapacity]:
        usage, nodes = await collect_usage(self._context), {}
        for member in filter(is_writable, self._context.membership.list_members()):
            item = usage.get(member.node)
            if item is None or item.missing_bytes is None:
                raise OverloadedError(f"node {member.node} has not reported its usage")
            # Half of the free memory stays available to writers and transfers.
            needed_bytes = item.used_bytes + item.reserved_bytes + item.missing_bytes
            allowance = min((item.budget_bytes - needed_bytes) / 2, balance.MAX_ROUND_BYTES)
            nodes[member.node] = NodeCapacity(member.failure_domain, item.budget_bytes, allowance)
        return nodes

    async def _measure_shards(self, versions: Sequence[Version]) -> None:
        """Unlike a node's used bytes, manifests exclude the moved copies that pins still hold."""

        async def measure_shard(shard: Shard) -> list[HolderGroup]:
            # A lost manifest must not stop the other shards.
            with suppress(DataUnavailableError):
                return self._groups.get(shard) or await run_job(
                    self._context, shard.manifest_holders, MEASURE_SHARD, ShardRequest(shard)
                )
            return []

        shards = [shard for version in versions for shard in version.shards if shard.manifest_id]
        results = await map_concurrently(measure_shard, shards, MAX_CONCURRENT_SHARDS)
        self._groups = dict(zip(shards, results, strict=True))

    async def _move_copies(
        self, versions: Sequence[Version], nodes: Mapping[int, NodeCapacity]
    ) -> bool:
        """Return True if no move can make usage more even."""
        usable_nodes = frozenset(nodes)
        is_stable = time.monotonic() > self._members_change_time + _STABLE_MEMBERSHIP_SECONDS
        fixed_shards = list_fixed_shards(versions)
        candidates = {s: each for s, each in self._groups.items() if each and s not in fixed_shards}
        movable = [
            shard
            for version in versions
            # Transfers and repair go first.
            if version.pending_transfer is None and (is_stable or version.replicas > 1)
            for shard in version.shards
            if shard in candidates and not needs_repair(shard, version.replicas, usable_nodes)
        ]
        partitions = {s for each in versions if each.ordering.partition_by for s in each.shards}
        plan_moves = partial(balance.plan_moves, self._groups, partitions=partitions)
        moves = await asyncio.to_thread(plan_moves, movable, nodes)
        if not moves:
            # Memory may become free, and the other shards movable.
            unlimited = {n: c._replace(allowance_bytes=c.budget_bytes) for n, c in nodes.items()}
            return not await asyncio.to_thread(plan_moves, candidates, unlimited)
        affected = defaultdict[str, list[Version]](list)
        for version in versions:
            if not moves.keys().isdisjoint(version.shards):
                affected[get_namespace(version)].append(version)

        async def move_namespace(namespace: str) -> None:
            # Its arrays have one intent, so they move in turn.
            for version in affected[namespace]:
                await self._move_array(version, moves)

        await map_concurrently(move_namespace, affected, MAX_CONCURRENT_ARRAYS)
        return False

    async def _move_array(self, version: Version, moves: Mapping[Shard, Sequence[Move]]) -> None:
        context, array, catalog = self._context, version.array, self._context.catalog
        intent = ExclusiveIntent(
            catalog, get_copy_intent_id(get_namespace(version)), array, Priority.REBALANCING
        )
        moves_partitions = version.replicas == 1 and version.ordering.partition_by
        requests = [
            RelocateRequest(
                intent.id,
                shard,
                version.replicas,
                frozenset(),
                True,
                moves=tuple(moves[shard]),
                successor=moves[shard][0].target if moves_partitions else None,
            )
            for shard in version.shards
            if shard in moves
        ]
        revision = context.membership.revision

        def check_members() -> None:
            if context.membership.revision != revision:
                raise build_members_changed_error()

        try:
            await intent.open()
            results = await intent.renew_during(run_relocations(context, requests), check_members)
            replacements = select_replacements(array, results)
            commit = commit_replacements(
                context, version, replacements, intent, revision, is_in_place=False
            )
            if await intent.renew_during(commit, check_members):
                self._retry_seconds = 0.0
        except ShardwireError as error:
            logger.info("rebalancing of array %r was interrupted: %s", array, error)
        await intent.close()
