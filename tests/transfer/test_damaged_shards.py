"""The slice indices of a damaged source shard's intact pieces, against an enumeration."""

from itertools import accumulate, product

import pytest

from shardwire.errors import DataUnavailableError
from shardwire.model.metadata import Shard
from shardwire.scan.messages import Gap, Piece, RowRange, SignedShard
from shardwire.transfer.receiver.damaged_shards import list_intact_runs, list_omitted_rows
from shardwire.transfer.receiver.messages import SliceSource

START, EXTENT_ROW_COUNT = 100, 2
SHARD = SignedShard(Shard(0, row_count=4 * EXTENT_ROW_COUNT), b"")


def build_pieces(counts):
    return tuple(Piece(RowRange(str(i), b"", 0, n), 0, 0, (0,)) for i, n in enumerate(counts) if n)


def list_slice_rows(counts):
    return [(str(index), row) for index, count in enumerate(counts) for row in range(count)]


def locate_rows(source, counts, lost):
    """Return, by slice index, the extent ID and rank of each row that would be fetched."""
    intact = [0 if is_lost else count for count, is_lost in zip(counts, lost, strict=True)]
    gaps = (Gap(rank, EXTENT_ROW_COUNT) for i, rank in enumerate(accumulate(intact)) if lost[i])

    def list_shard(lost_row_count, record_gaps):
        record_gaps(tuple(gaps))
        return build_pieces(intact)

    runs, located = list_intact_runs(source, list_shard), {}
    for run in runs:
        ranges = [piece.rows for piece in run.shard_pieces]
        rows = [(each.extent_id, row) for each in ranges for row in range(each.start, each.stop)]
        located.update(zip(range(run.start, run.stop), rows, strict=True))
    omitted = [index for rows in list_omitted_rows(source, runs) for index in range(*rows)]
    assert sorted([*located, *omitted]) == list(range(source.start, source.stop))
    return located


@pytest.mark.parametrize("limit", [None, 1, 3, 5])
@pytest.mark.parametrize("has_pieces", [False, True])
def test_exactly_the_rows_with_a_certain_index_are_fetched(limit, has_pieces):
    selections = [
        c for c in product(range(EXTENT_ROW_COUNT + 1), repeat=4) if sum(c) >= (limit or 1)
    ]
    for counts, lost in product(selections, product([False, True], repeat=4)):
        row_count, pieces = limit or sum(counts), build_pieces(counts) if has_pieces else ()
        source = SliceSource(SHARD, START, START + row_count, pieces, 1, limit is not None)
        # The selections that the receiver cannot distinguish from the true one.
        candidates = [
            list_slice_rows(other)
            for other in ([counts] if has_pieces else selections)
            if (limit or sum(other)) == row_count
            and all(is_lost or a == b for a, b, is_lost in zip(counts, other, lost, strict=True))
        ]
        expected = {
            START + index: row
            for index, row in enumerate(list_slice_rows(counts)[:row_count])
            if not lost[int(row[0])] and all(rows[index] == row for rows in candidates)
        }
        assert locate_rows(source, counts, lost) == expected


def test_pages_with_different_gaps_are_refused():
    def list_shard(lost_row_count, record_gaps):
        record_gaps((Gap(0, 2),))
        record_gaps((Gap(0, 2), Gap(2, 2)))
        return build_pieces([0, 2, 0, 2])

    with pytest.raises(DataUnavailableError, match="further extents"):
        list_intact_runs(SliceSource(SHARD, 0, 8, (), 2), list_shard)
