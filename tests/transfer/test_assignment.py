"""Reservations cover the planned copies, and are no larger than they must be."""

import math
from collections import Counter
from itertools import accumulate

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.cluster.members import Member
from shardwire.model.metadata import NodeAddress
from shardwire.scan.messages import Size
from shardwire.transfer.assignment import SliceSizes, assign_parts, list_stripes
from shardwire.transfer.holders import (
    add_holders,
    compute_free_bytes,
    compute_reservations,
    fit_holders,
    place_evenly,
)
from shardwire.transfer.messages import SliceSpec
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.parts import plan_parts

SLICE_BYTES = 3 * 10**12


def build_plan_inputs(node_count, domain_count):
    members = {
        node: Member(NodeAddress("lab", node, "", 0, 0), str(node % domain_count))
        for node in range(node_count)
    }
    runs = [[Size(10**7, SLICE_BYTES // 4096, SLICE_BYTES // 4096)] * 64] * 64
    return assign_parts(SliceSizes(runs), list(members), members, "bytes"), members


def assert_domains_are_distinct(parts, members, replicas, lost_node=None):
    for stripe in list_stripes(parts):
        domains = [members[node].failure_domain for node in stripe.holders if node != lost_node]
        assert len(domains) == len(set(domains)) == replicas


@pytest.mark.parametrize("max_width", [1, 16])
@pytest.mark.parametrize(
    ("node_count", "domain_count", "replicas"),
    [(24, 24, 2), (24, 24, 3), (24, 2, 2), (24, 3, 3), (23, 23, 2), (2, 2, 2), (5, 5, 1)],
)
def test_equal_parts_reserve_equal_memory(node_count, domain_count, replicas, max_width):
    parts, members = build_plan_inputs(node_count, domain_count)
    parts = place_evenly(parts, list(members.values()), replicas, max_width)

    assert_domains_are_distinct(parts, members, replicas)
    share_bytes, reservations = SLICE_BYTES * replicas / node_count, compute_reservations(parts)
    assert all(1 <= reservations[node] / share_bytes < 1.06 for node in members)


def test_destination_that_ends_90_percent_full_has_room_for_a_lost_receiver():
    parts, members = build_plan_inputs(24, 24)
    parts = place_evenly(parts, list(members.values()), 2)
    capacities = dict.fromkeys(range(1, 24), int(2 * SLICE_BYTES / 24 / 0.9))

    def list_survivors(stripe):
        return [node for node in stripe.holders if node]

    free_bytes = compute_free_bytes(parts, capacities)
    revised = add_holders(parts, free_bytes, members, 2, math.inf, list_survivors)

    assert_domains_are_distinct(revised, members, 2, lost_node=0)
    assert min(compute_free_bytes(revised, capacities).values()) >= 0
    for old, new in zip(list_stripes(parts), list_stripes(revised), strict=True):
        assert new.holders[:2] == old.holders


def test_copies_avoid_full_nodes_and_stay_scattered():
    parts, members = build_plan_inputs(24, 24)
    part_bytes = SLICE_BYTES // 24
    capacities = {node: int(part_bytes * (1.1 if node < 4 else 2.5)) for node in members}

    parts = fit_holders(parts, capacities, members, 2, may_omit_owner=False)

    assert_domains_are_distinct(parts, members, 2)
    assert min(compute_free_bytes(parts, capacities).values()) >= 0
    for part in parts:
        assert max(Counter(stripe.holders[1] for stripe in part.stripes).values()) <= 3


@settings(derandomize=True, deadline=None)
@given(
    runs=st.lists(st.tuples(st.integers(1, 10**6), st.integers(0, 10**8)), min_size=1, max_size=80),
    node_count=st.integers(1, 20),
)
def test_stripes_tile_their_parts_and_cover_the_bound(runs, node_count):
    sizes = SliceSizes([[Size(row_count, size, size) for row_count, size in runs]])
    parts = assign_parts(sizes, range(node_count), range(node_count), "bytes")

    for part in parts:
        row_counts = [stripe.row_count for stripe in part.stripes]
        bounds = [part.start, *(stripe.stop for stripe in part.stripes)]
        assert bounds == list(accumulate(row_counts, initial=part.start))
        assert bounds[-1] == part.stop and all(count > 0 for count in row_counts)
    assert sum(s.stored_bytes for s in list_stripes(parts)) >= sum(size for _, size in runs)


@pytest.mark.parametrize(
    ("logical_bytes", "partition", "expected_count"),
    [(100, "bytes", 2), (20_000, "bytes", 4), (20_000, "rows", 24), (120_000, "bytes", 24)],
)
def test_only_a_small_slice_has_few_holders(logical_bytes, partition, expected_count):
    members, used_nodes = build_plan_inputs(24, 24)[1], set()
    for name in map(str, range(200)):
        spec = SliceSpec(source_cluster="mother", source_array="a", name=name, partition=partition)
        runs = [[Size(100, logical_bytes, 5000)]]
        parts = plan_parts(runs, Reuse(), members, members, spec, 2, min_shard_bytes=5000)
        assert_domains_are_distinct(parts, members, 2)
        assert len(compute_reservations(parts)) == expected_count
        used_nodes |= compute_reservations(parts).keys()
    assert used_nodes == members.keys()
