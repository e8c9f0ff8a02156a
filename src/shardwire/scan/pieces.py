"""Pure arithmetic on pieces. A client imports this module without the kernels."""

from collections.abc import Callable, Sequence
from itertools import accumulate

from shardwire.model.planning import intersect_range
from shardwire.scan.messages import Piece, RowRange, Size


def get_piece_row_count(piece: Piece) -> int:
    return piece.rows.stop - piece.rows.start


def get_source_row_count(piece: Piece) -> int:
    """Return the rows that a sender reads for the piece: `row_count` of tickets.TAG_DTYPE."""
    return int.from_bytes(piece.rows.tag[8:16], "little")


def count_rows(ranges: Sequence[RowRange]) -> int:
    return sum([rows.stop - rows.start for rows in ranges])


def select_pieces(pieces: Sequence[Piece], start: int, stop: int | None) -> tuple[Piece, ...]:
    """Return rows [start, stop) of consecutive pieces. None means the end."""
    offsets = [0, *accumulate(map(get_piece_row_count, pieces))]
    return slice_pieces(offsets, pieces.__getitem__, start, stop)


def slice_pieces(
    offsets: Sequence[int], get_piece: Callable[[int], Piece], start: int, stop: int | None
) -> tuple[Piece, ...]:
    """Like select_pieces, given the pieces' row offsets. It gets only the overlapping pieces."""
    stop = offsets[-1] if stop is None else min(stop, offsets[-1])
    return tuple(
        get_piece(index).slice_rows(first - offsets[index], last - offsets[index])
        for index, first, last in intersect_range(offsets, max(start, 0), stop)
    )


def sum_sizes(sizes: Sequence[Size]) -> Size:
    return Size(
        sum([size.row_count for size in sizes]),
        sum([size.logical_bytes for size in sizes]),
        sum([size.stored_bytes for size in sizes]),
    )
