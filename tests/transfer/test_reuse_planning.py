from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.encoding.bitmaps import build_bitmap
from shardwire.encoding.intervals import compact_selections, digest_intervals, find_ranked_rows
from shardwire.scan.bitmap_cache import join_bitmaps
from shardwire.transfer.reuse.layout import RowCosts, Segment, balance_segments
from shardwire.transfer.reuse.search import route_spans

ROW_COUNT = 1_200_000


def count_moved_rows(before, after):
    return sum(
        max(0, min(old.stop, new.stop) - max(old.start, new.start))
        for old in before
        for new in after
        if old.node != new.node
    )


def balance_and_check(segments, node_count):
    row_count = segments[-1].stop
    weights = dict.fromkeys(range(node_count), 1.0)
    balanced = balance_segments(segments, RowCosts([row_count], [row_count]), weights)
    assert [each.start for each in balanced] + [row_count] == [0] + [each.stop for each in balanced]
    loads = Counter(dict.fromkeys(weights, 0))
    for start, stop, node in balanced:
        loads[node] += stop - start
    assert loads.keys() == weights.keys() and max(loads.values()) <= 1.2 * min(loads.values())
    assert len(balanced) <= 16 * node_count
    return balanced


@pytest.mark.parametrize("node_count", [1, 2, 3, 6, 24])
@pytest.mark.parametrize("expired_count", [0, 6_000, 12_000])
def test_daily_refreshes_move_only_the_new_rows(node_count, expired_count):
    segments = balance_and_check([Segment(0, ROW_COUNT, None)], node_count)
    for day in range(100):
        new_count = 12_000 + 1_000 * (day % 5 - 2)
        kept = [Segment(*(max(0, row - expired_count) for row in s[:2]), s.node) for s in segments]
        kept.append(Segment(kept[-1].stop, kept[-1].stop + new_count, None))

        segments = balance_and_check(kept, node_count)

        assert count_moved_rows(kept, segments) == new_count


def test_unbounded_growth_moves_a_bounded_multiple_of_the_new_rows():
    segments, moved_count = balance_and_check([Segment(0, ROW_COUNT, None)], 4), 0
    for _ in range(600):
        kept = [*segments, Segment(segments[-1].stop, segments[-1].stop * 101 // 100, None)]
        segments = balance_and_check(kept, 4)
        moved_count += count_moved_rows(kept, segments)
    assert moved_count < 2 * (segments[-1].stop - ROW_COUNT)


@settings(deadline=None)
@given(node_count=st.integers(1, 8), data=st.data())
def test_any_layout_becomes_balanced(node_count, data):
    cuts = data.draw(st.lists(st.integers(0, ROW_COUNT), max_size=60))
    nodes = st.none() | st.integers(0, node_count - 1)
    bounds = pairwise([0, *sorted(cuts), ROW_COUNT])
    balanced = balance_and_check([Segment(*each, data.draw(nodes)) for each in bounds], node_count)
    assert balance_and_check(balanced, node_count) == balanced


def test_spans_are_routed_between_their_located_probes():
    probes = [(0, 0), (0, 10), (0, 20), (1, 0), (1, 10), (2, 0), (2, 10)]

    routes = route_spans(probes, [None, 1, 2, None, 3, None, None], source_count=64)

    assert routes == {0: {0: (0, 10), 1: (0, 20), 2: (10, 20)}, 1: {2: (0, 10), 3: (0, 10)}}


def build_selections(mask):
    bitmap = build_bitmap(np.flatnonzero(mask).astype(np.int32), len(mask))
    return join_bitmaps([bitmap], [len(mask)])


@settings(deadline=None)
@given(seed=st.integers(0, 1 << 32), start=st.integers(0, 200), size=st.integers(1, 300))
def test_digest_depends_on_exactly_the_rows_of_its_interval(seed, start, size):
    def digest_interval(mask, first):
        return digest_intervals(build_selections(mask), [(0, first, first + size)])[0]

    rng = np.random.default_rng(seed)
    mask = rng.random(start + size + seed % 70) < 0.7
    rank, count, digest = digest_interval(mask, start)

    assert (rank, count) == (mask[:start].sum(), mask[start:][:size].sum())
    assert digest_interval(mask[start:][:size], 0) == (0, count, digest)
    if count:
        rows = find_ranked_rows(build_selections(mask), np.array([rank]))
        assert rows[0] == np.flatnonzero(mask)[rank]
    mask[start + seed % size] ^= True
    assert digest_interval(mask, start)[2] != digest


@settings(deadline=None)
@given(seed=st.integers(0, 1 << 32))
def test_deleted_rows_do_not_affect_a_digest(seed):
    is_live, is_selected = np.random.default_rng(seed).random((2, 100 + seed % 200)) < 0.7
    actual = compact_selections(build_selections(is_selected & is_live), build_selections(is_live))
    expected, intervals = build_selections(is_selected[is_live]), [(0, 5, int(is_live.sum()))]
    assert digest_intervals(actual, intervals) == digest_intervals(expected, intervals)
