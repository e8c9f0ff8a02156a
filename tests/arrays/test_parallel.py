import time

import pytest

from shardwire.client.parallel import map_parallel, prefetch_items
from tests.polling import wait_until


@pytest.mark.parametrize(("item_bytes", "max_pending_count"), [(0, 9), (50 << 20, 3), (1e12, 2)])
def test_pending_items_are_bounded_by_count_and_bytes(item_bytes, max_pending_count):
    taken, results = [], []
    items = (taken.append(item) or item for item in range(50))
    for result in map_parallel(
        lambda item: time.sleep(0.002) or item, items, 8, lambda _: item_bytes
    ):
        assert len(taken) - len(results) <= max_pending_count
        results.append(result)
    assert results == list(range(50))


def test_prefetch_starts_at_once_and_raises_errors_in_order():
    taken = []
    results = prefetch_items((taken.append(item) or 6 // item for item in [1, 2, 3, 0]), 2)
    wait_until(lambda: taken == [1, 2])
    assert [next(results) for _ in range(3)] == [6, 3, 2]
    with pytest.raises(ZeroDivisionError):
        next(results)
