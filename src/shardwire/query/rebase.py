"""Carries a mutation's result over to a later version, which spares it another scan."""

from collections.abc import Sequence

from shardwire.expressions import Filter
from shardwire.manifest.pruning import list_excluded_shards
from shardwire.model.metadata import Shard


def rebase_shards(
    scanned: Sequence[Shard],
    mutated: Sequence[Shard],
    current: Sequence[Shard],
    row_filter: Filter | None,
) -> tuple[Shard, ...] | None:
    """Return what the mutation makes of `current`, given that it made `mutated` of `scanned`.

    Returns None if another writer replaced a shard with matching rows, or added one that may match.
    """
    results = dict(zip(scanned, mutated, strict=True))
    if any(results[shard] != shard for shard in results.keys() - current):
        return None
    added = [shard for shard in current if shard.row_count and shard not in results]
    if len(list_excluded_shards(added, row_filter)) < len(added):
        return None
    return tuple(results.get(shard, shard) for shard in current)
