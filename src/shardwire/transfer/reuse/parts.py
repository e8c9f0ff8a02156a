"""Pure planning: the parts of a pull that reuses rows, and the memory that they need."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import chain
from operator import attrgetter

from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.cluster.members import Member
from shardwire.scan.messages import Size
from shardwire.transfer.assignment import (
    MIN_STRIPE_BYTES,
    SliceSizes,
    assign_parts,
    choose_owners,
    compute_weights,
    list_stripes,
)
from shardwire.transfer.holders import add_holders, compute_free_bytes, place_evenly
from shardwire.transfer.messages import SliceSpec
from shardwire.transfer.receiver.messages import Part, Stripe, StripeReuse
from shardwire.transfer.reuse.layout import (
    TOLERANCE,
    RowCosts,
    Segment,
    balance_segments,
    merge_segments,
)
from shardwire.transfer.reuse.messages import LinkedRun, Match, Reuse

# Below this fraction of reusable rows, a first pull's layout is worth more than the savings.
_MIN_REUSED_FRACTION = 0.25
# A stripe of new rows needs its own requests, which fewer stored bytes do not repay.
_MIN_GAP_BYTES = 128 << 10


def plan_parts(
    shard_runs: Sequence[Sequence[Size]],
    reuse: Reuse,
    members: Mapping[int, Member],
    usable_nodes: Collection[int],
    spec: SliceSpec,
    replicas: int,
    min_shard_bytes: int = 0,
    min_stripe_bytes: int = MIN_STRIPE_BYTES,
) -> tuple[Part, ...]:
    """Return at least one part for each member, without regard to the nodes' free memory."""
    nodes, sizes, partition = list(members), SliceSizes(shard_runs), spec.partition
    owners = choose_owners(sizes, usable_nodes, spec, min_shard_bytes)
    parts = assign_parts(sizes, nodes, owners, partition, min_stripe_bytes)
    row_count = parts[-1].stop
    linked = sorted(chain.from_iterable(match.runs for match in reuse.matches))
    if not linked:
        has_domains = len({members[node].failure_domain for node in owners}) >= replicas
        holders = owners if has_domains else usable_nodes
        return place_evenly(parts, [members[node] for node in holders], replicas)
    row_counts = [run.row_count for run in sizes.runs]
    segments = [Segment(part.start, part.stop, part.node) for part in parts]
    is_reusable = sum(run.row_count for run in linked) >= _MIN_REUSED_FRACTION * row_count
    if reuse.has_same_partition and is_reusable:
        all_weights = compute_weights(nodes, owners, partition)
        shares = (weight / max(all_weights) for weight in all_weights)
        weights = {
            n: share for n, share in zip(nodes, shares, strict=True) if share * row_count > 0.5
        }
        segments = _list_kept_segments(linked, weights, row_count)
        is_assigned = all(segment.node is not None for segment in segments)
        if not (is_assigned and reuse.balanced_nodes >= weights.keys()):
            costs = [r.logical_bytes for r in sizes.runs] if partition == "bytes" else row_counts
            segments = balance_segments(segments, RowCosts(row_counts, costs), weights)
        assigned = {segment.node for segment in segments}
        segments += [Segment(row_count, row_count, node) for node in nodes if node not in assigned]
    builder = _PartBuilder(reuse.matches, set(usable_nodes), segments, sizes)
    parts = tuple(map(builder.build_part, segments))
    # Copies go to the nodes that hold least, because rows expire unevenly.
    held_bytes = builder.held_bytes
    total_bytes = held_bytes.total() + replicas * sum(s.stored_bytes for s in list_stripes(parts))
    capacities = {node: (1 << 50) - held_bytes[node] for node in usable_nodes}
    tolerance_bytes = TOLERANCE * total_bytes / len(usable_nodes)
    free_bytes = compute_free_bytes(parts, capacities)
    return add_holders(parts, free_bytes, members, replicas, tolerance_bytes)


def _list_kept_segments(
    runs: Sequence[LinkedRun], nodes: Collection[int], row_count: int
) -> list[Segment]:
    """Tile the slice. Changed rows between two runs of one node stay on that node."""
    segments = [Segment(0, 0, None)]
    for run in runs:
        _, start, previous_node = segments[-1]
        if run.node in nodes and start <= run.start:
            segments.append(
                Segment(start, run.start, run.node if run.node == previous_node else None)
            )
            segments.append(Segment(run.start, run.stop, run.node))
    segments.append(Segment(segments[-1].stop, row_count, None))
    return merge_segments(segments)


class _PartBuilder:
    def __init__(
        self,
        matches: Sequence[Match],
        nodes: set[int],
        segments: Sequence[Segment],
        sizes: SliceSizes,
    ) -> None:
        self._nodes = nodes
        self._sizes = sizes
        self._holders = {run: m.holder_bytes.keys() & nodes for m in matches for run in m.runs}
        self._runs = sorted(self._holders)
        self.held_bytes = Counter[int]()
        for match in matches:
            self.held_bytes.update(match.holder_bytes)
        # Rebalancing gives a node copies of rows that it does not own. It can take over that many
        # bytes of other owners without receiving any.
        scale = sum(run.stored_bytes for run in self._runs) / max(1, self.held_bytes.total())
        self._surplus_bytes = {node: size * scale for node, size in self.held_bytes.items()}
        for segment in segments:
            for run, start, stop in self._intersect_runs(segment):
                if run.node == segment.node and run.node in self._surplus_bytes:
                    fraction = (stop - start) / (run.stop - run.start)
                    self._surplus_bytes[run.node] -= fraction * run.stored_bytes

    def build_part(self, segment: Segment) -> Part:
        """Stripes with links alternate with stripes of new rows, which any holder can receive."""
        node, sizes = segment.node, self._sizes
        assert node is not None
        linked = self._build_linked_stripes(segment, node)
        bounds = [segment.start, *(row for s in linked for row in (s.start, s.stop)), segment.stop]
        gaps = {
            rows: sizes.estimate_bytes(*rows)
            for rows in zip(bounds[::2], bounds[1::2], strict=True)
        }
        gap_bytes = sum(gaps.values())
        count = min(SCATTER_WIDTH, max(len(self._nodes), gap_bytes // MIN_STRIPE_BYTES))
        stripe_bytes = max(_MIN_GAP_BYTES, gap_bytes / count)
        stripes = linked + [
            stripe
            for rows, size in gaps.items()
            for stripe in sizes.build_stripes(*rows, max(1, round(size / stripe_bytes)), node)
        ]
        stripes.sort(key=attrgetter("start"))
        return Part(node, segment.start, segment.stop, tuple(stripes))

    def _build_linked_stripes(self, segment: Segment, node: int) -> list[Stripe]:
        groups: list[list[tuple[LinkedRun, int, int]]] = []
        for run, start, stop in self._intersect_runs(segment):
            size = run.stored_bytes * (stop - start) / (run.stop - run.start)
            if run.node != node and run.node in self._nodes:
                if self._surplus_bytes.get(node, 0) <= size / 2:
                    self.held_bytes[run.node] -= int(size)
                    continue
                self._surplus_bytes[node] -= size
            if not groups or self._sizes.estimate_bytes(groups[-1][-1][2], start) >= _MIN_GAP_BYTES:
                groups.append([])
            groups[-1].append((run, start, stop))
        return [self._build_linked_stripe(group, node) for group in groups]

    def _build_linked_stripe(self, runs: Sequence[tuple[LinkedRun, int, int]], node: int) -> Stripe:
        ranges, holders, rows = list[tuple[int, int]](), set[int](), (runs[0][1], runs[-1][2])
        stored_bytes = float(self._sizes.estimate_bytes(*rows))
        for run, start, stop in runs:
            fraction = (stop - start) / (run.stop - run.start)
            size, linked_share = fraction * run.stored_bytes, run.row_count / (run.stop - run.start)
            stored_bytes -= self._sizes.estimate_bytes(start, stop) * linked_share
            stored_bytes += min(size, run.trimmed_bytes + MAX_EXTENT_BYTES * (fraction < 1))
            stored_bytes += min(size, run.unreplicated_bytes)
            holders.update(self._holders[run])
            ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == start else start, stop))
        reuse = StripeReuse(tuple(ranges), tuple(sorted(holders)))
        return Stripe(*rows, max(0, int(stored_bytes)), (node,), reuse)

    def _intersect_runs(self, segment: Segment) -> Iterator[tuple[LinkedRun, int, int]]:
        first = bisect_right(self._runs, segment.start, key=attrgetter("stop"))
        last = bisect_right(self._runs, segment.stop, key=attrgetter("start"))
        for run in self._runs[first:last]:
            if (start := max(run.start, segment.start)) < (stop := min(run.stop, segment.stop)):
                yield run, start, stop
