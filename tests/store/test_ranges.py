from hypothesis import given
from hypothesis import strategies as st

from shardwire.store.ranges import RangeSet, merge_ranges

ranges = st.tuples(st.integers(0, 60), st.integers(0, 60)).map(sorted)


@given(operations=st.lists(st.tuples(st.booleans(), ranges)), query=ranges, size=st.integers(1, 20))
def test_range_set_matches_a_set_of_integers(operations, query, size):
    actual, expected = RangeSet(), set()
    for is_addition, (start, stop) in operations:
        if is_addition:
            actual.add(start, stop)
            expected |= set(range(start, stop))
        else:
            actual.remove(start, stop)
            expected -= set(range(start, stop))

    starts = sorted(value for value in expected if value - 1 not in expected)
    stops = sorted(value + 1 for value in expected if value + 1 not in expected)
    expected_ranges = list(zip(starts, stops, strict=True))
    assert list(actual) == expected_ranges
    assert merge_ranges((value, value + 1) for value in expected) == expected_ranges
    intersection = {value for bounds in actual.intersect(*query) for value in range(*bounds)}
    assert intersection == expected & set(range(*query))
    fits = [(stop - start, start) for start, stop in expected_ranges if stop - start >= size]
    assert actual.find_best_fit(size) == (min(fits)[1] if fits else None)
