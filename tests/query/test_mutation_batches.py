"""Concurrent updates and deletes of a small array share scans, and keep their own results."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from shardwire import InvalidRequestError
from shardwire.query import messages

CALL_COUNT = 40
ROW_COUNT = 100


@pytest.fixture
def counters(mother, array_name):
    ids = np.arange(ROW_COUNT).reshape(5, -1)
    mother.write_shards(array_name, [pa.table({"id": each, "n": each * 0}) for each in ids])
    return array_name


def run_concurrently(function):
    with ThreadPoolExecutor(CALL_COUNT) as pool:
        return list(pool.map(function, range(CALL_COUNT)))


def read_column(client, name, column):
    return client.read(name).read_all()[column].to_pylist()


def test_concurrent_updates_share_commits(mother, counters):
    mutation = messages.Mutation(None, (("n", "n + 1"),))

    def run_update(index):
        return mother._session.run_mutation(
            counters,
            messages.UPDATE,
            lambda intent_id: messages.MutateRequest(counters, intent_id, mutation),
        )

    receipts = run_concurrently(run_update) + run_concurrently(run_update)

    assert {receipt.row_count for receipt in receipts} == {ROW_COUNT}
    assert len({receipt.version_id for receipt in receipts}) < len(receipts)
    assert read_column(mother, counters, "n") == [len(receipts)] * ROW_COUNT


def test_overlapping_updates_report_their_own_row_counts(mother, counters):
    mother.delete(counters, where="id % 3 = 0")
    ids = [each for each in range(ROW_COUNT) if each % 3]

    def run_update(index):
        return mother.update(counters, {"n": f"n + {1 << index}"}, where=f"id < {2 * index} -- x")

    row_counts = run_concurrently(run_update)

    assert row_counts == [sum(each < 2 * index for each in ids) for index in range(CALL_COUNT)]
    expected = [sum(1 << i for i in range(CALL_COUNT) if each < 2 * i) for each in ids]
    assert read_column(mother, counters, "n") == expected


def test_overlapping_deletes_count_each_row_once(mother, counters):
    row_counts = run_concurrently(
        lambda index: mother.delete(counters, where=f"id BETWEEN {index} AND {index + 20}")
    )

    assert sum(row_counts) == CALL_COUNT + 20
    assert read_column(mother, counters, "id") == list(range(CALL_COUNT + 20, ROW_COUNT))


def test_filter_sees_the_assignments_of_concurrent_updates(mother, counters):
    row_counts = run_concurrently(
        lambda index: mother.update(counters, {"n": "n + 1"}, where=f"id = {index // 4} AND n = 0")
    )

    assert sum(row_counts) == sum(read_column(mother, counters, "n")) == CALL_COUNT // 4


def test_failing_update_does_not_fail_concurrent_ones(mother, counters):
    def run_update(index):
        expression = "n + 1" if index % 8 else f"id * {2**62}"
        try:
            return mother.update(counters, {"n": expression})
        except InvalidRequestError:
            return None

    row_counts = run_concurrently(run_update)

    assert row_counts == [ROW_COUNT if index % 8 else None for index in range(CALL_COUNT)]
    assert read_column(mother, counters, "n") == [row_counts.count(ROW_COUNT)] * ROW_COUNT
