"""Summaries of sensor events that combine, so one expected value checks any partition."""

from collections.abc import Iterable, Sequence

import numba
import numpy as np
import pyarrow as pa
from msgspec import Struct

from benchmarks.digest import list_canonical_buffers
from benchmarks.oracle import WrongResultError

MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class RowSummary(Struct, frozen=True, array_like=True):
    """Rows in strictly increasing order of event_id, and the sum of their hashes."""

    row_count: int = 0
    hash_sum: int = 0
    first_id: int = 0
    last_id: int = -1


@numba.njit
def hash_strings(lengths: np.ndarray, text: np.ndarray) -> np.ndarray:
    hashes, offset = lengths.astype(np.uint64), 0
    for index, length in enumerate(lengths):
        state = hashes[index]
        for byte in text[offset : offset + length]:
            state = (state ^ np.uint64(byte)) * MULTIPLIER
        hashes[index], offset = state, offset + length
    return hashes


@numba.njit
def mix_column(hashes: np.ndarray, validity: np.ndarray, values: np.ndarray) -> None:
    for index in range(len(hashes)):
        state = hashes[index]
        for word in (np.uint64(validity[index]), values[index]):
            state = (state ^ word) * MULTIPLIER
            state ^= state >> np.uint64(29)
        hashes[index] = state


def hash_rows(batch: pa.RecordBatch) -> np.ndarray:
    hashes = np.zeros(batch.num_rows, np.uint64)
    for column in batch.columns:
        if pa.types.is_dictionary(column.type):
            column = column.dictionary_decode()
        validity, *buffers = list_canonical_buffers(column)
        values = np.zeros_like(hashes)
        if len(buffers) == 2:
            values[validity] = hash_strings(buffers[0], np.frombuffer(buffers[1], np.uint8))
        elif buffers:
            rows = validity if column.null_count else slice(None)
            values[rows] = np.frombuffer(buffers[0], f"u{max(1, column.type.bit_width // 8)}")
        mix_column(hashes, validity, values)
    return hashes


def summarize_batch(batch: pa.RecordBatch) -> RowSummary:
    if not batch.num_rows:
        return RowSummary()
    ids = batch["event_id"].to_numpy()
    if (np.diff(ids) <= 0).any():
        raise WrongResultError(f"the rows after event_id {ids[0]} are out of order")
    return RowSummary(len(ids), int(hash_rows(batch).sum()), int(ids[0]), int(ids[-1]))


def summarize_masks(batch: pa.RecordBatch, masks: Sequence[np.ndarray]) -> list[RowSummary]:
    """Summarize several subsets of ordered rows, and hash each row at most once."""
    if not masks:
        return []
    indices = np.flatnonzero(np.logical_or.reduce(masks))
    ids, hashes = batch["event_id"].to_numpy()[indices], hash_rows(batch.take(indices))
    summaries = []
    for positions in (np.flatnonzero(mask[indices]) for mask in masks):
        bounds = ids[positions[[0, -1]]].tolist() if len(positions) else ()
        summaries.append(RowSummary(len(positions), int(hashes[positions].sum()), *bounds))
    return summaries


def combine_unordered_summaries(summaries: Sequence[RowSummary]) -> RowSummary:
    summaries = [summary for summary in summaries if summary.row_count]
    return RowSummary(
        sum(summary.row_count for summary in summaries),
        sum(summary.hash_sum for summary in summaries) % (1 << 64),
        min((summary.first_id for summary in summaries), default=0),
        max((summary.last_id for summary in summaries), default=-1),
    )


def combine_summaries(summaries: Iterable[RowSummary]) -> RowSummary:
    total = RowSummary()
    for summary in (summary for summary in summaries if summary.row_count):
        if summary.first_id <= total.last_id:
            raise WrongResultError(f"event_id {summary.first_id} follows {total.last_id}")
        total = RowSummary(
            total.row_count + summary.row_count,
            (total.hash_sum + summary.hash_sum) % (1 << 64),
            total.first_id if total.row_count else summary.first_id,
            summary.last_id,
        )
    return total
