"""The worker's part of collection: compare the store with one catalog snapshot."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from shardwire.arrays.manifests import get_original_id
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.messages import (
    MANIFEST_BYTES,
    RESTORE_INTENT,
    CollectRequest,
    Copy,
    PinnedSelection,
    Reference,
    StoreState,
)
from shardwire.maintenance.pruning import prune_extent
from shardwire.model import Extent, Shard, generate_id
from shardwire.store import BlockStore, ObjectInfo

# Pruning evaluates filters, so it is spread over passes and cannot delay freeing for long.
_MAX_PRUNING_SECONDS = 0.25


@dataclass
class _Requirements:
    """The objects that a snapshot expects on this node."""

    # Each manifest's local objects, with the selections that need them (None: every block).
    manifests: list[tuple[dict[str, Copy], frozenset[PinnedSelection] | None]] = field(
        default_factory=list
    )
    original_manifest_ids: set[str] = field(default_factory=set)
    unreadable_shards: dict[str, Shard] = field(default_factory=dict)


@dataclass(frozen=True)
class CollectionResult:
    missing_copies: list[Copy]
    missing_bytes: int
    is_complete: bool


class Collector:
    def __init__(
        self, store: BlockStore, node: int, read_manifest: Callable[[Shard], Sequence[Extent]]
    ) -> None:
        self._store = store
        self._node = node
        self._read_manifest = read_manifest
        self._process_id = generate_id()
        self._lock = threading.Lock()
        self._local_extents: dict[str, dict[str, Copy]] = {}
        # The store's sequence number when each unreadable manifest first appeared.
        self._unreadable_sequences: dict[str, int] = {}
        # For each unreferenced object, the expiring versions that might still refer to it.
        self._blocking_versions: dict[ObjectInfo, frozenset[str]] = {}
        self._pruned_selections: dict[str, frozenset[PinnedSelection]] = {}

    def get_state(self) -> StoreState:
        corrupt_count = len(self._store.list_corrupt_ids())
        return StoreState(self._process_id, self._store.get_sequence(), corrupt_count)

    def collect_garbage(self, request: CollectRequest) -> CollectionResult:
        """Free what the snapshot does not need, and report what it needs but the store lacks."""
        if request.state.process_id != self._process_id:
            raise DataUnavailableError("the worker restarted after the store was listed")
        with self._lock:
            for intent_id, sequence in self._store.list_reservations().items():
                if sequence <= request.state.sequence and intent_id not in request.open_intents:
                    self._store.release_reservation(intent_id)
            requirements = self._resolve_references(request.references)
            is_pruned = self._free_unreferenced(request, requirements)
            missing_copies = self._list_missing_copies(requirements)
        unreadable_shards = requirements.unreadable_shards.values()
        lost_shards = [shard for shard in unreadable_shards if self._node in shard.manifest_holders]
        return CollectionResult(
            missing_copies,
            sum(copy.stored_bytes for copy in missing_copies)
            + sum(shard.stored_bytes for shard in lost_shards),
            is_complete=is_pruned and not unreadable_shards and not missing_copies,
        )

    def _resolve_references(self, references: Sequence[Reference]) -> _Requirements:
        requirements = _Requirements()
        local_extents: dict[str, dict[str, Copy]] = {}
        for reference in references:
            for shard in reference.shards:
                if (manifest_id := shard.manifest_id) is None:
                    continue
                requirements.original_manifest_ids.add(get_original_id(manifest_id))
                if self._node in shard.manifest_holders:
                    copy = Copy(manifest_id, MANIFEST_BYTES, shard.manifest_holders, True)
                    requirements.manifests.append(({manifest_id: copy}, None))
                if manifest_id in requirements.unreadable_shards:
                    continue
                try:
                    local_extents[manifest_id] = self._load_local_extents(manifest_id, shard)
                except DataUnavailableError:
                    requirements.unreadable_shards[manifest_id] = shard
                    continue
                requirements.manifests.append((local_extents[manifest_id], reference.selections))
        self._local_extents = local_extents
        sequence = self._store.get_sequence()
        self._unreadable_sequences = {
            manifest_id: self._unreadable_sequences.get(manifest_id, sequence)
            for manifest_id in requirements.unreadable_shards
        }
        return requirements

    def _load_local_extents(self, manifest_id: str, shard: Shard) -> dict[str, Copy]:
        if manifest_id not in self._local_extents:
            extents = self._read_manifest(shard) if self._node in shard.extent_holders else ()
            self._local_extents[manifest_id] = {
                extent.id: Copy(extent.id, extent.stored_bytes, extent.holders)
                for extent in extents
                if self._node in extent.holders
            }
        return self._local_extents[manifest_id]

    def _free_unreferenced(self, request: CollectRequest, requirements: _Requirements) -> bool:
        """Return False if some extents are still to be pruned."""
        candidate_ids = self._store.list_object_ids()
        for copies, selections in requirements.manifests:
            if selections is None:
                candidate_ids.difference_update(copies)
        pinned: dict[str, frozenset[PinnedSelection]] = {}
        for copies, selections in requirements.manifests:
            if selections is not None:
                for object_id in candidate_ids.intersection(copies):
                    earlier = pinned.get(object_id)
                    pinned[object_id] = earlier | selections if earlier else selections
        self._pruned_selections = dict(self._pruned_selections.items() & pinned.items())
        candidate_ids.difference_update(self._pruned_selections)

        candidates = [
            info
            for info in self._store.describe_objects(candidate_ids, request.open_intents)
            if info.tagged_sequence <= request.state.sequence
            # Running scans may still use a manifest that repair has replaced.
            and get_original_id(info.id) not in requirements.original_manifest_ids
            and not self._may_be_in_unreadable_manifest(info)
        ]
        garbage: defaultdict[str, list[str]] = defaultdict(list)
        unblocked = self._exclude_blocked(candidates, request.expiring_versions)
        for info in unblocked:
            if info.id not in pinned:
                garbage[info.intent_id].append(info.id)
        for intent_id, object_ids in garbage.items():
            self._store.free(object_ids, intent_id, request.state.sequence)
        return self._prune_extents(
            {info: pinned[info.id] for info in unblocked if info.id in pinned}
        )

    def _prune_extents(self, extents: dict[ObjectInfo, frozenset[PinnedSelection]]) -> bool:
        deadline = time.monotonic() + _MAX_PRUNING_SECONDS
        for info, selections in extents.items():
            if time.monotonic() > deadline:
                return False
            prune_extent(self._store, info.id, selections, info.tagged_sequence)
            self._pruned_selections[info.id] = selections
            # The pinned version blocks the rest of the extent once it is expiring.
            del self._blocking_versions[info]
        return True

    def _may_be_in_unreadable_manifest(self, info: ObjectInfo) -> bool:
        """A manifest lists no object that was created after it, apart from restored copies."""
        return any(
            info.created_sequence <= sequence or info.intent_id == RESTORE_INTENT
            for sequence in self._unreadable_sequences.values()
        )

    def _exclude_blocked(
        self, candidates: list[ObjectInfo], expiring_versions: frozenset[str]
    ) -> list[ObjectInfo]:
        """Wait for expiring versions to be deleted, which is cheaper than reading their manifests.

        A version shares objects only with its current predecessor. So once no current version
        refers to an object, only the versions that were retired by then can.
        """
        earlier = self._blocking_versions
        remaining = {keys: keys & expiring_versions for keys in set(earlier.values())}
        self._blocking_versions = {
            info: remaining[earlier[info]] if info in earlier else expiring_versions
            for info in candidates
        }
        return [info for info in candidates if not self._blocking_versions[info]]

    def _list_missing_copies(self, requirements: _Requirements) -> list[Copy]:
        intact_ids = self._store.list_object_ids()
        intact_ids -= self._store.list_corrupt_ids()
        partial_ids = self._store.list_partial_ids()
        missing: dict[str, Copy] = {}
        for copies, selections in requirements.manifests:
            for object_id in set(copies) - intact_ids:
                # The holders of a pruned version may lack blocks that another version needs.
                if selections is None or object_id not in missing:
                    missing[object_id] = copies[object_id]
            if selections is None and partial_ids:
                missing.update((key, copies[key]) for key in partial_ids.intersection(copies))
        return list(missing.values())
