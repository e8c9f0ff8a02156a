from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from shardwire import InvalidRequestError
from shardwire.arrays.placement import choose_holders, is_writable, resolve_replicas
from shardwire.cluster.members import Member
from shardwire.cluster.placement import MemoryLoads, place_copies
from shardwire.model.metadata import NodeAddress


def build_member(node, domain=None, is_alive=True, is_draining=False):
    domain = node if domain is None else domain
    return Member(NodeAddress("test", node, "host", 1, 2), str(domain), is_alive, is_draining)


MEMBERS = [build_member(node) for node in range(64)]


def count_second_copies(owners):
    return Counter(choose_holders(MEMBERS, o, i, 64, 2)[1] for o in owners for i in range(64))


@given(
    states=st.lists(st.tuples(st.integers(0, 5), st.booleans(), st.booleans()), min_size=1),
    extent_index=st.integers(0, 10_000),
    replicas=st.integers(1, 4),
    data=st.data(),
)
def test_holders_are_writable_and_span_failure_domains(states, extent_index, replicas, data):
    members = {3 * index: build_member(3 * index, *state) for index, state in enumerate(states)}
    owner = data.draw(st.sampled_from(list(members)))

    holders = choose_holders(list(members.values()), owner, extent_index, 10_001, replicas)

    writable_domains = {m.failure_domain for m in members.values() if is_writable(m)}
    assert len(holders) == min(replicas, len(writable_domains))
    assert len({members[node].failure_domain for node in holders}) == len(holders)
    assert all(is_writable(members[node]) for node in holders)
    assert (holders[:1] == (owner,)) == is_writable(members[owner])


def test_second_copies_are_spread_evenly():
    assert list(count_second_copies([7]).values()) == [4] * 16
    loads = count_second_copies(range(64)).values()
    assert len(loads) == 64
    assert max(loads) <= 1.07 * 64


def test_nearly_all_nodes_hold_rows_of_five_adjacent_owners():
    assert min(len(count_second_copies(range(first, first + 5))) for first in range(60)) >= 62


def test_consecutive_extents_share_a_holder_only_in_large_shards():
    def count_holders(extent_count):
        return len({choose_holders(MEMBERS, 0, index, extent_count, 2) for index in range(16)})

    assert [count_holders(count) for count in (None, 64, 50_000)] == [16, 16, 1]


def test_further_copies_avoid_nodes_with_little_free_memory():
    loads = MemoryLoads()
    for node in range(64):
        loads.set_load(node, 95 if node % 2 else 50, 100)

    holders = [choose_holders(MEMBERS, 7, index, 64, 2, (), loads, 1) for index in range(64)]

    assert {first for first, _ in holders} == {7}
    assert {second % 2 for _, second in holders} == {0}
    assert place_copies(MEMBERS[1::2], 2, loads=loads) == [1, 3]


def test_copies_share_a_failure_domain_only_on_request_and_last():
    members = [build_member(node, node // 2) for node in range(4)]
    assert place_copies(members, 3) == [0, 2]
    assert place_copies(members, 3, may_share_domains=True) == [0, 2, 1]


def test_existing_holders_are_kept():
    assert choose_holders(MEMBERS, 3, 0, None, 2, existing=[9]) == (9, 3)
    assert choose_holders(MEMBERS, 3, 0, None, 2, existing=[9, 10]) == (9, 10)


def test_replicas_are_limited_by_failure_domains():
    one_domain = [build_member(node, "rack") for node in range(3)]
    assert (resolve_replicas(one_domain, None), resolve_replicas(MEMBERS, None)) == (1, 2)
    with pytest.raises(InvalidRequestError, match="replicas=2"):
        resolve_replicas(one_domain, 2)


def test_drain_does_not_lower_the_default_replicas():
    members = [build_member(0), build_member(1, is_draining=True)]
    with pytest.raises(InvalidRequestError, match=r"replicas=2 .* drain of nodes \[1\] leaves 1"):
        resolve_replicas(members, None)
    assert resolve_replicas(members, 1) == 1
    assert resolve_replicas([*members, build_member(2)], None) == 2
