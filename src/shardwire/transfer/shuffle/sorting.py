"""Builds a bucket's output extents from its fragments, in a bulk process."""

from collections.abc import Callable, Sequence
from itertools import accumulate, pairwise
from operator import itemgetter

from shardwire.encoding import CHECKSUM, SIZE, BlockTable, borrow_table, list_blocks, validate_chunk
from shardwire.encoding.jit import Words2D, Words3D
from shardwire.errors import CorruptDataError
from shardwire.manifest.bounds import measure_bounds
from shardwire.manifest.key_bounds import measure_key_bounds
from shardwire.model.metadata import generate_id
from shardwire.model.schema import deserialize_schema
from shardwire.reordering import SortKey, sort_rows
from shardwire.transfer.receiver.ledger import LedgerEntry
from shardwire.transfer.shuffle.staging import Fragments


def _join_fragments(parts: Sequence[Fragments]) -> BlockTable:
    """Return the fragments in rank order. The result borrows the memory of `parts`."""
    fragments = [
        (rank, list_blocks(part.table, index), part.table.entries[index, :, CHECKSUM])
        for part in parts
        for index, rank in enumerate(part.first_ranks)
    ]
    if not fragments:
        raise CorruptDataError("a bucket that has rows has no fragments")
    _, blocks, checksums = zip(*sorted(fragments, key=itemgetter(0)), strict=True)
    table = borrow_table(blocks)
    table.entries[..., CHECKSUM] = checksums
    return table


def sort_bucket(
    serialized_schema: bytes,
    sort_keys: tuple[SortKey, ...],
    rows: tuple[int, ...],
    parts: Sequence[Fragments],
    allocate: Callable[[Words2D], BlockTable],
) -> tuple[Words3D, list[LedgerEntry]]:
    """Return the entries of the blocks, and those of the extents, which have the range `rows`."""
    (start, stop), schema = rows, deserialize_schema(serialized_schema)
    fragments = _join_fragments(parts)
    table, row_counts, _ = sort_rows(fragments, schema, sort_keys, lambda s: allocate(s).memory)
    if (row_count := int(row_counts.sum())) != stop - start:
        raise CorruptDataError(f"a bucket has {row_count} rows; expected={stop - start}")
    checksums = table.entries[..., CHECKSUM].copy()
    logical_bytes, headers = validate_chunk(table, row_counts)
    if (table.entries[..., CHECKSUM] != checksums).any():
        raise CorruptDataError("a sorted block failed its checksum")
    if sort_keys:
        bounds = measure_key_bounds(table, schema, sort_keys[0].column_index)
    else:
        bounds = measure_bounds(headers)
    ranges = pairwise(accumulate(row_counts.tolist(), initial=start))
    sizes = zip(logical_bytes.tolist(), table.entries[..., SIZE].sum(axis=1).tolist(), strict=True)
    return table.entries, [
        LedgerEntry("", *extent_rows, generate_id(), *extent_sizes, 0, extent_bounds)
        for extent_rows, extent_sizes, extent_bounds in zip(ranges, sizes, bounds, strict=True)
    ]
