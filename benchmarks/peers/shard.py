"""A peer's source shard: batch skipping, filtering and dictionaries."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.oracle import RowRange
from benchmarks.peers.schedules import split_evenly
from benchmarks.slices import Predicate

MESSAGE_BYTES = 1 << 20
DICTIONARY_SAMPLE_ROW_COUNT = 65_536
MAX_DISTINCT_SHARE = 0.1


def encode_dictionaries(table: pa.Table) -> pa.Table:
    """Give each low-cardinality string column one dictionary and the narrowest indices."""
    for index, field in enumerate(table.schema):
        if not pa.types.is_string(field.type):
            continue
        sample = table[index][:DICTIONARY_SAMPLE_ROW_COUNT].drop_null()
        if len(sample.unique()) > MAX_DISTINCT_SHARE * len(sample):
            continue
        column = table[index].dictionary_encode()
        index_type = pa.from_numpy_dtype(np.min_scalar_type(-len(column.chunk(0).dictionary) - 1))
        column = column.cast(pa.dictionary(index_type, field.type))
        table = table.set_column(index, field.name, column)
    return table


def compute_bounds(batch: pa.RecordBatch) -> dict[str, tuple[int, int]]:
    return {
        field.name: tuple(pc.min_max(column.cast(pa.int64())).as_py().values())
        for field, column in zip(batch.schema, batch.columns, strict=True)
        if pa.types.is_integer(field.type) or pa.types.is_timestamp(field.type)
    }


def select_rows(
    batch: pa.RecordBatch, bounds: dict[str, tuple[int, int]], predicate: Predicate
) -> np.ndarray | range:
    """Return the matching row indices. Comparisons that bounds decide are skipped."""
    masks = []
    for interval in predicate:
        minimum, maximum = bounds[interval.column]
        start = minimum if interval.start is None else interval.start
        if maximum < start or minimum >= interval.stop:
            return range(0)
        values = batch[interval.column].to_numpy()
        if interval.is_timestamp:
            values = values.view(np.int64)
        if minimum < start:
            masks.append(values >= start)
        if maximum >= interval.stop:
            masks.append(values < interval.stop)
    return np.flatnonzero(np.logical_and.reduce(masks)) if masks else range(batch.num_rows)


class SourceShard:
    """Statistics and dictionaries are built at load time, untimed, as Shardwire's are."""

    def __init__(self, table: pa.Table):
        self._batches = table.to_batches()
        self._dictionary_batches = encode_dictionaries(table).to_batches()
        self._bounds = [compute_bounds(batch) for batch in self._batches]
        # A wide table needs larger messages, because Arrow compresses each buffer separately.
        message_bytes = MESSAGE_BYTES * max(1, table.num_columns // 50)
        self._message_row_count = max(1, message_bytes * table.num_rows // table.nbytes)
        self._selections: list[np.ndarray | range] = []

    def apply_predicate(self, predicate: Predicate) -> int:
        """Keep the selection for gather_rows and return its row count."""
        self._selections = [
            select_rows(batch, bounds, predicate)
            for batch, bounds in zip(self._batches, self._bounds, strict=True)
        ]
        return sum(map(len, self._selections))

    def get_batches(self, has_dictionaries: bool) -> list[pa.RecordBatch]:
        return self._dictionary_batches if has_dictionaries else self._batches

    def gather_rows(self, rows: RowRange, has_dictionaries: bool) -> Iterator[pa.RecordBatch]:
        """Yield one message at a time, so that gathering overlaps with sending."""
        offset = 0
        batches = self.get_batches(has_dictionaries)
        for batch, selection in zip(batches, self._selections, strict=True):
            requested = selection[max(0, rows.start - offset) : max(0, rows.stop - offset)]
            offset += len(selection)
            if len(requested) == 0:
                continue
            message_count = max(1, round(len(requested) / self._message_row_count))
            for start, stop in split_evenly(0, len(requested), message_count):
                indices = requested[start:stop]
                if indices[-1] - indices[0] + 1 == len(indices):
                    yield batch.slice(indices[0], len(indices))
                else:
                    yield pc.take(batch, indices, boundscheck=False)
