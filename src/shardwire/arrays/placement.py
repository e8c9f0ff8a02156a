"""The order in which a write prefers nodes for the copies of an extent."""

from collections.abc import Iterator, Sequence
from itertools import chain, count, islice
from math import gcd

from shardwire.cluster.members import Member
from shardwire.cluster.placement import DEFAULT_REPLICAS, MemoryLoads, place_copies
from shardwire.cluster.placement import is_writable as is_writable
from shardwire.errors import InvalidRequestError

SCATTER_WIDTH = 16
# Runs let a selective scan coalesce consecutive extents from one holder. A shard is cut into at
# least this many runs, so that a small row range still reaches every node of the scatter set.
_MIN_RUN_COUNT = 128
_MAX_RUN_LENGTH = 16
_GOLDEN_SECTION = (3 - 5**0.5) / 2


def resolve_replicas(members: Sequence[Member], replicas: int | None) -> int:
    """Validate `replicas`, or choose the default: two, or one in a single failure domain."""
    # An array keeps its `replicas`, so a drain, which can be cancelled, must not lower the default.
    domain_count = max(1, len({member.failure_domain for member in members}))
    if replicas is None:
        replicas = min(DEFAULT_REPLICAS, domain_count)
    if not 1 <= replicas <= domain_count:
        raise InvalidRequestError(
            f"replicas={replicas} must be between 1 and the cluster's "
            f"failure domain count, {domain_count}"
        )
    draining_nodes = [member.node for member in members if member.is_draining]
    usable_count = len({member.failure_domain for member in members if not member.is_draining})
    if draining_nodes and usable_count < replicas:
        raise InvalidRequestError(
            f"replicas={replicas} needs as many failure domains, but the drain of nodes "
            f"{draining_nodes} leaves {usable_count}: cancel the drain, remove those nodes, "
            "or pass a lower replicas"
        )
    return replicas


def choose_holders(
    members: Sequence[Member],
    owner: int,
    extent_index: int,
    extent_count: int | None,
    replicas: int,
    existing: Sequence[int] = (),
    loads: MemoryLoads | None = None,
    byte_count: int = 0,
) -> tuple[int, ...]:
    """Return `existing` plus writable nodes, until they span `replicas` failure domains.

    The owner is preferred, then its scatter set. `members` is sorted by node ID. The result is
    shorter than `replicas` if too few failure domains are writable.
    """
    members_by_node = {member.address.node: member for member in members}
    holders = [members_by_node[node] for node in existing if node in members_by_node]
    owner_member = members_by_node.get(owner)
    owner_domain = owner_member.failure_domain if owner_member else None

    outside_domain = (m for m in _iterate_ring(members, owner) if m.failure_domain != owner_domain)
    scatter_set = list(islice(outside_domain, SCATTER_WIDTH))
    offset = extent_index // _get_run_length(extent_count or 0) % max(1, len(scatter_set))
    candidates = chain(scatter_set[offset:], scatter_set[:offset], _iterate_ring(members, owner))
    added = []
    if (
        owner_member
        and is_writable(owner_member)
        and place_copies([owner_member], replicas, holders)
    ):
        added, holders = [owner], [*holders, owner_member]
    return (*existing, *added, *place_copies(candidates, replicas, holders, loads, byte_count))


def _get_run_length(extent_count: int) -> int:
    return min(_MAX_RUN_LENGTH, max(1, extent_count // _MIN_RUN_COUNT))


def get_scatter_offset(intent_id: str) -> int:
    """Return a pseudo-random first extent index, so that small writes use different holders."""
    return int(intent_id[:2], 16)


def _iterate_ring(members: Sequence[Member], owner: int) -> Iterator[Member]:
    """Yield the writable members in ring order, from the start of the owner's scatter set.

    A golden-section stride spaces the sets of any number of adjacent owners almost evenly around
    the ring. It is coprime with the ring size, so every node starts exactly one set.
    """
    size = len(members)
    stride = next(step for step in count(round(size * _GOLDEN_SECTION)) if gcd(step, size) == 1)
    start = owner * stride + 1
    return filter(is_writable, (members[(start + index) % size] for index in range(size)))
