"""Pure functions that divide a slice into parts, and parts into stripes."""

import math
import zlib
from bisect import bisect_left
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import accumulate, chain, pairwise

from msgspec.structs import replace

from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.model.planning import compute_partition, intersect_range
from shardwire.scan.messages import Size
from shardwire.store.segment import PAGE_BYTES
from shardwire.transfer.messages import SliceSpec
from shardwire.transfer.receiver.messages import Part, Stripe

# Covers the page rounding of a manifest, or of the short extents at the end of a source shard.
MARGIN_BYTES = 4 * PAGE_BYTES
# Smaller stripes cut many source extents, which are otherwise sent as stored.
MIN_STRIPE_BYTES = 3_500_000
# A stripe's end moves by up to this fraction of its rows, so that it cuts no source extent.
_MAX_SHIFT = 1 / 8

# By slice rows: what a stripe stores as groups (scan/groups.py), or its bound if none fits.
GroupedSizes = Mapping[tuple[int, int], int]


def validate_partition(partition: str | Sequence[float], node_count: int) -> None:
    if isinstance(partition, str):
        if partition not in ("bytes", "rows"):
            raise InvalidRequestError(
                f"partition={partition[:64]!r} must be 'bytes', 'rows' or one weight per node"
            )
    elif len(partition) != node_count:
        raise InvalidRequestError(
            f"partition has {len(partition)} weights, but the cluster has {node_count} nodes"
        )
    elif not all(0 <= weight < math.inf for weight in partition) or not any(partition):
        raise InvalidRequestError("partition weights must be finite, non-negative and not all zero")


def adapt_partition(partition: str | Sequence[float], node_count: int) -> str | Sequence[float]:
    """Fit an earlier pull's weights to a cluster that now has `node_count` nodes."""
    if isinstance(partition, str) or len(partition) == node_count:
        return partition
    # Weights have no node IDs, so those of removed nodes are unknown.
    if len(partition) > node_count:
        return "bytes"
    mean_weight = sum(weight / len(partition) for weight in partition)
    return (*partition, *[mean_weight] * (node_count - len(partition)))


def count_shard_rows(shard_runs: Sequence[Sequence[Size]]) -> tuple[int, ...]:
    return tuple(sum(run.row_count for run in runs) for runs in shard_runs)


def compute_weights(
    nodes: Sequence[int], usable_nodes: Collection[int], partition: str | Sequence[float]
) -> list[float]:
    validate_partition(partition, len(nodes))
    shares = [1.0] * len(nodes) if isinstance(partition, str) else partition
    weights = [w * (node in usable_nodes) for w, node in zip(shares, nodes, strict=True)]
    if not any(weights):
        raise DataUnavailableError("no destination node with a positive weight is reachable")
    return weights


def list_stripes(parts: Iterable[Part]) -> list[Stripe]:
    return [stripe for part in parts for stripe in part.stripes]


def map_stripes(parts: Iterable[Part], function: Callable[[Stripe], Stripe]) -> tuple[Part, ...]:
    return tuple(replace(part, stripes=tuple(map(function, part.stripes))) for part in parts)


class SliceSizes:
    """The count's bound on the stored size of any range of slice rows."""

    def __init__(self, shard_runs: Sequence[Sequence[Size]]) -> None:
        self.runs = [run for run in chain.from_iterable(shard_runs) if run.row_count]
        self._run_offsets = [0, *accumulate(run.row_count for run in self.runs)]
        self._shard_offsets = [0, *accumulate(count_shard_rows(shard_runs))]

    def estimate_bytes(self, start: int, stop: int) -> int:
        return sum(self._list_run_bytes(start, stop))

    def build_stripes(self, start: int, stop: int, count: int, node: int) -> list[Stripe]:
        """Divide rows into up to `count` stripes of about equal size, whose holder is `node`."""
        if start == stop:
            return []
        row_counts = [b - a for _, a, b in intersect_range(self._run_offsets, start, stop)]
        offsets = compute_partition(row_counts, self._list_run_bytes(start, stop), [1] * count)
        cuts = [start + offset for offset in offsets]
        shifted = map(self._shift_cut, cuts, cuts[1:], cuts[2:])
        return [
            Stripe(a, b, self.estimate_bytes(a, b) + self._get_margin(a, b), (node,))
            for a, b in pairwise([start, *shifted, stop])
            if a < b
        ]

    def _list_run_bytes(self, start: int, stop: int) -> list[int]:
        return [
            self.runs[index].stored_bytes * (last - first) // self.runs[index].row_count
            for index, first, last in intersect_range(self._run_offsets, start, stop)
        ]

    def _get_margin(self, start: int, stop: int) -> int:
        return len(intersect_range(self._shard_offsets, start, stop)) * MARGIN_BYTES

    def _shift_cut(self, previous: int, cut: int, following: int) -> int:
        index = bisect_left(self._run_offsets, cut)
        nearest = min(self._run_offsets[max(0, index - 1) : index + 1], key=lambda r: abs(r - cut))
        is_near = abs(nearest - cut) <= _MAX_SHIFT * min(cut - previous, following - cut)
        return nearest if is_near else cut


def choose_owners(
    sizes: SliceSizes, usable_nodes: Collection[int], spec: SliceSpec, min_shard_bytes: int
) -> set[int]:
    """Return the nodes among which the slice is divided. Small slices take turns by name."""
    nodes, logical_bytes = sorted(usable_nodes), sum(run.logical_bytes for run in sizes.runs)
    if spec.partition != "bytes" or not min_shard_bytes or not nodes:
        return set(nodes)
    first = zlib.crc32(spec.name.encode()) % len(nodes)
    return set([*nodes[first:], *nodes[:first]][: max(1, logical_bytes // min_shard_bytes)])


def assign_parts(
    sizes: SliceSizes,
    nodes: Sequence[int],
    usable_nodes: Collection[int],
    partition: str | Sequence[float],
    min_stripe_bytes: int = MIN_STRIPE_BYTES,
) -> tuple[Part, ...]:
    """Return one part for each of `nodes`. Only those of `usable_nodes` have rows."""
    weights = compute_weights(nodes, usable_nodes, partition)
    row_counts = [run.row_count for run in sizes.runs]
    costs = [run.logical_bytes for run in sizes.runs] if partition == "bytes" else row_counts
    bounds, parts = pairwise(compute_partition(row_counts, costs, weights)), []
    for node, rows in zip(nodes, bounds, strict=True):
        count = min(SCATTER_WIDTH, sizes.estimate_bytes(*rows) // min_stripe_bytes)
        # Each other node then holds equally many of the part's stripes.
        width = max(1, min(count, len(usable_nodes) - 1))
        count = max(1, count // width * width) if len(nodes) > 1 else 1
        parts.append(Part(node, *rows, tuple(sizes.build_stripes(*rows, count, node))))
    return tuple(parts)


def apply_grouped_sizes(parts: Sequence[Part], sizes: GroupedSizes) -> tuple[Part, ...]:
    """Group each stripe that then needs less memory."""

    def apply_size(stripe: Stripe) -> Stripe:
        size = sizes.get((stripe.start, stripe.stop), stripe.stored_bytes)
        is_smaller = not stripe.reuse and size < stripe.stored_bytes
        return replace(stripe, stored_bytes=size, is_grouped=True) if is_smaller else stripe

    return map_stripes(parts, apply_size)


def list_unsized_stripes(parts: Sequence[Part], sizes: GroupedSizes) -> tuple[Stripe, ...]:
    """The rows that a stripe with links receives are not fixed, so it has no grouped size."""
    return tuple(s for s in list_stripes(parts) if not s.reuse and (s.start, s.stop) not in sizes)
