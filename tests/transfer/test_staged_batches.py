"""Which received extents of a stripe are split together, while others are still missing."""

from itertools import accumulate

from hypothesis import given
from hypothesis import strategies as st

from shardwire.model.metadata import Extent
from shardwire.transfer.receiver.ledger import build_gap
from shardwire.transfer.shuffle.staging import group_extents

MAX_ROW_COUNT = 10


def list_batches(row_counts, received_indices, taken_rows=()):
    extents = [
        Extent(str(index), count, 1, 1, (0,)) if index in received_indices else build_gap(count)
        for index, count in enumerate(row_counts)
    ]
    batches = group_extents(100, extents, MAX_ROW_COUNT, taken_rows.__contains__)
    return [range(start, start + sum(e.row_count for e in each)) for start, each in batches]


def test_full_batch_does_not_wait_for_the_rest_of_its_stripe():
    assert list_batches([4, 4, 4, 4, 4], {0, 1, 2}) == [range(100, 108)]
    assert list_batches([4, 12, 4], {1}) == [range(104, 116)]


def test_small_batch_waits_for_a_missing_neighbour():
    assert list_batches([4, 4, 4], {0, 2}) == []
    assert list_batches([4, 4, 4], {0, 1, 2}, taken_rows=range(104, 108)) == [
        range(100, 104),
        range(108, 112),
    ]


@given(row_counts=st.lists(st.integers(1, 14), min_size=1, max_size=20), data=st.data())
def test_every_row_is_split_once_in_any_arrival_order(row_counts, data):
    order, rows = data.draw(st.permutations(range(len(row_counts)))), []
    extent_rows = list(accumulate(row_counts, initial=100))

    for count in range(1, len(order) + 1):
        for batch in list_batches(row_counts, set(order[:count]), set(rows)):
            is_one_extent = extent_rows.index(batch.stop) == extent_rows.index(batch.start) + 1
            assert len(batch) <= MAX_ROW_COUNT or is_one_extent
            rows += batch

    assert sorted(rows) == list(range(100, extent_rows[-1]))
