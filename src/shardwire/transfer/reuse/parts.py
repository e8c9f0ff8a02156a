"""Pure planning: the parts of a pull that reuses rows, and the memory that they need."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import chain
from operator import attrgetter

from msgspec.structs import replace

from shardwire.arrays.layout import MAX_EXTENT_BYTES
from shardwire.cluster.members import Member
from shardwire.scan.messages import Size
from shardwire.transfer.assignment import CopyPlan, assign_parts, compute_weights
from shardwire.transfer.receiver.messages import Part, PartReuse, PartStatus
from shardwire.transfer.reuse.delegates import delegate_rows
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


def plan_parts(
    shard_runs: Sequence[Sequence[Size]],
    reuse: Reuse,
    members: Mapping[int, Member],
    usable_nodes: Collection[int],
    partition: str | Sequence[float],
    replicas: int,
    id_prefix: str,
    may_delegate: bool,
) -> tuple[tuple[Part, ...], CopyPlan]:
    """Return at least one part for each member, and the first plan for their copies."""
    nodes = list(members)
    parts = assign_parts(shard_runs, nodes, set(usable_nodes), partition, id_prefix)
    row_count = parts[-1].stop
    copy_nodes = tuple(usable_nodes) if replicas > 1 and row_count else ()
    linked = sorted(chain.from_iterable(match.runs for match in reuse.matches))
    if not linked:
        return parts, CopyPlan(copy_nodes)
    runs = [run for run in chain.from_iterable(shard_runs) if run.row_count]
    row_counts = [run.row_count for run in runs]
    segments = [Segment(part.start, part.stop, part.node) for part in parts]
    is_worthwhile = sum(run.row_count for run in linked) >= _MIN_REUSED_FRACTION * row_count
    if reuse.has_same_partition and is_worthwhile:
        all_weights = compute_weights(nodes, usable_nodes, partition)
        shares = (weight / max(all_weights) for weight in all_weights)
        weights = {
            n: share for n, share in zip(nodes, shares, strict=True) if share * row_count > 0.5
        }
        segments = _list_kept_segments(linked, weights, row_count)
        is_assigned = all(segment.node is not None for segment in segments)
        if not (is_assigned and reuse.balanced_nodes >= weights.keys()):
            costs = [run.logical_bytes for run in runs] if partition == "bytes" else row_counts
            segments = balance_segments(segments, RowCosts(row_counts, costs), weights)
        owners = {segment.node for segment in segments}
        segments += [Segment(row_count, row_count, node) for node in nodes if node not in owners]
    sizes = RowCosts(row_counts, [run.stored_bytes for run in runs])
    builder = _PartBuilder(reuse.matches, set(usable_nodes), segments, sizes, replicas)
    parts = tuple(builder.build_part(f"{id_prefix}-{i}", each) for i, each in enumerate(segments))
    held_bytes = builder.held_bytes
    if copy_nodes and may_delegate:
        domains = {node: members[node].failure_domain for node in copy_nodes}
        parts = delegate_rows(parts, sizes, domains, held_bytes, replicas)
    # Copies go to the nodes that hold least, because rows expire unevenly.
    capacities = tuple(max(held_bytes.values()) - held_bytes[node] for node in copy_nodes)
    return parts, CopyPlan(copy_nodes, capacities)


def correct_part(part: Part, status: PartStatus) -> Part:
    """Raise the part's estimates if its receiver must store more rows than were planned."""
    if (reuse := part.reuse) is None or status.delegations is None:
        return part
    if status.delegations == part.delegations and not status.fault:
        return part
    kept = tuple(each for each in part.delegations if each in status.delegations)
    added_bytes = sum(each.stored_bytes for each in part.delegations if each not in kept)
    own_bytes = part.stored_bytes * status.own_row_count // (part.stop - part.start)
    if own_bytes > (1 + TOLERANCE) * (reuse.row_bytes + added_bytes):
        added_bytes = own_bytes - reuse.row_bytes
    row_bytes = reuse.row_bytes + added_bytes
    copy_bytes = max(reuse.copy_bytes, min(reuse.copy_bytes + added_bytes, part.stored_bytes))
    reuse = replace(reuse, row_bytes=row_bytes, copy_bytes=copy_bytes, delegations=kept)
    return replace(part, reuse=reuse)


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
        sizes: RowCosts,
        replicas: int,
    ) -> None:
        self._nodes = nodes
        self._sizes = sizes
        self._replicas = replicas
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

    def build_part(self, part_id: str, segment: Segment) -> Part:
        node, ranges, holders = segment.node, list[tuple[int, int]](), set[int]()
        assert node is not None
        row_bytes = stored_bytes = self._sizes.get_cost(segment.start, segment.stop)
        unreplicated_bytes = 0.0
        for run, start, stop in self._intersect_runs(segment):
            fraction = (stop - start) / (run.stop - run.start)
            size = fraction * run.stored_bytes
            if run.node != node and run.node in self._nodes:
                if self._surplus_bytes.get(node, 0) <= size / 2:
                    self.held_bytes[run.node] -= int(size)
                    continue
                self._surplus_bytes[node] -= size
            row_bytes -= self._sizes.get_cost(start, stop) * run.row_count / (run.stop - run.start)
            row_bytes += min(size, run.trimmed_bytes + MAX_EXTENT_BYTES * (fraction < 1))
            unreplicated_bytes += min(size, run.unreplicated_bytes)
            holders.update(self._holders[run])
            ranges.append((ranges.pop()[0] if ranges and ranges[-1][1] == start else start, stop))
        sizes = (max(0, int(row_bytes)), max(0, int(row_bytes + unreplicated_bytes)))
        reuse = PartReuse(tuple(ranges), tuple(sorted(holders)), self._replicas, *sizes)
        bounds = (segment.start, segment.stop)
        return Part(part_id, node, *bounds, int(stored_bytes), reuse if ranges else None)

    def _intersect_runs(self, segment: Segment) -> Iterator[tuple[LinkedRun, int, int]]:
        first = bisect_right(self._runs, segment.start, key=attrgetter("stop"))
        last = bisect_right(self._runs, segment.stop, key=attrgetter("start"))
        for run in self._runs[first:last]:
            if (start := max(run.start, segment.start)) < (stop := min(run.stop, segment.stop)):
                yield run, start, stop
