"""Reservations cover the planned copies, and are no larger than they must be."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.arrays.placement import assign_groups
from shardwire.cluster.members import Member
from shardwire.model import NodeAddress
from shardwire.scan.messages import Size
from shardwire.transfer.assignment import (
    CopyPlan,
    assign_parts,
    compute_placement,
    divide_part,
    find_copy_plan,
)

SLICE_BYTES = 3 * 10**12


def build_plan_inputs(node_count, domain_count):
    members = {
        node: Member(NodeAddress("lab", node, "", 0, 0), str(node % domain_count))
        for node in range(node_count)
    }
    runs = [[Size(10**9, SLICE_BYTES // 64, SLICE_BYTES // 64)]] * 64
    return assign_parts(runs, list(members), members, "bytes", "part"), members


def assert_domains_are_distinct(parts, placement, members, replicas):
    for part in parts:
        for group in placement.target_groups[part.id]:
            assert len({members[node].failure_domain for node in (part.node, *group)}) == replicas


@pytest.mark.parametrize("is_scattered", [True, False])
@pytest.mark.parametrize(
    ("node_count", "domain_count", "replicas"),
    [(24, 24, 2), (24, 24, 3), (24, 2, 2), (24, 3, 3), (23, 23, 2), (2, 2, 2), (5, 5, 1)],
)
def test_equal_parts_reserve_equal_memory(node_count, domain_count, replicas, is_scattered):
    parts, members = build_plan_inputs(node_count, domain_count)
    plan = CopyPlan(tuple(members), is_scattered=is_scattered)
    placement = compute_placement(parts, plan, members, replicas)

    assert_domains_are_distinct(parts, placement, members, replicas)
    share_bytes = SLICE_BYTES * replicas / node_count
    assert all(1 <= placement.get_total_bytes(node) / share_bytes < 1.06 for node in members)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_destination_that_ends_90_percent_full_has_room_for_a_lost_receiver(is_replaced):
    node_count = 4 if is_replaced else 24
    (lost, *parts), members = build_plan_inputs(node_count, node_count)
    budget_bytes = int(2 * SLICE_BYTES / node_count / 0.9)
    capacities = {part.node: budget_bytes for part in parts}
    parts += divide_part(lost, capacities, "successor")
    if is_replaced:
        capacities[lost.node] = budget_bytes

    placement = compute_placement(parts, find_copy_plan(parts, capacities, members, 2), members, 2)
    assert_domains_are_distinct(parts, placement, members, 2)
    assert all(placement.get_total_bytes(node) <= capacities.get(node, 0) for node in members)


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.integers(1, 10**7), min_size=1, max_size=40),
    st.integers(1, 60),
    st.lists(st.integers(1, 16), min_size=1, max_size=16),
)
def test_no_group_exceeds_its_share_by_more_than_one_extent(sizes, repeat_count, weights):
    sizes, loads = sizes * repeat_count, Counter()
    for size, group in zip(sizes, assign_groups(sizes, weights), strict=True):
        loads[group] += size
    for group, weight in enumerate(weights):
        assert loads[group] <= sum(sizes) * weight / sum(weights) + max(sizes)
