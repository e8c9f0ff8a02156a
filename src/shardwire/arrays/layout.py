"""Pure policies for the sizes of extents and shards, and for merging small shards."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

from shardwire import limits
from shardwire.model.metadata import Shard

MAX_EXTENT_ROWS = 524_288
MAX_EXTENT_BYTES = 48 << 20
# A shard of 16 times this size has an extent for each node of its scatter set.
MIN_EXTENT_BYTES = 1_900_000
MAX_SHARDS_PER_NODE = limits.MAX_SHARDS_PER_NODE

# With the widest bounds and 1,000 holders each, this many shards take 60% of a transaction.
_MAX_SHARD_COUNT = 1024
_EXTENTS_PER_SHARD = 16
# Each extent costs a transfer about 1 ms under the GIL, so a large shard has larger ones.
_EXTENTS_PER_LARGE_SHARD = 64
_LARGE_EXTENT_BYTES = 12 << 20
# Keeps block headers a small share of a wide table.
_MIN_BLOCK_BYTES = 4096
_MIN_GROWING_SHARD_BYTES = 16 << 10
# Spreads a large array's recent rows over many owners.
_MAX_GROWING_SHARD_BYTES = 256 << 20
_SMALL_ARRAY_MEMORY_SHARE = 1 / 12
# A full node's headroom must have room for the rewrite of one extent.
_MAX_EXTENT_MEMORY_SHARE = 1 / 50
_MIN_LIMITED_EXTENT_BYTES = 256 << 10
_MIN_LIMITED_STORED_RATIO = 0.95


def limit_extent_bytes(extent_bytes: float, memory_bytes: int, stored_ratio: float = 1.0) -> float:
    """`memory_bytes` is the budget of one node, and `stored_ratio` the share that rows store."""
    # Smaller extents of compressed rows would repeat their dictionaries, and take more memory.
    if stored_ratio < _MIN_LIMITED_STORED_RATIO:
        return extent_bytes
    max_bytes = max(_MAX_EXTENT_MEMORY_SHARE * memory_bytes, _MIN_LIMITED_EXTENT_BYTES)
    return min(extent_bytes, max_bytes)


def choose_extent_bytes(shard_bytes: float, column_count: int, min_bytes: int) -> float:
    min_bytes = max(min_bytes, column_count * _MIN_BLOCK_BYTES)
    extent_bytes = min(max(shard_bytes / _EXTENTS_PER_SHARD, min_bytes), _LARGE_EXTENT_BYTES)
    return min(max(shard_bytes / _EXTENTS_PER_LARGE_SHARD, extent_bytes), MAX_EXTENT_BYTES)


def get_inline_extent_index(shards: Sequence[Shard]) -> int:
    """Consecutive small extents have the same holders, and so reuse their connections."""
    return sum(shard.logical_bytes for shard in shards) // MIN_EXTENT_BYTES


def partition_sizes(sizes: Sequence[int], part_count: int) -> list[slice]:
    """Cut `sizes` into `part_count` consecutive slices with about equal sums."""
    offsets = [0, *accumulate(sizes)]
    midpoints = [(start + stop) / 2 for start, stop in pairwise(offsets)]
    cuts = [bisect_left(midpoints, offsets[-1] * i / part_count) for i in range(part_count)]
    return [slice(start, stop) for start, stop in pairwise([*cuts, len(sizes)])]


@dataclass(frozen=True)
class ShardLimits:
    # The logical size at which appends leave the last shard and start one on another node.
    growth_bytes: int
    max_count: int
    # A request's fixed cost per shard exceeds the scan of a small array. Such an array has about
    # one shard a node, and the rows of a merged shard move to its owner. A large array has more
    # shards, which balance memory without moving rows.
    is_small_array: bool


def get_max_shard_count(node_count: int) -> int:
    return max(min(MAX_SHARDS_PER_NODE * node_count, _MAX_SHARD_COUNT), node_count + 2)


def choose_shard_limits(
    shards: Sequence[Shard], node_count: int, memory_bytes: int, min_shard_bytes: int = 0
) -> ShardLimits:
    """`memory_bytes` is the budget of one node."""
    share = sum(shard.logical_bytes for shard in shards) // node_count
    stored_share = sum(shard.stored_bytes for shard in shards) // node_count
    if stored_share <= min(_SMALL_ARRAY_MEMORY_SHARE * memory_bytes, _MAX_GROWING_SHARD_BYTES):
        # With this margin, a rolling window empties its first shard before it needs a merge.
        growth_bytes = max(share + share // 20, _MIN_GROWING_SHARD_BYTES, min_shard_bytes)
        return ShardLimits(growth_bytes, node_count + 2, True)
    growth_bytes = min(share // MAX_SHARDS_PER_NODE, _MAX_GROWING_SHARD_BYTES)
    return ShardLimits(growth_bytes, get_max_shard_count(node_count), False)


def order_append_owners(
    shards: Sequence[Shard], nodes: list[int], limits: ShardLimits
) -> list[int]:
    """Order the sorted `nodes` so that the owner of the next appended rows comes first."""
    last = next((shard for shard in reversed(shards) if shard.row_count), None)
    if last is None:
        return nodes
    is_full = last.logical_bytes >= limits.growth_bytes
    first_index = bisect_left(nodes, last.node + is_full)
    owners = nodes[first_index:] + nodes[:first_index]
    if limits.is_small_array:
        loads = Counter[int]()
        for shard in shards:
            loads[shard.node] += shard.logical_bytes
        owners.sort(key=lambda node: ((node == last.node) == is_full, loads[node]))
    return owners


@dataclass
class ShardGroup:
    """Consecutive shards that become one shard of `owner`."""

    owner: int
    shards: list[Shard]
    logical_bytes: int


def group_shards(
    existing: Sequence[Shard], added: Sequence[Shard], limits: ShardLimits
) -> list[ShardGroup]:
    """Lay out the non-empty shards of both lists in at most `limits.max_count` groups."""
    groups = [ShardGroup(s.node, [s], s.logical_bytes) for s in existing if s.row_count]
    for shard in (shard for shard in added if shard.row_count):
        last = groups[-1] if groups else None
        limit = limits.growth_bytes
        if last and last.owner == shard.node:
            limit = max(2 * limit, _MAX_GROWING_SHARD_BYTES)
        if last and last.logical_bytes + shard.logical_bytes <= limit:
            last.shards.append(shard)
            last.logical_bytes += shard.logical_bytes
        else:
            groups.append(ShardGroup(shard.node, [shard], shard.logical_bytes))
    while (excess := len(groups) - limits.max_count) > 0:
        groups = _merge_smallest_pairs(groups, excess)
    return groups


def _merge_smallest_pairs(groups: list[ShardGroup], max_pair_count: int) -> list[ShardGroup]:
    """Merge disjoint adjacent pairs. The last group is exempt, because it is still growing."""
    loads = Counter[int]()
    for group in groups:
        loads[group.owner] += group.logical_bytes
    costs = [
        (left.owner != right.owner, left.logical_bytes + right.logical_bytes, index)
        for index, (left, right) in enumerate(pairwise(groups[:-1]))
    ]
    result = dict(enumerate(groups))
    for _, logical_bytes, index in sorted(costs)[:max_pair_count]:
        left, right = groups[index], groups[index + 1]
        if result.get(index) is left and result.get(index + 1) is right:
            loads[left.owner] -= left.logical_bytes
            loads[right.owner] -= right.logical_bytes
            owner = min(left.owner, right.owner, key=loads.__getitem__)
            loads[owner] += logical_bytes
            result[index] = ShardGroup(owner, left.shards + right.shards, logical_bytes)
            del result[index + 1]
    return list(result.values())
