from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.model.planning import compute_overlaps, compute_partition

seeded = settings(derandomize=True, deadline=None, max_examples=200)
weight_lists = st.lists(st.floats(0, 1e6), min_size=1, max_size=30).filter(any)
run_lists = st.lists(st.tuples(st.integers(1, 10**12), st.integers(0, 200)), max_size=40)


def generate_offsets(row_count):
    boundaries = st.lists(st.integers(0, row_count), max_size=70)
    return boundaries.map(lambda values: [0, *sorted(values), row_count])


def find_owner(offsets, row):
    (owner,) = [i for i, (start, stop) in enumerate(pairwise(offsets)) if start <= row < stop]
    return owner


@seeded
@given(st.integers(0, 150).flatmap(lambda n: st.tuples(generate_offsets(n), generate_offsets(n))))
def test_overlaps_route_each_row_once_within_the_bound(partitions):
    source, destination = partitions
    overlaps = compute_overlaps(source, destination)

    routes = [
        (row, overlap.source_index, overlap.destination_index)
        for overlap in overlaps
        for row in range(overlap.start, overlap.stop)
    ]
    assert routes == [
        (row, find_owner(source, row), find_owner(destination, row)) for row in range(source[-1])
    ]
    assert len(overlaps) <= (len(source) - 1) + (len(destination) - 1) - 1


@seeded
@given(run_lists, weight_lists)
def test_partition_covers_all_rows_in_proportion_to_weights(runs, weights):
    row_counts = [row_count for row_count, _ in runs]
    costs = [row_count * width for row_count, width in runs]
    offsets = compute_partition(row_counts, costs, weights)

    def compute_prefix_cost(row):
        cost = 0
        for row_count, width in runs:
            cost += min(row, row_count) * width
            row -= min(row, row_count)
        return cost

    assert offsets == sorted(offsets)
    assert (offsets[0], offsets[-1]) == (0, sum(row_counts))
    for weight, (start, stop) in zip(weights, pairwise(offsets), strict=True):
        expected = sum(costs) * (weight / sum(weights))
        actual = compute_prefix_cost(stop) - compute_prefix_cost(start)
        assert actual == pytest.approx(expected, abs=200 + sum(costs) * 1e-12)
        assert weight or start == stop


def test_partitions_of_different_lengths_are_rejected():
    with pytest.raises(ValueError, match="5 rows"):
        compute_overlaps([0, 5], [0, 6])
