"""Chooses the nodes for the copies that repair makes.

One planner sees every shard and version. Shards that chose alone would all fill the same nodes,
and would separate the extents that share blocks.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Collection, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import NamedTuple

from shardwire.arrays.layout import MIN_EXTENT_BYTES
from shardwire.arrays.records import get_namespace
from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.domains import (
    Domains,
    count_writable_domains,
    map_domains,
    may_lack_domains,
    select_distinct_holders,
    select_retained_holders,
)
from shardwire.cluster.members import Member
from shardwire.cluster.messages import GET_WORKER_USAGE
from shardwire.cluster.placement import (
    MemoryLoads,
    choose_partition_node,
    get_configured_domain,
    is_writable,
    place_copies,
    subdivide_domains,
)
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance import messages
from shardwire.maintenance.colocation import Colocation
from shardwire.maintenance.copying import DESCRIBE_SHARING
from shardwire.maintenance.health import get_holders, needs_manifest_copy, needs_repair
from shardwire.maintenance.jobs import run_job
from shardwire.maintenance.messages import (
    JOB_POLL_SECONDS,
    OBJECTS_PER_JOB,
    Copy,
    DeficitRequest,
    ObjectIds,
    RelocateRequest,
)
from shardwire.maintenance.repair import MAX_CONCURRENT_SHARDS, list_relocating_nodes
from shardwire.maintenance.snapshot import VersionRecord
from shardwire.model.metadata import Shard
from shardwire.rpc.endpoint import Empty
from shardwire.store.budget import compute_headroom

# The nodes within this utilization of the mean share the work, so that many links carry it.
MAX_EXCESS_UTILIZATION = 0.03
# The most to which a whole partition, or a copy that adds no failure domain, may fill a node.
_MAX_UTILIZATION = 0.85
# Covers a worker's restart. A plan without that node gives its share to the other nodes.
MAX_USAGE_WAIT_SECONDS = 10.0
# A drain's wait also covers the detection of that restart, and the delay before repair.
_DRAIN_WAIT_FACTOR = 3

# The nodes for the new copies, by extent ID.
Targets = dict[str, tuple[int, ...]]


class PartitionMove(NamedTuple):
    partition_index: int
    preferred_nodes: Sequence[int]
    # Otherwise the partition stays unless a preferred node takes it.
    has_lost_owner: bool


def _list_partition_moves(
    records: Sequence[VersionRecord], usable_nodes: frozenset[int], colocation: Colocation
) -> dict[Shard, PartitionMove]:
    moves = {}
    for record in filter(lambda record: record.partition_owners, records):
        version, misplaced = record.version, colocation.list_misplaced_shards(record)
        owners = colocation.get_owners(version)
        for partition, indices in enumerate(version.list_published_shards()):
            for index, shard in enumerate(version.shards[indices], indices.start):
                is_lost = shard.node not in usable_nodes
                if shard.manifest_id and (is_lost or index in misplaced):
                    moves[shard] = PartitionMove(partition, owners[partition:][:1], is_lost)
    return moves


class Subdivision(NamedTuple):
    members: Mapping[int, Member]
    domains: Domains
    # How many of the `replicas` copies these domains can take.
    copy_count: int


class RepairDomains(dict[int, Subdivision]):
    """The result of `subdivide_domains` by `replicas`, computed on first use."""

    def __init__(self, members: Sequence[Member]) -> None:
        self._members = members

    def __missing__(self, replicas: int) -> Subdivision:
        members = subdivide_domains(self._members, replicas)
        copy_count = min(replicas, count_writable_domains(members))
        self[replicas] = Subdivision({m.node: m for m in members}, map_domains(members), copy_count)
        return self[replicas]


def _lacks_manifest_domains(request: DeficitRequest, domains: Domains) -> bool:
    holders = set(request.shard.manifest_holders) - request.excluded_nodes
    return len(select_distinct_holders(holders, domains)) < request.replicas


class TargetChooser:
    """Takes the members in turn, and skips those that are much fuller than the mean."""

    def __init__(self, members: Sequence[Member], loads: MemoryLoads) -> None:
        self.loads = loads
        self._members = {member.node: member for member in members}
        self._domains = RepairDomains(members)
        self._candidates = [m for m in members if is_writable(m) and m.node in loads]
        self._first_index = self._run_bytes = 0

    def has_members(self, members: Sequence[Member]) -> bool:
        return members == list(self._members.values())

    def choose_successor(self, request: DeficitRequest, move: PartitionMove) -> int | None:
        """Return the node for all rows of a partition, if they fit."""
        shard, live_nodes = request.shard, [member.node for member in self._candidates]
        absent_nodes = [shard.node] if move.has_lost_owner else []
        if select_retained_holders(absent_nodes, live_nodes, request.replicas, self._members):
            return None
        nodes = [
            node
            for node in live_nodes
            if (move.has_lost_owner or node in move.preferred_nodes)
            and self.loads.get_utilization(node, shard.stored_bytes) < _MAX_UTILIZATION
        ]
        if not nodes:
            return None
        return choose_partition_node(move.partition_index, nodes, move.preferred_nodes)

    def assign_targets(
        self,
        request: DeficitRequest,
        deficits: Sequence[Copy],
        shared_bytes: Mapping[str, Mapping[str, int]],
        targets: Targets,
        successor: int | None = None,
    ) -> Counter[int]:
        """Add `deficits` to `targets`, and return the bytes that this adds to each node.

        An extent goes where an earlier round sent it, or an extent with which it shares blocks.
        """
        added_bytes, members = Counter[int](), self._domains[request.replicas].members
        for copy in deficits:
            kept_nodes = (members.keys() & copy.sources) - request.excluded_nodes
            holders = [members[node] for node in kept_nodes]
            present_bytes: dict[int, int] = {}
            related = {**shared_bytes.get(copy.object_id, {}), copy.object_id: copy.stored_bytes}
            for object_id, byte_count in related.items():
                for node in targets.get(object_id, ()):
                    present_bytes[node] = max(byte_count, present_bytes.get(node, 0))
            preferred = [
                members[node]
                for node, byte_count in present_bytes.items()
                if node in self.loads
                and self.loads.get_utilization(node, copy.stored_bytes - byte_count) < 1
            ]
            preferred += [] if successor is None else [members[successor]]
            is_allowed = partial(self._may_take_copy, holders, copy, request.replicas)
            nodes = place_copies(filter(is_allowed, preferred), request.replicas, holders)
            holders += [members[node] for node in nodes]
            candidates = (members[member.node] for member in self._iterate_candidates())
            others = place_copies(
                filter(is_allowed, candidates),
                request.replicas,
                holders,
                self.loads,
                copy.stored_bytes,
            )
            if not (nodes or others) and place_copies(
                (members[each.node] for each in self._candidates), request.replicas, holders
            ):
                # Only `_may_take_copy` refused. Without a target, the relocation skips the extent.
                targets.pop(copy.object_id, None)
                continue
            targets[copy.object_id] = (*nodes, *others)
            for node in targets[copy.object_id]:
                byte_count = copy.stored_bytes - present_bytes.get(node, 0)
                self.loads.add_bytes(node, byte_count)
                added_bytes[node] += byte_count
            if others:
                self._advance_turn(others[-1], copy.stored_bytes)
        return added_bytes

    def _may_take_copy(
        self, holders: Sequence[Member], copy: Copy, replicas: int, member: Member
    ) -> bool:
        """A copy that adds no failure domain leaves memory to writers, which must continue."""
        if self.loads.get_utilization(member.node, copy.stored_bytes) < _MAX_UTILIZATION:
            return True
        # A node without etcd still serves its copies.
        sources = filter(None, map(self._members.get, copy.sources))
        marked = [m for m in sources if m.lacks_catalog and m.is_alive and not m.is_draining]
        domains = set(map(get_configured_domain, [*holders, *marked]))
        is_complete = bool(marked) and len(domains) >= replicas
        return not is_complete and get_configured_domain(member) not in domains

    def _iterate_candidates(self) -> Iterator[Member]:
        count = len(self._candidates)
        return (self._candidates[(self._first_index + index) % count] for index in range(count))

    def _advance_turn(self, node: int, byte_count: int) -> None:
        # Each target costs two TLS handshakes, so small extents stay together.
        self._run_bytes += byte_count
        if self._run_bytes >= MIN_EXTENT_BYTES:
            nodes = (member.node for member in self._iterate_candidates())
            self._first_index += next(i for i, other in enumerate(nodes, 1) if other == node)
            self._run_bytes = 0


def _is_safe_drain(members: Sequence[Member], usable_nodes: frozenset[int]) -> bool:
    """A drain of live nodes puts no copy at risk, so it waits for those that may be restarting."""
    leaving = [member for member in members if member.node not in usable_nodes]
    return bool(leaving) and all(member.is_alive for member in leaving)


class RepairPlanner:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        self._chooser = TargetChooser([], MemoryLoads())
        self._chooser_expiry_time = 0.0
        # When plans began to wait for each writable node that reports no usage.
        self._usage_wait_times: dict[int, float] = {}
        # Later rounds, attempts and arrays find the copies that earlier ones made.
        self._targets: Targets = {}
        # By namespace.
        self._pending_bytes: dict[str, Counter[int]] = {}

    def retain_plans(self, namespaces: Collection[str]) -> None:
        """Any of `namespaces`, which await repair, may share blocks with one that is repaired."""
        if not namespaces:
            self._targets, self._usage_wait_times = {}, {}

    @asynccontextmanager
    async def plan_relocations(
        self,
        records: Sequence[VersionRecord],
        intent_id: str,
        usable_nodes: frozenset[int],
        colocation: Colocation,
    ) -> AsyncIterator[list[RelocateRequest]]:
        """Plan one round for versions of one namespace. Other plans allow for it until exit."""
        versions = [record.version for record in records]
        namespace = get_namespace(versions[0])
        moves = _list_partition_moves(records, usable_nodes, colocation)
        domains = RepairDomains(self._context.membership.list_members())
        replicas = {shard: version.replicas for version in versions for shard in version.shards}
        requests = {
            shard: DeficitRequest(
                shard, domains[version.replicas].copy_count, get_holders(shard) - usable_nodes
            )
            for version in versions
            for shard in version.shards
            if shard in moves
            or needs_repair(shard, version.replicas, usable_nodes)
            or needs_manifest_copy(shard, version.replicas)
            or may_lack_domains(shard, version.replicas, domains[version.replicas].domains)
        }
        found = await map_concurrently(
            self._list_deficits, requests.values(), MAX_CONCURRENT_SHARDS
        )
        deficits: dict[Shard, list[Copy]] = dict(zip(requests, found, strict=True))
        shared_bytes = await self._measure_sharing(found)
        targets, shard_targets, successors = self._targets, {}, {}
        try:
            async with self._lock:
                if moves or any(found):
                    await self._wait_for_usage(usable_nodes)
                pending_bytes = self._pending_bytes[namespace] = Counter()
                for shard, request in requests.items():
                    move = moves.get(shard)
                    successor = self._chooser.choose_successor(request, move) if move else None
                    successors[shard] = successor
                    if successor is not None and not deficits[shard]:
                        self._chooser.loads.add_bytes(successor, shard.stored_bytes)
                        pending_bytes[successor] += shard.stored_bytes
                    pending_bytes += await asyncio.to_thread(
                        self._chooser.assign_targets,
                        request,
                        deficits[shard],
                        shared_bytes,
                        targets,
                        successor,
                    )
                    # Another version can list the same extents with other holders.
                    shard_targets[shard] = tuple(
                        (copy.object_id, targets[copy.object_id])
                        for copy in deficits[shard]
                        if copy.object_id in targets
                    )
            yield [
                RelocateRequest(
                    intent_id,
                    shard,
                    replicas[shard],
                    request.excluded_nodes,
                    is_background=True,
                    targets=shard_targets[shard],
                    successor=successors[shard],
                )
                for shard, request in requests.items()
                # With too few domains, a relocation that adds no copy would repeat in every round.
                if request.replicas == replicas[shard]
                or deficits[shard]
                or successors[shard] is not None
                or shard.earlier_manifests
                or _lacks_manifest_domains(request, domains[replicas[shard]].domains)
            ]
        finally:
            self._pending_bytes.pop(namespace, None)

    async def _list_deficits(self, request: DeficitRequest) -> list[Copy]:
        context = self._context
        nodes = list_relocating_nodes(context, request.shard, request.excluded_nodes)
        # The relocation reports a manifest that is unavailable.
        with suppress(DataUnavailableError):
            copies = await run_job(context, nodes, messages.LIST_DEFICITS, request)
            return [copy for copy in copies if any(map(context.membership.is_alive, copy.sources))]
        return []

    async def _measure_sharing(self, deficits: list[list[Copy]]) -> dict[str, dict[str, int]]:
        context, ids_by_source = self._context, defaultdict(list)
        for copy in (copy for copies in deficits for copy in copies):
            source = max(copy.sources, key=context.membership.is_alive)
            ids_by_source[source].append(copy.object_id)
        shared_bytes: dict[str, dict[str, int]] = {}

        async def ask_source(node: int) -> None:
            with suppress(DataUnavailableError):
                for start in range(0, len(ids_by_source[node]), OBJECTS_PER_JOB):
                    query = ObjectIds(ids_by_source[node][start : start + OBJECTS_PER_JOB])
                    reply = await get_peer_caller(context).call_node(node, DESCRIBE_SHARING, query)
                    shared_bytes.update({key: item.shared_bytes for key, item in reply.items()})

        await map_concurrently(ask_source, ids_by_source, MAX_CONCURRENT_SHARDS)
        return shared_bytes

    async def _wait_for_usage(self, usable_nodes: frozenset[int]) -> None:
        """Refresh the chooser until each target is in it, or is past its deadline."""
        start_time = time.monotonic()
        while True:
            await self._refresh_chooser()
            members = self._context.membership.list_members()
            is_drain = _is_safe_drain(members, usable_nodes)
            self._usage_wait_times = {
                member.node: self._usage_wait_times.get(member.node, start_time)
                for member in members
                if (member.node in usable_nodes if is_drain else is_writable(member))
                and member.node not in self._chooser.loads
            }
            timeout = MAX_USAGE_WAIT_SECONDS * (_DRAIN_WAIT_FACTOR if is_drain else 1)
            if all(time.monotonic() >= each + timeout for each in self._usage_wait_times.values()):
                return
            await asyncio.sleep(self._chooser_expiry_time - time.monotonic())

    async def _refresh_chooser(self) -> None:
        """Many small arrays share one reading of the nodes' usage."""
        context, loads = self._context, MemoryLoads(MAX_EXCESS_UTILIZATION)
        members = context.membership.list_members()
        if time.monotonic() < self._chooser_expiry_time and self._chooser.has_members(members):
            return
        peers = get_peer_caller(context)
        pending_bytes = sum(self._pending_bytes.values(), Counter())

        async def fetch_load(member: Member) -> None:
            with suppress(DataUnavailableError):
                usage = (await peers.call_node(member.node, GET_WORKER_USAGE, Empty())).usage
                # A node that has not checked its store may be about to restore its own copies.
                if usage.missing_bytes is not None:
                    loads.set_load(
                        member.node,
                        usage.used_bytes + usage.reserved_bytes + pending_bytes[member.node],
                        usage.budget_bytes - compute_headroom(usage.budget_bytes),
                    )

        responsive = [m for m in members if is_writable(m) and not peers.is_suspect(m.node)]
        await map_concurrently(fetch_load, responsive, MAX_CONCURRENT_SHARDS)
        self._chooser = TargetChooser(members, loads)
        self._chooser_expiry_time = time.monotonic() + JOB_POLL_SECONDS
