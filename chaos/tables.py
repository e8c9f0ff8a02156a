"""Converts between the model's contents and Arrow tables, comparing every value."""

from itertools import pairwise

import numpy as np
import pyarrow as pa

from chaos.model import GROUP_COUNT, Batch, Contents, count_rows
from chaos.subsets import KEY_COLUMNS, build_key_columns, summarize_key_columns

SCHEMA = pa.schema(
    {
        "batch_id": pa.int64(),
        "row_index": pa.int32(),
        "group_id": pa.int8(),
        "counter": pa.int64(),
        "value": pa.float64(),
        "label": pa.string(),
        "event_time": pa.timestamp("us"),
        "is_alarm": pa.bool_(),
    }
)
PAYLOAD_COLUMNS = tuple(SCHEMA.names[len(KEY_COLUMNS) :])
_LABELS = pa.array([None, "", *(f"é{index:x}" * (1 + index % 3) for index in range(1022))])


class ContentMismatchError(Exception):
    """A result that no sequence of the workload's writes can produce."""


def build_table(contents: Contents) -> pa.Table:
    batches = (_build_record_batch(*build_key_columns(batch)) for batch in contents)
    return pa.Table.from_batches(batches, SCHEMA)


def _build_record_batch(
    batch_ids: np.ndarray, indices: np.ndarray, groups: np.ndarray, counters: np.ndarray
) -> pa.RecordBatch:
    # Arbitrary bit patterns include NaNs with payloads and subnormal numbers.
    bits = (indices + batch_ids).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> 31) * np.uint64(0xBF58476D1CE4E5B9)
    columns = [
        batch_ids,
        indices.astype(np.int32),
        groups.astype(np.int8),
        counters,
        pa.array(bits.view(np.float64), mask=bits >> 20 & 15 == 0),
        _LABELS.take(bits >> 54),
        pa.array(indices * 80 + (batch_ids >> 12), pa.timestamp("us")),
        pa.array(bits >> 30 & 1 == 0, mask=bits >> 40 & 7 == 0),
    ]
    return pa.record_batch(columns, schema=SCHEMA)


def build_columns_argument(names: tuple[str, ...] | None) -> tuple[str, ...] | dict | None:
    """Half of the pulls with columns have the source compute the same values."""
    if names is None or names[0] < names[1]:
        return names
    return {name: f"CASE WHEN row_index >= 0 THEN {name} END" for name in names}


def summarize_table(table: pa.Table) -> Contents:
    """Return the contents that equal `table` bit for bit, or raise ContentMismatchError."""
    batch_ids, _, groups, values = _extract_key_columns(table)
    starts = np.flatnonzero(np.diff(batch_ids, prepend=-1, append=-1)).tolist()
    batches = []
    for start, stop in pairwise(starts):
        head = slice(start, min(stop, start + GROUP_COUNT))
        counters = dict(zip(groups[head].tolist(), values[head].tolist(), strict=True))
        batches.append(Batch(int(batch_ids[start]), tuple(map(counters.get, range(GROUP_COUNT)))))
    contents = tuple(batches)
    if count_rows(contents) != table.num_rows:
        raise ContentMismatchError(
            f"expected {count_rows(contents)} rows for {contents[:8]}, got {table.num_rows}"
        )
    _compare_tables(table, build_table(contents), f"{contents[:8]}")
    return contents


def summarize_subset(table: pa.Table) -> Contents:
    """Return a digest of the key columns if they imply all other values."""
    columns = _extract_key_columns(table)
    _compare_tables(table, pa.table(_build_record_batch(*columns)), "the values for its keys")
    return summarize_key_columns(columns)


def _extract_key_columns(table: pa.Table) -> list[np.ndarray]:
    if not set(KEY_COLUMNS) <= set(table.schema.names) or not set(table.schema) <= set(SCHEMA):
        raise ContentMismatchError(f"unexpected schema: {table.schema}")
    if any(table[name].null_count for name in KEY_COLUMNS):
        raise ContentMismatchError("a key column contains nulls")
    return [np.asarray(table[name].to_numpy(), np.int64) for name in KEY_COLUMNS]


def _compare_tables(table: pa.Table, expected: pa.Table, description: str) -> None:
    for name in table.schema.names:
        if not _view_bits(table[name]).equals(_view_bits(expected[name])):
            raise ContentMismatchError(f"column {name!r} differs from {description}")


def _view_bits(column: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    return column.combine_chunks().view(pa.int64()) if column.type == pa.float64() else column


def format_query(array: str, where: str | None) -> str:
    return (
        "SELECT batch_id, group_id, count(*), sum(row_index), min(counter), max(counter) "
        f"FROM {array} {f'WHERE {where}' if where else ''} GROUP BY batch_id, group_id"
    )


def summarize_aggregates(result: pa.Table) -> Contents:
    """Return the contents, sorted by batch ID, for which `format_query` gives `result`."""
    counters: dict[int, dict[int, int]] = {}
    for row in zip(*result.to_pydict().values(), strict=True):
        batch_id, group, _, _, counter, _ = row
        count = Batch(batch_id).rows_per_group
        index_sum = group * count + GROUP_COUNT * count * (count - 1) // 2
        expected = (batch_id, group, count, index_sum, counter, counter)
        if row != expected or group in counters.setdefault(batch_id, {}):
            raise ContentMismatchError(f"expected the aggregates {expected} once, got {row}")
        counters[batch_id][group] = counter
    return tuple(
        Batch(batch_id, tuple(map(counters[batch_id].get, range(GROUP_COUNT))))
        for batch_id in sorted(counters)
    )
