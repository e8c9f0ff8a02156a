import pytest

from benchmarks.concurrency.checker import check_visible_count
from benchmarks.concurrency.commands import Command, Outcome, select_rows
from benchmarks.concurrency.link_bound import compute_sender_bound
from benchmarks.oracle import WrongResultError


@pytest.mark.parametrize("wrong_count", [0, 1.5, 4])
def test_lost_partial_and_future_writes_are_rejected(wrong_count):
    command = Command(0, "update", "mother", "source", select_rows(0, 1))
    writes = [
        Outcome(command, start_time=0, end_time=1),
        Outcome(command, start_time=0, end_time=1, error="unknown outcome"),
        Outcome(command, start_time=4, end_time=7),
        Outcome(command, start_time=8, end_time=9),
    ]
    for count in (1, 2, 3):
        check_visible_count(count, writes, start_time=5, end_time=6)

    with pytest.raises(WrongResultError):
        check_visible_count(wrong_count, writes, start_time=5, end_time=6)


def test_sender_bound_comes_from_the_most_loaded_holders():
    bytes_by_holders = {frozenset({0, 1}): 100, frozenset({1, 2}): 10, frozenset({2, 3}): 10}

    assert compute_sender_bound(bytes_by_holders) == 50
