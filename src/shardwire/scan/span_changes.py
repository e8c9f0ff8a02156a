"""Compares a span with the rows that its interval has now. These functions do no I/O.

The span's selection is known only by its digest. It equals the current selection, except perhaps in
rows that were deleted or whose filtered columns changed. The digest's parity gives a guess for
those, and nothing is concluded unless the guess has the digest.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardwire.encoding.intervals import HASH_BYTES, digest_bitmap
from shardwire.encoding.jit import Words
from shardwire.encoding.parity import PARITY_UNIT_BYTES, add_parity, find_flipped_bits
from shardwire.manifest.history import list_run_rows
from shardwire.manifest.provenance import Span
from shardwire.scan.locating_messages import RowChange

Mask = NDArray[np.bool_]


class SpanDifference(NamedTuple):
    # Indices among the span's rows, of those that are gone or have other values.
    dropped: NDArray[np.int64]
    # Indices among the interval's selected rows, of those that the span lacks.
    inserted: NDArray[np.int64]


def compare_span(
    span: Span, changes: Sequence[RowChange], is_selected: Mask
) -> SpanDifference | None:
    """`is_selected` has the interval's remaining rows. Return None if the span's are unknown."""
    # All of these count rows as the span's interval does.
    deleted = updated = refiltered = np.empty(0, np.int64)
    for change in changes:
        rows = list_run_rows(np.frombuffer(change.bounds, np.int32))
        rows += np.searchsorted(deleted - np.arange(len(deleted)), rows, "right")
        if change.is_delete:
            deleted = np.sort(np.append(deleted, rows))
        if change.affects_values:
            updated = np.append(updated, rows)
        if change.affects_selection:
            refiltered = np.append(refiltered, rows)
    is_selected = np.insert(is_selected, deleted - np.arange(len(deleted)), False)
    is_unknown = np.zeros_like(is_selected)
    is_unknown[deleted] = is_unknown[refiltered] = True
    was_selected = _restore_selection(span, is_selected, np.flatnonzero(is_unknown))
    if was_selected is None:
        return None
    is_changed = is_selected ^ was_selected
    is_changed[updated] = True
    return SpanDifference(*(_rank_rows(each, is_changed) for each in (was_selected, is_selected)))


def _restore_selection(span: Span, is_selected: Mask, unknown_rows: Words) -> Mask | None:
    guess = is_selected.copy() if span.digest else np.ones_like(is_selected)
    parity = span.digest[HASH_BYTES:]
    if parity and len(parity) % PARITY_UNIT_BYTES == 0:
        difference = np.frombuffer(parity, np.int64).copy()
        add_parity(_pack_bits(is_selected), difference)
        guess[unknown_rows] ^= find_flipped_bits(difference, unknown_rows).astype(np.bool_)
    is_confirmed = np.count_nonzero(guess) == span.row_count and (
        not span.digest or digest_bitmap(_pack_bits(guess), 0) == span.digest[:HASH_BYTES]
    )
    return guess if is_confirmed else None


def _pack_bits(mask: Mask) -> Words:
    data = np.zeros((len(mask) + 63) // 64 * 8, np.uint8)
    data[: (len(mask) + 7) // 8] = np.packbits(mask, bitorder="little")
    return data.view(np.int64)


def _rank_rows(is_selected: Mask, is_changed: Mask) -> NDArray[np.int64]:
    return np.searchsorted(np.flatnonzero(is_selected), np.flatnonzero(is_selected & is_changed))
