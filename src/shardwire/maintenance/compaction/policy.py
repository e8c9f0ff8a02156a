"""Pure functions that choose the extents to rewrite, and apply the results to a manifest."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardwire.arrays import layout
from shardwire.arrays.layout import MAX_EXTENT_BYTES, MAX_EXTENT_ROWS
from shardwire.catalog import decode_record
from shardwire.maintenance.compaction.messages import RewrittenRun
from shardwire.manifest import bounds
from shardwire.manifest.key_bounds import inherit_key_bounds
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Extent, Shard, Version, get_original_id
from shardwire.model.schema import deserialize_schema

MAX_PLANNED_EXTENT_COUNT = 1024
# The fewest extents that are merged while appends still follow them.
MIN_TAIL_EXTENT_COUNT = 8
# An extent above this share of the target size or of the row limit is not merged.
_SMALL_SHARE = 2 / 3
# Limits on an extent count, relative to the least. The second applies to loaded and pulled rows.
APPENDED_EXTENT_RATIO = 1.1
LOADED_EXTENT_RATIO = 8.0
# Extents with a smaller share of deleted rows keep them, unless a shard has little to rewrite.
_MIN_DELETED_SHARE = 1 / 128
_MAX_OPTIONAL_REWRITE_BYTES = 256 << 20
# A merge copies deleted rows too, which logical sizes omit. Larger runs shrink first, then merge.
_MAX_RUN_STORED_BYTES = 2 * MAX_EXTENT_BYTES
# A merge that doubles the stored size may add this much for each extent, so small appends merge.
_MAX_GROWTH_BYTES_PER_EXTENT = 64 << 10


class _Pull(Struct, frozen=True):
    """The field of a PullRecord that shows whether the array has local changes."""

    version_id: str


def choose_target_bytes(version: Version, node_count: int, memory_bytes: int) -> int:
    """Return the logical size that one write of all rows would give its extents."""
    shard_bytes = sum(shard.logical_bytes for shard in version.shards) / node_count
    pull = decode_record(version.pull, _Pull) if version.pull else None
    if pull is not None and pull.version_id == get_original_id(version.id):
        # Larger merges would send each refresh's rows again, and make later trims larger.
        shard_bytes = 0
    column_count = len(deserialize_schema(version.schema))
    extent_bytes = layout.choose_extent_bytes(shard_bytes, column_count, layout.MIN_EXTENT_BYTES)
    # A merge can exceed the target by one small extent.
    memory_bytes = int(memory_bytes / (1 + _SMALL_SHARE))
    logical_bytes = sum(shard.logical_bytes for shard in version.shards)
    stored_ratio = sum(shard.stored_bytes for shard in version.shards) / max(1, logical_bytes)
    return int(layout.limit_extent_bytes(extent_bytes, memory_bytes, stored_ratio))


def needs_compaction(shard: Shard, target_bytes: int, max_extent_ratio: float) -> bool:
    """`max_extent_ratio` is relative to the number of extents of the target size."""
    least_count = _count_least_extents(shard.logical_bytes, shard.row_count, target_bytes)
    is_fragmented = shard.extent_count > max_extent_ratio * least_count
    return shard.row_count > 0 and (is_fragmented or not shard.is_clean)


def _count_least_extents(logical_bytes: int, row_count: int, target_bytes: int) -> float:
    return max(1, logical_bytes / target_bytes, row_count / MAX_EXTENT_ROWS)


def _select_loaded(manifest: Manifest, target_bytes: int) -> NDArray[np.bool_]:
    """Select the extents of a bulk load, unless they are far too small."""
    # A change of the columns leaves each extent one whole origin. Appends share theirs.
    run_counts = Counter(origin for runs in manifest.lineages for origin, _, _ in runs)
    is_loaded = np.array(
        [
            len(runs) <= 1 and all(not start and run_counts[key] == 1 for key, start, _ in runs)
            for runs in manifest.lineages
        ],
        np.bool_,
    )
    # So does an update or a delete, whose parent then shows whether the rows were appended.
    keys, indices = manifest.parent_keys
    is_loaded[indices[keys.astype(np.uint32) > 0]] = False
    is_loaded &= manifest.logical_bytes >= layout.MIN_EXTENT_BYTES / LOADED_EXTENT_RATIO
    logical_bytes, row_counts = manifest.logical_bytes[is_loaded], manifest.row_counts[is_loaded]
    least_count = _count_least_extents(
        int(logical_bytes.sum()), int(row_counts.sum()), target_bytes
    )
    return is_loaded & bool(is_loaded.sum() <= LOADED_EXTENT_RATIO * least_count)


def _select_few_deletions(manifest: Manifest) -> NDArray[np.bool_]:
    """Select the extents whose rewrite would cost much and free little."""
    counts = manifest.deleted_counts
    has_few = (counts > 0) & (counts < _MIN_DELETED_SHARE * manifest.row_counts)
    return has_few & bool(manifest.stored_bytes[has_few].sum() > _MAX_OPTIONAL_REWRITE_BYTES)


def plan_runs(
    manifest: Manifest,
    target_bytes: int,
    is_growing: bool,
    is_pulled: bool = False,
    skipped_count: int = 0,
) -> list[range]:
    """Return disjoint ranges of extents to rewrite as one extent each. Their total is bounded.

    A plan follows the earlier ones for the same manifest, which had `skipped_count` extents.
    """
    max_count = skipped_count + MAX_PLANNED_EXTENT_COUNT
    is_small = (manifest.logical_bytes < _SMALL_SHARE * target_bytes) & (
        manifest.row_counts < _SMALL_SHARE * MAX_EXTENT_ROWS
    )
    if not is_pulled:
        is_small &= ~_select_loaded(manifest, target_bytes)
    groups: list[range] = []
    group_bytes = group_stored_bytes = group_rows = 0
    for index, size, stored_bytes, row_count in zip(
        np.flatnonzero(is_small).tolist(),
        manifest.logical_bytes[is_small].tolist(),
        manifest.stored_bytes[is_small].tolist(),
        manifest.row_counts[is_small].tolist(),
        strict=True,
    ):
        start = index
        if (
            groups
            and groups[-1].stop == index
            and len(groups[-1]) < MAX_PLANNED_EXTENT_COUNT
            and group_bytes < min(target_bytes, MAX_EXTENT_BYTES - size)
            and group_stored_bytes + stored_bytes <= _MAX_RUN_STORED_BYTES
            and group_rows + row_count <= MAX_EXTENT_ROWS
        ):
            start = groups.pop().start
        else:
            group_bytes = group_stored_bytes = group_rows = 0
        groups.append(range(start, index + 1))
        group_bytes, group_rows = group_bytes + size, group_rows + row_count
        group_stored_bytes += stored_bytes
    if is_growing and groups and groups[-1].stop == len(manifest) and group_bytes < target_bytes:
        groups[-1] = _select_tail(manifest, groups[-1])
    runs, extent_count = [], 0
    for group in groups:
        is_needed = len(group) > 1 and extent_count <= max_count
        if is_needed and not _is_enlarging(manifest, group):
            runs.append(group)
            extent_count += len(group)
    is_pending = ~manifest.is_clean & ~_select_few_deletions(manifest)
    for run in runs:
        is_pending[run.start : run.stop] = False
    # The extents that free the most memory come first.
    pending = np.flatnonzero(is_pending)
    pending = pending[np.argsort(-manifest.deleted_counts[pending], kind="stable")]
    runs += [range(index, index + 1) for index in pending[:max_count].tolist()]
    totals = np.cumsum(list(map(len, runs)))
    start, stop = np.searchsorted(totals, [skipped_count, max_count], "right")
    return runs[start:stop]


def _is_enlarging(manifest: Manifest, group: range) -> bool:
    indices = slice(group.start, group.stop)
    stored_bytes = int(manifest.stored_bytes[indices].sum())
    max_growth_bytes = max(stored_bytes, _MAX_GROWTH_BYTES_PER_EXTENT * len(group))
    if manifest.logical_bytes[indices].sum() <= max_growth_bytes:
        return False
    return _estimate_growth_bytes(manifest[indices]) > max_growth_bytes


def _estimate_growth_bytes(extents: Sequence[Extent]) -> int:
    """A merged block of integers packs each value in the width of the extents' common range."""
    ranges = defaultdict[int, list[tuple[int, int, int]]](list)
    for extent in extents:
        for column, flags, low, high in np.frombuffer(extent.bounds, bounds.BOUND_DTYPE).tolist():
            if flags & bounds.SIGNED_RANGE:
                ranges[column].append((low, high, extent.row_count))
            elif flags & bounds.UNSIGNED_RANGE:
                ranges[column].append((low % 2**64, high % 2**64, extent.row_count))
    bit_count = 0
    for items in ranges.values():
        width = (max(high for _, high, _ in items) - min(items)[0]).bit_length()
        bit_count += sum((width - (high - low).bit_length()) * count for low, high, count in items)
    return bit_count // 8


def _select_tail(manifest: Manifest, group: range) -> range:
    """Return the longest suffix whose merge at least doubles its first extent.

    A row is therefore rewritten only a logarithmic number of times.
    """
    sizes = manifest.stored_bytes[group.start :]
    starts = np.flatnonzero(2 * sizes <= sizes[::-1].cumsum()[::-1])
    tail = group[starts[0] :] if len(starts) else range(0)
    return tail if len(tail) >= MIN_TAIL_EXTENT_COUNT else range(0)


def get_run_priority(lacks_memory: bool, run: Sequence[Extent]) -> tuple[bool, float]:
    """A job ends at its first refusal, so the runs that free memory, and that fit, come first."""
    deleted_count = sum(extent.deleted_count for extent in run)
    live_bytes = sum(e.stored_bytes * e.row_count / (e.row_count + e.deleted_count) for e in run)
    return not deleted_count, live_bytes if lacks_memory and deleted_count else -deleted_count


def choose_node(owner: int, run: Sequence[Extent]) -> int:
    """Return the node that is to rewrite `run`, and to hold the result's first copy."""
    if any(extent.is_misplaced for extent in run) or all(owner in e.holders for e in run):
        return owner
    sizes = Counter[int]()
    for extent in run:
        sizes[extent.holders[0]] += extent.stored_bytes
    return sizes.most_common(1)[0][0]


def apply_rewrites(manifest: Manifest, rewrites: Sequence[RewrittenRun]) -> Manifest:
    """Return `manifest` itself if writers have changed the extents of every rewrite."""
    ids = manifest.ids.tolist()
    indices = dict(zip(ids, range(len(ids)), strict=True))
    replacements: dict[int, Sequence[Extent]] = {}
    for rewrite in rewrites:
        extent, start = rewrite.extent, indices.get(rewrite.replaced_ids[0], len(ids))
        stop = start + len(rewrite.replaced_ids)
        if ids[start:stop] == rewrite.replaced_ids:
            if extent.id == ids[start]:
                # Repair may have changed its holders.
                extent = replace(manifest[start], bounds=extent.bounds)
            sources = [each.bounds for each in manifest[start:stop]]
            extent = replace(extent, bounds=inherit_key_bounds(extent.bounds, sources))
            replacements |= dict.fromkeys(range(start, stop), ())
            replacements[start] = [extent]
    return manifest.replace_extents(replacements) if replacements else manifest
