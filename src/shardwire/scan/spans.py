"""Describes the identities of a chunk's rows. The sender has the bitmaps, the receiver lineage."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from shardwire.encoding.intervals import Interval, digest_intervals, find_ranked_rows
from shardwire.encoding.parity import PARITY_UNIT_BYTES
from shardwire.encoding.tables import Selections
from shardwire.errors import CorruptDataError, InvalidRequestError
from shardwire.manifest.lineage import MAX_RUN_COUNT
from shardwire.manifest.provenance import Span
from shardwire.scan.chunks import ChunkRequest, ChunkSpan
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import count_rows

# A refresh resends each span that it cannot patch. A span costs about 60 bytes, and its parity.
_MIN_SPAN_BYTES = 64 << 10
_MAX_SPANS_PER_CHUNK = 16
# A bit for 128 rows restores the selection after deletes of about 0.5% of them.
_ROWS_PER_PARITY_BYTE = 1024
# These bound the parity of a sparse selection.
_STORED_BYTES_PER_PARITY_BYTE, _MIN_PROTECTED_BYTES = 512, 1024


def choose_parity_bytes(source_row_count: int, stored_bytes: float) -> int:
    """`stored_bytes` is the size of the rows that a span selects among `source_row_count`."""
    size = min(
        source_row_count / _ROWS_PER_PARITY_BYTE, stored_bytes / _STORED_BYTES_PER_PARITY_BYTE
    )
    unit_count = math.ceil(size / PARITY_UNIT_BYTES) * (stored_bytes >= _MIN_PROTECTED_BYTES)
    return unit_count * PARITY_UNIT_BYTES


def list_run_starts(piece: Piece) -> tuple[int, ...]:
    """Return the live rows of the piece's extent at which a further lineage run begins."""
    return tuple(accumulate(stop - start for _, start, stop in piece.lineage[:-1]))


def describe_spans(
    request: ChunkRequest, selections: Selections, stored_bytes: int
) -> tuple[ChunkSpan, ...]:
    """Tile the request's ranges. `selections` has no deleted rows, and contains the ranges."""
    ranges, run_starts = request.ranges, request.run_starts
    if len(run_starts) != len(ranges) or max(map(len, run_starts)) >= MAX_RUN_COUNT:
        raise InvalidRequestError(f"run_starts needs under {MAX_RUN_COUNT} rows for each range")
    span_count = min(max(1, stored_bytes // _MIN_SPAN_BYTES), _MAX_SPANS_PER_CHUNK)
    spans_per_row, bytes_per_row = (n / count_rows(ranges) for n in (span_count, stored_bytes))
    starts = find_ranked_rows(selections, np.array([rows.start for rows in ranges])).tolist()
    lasts = find_ranked_rows(selections, np.array([rows.stop - 1 for rows in ranges])).tolist()
    intervals, parity_sizes = list[Interval](), list[int]()
    for index, (rows, start, last) in enumerate(zip(ranges, starts, lasts, strict=True)):
        count = max(1, round(spans_per_row * (rows.stop - rows.start)))
        cuts = {start + (last + 1 - start) * step // count for step in range(count + 1)}
        cuts.update(row for row in run_starts[index] if start < row <= last)
        density = bytes_per_row * (rows.stop - rows.start) / (last + 1 - start)
        for first, stop in pairwise(sorted(cuts)):
            intervals.append((index, first, stop))
            parity_sizes.append(choose_parity_bytes(stop - first, density * (stop - first)))
    digests = zip(intervals, digest_intervals(selections, intervals, parity_sizes), strict=True)
    return tuple(ChunkSpan(*each, count, digest) for each, (_, count, digest) in digests if count)


def resolve_spans(pieces: Sequence[Piece], chunk_spans: Sequence[ChunkSpan]) -> list[Span]:
    """Translate positions in the extents of `pieces` into identities."""
    spans, run_starts = [], [(0, *list_run_starts(piece)) for piece in pieces]
    for span in chunk_spans:
        piece, offsets = pieces[span.range_index], run_starts[span.range_index]
        index = bisect_right(offsets, span.start) - 1
        origin, shift, _ = piece.lineage[index] if piece.lineage else (piece.rows.extent_id, 0, 0)
        start, stop = span.start + shift - offsets[index], span.stop + shift - offsets[index]
        spans.append(Span(span.row_count, origin, start, stop, span.digest))
    row_count = sum(span.row_count for span in spans)
    if row_count != (expected := count_rows([piece.rows for piece in pieces])):
        raise CorruptDataError(f"the chunk's spans have {row_count} rows; {expected=}")
    return spans
