"""Frees the blocks of a retired extent that no pinned transfer reads."""

import time
from collections.abc import Iterable
from contextlib import suppress

from shardwire.concurrency.cancellation import JobCancelledError, watch_cancellation
from shardwire.encoding import get_row_count, select_all_rows
from shardwire.errors import ShardwireError
from shardwire.expressions import Filter, compile_filter
from shardwire.expressions.projection import list_input_indices
from shardwire.maintenance.messages import PinnedSelection
from shardwire.manifest.deletions import list_deletion_blocks
from shardwire.model.schema import cache_by_schema_size, deserialize_schema, qualify_filter
from shardwire.store import BlockStore, StoredObject

# The node frees no memory while it evaluates a user's filter here.
_MAX_EXTENT_SECONDS = 2.0


def prune_extent(
    store: BlockStore, extent_id: str, selections: Iterable[PinnedSelection], max_sequence: int
) -> None:
    """Keep what counting and sending `selections` again would read.

    The extent remembers each filter that selects none of its rows, so that a repeated count gives
    the same result without its blocks. Any other filter fails on the discarded blocks.
    """
    retained_columns: set[int] = set()
    excluding_filters, end_seconds = [], time.thread_time() + _MAX_EXTENT_SECONDS

    def require_time() -> None:
        if time.thread_time() > end_seconds:
            raise JobCancelledError(f"pruning extent {extent_id} takes too long")

    # An extent that cannot be evaluated stays as it is, and its transfer reports the cause.
    with (
        suppress(ShardwireError),
        watch_cancellation(require_time),
        store.open(extent_id) as stored,
    ):
        for selection in selections:
            columns, row_filter = _compile_selection(selection)
            where = selection.where and qualify_filter(selection.where, selection.schema)
            if where and (
                stored.is_excluded_by(where)
                or _selects_no_row(store, stored, row_filter, columns[0])
            ):
                excluding_filters.append(where)
            else:
                retained_columns.update(columns)
            column_count = len(deserialize_schema(selection.schema))
            retained_columns.update(list_deletion_blocks(stored, column_count))
        store.retain_blocks(extent_id, retained_columns, excluding_filters, max_sequence)


@cache_by_schema_size(lambda selection: selection.schema, 64)
def _compile_selection(selection: PinnedSelection) -> tuple[list[int], Filter | None]:
    schema = deserialize_schema(selection.schema)
    row_filter = None if selection.where is None else compile_filter(selection.where, schema)
    filter_columns = row_filter.column_indices if row_filter else ()
    return [*filter_columns, *list_input_indices(schema, selection.columns)], row_filter


def _selects_no_row(
    store: BlockStore, stored: StoredObject, row_filter: Filter | None, any_column: int
) -> bool:
    if row_filter is None:
        return False
    all_rows = select_all_rows([get_row_count(stored.get_block(any_column))])
    with store.open_table([stored.record.id], row_filter.column_indices) as table:
        return not row_filter.select_batch(table, all_rows)[1].any()
