"""Directs the nodes that save or load the objects of one shard."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Generic

import numpy as np
from msgspec.structs import replace

from shardwire.arrays.messages import LEASE_TTL_SECONDS, ShardProof, StagedShard
from shardwire.arrays.placement import SCATTER_WIDTH, choose_holders, is_writable
from shardwire.arrays.received_blocks import split_payload, verify_checksums
from shardwire.backup import messages
from shardwire.backup.messages import LoadShardRequest, ObjectResults, ShardBackupRequest
from shardwire.context import WorkerContext
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    NodeUnreachableError,
    OverloadedError,
    ShardwireError,
)
from shardwire.maintenance.jobs import Lease, Request, run_nested_job
from shardwire.maintenance.messages import OBJECTS_PER_JOB, JobResponse
from shardwire.manifest.storage import decode_manifest, read_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model import Extent, Shard
from shardwire.rpc.endpoint import Endpoint


class _ObjectJobs(Generic[Request]):
    """Sends batches of object IDs to nodes, and records the outcome for each object and node."""

    def __init__(
        self,
        context: WorkerContext,
        endpoint: Endpoint[Request, JobResponse[ObjectResults]],
        build_request: Callable[[tuple[str, ...]], Request],
        lease: Lease,
    ) -> None:
        self._context = context
        self._endpoint = endpoint
        self._build_request = build_request
        self._lease = lease
        self.confirmed_nodes = defaultdict[str, list[int]](list)
        self.failures = defaultdict[str, dict[int, str]](dict)
        # These nodes get no further requests.
        self.node_errors: dict[int, ShardwireError] = {}
        self.incarnations: set[tuple[int, str]] = set()
        self.written_bytes = 0

    def run_round(self, assignments: Iterable[tuple[int, str]]) -> None:
        ids_by_node = defaultdict(list)
        for node, object_id in assignments:
            ids_by_node[node].append(object_id)
        with ThreadPoolExecutor(SCATTER_WIDTH + 1, "backup") as pool:
            outcomes = list(pool.map(self._run_batches, ids_by_node, ids_by_node.values()))
        for node, batches in zip(ids_by_node, outcomes, strict=True):
            for object_ids, results in batches.items():
                self.written_bytes += results.written_bytes
                for object_id in object_ids:
                    if object_id in results.failures:
                        self.failures[object_id][node] = results.failures[object_id]
                    else:
                        self.confirmed_nodes[object_id].append(node)
                        self.incarnations.add((node, results.incarnation))

    def require_confirmation(
        self, object_id: str, nodes: Iterable[int], error_type: type[ShardwireError], subject: str
    ) -> None:
        """Raise unless a node has succeeded. `nodes` are the ones that could have, best first."""
        if not self.confirmed_nodes[object_id]:
            failures = self.failures[object_id]
            errors = self.node_errors | {node: error_type(text) for node, text in failures.items()}
            raise _combine_errors({n: errors[n] for n in nodes if n in errors}, error_type, subject)

    def _run_batches(self, node: int, ids: list[str]) -> dict[tuple[str, ...], ObjectResults]:
        batches = {}
        for start in range(0, len(ids), OBJECTS_PER_JOB):
            if node in self.node_errors:
                break
            batch = tuple(ids[start : start + OBJECTS_PER_JOB])
            try:
                batches[batch] = run_nested_job(
                    self._context, node, self._endpoint, self._build_request(batch), self._lease
                )
            except (NodeUnreachableError, InsufficientMemoryError) as error:
                self.node_errors[node] = error
            except DataUnavailableError as error:
                raise type(error)(f"node {node}: {error}") from None
        return batches


def _combine_errors(
    errors: dict[int, ShardwireError], error_type: type[ShardwireError], subject: str
) -> ShardwireError:
    """Return OverloadedError if an unreachable node might still supply the object."""
    for cause_type, combined_type in (
        (InsufficientMemoryError, InsufficientMemoryError),
        (NodeUnreachableError, OverloadedError),
        (ShardwireError, error_type),
    ):
        if nodes := [node for node, error in errors.items() if isinstance(error, cause_type)]:
            named_nodes = dict.fromkeys([*list(errors)[:2], nodes[0]])
            causes = "; ".join(f"node {node}: {errors[node]}" for node in named_nodes)
            return combined_type(f"{subject}: {causes}")
    return OverloadedError(f"{subject}: no node is available")


def save_shard(context: WorkerContext, request: ShardBackupRequest, lease: Lease) -> int:
    """Give every reachable holder's directory the shard's files. Return the bytes written."""
    shard = request.shard
    try:
        holders = {extent.id: extent.holders for extent in read_manifest(context, shard)}
    except DataUnavailableError as error:
        if all(map(context.directory.is_alive, shard.manifest_holders)):
            raise
        raise OverloadedError(str(error)) from None
    holders[shard.manifest_id or ""] = shard.manifest_holders
    build_request = partial(
        messages.SaveObjectsRequest, request.array, request.backup_id, verify=request.verify
    )
    jobs = _ObjectJobs(context, messages.SAVE_OBJECTS, build_request, lease)
    for node in {*shard.extent_holders, *shard.manifest_holders} - request.nodes:
        jobs.node_errors[node] = NodeUnreachableError("it is unreachable")
    # An object's holders take turns, so those that share a directory write the file only once.
    for turn in range(max(map(len, holders.values()))):
        jobs.run_round(
            (nodes[(index + turn) % len(nodes)], object_id)
            for index, (object_id, nodes) in enumerate(sorted(holders.items()))
            if turn < len(nodes)
        )
    subject = f"cannot back up array {request.array!r}, because some rows have no reachable copy"
    for object_id, nodes in holders.items():
        jobs.require_confirmation(object_id, nodes, DataUnavailableError, subject)
    return jobs.written_bytes


def load_shard(context: WorkerContext, request: LoadShardRequest, lease: Lease) -> StagedShard:
    """Store at least one copy of each extent. Repair adds the copies that have no file."""
    extents = [
        extent
        for section in request.sections
        for extent in _list_section(context, request.array, section)
    ]
    members = context.directory.list_members()
    domains = {member.node: member.failure_domain for member in members if is_writable(member)}
    candidates = {}
    for index, extent in enumerate(extents):
        saved = [node for node in extent.holders if node in domains]
        existing = saved if request.keeps_holders else ()
        chosen = choose_holders(
            members, request.owner, index, len(extents), request.replicas, existing
        )
        candidates[extent.id] = [*chosen, *saved]
    build_request = partial(messages.LoadObjectsRequest, request.array, request.intent_id)
    jobs = _ObjectJobs(context, messages.LOAD_OBJECTS, build_request, lease)
    for member in members:
        if not member.is_alive:
            jobs.node_errors[member.node] = NodeUnreachableError("it is unreachable")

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
        loaded.append(replace(extent, holders=tuple(holders)))
    shard = save_manifest(context, request.intent_id, request.owner, loaded, request.replicas)
    proof = ShardProof(request.intent_id, shard, sorted(jobs.incarnations))
    return StagedShard(request.owner, context.signer.sign(proof))


def _list_section(
    context: WorkerContext, array: str, section: messages.ShardSection
) -> Sequence[Extent]:
    manifest = _fetch_saved_manifest(context, array, section.shard)
    middle_rows = manifest.row_offsets[:-1] + manifest.row_counts // 2
    start, stop = np.searchsorted(middle_rows, [section.start_row, section.stop_row])
    return list(manifest)[start:stop]


def _fetch_saved_manifest(context: WorkerContext, array: str, shard: Shard) -> Manifest:
    request = messages.ManifestRequest(array, shard.manifest_id or "")
    errors: dict[int, ShardwireError] = {}
    for member in sorted(
        context.directory.list_members(),
        key=lambda member: (not member.is_alive, member.node not in shard.manifest_holders),
    ):
        if not member.is_alive and member.node not in shard.manifest_holders:
            continue
        try:
            response, payload = context.rpc.call(
                member.address, messages.READ_MANIFEST, request, timeout=LEASE_TTL_SECONDS
            )
            blocks = split_payload(payload, response.sizes)
            verify_checksums(blocks, response.checksums)
            break
        except DataUnavailableError as error:
            errors[member.node] = error
    else:
        raise _combine_errors(errors, CorruptDataError, f"cannot restore array {array!r}")
    return decode_manifest(request.manifest_id, lambda _: dict(enumerate(blocks)))
