"""Gives the extents of one shard new holders, and writes the shard's new manifest."""

import random
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from shardwire.arrays.layout import MIN_EXTENT_BYTES
from shardwire.arrays.placement import SCATTER_WIDTH, choose_holders
from shardwire.cluster.domains import (
    Domains,
    count_writable_domains,
    map_domains,
    select_distinct_holders,
    select_retained_holders,
    verify_holder_sets,
)
from shardwire.cluster.members import Member
from shardwire.cluster.placement import resolve_write_members, subdivide_domains
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, OverloadedError
from shardwire.maintenance.earlier_manifests import build_successor, recover_shard
from shardwire.maintenance.health import needs_manifest_copy
from shardwire.maintenance.jobs import Lease, run_nested_job
from shardwire.maintenance.messages import (
    COPY_OBJECTS,
    OBJECTS_PER_JOB,
    Copy,
    CopyRequest,
    DeficitRequest,
    HolderGroup,
    Move,
    RelocateRequest,
    ShardRequest,
)
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.model.metadata import Extent, Shard

# Bounds the size of a request, and the work that an interrupted round loses.
_MAX_DEFICIT_COUNT = 4096


def list_deficits(context: WorkerContext, request: DeficitRequest, lease: Lease) -> list[Copy]:
    manifest = load_manifest(context, request.shard)
    domains = map_domains(subdivide_domains(context.directory.list_members(), request.replicas))
    deficient_sets = {
        holders
        for holders in manifest.list_holder_sets()
        if len(_select_holders(holders, request.excluded_nodes, domains)) < request.replicas
    }
    indices = [i for i in range(len(manifest)) if manifest.get_holders(i) in deficient_sets]
    # At random, so that extents which cannot be repaired do not block the others.
    indices = sorted(random.sample(indices, min(len(indices), _MAX_DEFICIT_COUNT)))
    return [
        Copy(manifest.ids[index], int(manifest.stored_bytes[index]), manifest.get_holders(index))
        for index in indices
    ]


def relocate_shard(context: WorkerContext, request: RelocateRequest, lease: Lease) -> Shard:
    try:
        relocation = _Relocation(context, request, lease)
    except DataUnavailableError:
        if not request.shard.earlier_manifests:
            raise
        return recover_shard(context, request)
    return relocation.run()


def measure_shard(context: WorkerContext, request: ShardRequest, lease: Lease) -> list[HolderGroup]:
    groups = _group_sizes(load_manifest(context, request.shard))
    return [HolderGroup(nodes, len(sizes), sum(sizes.values())) for nodes, sizes in groups.items()]


def assign_moves(extents: Sequence[Extent], moves: Sequence[Move]) -> dict[int, Move]:
    """Choose the extent indices for each move, at random so that every row range gains nodes."""
    groups, assigned = _group_sizes(extents if moves else ()), {}
    for move in moves:
        sizes, remaining_bytes = groups[move.holders], move.byte_count
        for index in random.Random(move.target).sample(list(sizes), len(sizes)):
            if sizes[index] < 2 * remaining_bytes:
                remaining_bytes -= sizes.pop(index)
                assigned[index] = move
    return assigned


def _group_sizes(extents: Sequence[Extent]) -> dict[tuple[int, ...], dict[int, int]]:
    """Return the stored size of each extent, by its holders and its index."""
    groups = defaultdict[tuple[int, ...], dict[int, int]](dict)
    for index, extent in enumerate(extents):
        groups[extent.holders][index] = extent.stored_bytes
    return groups


def _select_holders(nodes: Iterable[int], excluded: Collection[int], domains: Domains) -> list[int]:
    """Return the nodes whose copies count: one for each failure domain."""
    return select_distinct_holders((node for node in nodes if node not in excluded), domains)


def _order_holders(previous: Sequence[int], holders: list[int], is_complete: bool) -> list[int]:
    """Scans use the first holder, so a new copy takes the position of the one that it replaces."""
    added = (node for node in holders if node not in previous)
    kept = [node if node in holders else next(added, None) for node in previous]
    # A holder without a replacement stays listed, because it may return.
    absent = [node for node, successor in zip(previous, kept, strict=True) if successor is None]
    return [*(node for node in kept if node is not None), *added, *([] if is_complete else absent)]


class _Relocation:
    def __init__(self, context: WorkerContext, request: RelocateRequest, lease: Lease) -> None:
        self._context = context
        self._request = request
        self._lease = lease
        sources = self._list_sources(request.shard.manifest_holders)
        self._manifest = load_manifest(context, replace(request.shard, manifest_holders=sources))
        self._members = {member.node: member for member in context.directory.list_members()}
        self._domains = map_domains(self._list_members())
        extents, targets = list(self._manifest), dict(request.targets)
        self._moves = assign_moves(extents, request.moves)
        # These three are by index, and omit the extents that a later round repairs.
        self._extents: dict[int, Extent] = {}
        self._planned_targets: dict[int, Sequence[int]] = {}
        # The holders that stay, followed by those that confirmed a new copy.
        self._holders: dict[int, list[int]] = {}
        for index, extent in enumerate(extents):
            excluded_nodes, planned = request.excluded_nodes, targets.get(extent.id)
            if planned is None and (move := self._plan_successor_move(extent)):
                self._moves[index] = move
            if move := self._moves.get(index):
                excluded_nodes, planned = frozenset([move.source]), (move.target,)
            holders = _select_holders(extent.holders, excluded_nodes, self._domains)
            listed = [node for node in extent.holders if node not in excluded_nodes]
            if len(listed) > len(holders) >= request.replicas:
                # A domain may have returned empty, so repair confirms the copies that stay.
                holders, planned = ([], tuple(holders)) if request.is_background else (listed, ())
            if planned is not None or not request.is_background or len(holders) >= request.replicas:
                self._extents[index], self._holders[index] = extent, holders
                self._planned_targets[index] = planned or ()
        self._target_errors: dict[int, Exception] = {}
        self._source_errors: dict[str, str] = {}

    def _plan_successor_move(self, extent: Extent) -> Move | None:
        """The successor takes the place of the holder in its failure domain, or of the first."""
        request, holders, domains = self._request, extent.holders, self._domains
        if (successor := request.successor) is None or successor in holders or request.moves:
            return None
        copy_count = len(_select_holders(holders, request.excluded_nodes, domains))
        if not len(holders) == copy_count == request.replicas:
            return None
        source = max(holders, key=lambda n: domains.get(n) == domains.get(successor))
        return Move(holders, source, successor, extent.stored_bytes)

    def _list_members(self) -> Sequence[Member]:
        resolve = subdivide_domains if self._request.is_background else resolve_write_members
        return resolve(self._context.directory.list_members(), self._request.replicas)

    def _list_sources(self, holders: tuple[int, ...], target: int | None = None) -> tuple[int, ...]:
        """A drain copies the objects of an open write to a node that no manifest lists."""
        if self._request.is_background:
            return holders
        directory, excluded_nodes = self._context.directory, self._request.excluded_nodes
        # A commit also excludes silent nodes that are not reported as failed.
        holders = tuple(sorted(holders, key=excluded_nodes.__contains__))
        members = filter(None, map(directory.get_member, {*holders} - excluded_nodes))
        if not all(member.is_draining for member in members):
            return holders
        live_nodes = (member.node for member in directory.list_members() if member.is_alive)
        return (*holders, *(node for node in live_nodes if node not in (*holders, target)))

    def run(self) -> Shard:
        request, shard = self._request, self._request.shard
        # Each round completes every extent or rules out a target, so the loop ends.
        while assignments := self._assign_targets():
            with ThreadPool(SCATTER_WIDTH, "relocate") as pool:
                list(pool.map(self._copy_to_target, assignments, assignments.values()))
        if not request.is_background:
            self._require_all_copies()

        replacements = {}
        # A commit must not list a holder that it has found to have failed.
        absent_nodes = request.excluded_nodes if request.is_background else frozenset()
        for index, extent in self._extents.items():
            holders = self._holders[index]
            absent = (node for node in reversed(extent.holders) if node in absent_nodes)
            retained = select_retained_holders(absent, holders, request.replicas, self._members)
            is_complete = len(holders) >= request.replicas
            holders = _order_holders(extent.holders, holders + retained, is_complete)
            holders.sort(key=lambda node: node != request.successor)
            if set(holders) != set(extent.holders) or (
                holders[0] == request.successor != extent.holders[0]
            ):
                replacements[index] = [replace(extent, holders=tuple(holders))]
        manifest_copy_count = len(set(shard.manifest_holders) - request.excluded_nodes)
        configured_domains = map_domains(self._members.values())
        domain_digest = verify_holder_sets(self._manifest.list_holder_sets(), configured_domains)
        manifest_domain_count = len(select_distinct_holders(shard.manifest_holders, self._domains))
        if not (
            replacements
            or request.successor not in (None, shard.node)
            or shard.earlier_manifests
            or manifest_domain_count < request.replicas
            or manifest_copy_count < len(shard.manifest_holders)
            or needs_manifest_copy(shard, request.replicas)
        ):
            return replace(shard, domain_digest=domain_digest)
        owner = self._context.directory.get_member(
            shard.node if request.successor is None else request.successor
        )
        replicas = request.replicas
        if request.is_background and not request.moves:
            replicas = min(replicas, max(2, count_writable_domains(self._list_members())))
        relocated = save_manifest(
            self._context,
            request.intent_id,
            self._context.config.node if owner is None or owner.is_draining else owner.node,
            self._manifest.replace_extents(replacements),
            replicas,
            replaced_id=None if request.moves else shard.manifest_id,
        )
        return build_successor(shard, relocated, request.replicas, self._members)

    def _assign_targets(self) -> dict[int, list[int]]:
        """Map each new holder to the indices of the extents that it must fetch."""
        unusable_nodes = self._request.excluded_nodes - self._request.restarted_nodes
        members = [
            replace(member, is_alive=False)
            if member.node in self._target_errors or member.node in unusable_nodes
            else member
            for member in self._list_members()
        ]
        owner, replicas = self._request.shard.node, self._request.replicas
        # Each target costs two TLS handshakes, so a small shard gets few targets.
        width = max(1, self._request.shard.logical_bytes // MIN_EXTENT_BYTES)
        assignments = defaultdict(list)
        for index, holders in self._holders.items():
            if len(holders) < replicas and self._extents[index].id not in self._source_errors:
                planned = (n for n in self._planned_targets[index] if n not in self._target_errors)
                distinct = select_distinct_holders([*holders, *planned], self._domains)
                chosen: Sequence[int] = distinct[:replicas]
                if len(chosen) < replicas and not (self._request.moves or index in self._moves):
                    slot = index % width if width < SCATTER_WIDTH else index
                    extent_count = len(self._manifest)
                    chosen = choose_holders(members, owner, slot, extent_count, replicas, chosen)
                for target in chosen[len(holders) :]:
                    assignments[target].append(index)
        return assignments

    def _copy_to_target(self, target: int, indices: list[int]) -> None:
        for start in range(0, len(indices), OBJECTS_PER_JOB):
            batch = {i: self._extents[i] for i in indices[start : start + OBJECTS_PER_JOB]}
            copies = tuple(
                Copy(e.id, e.stored_bytes, self._list_sources(e.holders, target))
                for e in batch.values()
            )
            request = CopyRequest(self._request.intent_id, copies, self._request.is_background)
            try:
                failures = run_nested_job(self._context, target, COPY_OBJECTS, request, self._lease)
            except (DataUnavailableError, InsufficientMemoryError) as error:
                self._lease.require_valid()
                self._target_errors[target] = error
                return
            self._source_errors.update(failures)
            for index, extent in batch.items():
                if extent.id not in failures:
                    self._holders[index].append(target)

    def _require_all_copies(self) -> None:
        subject = f"the shard of node {self._request.shard.node}"
        if self._source_errors:
            raise DataUnavailableError(
                f"{len(self._source_errors)} extents of {subject} have no reachable copy: "
                f"{next(iter(self._source_errors.values()))}"
            )
        copy_count = min(map(len, self._holders.values()))
        if copy_count < self._request.replicas:
            errors = self._target_errors
            is_full = any(isinstance(error, InsufficientMemoryError) for error in errors.values())
            causes = "; ".join(f"node {node}: {error}" for node, error in errors.items())
            raise (InsufficientMemoryError if is_full else OverloadedError)(
                f"{subject} has {copy_count} of {self._request.replicas} copies: "
                f"{causes or 'no other failure domain is available'}"
            )
