"""Directs the nodes that save, check or load the objects of one shard."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from shardwire.arrays.messages import ShardProof, StagedShard
from shardwire.arrays.placement import choose_holders, is_writable
from shardwire.backup import messages
from shardwire.backup.messages import Check, CheckGroupRequest, LoadShardRequest, ShardBackupRequest
from shardwire.backup.object_jobs import ObjectJobs, combine_errors
from shardwire.backup.objects import derive_object_id, fetch_object
from shardwire.context import WorkerContext
from shardwire.errors import (
    ConflictError,
    CorruptDataError,
    DataUnavailableError,
    ShardwireError,
)
from shardwire.maintenance.jobs import Lease
from shardwire.manifest.lineage import get_lineage
from shardwire.manifest.provenance import encode_provenance, list_spans
from shardwire.manifest.storage import decode_manifest, read_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model import Extent, Shard
from shardwire.rpc.endpoint import Empty

_CheckJobs = ObjectJobs[messages.CheckObjectsRequest]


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


def check_group(context: WorkerContext, request: CheckGroupRequest, lease: Lease) -> Empty:
    """Raise unless the reachable nodes have a file for each object of the shard or the keys."""
    holders = {request.keys.id: request.keys.holders} if request.keys else {}
    if request.shard is not None:
        manifest = _fetch_saved_manifest(context, request.array, request.shard)
        holders |= _list_holders(request.shard, manifest)
    subject = f"a backup of array {request.array!r} is incomplete"

    def create_jobs(check: Check, source_node: int | None) -> _CheckJobs:
        arguments = request.array, request.backup_id, check, request.nonce, source_node
        build_request = partial(messages.CheckObjectsRequest, *arguments)
        return ObjectJobs(context, messages.CHECK_OBJECTS, build_request, lease)

    if request.draining_node is not None:
        _copy_files(create_jobs, holders, request.draining_node, request.nodes)
        return Empty()
    jobs = create_jobs(request.check, None)
    jobs.exclude_nodes({node for nodes in holders.values() for node in nodes} - request.nodes)
    jobs.run_on_holders(holders)
    required_counts = dict.fromkeys(holders, 1)
    if request.check is Check.CONTENT:
        for object_id, causes in jobs.failures.items():
            failure_count = len(request.record_nodes.intersection(causes))
            required_counts[object_id] = max(
                1, len(jobs.confirmed_nodes[object_id]) + failure_count
            )

    def list_missing(object_ids: Iterable[str]) -> list[str]:
        return [key for key in object_ids if len(jobs.confirmed_nodes[key]) < required_counts[key]]

    # A drain may have copied the files, or the directories may have moved to other nodes.
    missing = list_missing(sorted(holders))
    for node in sorted(request.nodes):
        jobs.run_round((node, key) for key in missing if node not in holders[key])
        missing = list_missing(missing)
    for object_id in missing:
        nodes = (*holders[object_id], *request.nodes)
        jobs.require_confirmation(object_id, nodes, CorruptDataError, subject)
        causes = jobs.failures[object_id]
        node = min(request.record_nodes.intersection(causes, holders[object_id]))
        raise CorruptDataError(f"node {node}: {causes[node]}")
    return Empty()


def _copy_files(
    create_jobs: Callable[[Check, int | None], _CheckJobs],
    holders: Mapping[str, Sequence[int]],
    source_node: int,
    nodes: frozenset[int],
) -> None:
    """Give each file of `source_node` to a node that lacks it, unless enough of `nodes` have it."""
    found, copies = create_jobs(Check.HEADER, None), create_jobs(Check.RETAIN, source_node)
    found.run_round((source_node, object_id) for object_id in holders)
    pending = {
        object_id: sorted(
            nodes, key=lambda node: (node in saved, (node + index) % (max(nodes) + 1))
        )
        for index, (object_id, saved) in enumerate(holders.items())
        if found.confirmed_nodes[object_id]
    }
    # Earlier drains have put files on other nodes than the manifest names.
    while pending and not found.node_errors and not copies.node_errors:
        targets = [(candidates.pop(0), object_id) for object_id, candidates in pending.items()]
        found.run_round(targets)
        # This also protects the files that a target already has.
        copies.run_round(targets)
        for node, object_id in targets:
            has_enough = len(found.confirmed_nodes[object_id]) > len(holders[object_id])
            if node in found.failures[object_id] or has_enough or not pending[object_id]:
                del pending[object_id]
    for error in (found.node_errors | copies.node_errors).values():
        raise error


def load_shard(context: WorkerContext, request: LoadShardRequest, lease: Lease) -> StagedShard:
    """Store at least one copy of each extent. Repair adds the copies that have no file."""
    intent_id, id_salt = request.target.intent_id, request.target.id_salt
    extents = [
        extent
        for section in request.sections
        for extent in _list_section(context, request.array, section)
    ]
    members = context.directory.list_members()
    # A draining node may have a file that no other has. Repair then moves that copy.
    domains = {member.node: member.failure_domain for member in members if member.is_alive}
    writable = {member.node for member in members if is_writable(member)}
    candidates = {}
    for index, extent in enumerate(extents):
        saved = [node for node in extent.holders if node in writable]
        existing = saved if request.keeps_holders else ()
        chosen = choose_holders(
            members, request.owner, index, len(extents), request.replicas, existing
        )
        candidates[extent.id] = [*chosen, *saved]

    def create_jobs(requires_base: bool) -> ObjectJobs[messages.LoadObjectsRequest]:
        arguments = request.array, request.target, requires_base
        build_request = partial(messages.LoadObjectsRequest, *arguments)
        jobs = ObjectJobs(context, messages.LOAD_OBJECTS, build_request, lease)
        jobs.exclude_nodes(member.node for member in members if not member.is_alive)
        return jobs

    if not request.keeps_holders:
        # The copies that are still in memory stay there, because a full cluster cannot move them.
        shared = create_jobs(requires_base=True)
        shared.run_round((n, each.id) for each in extents for n in each.holders if n in writable)
        for extent_id, nodes in shared.confirmed_nodes.items():
            candidates[extent_id][:0] = nodes
    jobs = create_jobs(requires_base=False)

    def choose_next_nodes(extent_id: str) -> Iterable[int]:
        confirmed = jobs.confirmed_nodes[extent_id]
        failed = jobs.failures[extent_id].keys() | jobs.node_errors.keys()
        nodes = [node for node in candidates[extent_id] if node not in failed]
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
        jobs.require_confirmation(extent.id, [*extent.holders, *order], CorruptDataError, subject)
        holders = sorted(jobs.confirmed_nodes[extent.id], key=order.index)
        loaded.append(_rename_extent(replace(extent, holders=tuple(holders)), id_salt))
    shard = save_manifest(context, intent_id, request.owner, loaded, request.replicas)
    proof = ShardProof(intent_id, shard, sorted(jobs.incarnations))
    return StagedShard(request.owner, context.signer.sign(proof))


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


def _fetch_saved_manifest(context: WorkerContext, array: str, shard: Shard) -> Manifest:
    manifest_id = shard.manifest_id or ""
    errors: dict[int, ShardwireError] = {}
    for member in sorted(
        context.directory.list_members(),
        key=lambda member: (not member.is_alive, member.node not in shard.manifest_holders),
    ):
        if not member.is_alive and member.node not in shard.manifest_holders:
            continue
        try:
            blocks = fetch_object(context, member.node, array, manifest_id)
            break
        except DataUnavailableError as error:
            errors[member.node] = error
    else:
        raise combine_errors(errors, CorruptDataError, f"cannot read a backup of array {array!r}")
    return decode_manifest(manifest_id, lambda _: dict(enumerate(blocks)))
