"""Pure planning: which node stages which rows, which holds which buckets, and their memory.

A plan lists the output parts, which become the shards, and then one staged part for each node.
All stripes share one range of row numbers. For R rows and B buckets:

    [0, R)            the staged stripes, by slice rank
    [R, R + B)        the output stripes by bucket index, while their row counts are estimates
    [R + B, 2R + B)   the output stripes by row, once the buckets have been measured
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate, chain, groupby, pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.cluster.members import Member
from shardwire.cluster.placement import choose_partition_node
from shardwire.reordering import estimate_working_bytes
from shardwire.scan.messages import Size
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import (
    MARGIN_BYTES,
    MIN_STRIPE_BYTES,
    compute_weights,
    list_stripes,
    map_stripes,
)
from shardwire.transfer.holders import Parts, compute_reservations, fit_holders, place_evenly
from shardwire.transfer.messages import SliceSpec
from shardwire.transfer.receiver.messages import Part, Stripe
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.parts import plan_parts
from shardwire.transfer.shuffle.messages import (
    BucketSizes,
    Partitioning,
    PartitionNodes,
    ShufflePlan,
    SliceSample,
)

# A block's header, and those of its streams.
_BLOCK_OVERHEAD_BYTES = 160
# A batch grows by up to this factor, until each of its fragments has this many rows.
_MAX_BATCH_FACTOR, _FRAGMENT_ROW_COUNT = 2, 2048
# The buckets are assigned again if an owner's are this much larger than their row counts suggest.
_MAX_SIZE_FACTOR = 1.25


class Shuffle(NamedTuple):
    plan: ShufflePlan
    parts: Parts
    # By part, estimates from the sample.
    row_counts: list[int]
    fits: bool


class BucketEstimates(NamedTuple):
    row_counts: NDArray[np.float64]
    # What the nodes get equal shares of, and the bytes that they reserve.
    costs: NDArray[np.float64]
    sizes: NDArray[np.float64]


def create_planner(
    shard_runs: Sequence[Sequence[Size]],
    sample: SliceSample,
    members: Mapping[int, Member],
    usable_nodes: Collection[int],
    spec: SliceSpec,
    replicas: int,
) -> "ShufflePlanner":
    """Estimate the buckets from the sample, and plan the staging."""
    total, counts = sum_sizes([*chain(*shard_runs)]), np.array(sample.sample_counts, float)
    extent_bytes = sample.column_count * _BLOCK_OVERHEAD_BYTES
    row_counts = (counts if counts.any() else counts + 1) * total.row_count
    row_counts /= counts.sum() or len(counts)
    # One standard deviation for each bucket is several for the sum of a node's buckets.
    errors = np.sqrt((counts + 1) * sample.stride * (sample.stride - 1))
    max_row_counts = np.minimum(row_counts + errors, total.row_count)
    max_row_bytes = total.logical_bytes / max(1, total.row_count) + sample.column_count / 8
    # The sample's estimate includes the headers of each bucket, which are added separately.
    bucket_bytes = extent_bytes * sum(map(bool, sample.sample_counts)) / max(1, total.row_count)
    row_bytes = min(sample.row_bytes - bucket_bytes, max_row_bytes)
    row_bytes = max(row_bytes, total.stored_bytes / max(1, total.row_count))
    # Each batch has these headers again, so it needs rows of at least the same size.
    header_bytes = min(len(counts), total.row_count) * extent_bytes
    min_row_count = math.ceil(header_bytes / row_bytes) if header_bytes > MIN_STRIPE_BYTES else 0
    stripe_count = math.ceil(total.row_count / min_row_count) if min_row_count else math.inf
    min_sizes = (
        int(total.logical_bytes // stripe_count),
        max(MIN_STRIPE_BYTES, int(total.stored_bytes // stripe_count)),
    )
    parts = plan_parts(shard_runs, Reuse(), members, usable_nodes, spec, replicas, *min_sizes)
    batch_row_count = min(
        max(len(counts) * _FRAGMENT_ROW_COUNT, sample.bucket_row_count),
        _MAX_BATCH_FACTOR * max(sample.bucket_row_count, min_row_count),
        max((stripe.row_count for stripe in list_stripes(parts)), default=1),
    )
    task_row_count = int(min(max(batch_row_count, max_row_counts.max()), total.row_count))
    large_bytes = np.array(sample.large_row_bytes or 0)
    small_share = max(0.0, 1 - large_bytes.sum() / max(1.0, total.row_count * row_bytes))
    factors = small_share * np.array(sample.size_factors or 1.0)
    sizes = max_row_counts * row_bytes * factors + large_bytes + extent_bytes * (max_row_counts > 0)
    weighted_counts = row_counts * factors + large_bytes / (row_bytes or 1)
    task_bytes = int(max(task_row_count, weighted_counts.max()) * row_bytes)
    # Large rows are too frequent in the sample.
    key_bytes = int(task_row_count * min(sample.key_bytes, max_row_bytes))
    plan = ShufflePlan(
        order=sample.order,
        buckets=sample.buckets,
        batch_row_count=batch_row_count,
        row_bytes=row_bytes,
        extent_bytes=extent_bytes,
        task_bytes=task_bytes + estimate_working_bytes(task_row_count, task_bytes, key_bytes),
    )

    def stage_stripe(stripe: Stripe) -> Stripe:
        batch_count = math.ceil(stripe.row_count / batch_row_count)
        fragment_count = min(stripe.row_count, batch_count * len(counts))
        size = int(stripe.row_count * row_bytes) + fragment_count * extent_bytes + MARGIN_BYTES
        return replace(stripe, stored_bytes=max(stripe.stored_bytes, size), is_staged=True)

    costs = weighted_counts if spec.partition == "bytes" else row_counts
    estimates = BucketEstimates(row_counts, costs, sizes)
    staged = map_stripes(parts, stage_stripe)
    return ShufflePlanner(plan, staged, estimates, members, usable_nodes, spec, replicas)


def correct_estimates(
    plan: ShufflePlan, parts: Parts, measured: BucketSizes, spec: SliceSpec
) -> tuple[ShufflePlan, BucketEstimates] | None:
    """A sample can miss large rows. Return None unless an owner's are much larger than others."""
    row_counts, sizes = np.array(measured.row_counts, float), np.array(measured.stored_bytes, float)
    expected = row_counts * plan.row_bytes
    # The fragments give the proportions. Their headers make their total larger than the result's.
    sizes = np.maximum(sizes * expected.sum() / max(1.0, sizes.sum()), np.minimum(sizes, expected))
    excess_bytes = defaultdict[int, float](float)
    for part in filter(lambda part: not part.is_staged, parts):
        buckets = slice(part.start - parts[-1].stop, part.stop - parts[-1].stop)
        excess_bytes[part.node] += (sizes[buckets] - _MAX_SIZE_FACTOR * expected[buckets]).sum()
    if max(excess_bytes.values()) < MIN_STRIPE_BYTES:
        return None
    largest = int(sizes.argmax())
    task_bytes = int(sizes[largest])
    task_bytes += estimate_working_bytes(int(row_counts[largest]), task_bytes, 0)
    costs = sizes if spec.partition == "bytes" else row_counts
    estimates = BucketEstimates(row_counts, costs, sizes + plan.extent_bytes)
    return replace(plan, task_bytes=max(plan.task_bytes, task_bytes)), estimates


class ShufflePlanner:
    """Assigns the buckets to nodes. The staged parts are given."""

    def __init__(
        self,
        plan: ShufflePlan,
        staged: Parts,
        estimates: BucketEstimates,
        members: Mapping[int, Member],
        usable_nodes: Collection[int],
        spec: SliceSpec,
        replicas: int,
    ) -> None:
        self._plan, self._staged, self._row_count = plan, staged, staged[-1].stop
        self._row_counts, self._costs, self._sizes = estimates
        self._members, self._usable_nodes, self._replicas = members, usable_nodes, replicas
        weights = compute_weights(list(members), usable_nodes, spec.partition)
        self._weights = {node: w for node, w in zip(members, weights, strict=True) if w}

    def plan_shuffle(
        self, partitioning: Partitioning, capacities: Mapping[int, int] | None
    ) -> Shuffle:
        """Without `capacities`, the copies are spread evenly."""
        if not self._plan.order.partition_indices:
            return self._place_copies(self._divide_buckets(), capacities)
        shuffle = self._place_copies(self._assign_partitions(partitioning.nodes), capacities)
        if shuffle.fits or capacities is None or not partitioning.may_reassign:
            return shuffle
        return self._place_copies(self._assign_partitions(()), capacities)

    def _divide_buckets(self) -> list[tuple[int, range]]:
        """Give each member a range of a sorted array, in proportion to its weight."""
        shares = np.cumsum([self._weights.get(node, 0.0) for node in self._members])
        sizes = self._costs + 1
        middles = (sizes.cumsum() - sizes / 2) / sizes.sum()
        cuts = [0, *middles.searchsorted(shares / shares[-1]).tolist()]
        return list(zip(self._members, map(range, cuts, cuts[1:]), strict=True))

    def _assign_partitions(self, nodes: PartitionNodes) -> list[tuple[int, range]]:
        counts = (len([*group]) for _, group in groupby(self._plan.buckets.partitions))
        ranges = [range(*bounds) for bounds in pairwise([0, *accumulate(counts)])]
        sizes = [self._costs[each.start : each.stop].sum() for each in ranges]
        usable_nodes = set(self._usable_nodes)
        fixed = {i: choose_partition_node(i, usable_nodes, n[:1]) for i, n in enumerate(nodes)}
        return list(zip(assign_partitions(sizes, self._weights, fixed), ranges, strict=True))

    def _build_part(self, node: int, buckets: range) -> Part:
        """Each node gets about SCATTER_WIDTH stripes, so that all others share its copies."""
        sizes, first_row = self._sizes[buckets.start : buckets.stop], self._row_count
        stripe_bytes = max(1.0, self._sizes.sum() / len(self._weights) / SCATTER_WIDTH)
        indices = (sizes.cumsum() - sizes) // stripe_bytes
        cuts = [*(buckets.start + np.unique(indices, return_index=True)[1]).tolist(), buckets.stop]
        stripes = (
            Stripe(first_row + a, first_row + b, _pad(self._sizes[a:b]), (node,), buckets=(a, b))
            for a, b in pairwise(cuts)
        )
        return Part(node, first_row + buckets.start, first_row + buckets.stop, tuple(stripes))

    def _place_copies(
        self, owned: list[tuple[int, range]], capacities: Mapping[int, int] | None
    ) -> Shuffle:
        parts = [self._build_part(*each) for each in owned]
        node_stripes = defaultdict[int, list[Stripe]](list)
        for part in parts:
            node_stripes[part.node] += part.stripes
        # The holders of copies are chosen for all of an owner's stripes together, largest first.
        shares = [
            Part(node, 0, 0, tuple(sorted(stripes, key=lambda each: -each.stored_bytes)))
            for node, stripes in node_stripes.items()
        ]
        staged = [self._add_working_bytes(part, node_stripes[part.node]) for part in self._staged]
        fitting = None
        if capacities is not None:
            reserved = compute_reservations(staged)
            free_bytes = {node: size - reserved[node] for node, size in capacities.items()}
            if min(free_bytes.values(), default=0) >= 0:
                fitting = fit_holders(shares, free_bytes, self._members, self._replicas, False)
        usable = [self._members[node] for node in self._usable_nodes]
        placed = fitting or place_evenly(shares, usable, self._replicas)
        stripes = {stripe.start: stripe for stripe in list_stripes(placed)}
        row_offsets = np.rint(np.concatenate([[0], self._row_counts.cumsum()])).astype(int).tolist()
        row_counts = [row_offsets[each.stop] - row_offsets[each.start] for _, each in owned]
        largest_bytes = int(max(self._sizes[each.start : each.stop].sum() for _, each in owned))
        return Shuffle(
            replace(self._plan, largest_partition_bytes=largest_bytes),
            (*map_stripes(parts, lambda stripe: stripes[stripe.start]), *staged),
            row_counts,
            fitting is not None,
        )

    def _add_working_bytes(self, part: Part, output_stripes: Sequence[Stripe]) -> Part:
        """A stripe exists twice while it is split, which is before any output exists."""
        split_bytes = max((stripe.stored_bytes for stripe in part.stripes), default=0)
        output_bytes = sum(stripe.stored_bytes for stripe in output_stripes)
        task_bytes = self._plan.get_budget_bytes(task_count=bool(split_bytes or output_bytes))
        working_bytes = task_bytes + max(0, split_bytes - output_bytes)
        return replace(part, is_staged=True, working_bytes=working_bytes)


def assign_partitions(
    sizes: Sequence[float], weights: Mapping[int, float], fixed_owners: Mapping[int, int]
) -> list[int]:
    """The largest partition goes to the least loaded node. Empty ones even out the counts."""
    owners, loads, partition_counts = (
        {**fixed_owners},
        defaultdict[int, float](float),
        Counter[int](),
    )
    for index in sorted(range(len(sizes)), key=lambda i: (i not in owners, -sizes[i])):
        if index not in owners:
            totals: Mapping[int, float] = loads if sizes[index] else partition_counts
            owners[index] = min(
                weights, key=lambda node: (totals[node] + (sizes[index] or 1)) / weights[node]
            )
        loads[owners[index]] += sizes[index]
        partition_counts[owners[index]] += 1
    return [owners[index] for index in range(len(sizes))]


def _pad(sizes: NDArray[np.float64]) -> int:
    return int(sizes.sum()) + MARGIN_BYTES * bool(sizes.any())


def locate_buckets(
    plan: ShufflePlan, parts: Parts, row_counts: Sequence[int], has_exact_sizes: bool
) -> tuple[ShufflePlan, Parts]:
    """Give the output stripes their rows, and drop those that have none."""
    row_count = parts[-1].stop
    offsets = tuple(accumulate(row_counts, initial=row_count + len(row_counts)))
    stored_bytes = np.array(row_counts) * plan.row_bytes

    def locate_stripe(stripe: Stripe) -> Stripe:
        first, last = stripe.start - row_count, stripe.stop - row_count
        size = _pad(stored_bytes[first:last] + plan.extent_bytes)
        size = stripe.stored_bytes if has_exact_sizes else size
        return replace(stripe, start=offsets[first], stop=offsets[last], stored_bytes=size)

    def locate_part(part: Part) -> Part:
        stripes = tuple(stripe for stripe in map(locate_stripe, part.stripes) if stripe.row_count)
        rows = offsets[part.start - row_count], offsets[part.stop - row_count]
        return Part(part.node, *rows, stripes)

    located = tuple(part if part.is_staged else locate_part(part) for part in parts)
    return replace(plan, offsets=offsets), located
