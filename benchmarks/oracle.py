"""Expected results, computed with Arrow kernels and none of the measured systems' filter code."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import accumulate, groupby, pairwise
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.dataset import map_shard
from benchmarks.digest import compute_digest
from benchmarks.slices import Predicate, ValueList


class WrongResultError(Exception):
    """A system delivered rows that differ from the oracle's."""


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongResultError(f"expected {expected}, got {actual}")


class RowRange(NamedTuple):
    """Rows [start, stop) among the selected rows of one source shard."""

    source: int
    start: int
    stop: int


def intersect_shards(row_counts: Sequence[int], start: int, stop: int) -> list[RowRange]:
    """Return rows [start, stop) of a slice that has row_counts[i] rows from source shard i."""
    return [
        RowRange(source, max(start, low) - low, min(stop, high) - low)
        for source, (low, high) in enumerate(pairwise(accumulate(row_counts, initial=0)))
        if max(start, low) < min(stop, high)
    ]


def split_stream(
    batches: Iterable[pa.RecordBatch], ranges: Sequence[RowRange]
) -> Iterator[tuple[RowRange, pa.RecordBatch]]:
    expected_count = sum(rows.stop - rows.start for rows in ranges)
    remaining_ranges = iter(ranges)
    row_count = remaining_count = 0
    for batch in batches:
        row_count += batch.num_rows
        while batch.num_rows and row_count <= expected_count:
            if remaining_count == 0:
                rows = next(remaining_ranges)
                remaining_count = rows.stop - rows.start
            head, batch = batch[:remaining_count], batch[remaining_count:]
            remaining_count -= head.num_rows
            yield rows, head
    if row_count != expected_count:
        raise WrongResultError(f"expected {expected_count} rows for {ranges}, got {row_count}")


def compute_stream_digests(
    batches: Iterable[pa.RecordBatch], ranges: Sequence[RowRange]
) -> list[tuple[RowRange, str]]:
    """Return the digest of each of ranges, given batches that hold all of them in order."""
    groups = groupby(split_stream(batches, ranges), key=itemgetter(0))
    return [(rows, compute_digest(batch for _, batch in group)) for rows, group in groups]


def filter_shard(directory: Path, predicate: Predicate, source: int) -> pa.Table:
    return filter_rows(map_shard(directory, source), predicate)


def compute_mask(table: pa.Table, predicate: Predicate) -> pa.ChunkedArray:
    mask = pa.chunked_array([pa.repeat(True, table.num_rows)])
    for term in predicate:
        column = table[term.column]
        if isinstance(term, ValueList):
            mask = pc.and_(mask, pc.is_in(column, pa.array(term.values, column.type)))
            continue
        for compare, value in ((pc.greater_equal, term.start), (pc.less, term.stop)):
            if value is not None:
                mask = pc.and_(mask, compare(column, pa.scalar(value, column.type)))
    return mask.fill_null(False)


def filter_rows(table: pa.Table, predicate: Predicate) -> pa.Table:
    return table.filter(compute_mask(table, predicate)) if predicate else table


def measure_slice(directory: Path, predicate: Predicate, source: int) -> tuple[int, int]:
    """Return the row count and the Arrow bytes that predicate selects from one shard."""
    table = filter_shard(directory, predicate, source)
    return table.num_rows, table.nbytes if table.num_rows else 0


def compute_expected_digests(
    directory: Path, predicate: Predicate, ranges: Sequence[RowRange]
) -> dict[RowRange, str]:
    """Return the digests of ranges, which all have the same source."""
    table = filter_shard(directory, predicate, ranges[0].source)
    return {rows: compute_digest(table[rows.start : rows.stop].to_batches()) for rows in ranges}


def merge_ranges(ranges: Iterable[RowRange]) -> list[RowRange]:
    merged: list[RowRange] = []
    for rows in ranges:
        if merged and (merged[-1].source, merged[-1].stop) == (rows.source, rows.start):
            merged[-1] = merged[-1]._replace(stop=rows.stop)
        else:
            merged.append(rows)
    return merged


class SliceOracle:
    """Checks results for one slice, and caches the expected digests.

    `sizes` has each source shard's selected rows and bytes. `compute_digests` takes groups of
    ranges, each from one source, and returns the digests of each group.
    """

    def __init__(
        self,
        sizes: Sequence[tuple[int, int]],
        compute_digests: Callable[[list[list[RowRange]]], Iterable[dict[RowRange, str]]],
    ):
        self._compute_digests = compute_digests
        self._digests: dict[RowRange, str] = {}
        self._row_counts = [row_count for row_count, _ in sizes]
        self._ranges = [
            RowRange(source, 0, row_count)
            for source, row_count in enumerate(self._row_counts)
            if row_count
        ]
        self.row_count, self.logical_bytes = map(sum, zip(*sizes, strict=True))

    def check_digests(self, actual: Sequence[tuple[RowRange, str]]) -> None:
        """Require that the ranges tile the slice in order and have the expected digests."""
        ranges = [rows for rows, _ in actual]
        if (merged := merge_ranges(ranges)) != self._ranges:
            raise WrongResultError(f"expected row ranges {self._ranges}, got {merged}")
        missing = [rows for rows in ranges if rows not in self._digests]
        groups = [list(group) for _, group in groupby(missing, key=lambda rows: rows.source)]
        for digests in self._compute_digests(groups):
            self._digests |= digests
        for rows, digest in actual:
            if digest != self._digests[rows]:
                raise WrongResultError(f"{rows}: expected {self._digests[rows]}, got {digest}")

    def locate_rows(self, start: int, stop: int) -> list[RowRange]:
        return intersect_shards(self._row_counts, start, stop)


class Oracle(SliceOracle):
    """The oracle of a dataset whose shards are files in `directory`."""

    def __init__(self, pool: Executor, directory: Path, shard_count: int, predicate: Predicate):
        super().__init__(
            list(pool.map(partial(measure_slice, directory, predicate), range(shard_count))),
            partial(pool.map, partial(compute_expected_digests, directory, predicate)),
        )
