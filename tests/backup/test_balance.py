"""The holders that a restore chooses instead of the saved ones (XO3)."""

from collections import Counter

import pytest

from shardwire.backup.balance import apply_holder_moves, compute_holder_moves, compute_target_bytes
from shardwire.model.metadata import Extent

EXTENT_COUNT = 1200


def choose_all_holders(saved_holders, loads, domains, shard_length=300):
    """Each extent has one byte, and the next entry of `saved_holders` in turn."""
    extents = [
        Extent(str(index), 1, 1, 1, saved_holders[index % len(saved_holders)])
        for index in range(EXTENT_COUNT)
    ]
    saved_bytes = Counter(node for extent in extents for node in extent.holders)
    moves = compute_holder_moves(saved_bytes, dict(enumerate(loads)))
    holders = {}
    for start in range(0, EXTENT_COUNT, shard_length):
        shard = extents[start : start + shard_length]
        holders |= apply_holder_moves(shard, moves, dict(enumerate(domains)))
    return list(holders.values())


@pytest.mark.parametrize("shard_length", [1, 300])
@pytest.mark.parametrize(
    ("saved_holders", "loads", "domains", "expected_bytes"),
    [
        ([(0, 1)], [(0, 2000)] * 3, "abc", [800, 800, 800]),
        ([(0, 1), (0, 1), (0, 2), (1, 2)], [(0, 2000)] * 3, "abc", [800, 800, 800]),
        ([(0, 1)], [(0, 2000), (0, 2000), (0, 1500), (0, 500)], "abcd", [800, 800, 600, 200]),
        ([(0, 1)], [(0, 2000)] * 4, "abab", [600] * 4),
        ([(0,)], [(600, 2000), (0, 2000)], "ab", [300, 900]),
    ],
    ids=["empty_node", "partly_rebalanced", "unequal_budgets", "shared_domains", "other_arrays"],
)
def test_holders_follow_memory_budgets(saved_holders, loads, domains, expected_bytes, shard_length):
    holders = choose_all_holders(saved_holders, loads, domains, shard_length)

    node_bytes = Counter(node for nodes in holders for node in nodes)
    assert [node_bytes[node] for node in range(len(loads))] == pytest.approx(
        expected_bytes, abs=150
    )
    assert {len({domains[node] for node in nodes}) for nodes in holders} == {len(saved_holders[0])}


def test_even_backup_keeps_its_holders():
    loads = [(540, 2000), (500, 2000), (480, 2000)]

    holders = choose_all_holders([(0, 1), (1, 2), (2, 0)], loads, "abc")

    assert holders == [[0, 1], [1, 2], [2, 0]] * (EXTENT_COUNT // 3)


@pytest.mark.parametrize(
    ("saved_bytes", "used_bytes", "budgets", "domains", "replicas", "expected_bytes"),
    [
        ([550, 550, 0], [0] * 3, [1280] * 3, "aab", (1, 2), [550, 550, 0]),
        ([1200, 600, 0], [0] * 3, [1280] * 3, "aab", (1, 2), [770, 770, 260]),
        ([600, 0, 0], [640, 640, 0], [1280] * 3, "aab", (1, 2), [790, 790, 300]),
        ([550, 550, 0], [0] * 3, [1280, 1280, 640], "abc", (1, 3), [550, 550, 0]),
        ([500, 500, 0], [0] * 3, [2560, 640, 640], "abc", (2, 3), [500, 250, 250]),
        ([4000, 0], [0] * 2, [2000, 1000], "ab", (1, 2), [2500, 1500]),
        ([0, 0], [10, 0], [2000, 1000], "ab", (1, 2), [10, 0]),
        ([550, 550, 0], [0] * 3, [1280, 1280, 640], "abc", (1, 2), None),
        ([550, 550, 0], [0] * 3, [1280] * 3, "abc", (1, 3), None),
        ([550, 0, 550], [0] * 3, [1280] * 3, "aab", (2, 3), None),
        ([], [], [], "", (1, 2), None),
    ],
)
def test_targets_leave_memory_for_arrays_with_more_replicas(
    saved_bytes, used_bytes, budgets, domains, replicas, expected_bytes
):
    """ZO1: `replicas` has that of the restored array, and the largest in the cluster."""
    loads = dict(enumerate(zip(used_bytes, budgets, strict=True)))

    target_bytes = compute_target_bytes(
        Counter(dict(enumerate(saved_bytes))), loads, dict(enumerate(domains)), *replicas
    )

    assert (target_bytes and [*target_bytes.values()]) == pytest.approx(expected_bytes, abs=2)
