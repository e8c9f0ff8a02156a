"""Directs the nodes that save or load the objects of one shard."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from shardwire.arrays.messages import ShardProof, StagedShard
from shardwire.arrays.placement import choose_holders, is_writable
from shardwire.backup import messages
from shardwire.backup.balance import apply_holder_moves
from shardwire.backup.messages import Check, LoadShardRequest, ShardBackupRequest
from shardwire.backup.object_jobs import ObjectJobs
from shardwire.backup.objects import derive_object_id, fetch_first_copy
from shardwire.cluster.members import Member
from shardwire.cluster.placement import resolve_write_members
from shardwire.context import WorkerContext
from shardwire.errors import (
    ConflictError,
    CorruptDataError,
    DataUnavailableError,
)
from shardwire.maintenance.jobs import Lease
from shardwire.manifest.lineage import get_lineage
from shardwire.manifest.provenance import encode_provenance, list_spans
from shardwire.manifest.storage import decode_manifest, read_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Extent, Shard


def save_shard(context: WorkerContext, request: ShardBackupRequest, lease: Lease) -> int:
    """Give every reachable holder's directory the shard's files. Return the bytes written."""
    shard = request.shard
    try:
        holders = _list_holders(shard, read_manifest(context, shard))
    except DataUnavailableError as error:
        if all(map(context.directory.is_alive, shard.manifest_holders)):
            raise
        raise ConflictError(str(error)) from None
    build_request = partial(
        messages.SaveObjectsRequest, request.array, request.backup_id, verify=request.verify
    )
    jobs = ObjectJobs(context, messages.SAVE_OBJECTS, build_request, lease)
    jobs.exclude_nodes({*shard.extent_holders, *shard.manifest_holders} - request.nodes)
    jobs.run_on_holders(holders)
    subject = f"cannot back up array {request.array!r}, because some rows have no reachable copy"
    for object_id, nodes in holders.items():
        jobs.require_confirmation(object_id, nodes, DataUnavailableError, subject)
    return jobs.written_bytes


def _list_holders(shard: Shard, manifest: Manifest) -> dict[str, tuple[int, ...]]:
    holders = {extent.id: extent.holders for extent in manifest}
    return holders | {shard.manifest_id or "": shard.manifest_holders}


def load_saved_holders(
    context: WorkerContext, array: str, shard: Shard, silent_nodes: Collection[int] = ()
) -> dict[str, tuple[int, ...]]:
    """Return the holders that each object of a saved shard had during its backup."""
    return _list_holders(shard, _fetch_saved_manifest(context, array, shard, silent_nodes))


def measure_shard(
    context: WorkerContext, request: messages.MeasureShardRequest, lease: Lease
) -> dict[int, int]:
    """Return the bytes that each holder of a saved shard had during its backup.

    They exclude the copies that its usage includes, because it stores or has reserved them.
    """
    extents = list(_fetch_saved_manifest(context, request.array, request.shard))
    build_search = partial(messages.FindBasesRequest, request.attempt_id)
    bases = ObjectJobs(context, messages.FIND_BASES, build_search, lease)
    live_nodes = {member.node for member in context.directory.list_members() if member.is_alive}
    bases.run_round((n, each.id) for each in extents for n in each.holders if n in live_nodes)
    saved_bytes = Counter[int]()
    for extent in extents:
        for node in {*extent.holders}.difference(bases.confirmed_nodes[extent.id]):
            saved_bytes[node] += extent.stored_bytes
    return dict(saved_bytes)


def load_shard(context: WorkerContext, request: LoadShardRequest, lease: Lease) -> StagedShard:
    """Store at least one copy of each extent. Repair adds the copies that failed."""
    intent_id, id_salt = request.target.intent_id, request.target.id_salt
    extents = [
        extent
        for section in request.sections
        for extent in _list_section(context, request.array, section)
    ]
    members = resolve_write_members(context.directory.list_members(), request.replicas)
    # A draining node may have a file that no other has. Repair then moves that copy.
    domains = {member.node: member.failure_domain for member in members if member.is_alive}
    writable = {member.node for member in members if is_writable(member)}
    file_nodes, base_nodes = _find_bases(context, request, extents, members, lease)
    balanced = apply_holder_moves(extents, request.moves, domains)
    owners = [request.owner] if request.is_partition and request.owner in writable else []
    candidates = {}
    for index, extent in enumerate(extents):
        saved = [node for node in extent.holders if node in writable]
        # A copy in memory stays, so its move's target must not displace another saved holder.
        moves = zip(extent.holders, balanced[extent.id], strict=True)
        holders = [source if source in base_nodes[extent.id] else node for source, node in moves]
        existing = [node for node in holders if node in writable and request.keeps_holders]
        chosen = choose_holders(
            members, request.owner, index, len(extents), request.replicas, existing
        )
        candidates[extent.id] = [*owners, *chosen, *saved]

    def build_request(object_ids: tuple[str, ...]) -> messages.LoadObjectsRequest:
        sources = tuple(tuple(file_nodes[key]) for key in object_ids)
        return messages.LoadObjectsRequest(request.array, request.target, object_ids, sources)

    jobs = ObjectJobs(context, messages.LOAD_OBJECTS, build_request, lease)
    jobs.exclude_nodes(member.node for member in members if not member.is_alive)

    def choose_next_nodes(extent_id: str) -> Iterable[int]:
        confirmed = jobs.confirmed_nodes[extent_id]
        failed = jobs.failures[extent_id].keys() | jobs.node_errors.keys()
        # The copies that are still in memory stay there, because a full cluster cannot move them.
        preferred = (*owners, *base_nodes[extent_id], *candidates[extent_id])
        nodes = [node for node in preferred if node not in failed]
        if not nodes and not confirmed:
            # The directories may have moved to other nodes.
            nodes = [node for node in domains if node not in failed]
        by_domain = {domains[node]: node for node in confirmed}
        for node in nodes:
            by_domain.setdefault(domains[node], node)
        return list(by_domain.values())[len(confirmed) : request.replicas]

    while assignments := [(node, key) for key in candidates for node in choose_next_nodes(key)]:
        jobs.run_round(assignments)
    loaded, subject = [], f"cannot restore array {request.array!r}"
    for extent in extents:
        order = [*candidates[extent.id], *domains]
        jobs.require_confirmation(
            extent.id, [*extent.holders, *order, *jobs.node_errors], CorruptDataError, subject
        )
        holders = sorted(jobs.confirmed_nodes[extent.id], key=order.index)
        loaded.append(_rename_extent(replace(extent, holders=tuple(holders)), id_salt))
    shard = save_manifest(context, intent_id, request.owner, loaded, request.replicas)
    proof = ShardProof(intent_id, shard, sorted(jobs.incarnations))
    return StagedShard(request.owner, context.signer.sign(proof))


def _find_bases(
    context: WorkerContext,
    request: LoadShardRequest,
    extents: Sequence[Extent],
    members: Sequence[Member],
    lease: Lease,
) -> tuple[Mapping[str, list[int]], Mapping[str, list[int]]]:
    """Return the nodes that have each extent's file, and those that have its blocks in memory.

    A node that is about to fetch its missing copy counts among the latter.
    Repair, rebalancing and drains move both away from the saved holders, independently.
    """
    attempt_id, holders = request.target.attempt_id, {each.id: each.holders for each in extents}
    arguments = request.array, request.backup_id, attempt_id, Check.HEADER
    build_check = partial(messages.CheckObjectsRequest, *arguments, returns_samples=True)
    files = ObjectJobs(context, messages.CHECK_OBJECTS, build_check, lease)
    live_nodes = {member.node for member in members if member.is_alive}
    files.run_round((node, key) for key in holders for node in holders[key] if node in live_nodes)
    missing = holders.keys() - files.samples.keys()
    files.run_round((node, key) for key in missing for node in live_nodes.difference(holders[key]))

    def build_search(object_ids: tuple[str, ...]) -> messages.FindBasesRequest:
        samples = tuple(files.samples[key] for key in object_ids)
        return messages.FindBasesRequest(attempt_id, object_ids, samples)

    bases = ObjectJobs(context, messages.FIND_BASES, build_search, lease)
    writable = {member.node for member in members if is_writable(member)} - files.node_errors.keys()
    bases.run_round((n, key) for key in files.samples for n in holders[key] if n in writable)
    moved = [key for key in files.samples if len(bases.confirmed_nodes[key]) < request.replicas]
    bases.run_round((node, key) for key in moved for node in writable.difference(holders[key]))
    return files.confirmed_nodes, bases.confirmed_nodes


def _rename_extent(extent: Extent, id_salt: str) -> Extent:
    if not id_salt:
        return extent
    extent_id = derive_object_id(extent.id, id_salt)
    provenance = encode_provenance(extent_id, list_spans(extent))
    return replace(extent, id=extent_id, lineage=get_lineage(extent), provenance=provenance)


def _list_section(
    context: WorkerContext, array: str, section: messages.ShardSection
) -> Sequence[Extent]:
    manifest = _fetch_saved_manifest(context, array, section.shard)
    middle_rows = manifest.row_offsets[:-1] + manifest.row_counts // 2
    start, stop = np.searchsorted(middle_rows, [section.start_row, section.stop_row])
    return list(manifest)[start:stop]


def _fetch_saved_manifest(
    context: WorkerContext, array: str, shard: Shard, silent_nodes: Collection[int] = ()
) -> Manifest:
    manifest_id = shard.manifest_id or ""
    members = sorted(
        context.directory.list_members(),
        key=lambda member: (
            # This node may share a directory with the holders.
            member.node != context.config.node,
            not member.is_alive or member.node in silent_nodes,
            member.node not in shard.manifest_holders,
        ),
    )
    # A drain may have moved the file to any node.
    blocks = fetch_first_copy(context, [member.node for member in members], array, manifest_id)
    return decode_manifest(manifest_id, lambda _: dict(enumerate(blocks)))
