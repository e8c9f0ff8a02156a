"""Column statistics of whole shards, with which a coordinator skips shards without a call."""

from collections.abc import MutableMapping, Sequence

from cachetools import LRUCache

from shardwire.encoding import Statistics
from shardwire.expressions import Filter
from shardwire.model import Shard
from shardwire.query.messages import TaskReport

# About 400 bytes each.
_MAX_CACHED_COUNT = 32_768


def merge_statistics(parts: Sequence[Statistics]) -> Statistics:
    bounds = [
        bound
        for part in parts
        if part.null_count < part.row_count
        for bound in (part.minimum, part.maximum)
    ]
    # MessagePack has no integers outside this range.
    known = [+bound for bound in bounds if bound is not None and -(2**63) <= bound < 2**64]
    is_known = bool(known) and len(known) == len(bounds)
    return Statistics(
        sum(part.row_count for part in parts),
        sum(part.null_count for part in parts),
        min(known) if is_known else None,
        max(known) if is_known else None,
        any(part.has_nan for part in parts),
    )


class ShardStatistics:
    """Learns from the reports of earlier scans. Manifests are immutable, so nothing goes stale."""

    def __init__(self) -> None:
        self._cache: MutableMapping[tuple[str | None, int], Statistics] = LRUCache(
            _MAX_CACHED_COUNT
        )

    def list_unknown_columns(self, shard: Shard, row_filter: Filter | None) -> tuple[int, ...]:
        columns = row_filter.column_indices if row_filter else ()
        return tuple(column for column in columns if (shard.manifest_id, column) not in self._cache)

    def may_match(self, shard: Shard, row_filter: Filter | None) -> bool:
        if row_filter is None or self.list_unknown_columns(shard, row_filter):
            return True
        return row_filter.may_match(lambda column: self._cache[shard.manifest_id, column])

    def record_reports(self, shard: Shard, reports: Sequence[TaskReport]) -> None:
        for column in reports[0].statistics:
            merged = merge_statistics(
                [Statistics(*report.statistics[column]) for report in reports]
            )
            # A scan that stops at its LIMIT has not seen the whole shard.
            if merged.row_count == shard.row_count:
                self._cache[shard.manifest_id, column] = merged
