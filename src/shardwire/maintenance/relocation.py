"""Gives the extents of one shard their missing holders, and writes the shard's new manifest."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from shardwire.arrays.layout import MIN_EXTENT_BYTES
from shardwire.arrays.placement import SCATTER_WIDTH, assign_groups, choose_holders
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, OverloadedError
from shardwire.maintenance.jobs import Lease
from shardwire.maintenance.messages import (
    COPY_OBJECTS,
    JOB_POLL_TIMEOUT,
    Copy,
    CopyRequest,
    RelocateRequest,
)
from shardwire.manifest.storage import read_manifest, save_manifest
from shardwire.model import Shard

_BATCH_SIZE = 256


def relocate_shard(context: WorkerContext, request: RelocateRequest, lease: Lease) -> Shard:
    return _Relocation(context, request, lease).run()


class _Relocation:
    def __init__(self, context: WorkerContext, request: RelocateRequest, lease: Lease) -> None:
        self._context = context
        self._request = request
        self._lease = lease
        self._extents = read_manifest(context, request.shard)
        # By extent index: the holders that stay, followed by those that confirmed a new copy.
        self._holders = [
            [node for node in extent.holders if node not in request.excluded_nodes]
            for extent in self._extents
        ]
        self._target_errors: dict[int, Exception] = {}
        self._source_errors: dict[str, str] = {}

    def run(self) -> Shard:
        request, shard = self._request, self._request.shard
        # Each round completes every extent or rules out a target, so the loop ends.
        while assignments := self._assign_targets():
            with ThreadPoolExecutor(SCATTER_WIDTH, "relocate") as pool:
                list(pool.map(self._copy_to_target, assignments, assignments.values()))
        if not request.is_background:
            self._require_all_copies()

        extents = []
        for extent, holders in zip(self._extents, self._holders, strict=True):
            # An excluded holder without a replacement stays listed, because it may return.
            fallbacks = [node for node in extent.holders if node not in holders]
            fallback_count = max(0, request.replicas - len(holders))
            extents.append(replace(extent, holders=(*holders, *fallbacks[:fallback_count])))
        manifest_copy_count = len(set(shard.manifest_holders) - request.excluded_nodes)
        if manifest_copy_count >= request.replicas and all(
            set(new.holders) == set(old.holders)
            for new, old in zip(extents, self._extents, strict=True)
        ):
            return shard
        owner = self._context.directory.get_member(shard.node)
        relocated = save_manifest(
            self._context,
            request.intent_id,
            self._context.config.node if owner is None or owner.is_draining else shard.node,
            extents,
            request.replicas,
            replaced_id=shard.manifest_id,
        )
        return replace(relocated, bounds=shard.bounds)

    def _assign_targets(self) -> dict[int, list[int]]:
        """Map each new holder to the indices of the extents that it must fetch."""
        members = [
            replace(member, is_alive=False)
            if member.node in self._target_errors or member.node in self._request.excluded_nodes
            else member
            for member in self._context.directory.list_members()
        ]
        owner, replicas = self._request.shard.node, self._request.replicas
        # Each target costs two TLS handshakes, so a small shard gets few targets.
        width = max(1, self._request.shard.logical_bytes // MIN_EXTENT_BYTES)
        planned_targets = self._list_planned_targets()
        assignments = defaultdict(list)
        for index, holders in enumerate(self._holders):
            if len(holders) < replicas and self._extents[index].id not in self._source_errors:
                slot = index % width if width < SCATTER_WIDTH else index
                chosen: Sequence[int] = [
                    *holders,
                    *(node for node in planned_targets.get(index, ()) if node not in holders),
                ]
                if len(chosen) < replicas and self._may_choose_targets():
                    chosen = choose_holders(
                        members, owner, slot, len(self._extents), replicas, chosen
                    )
                for target in chosen[len(holders) :]:
                    assignments[target].append(index)
        return assignments

    def _list_planned_targets(self) -> dict[int, list[int]]:
        """Map each extent index to the nodes of its target group that have not failed."""
        weights = Counter(self._request.target_groups)
        groups = [[node for node in group if node not in self._target_errors] for group in weights]
        if not groups:
            return {}
        sizes = [extent.stored_bytes for extent in self._extents]
        return dict(enumerate(groups[n] for n in assign_groups(sizes, list(weights.values()))))

    def _may_choose_targets(self) -> bool:
        """A transfer waits for an unreachable target, whose share is reserved nowhere else."""
        return not self._request.target_groups or all(
            isinstance(error, InsufficientMemoryError) for error in self._target_errors.values()
        )

    def _copy_to_target(self, target: int, indices: list[int]) -> None:
        for start in range(0, len(indices), _BATCH_SIZE):
            batch = {index: self._extents[index] for index in indices[start : start + _BATCH_SIZE]}
            copies = tuple(Copy(e.id, e.stored_bytes, e.holders) for e in batch.values())
            request = CopyRequest(self._request.intent_id, copies, self._request.is_background)
            failures = None
            while failures is None:
                self._lease.require_valid()
                try:
                    address = self._context.directory.get_address(target)
                    response, _ = self._context.rpc.call(
                        address, COPY_OBJECTS, request, timeout=JOB_POLL_TIMEOUT
                    )
                except (DataUnavailableError, InsufficientMemoryError) as error:
                    self._target_errors[target] = error
                    return
                failures = response.failures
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
        copy_count = min(map(len, self._holders))
        if copy_count < self._request.replicas:
            errors = self._target_errors
            is_full = any(isinstance(error, InsufficientMemoryError) for error in errors.values())
            causes = "; ".join(f"node {node}: {error}" for node, error in errors.items())
            raise (InsufficientMemoryError if is_full else OverloadedError)(
                f"{subject} has {copy_count} of {self._request.replicas} copies: "
                f"{causes or 'no other failure domain is available'}"
            )
