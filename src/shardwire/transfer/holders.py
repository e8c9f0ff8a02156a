"""Pure functions that choose the holders of stripes, and compute the memory that they reserve."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import chain, islice, zip_longest

from msgspec.structs import replace
from sortedcontainers import SortedList

from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.cluster.members import Member
from shardwire.transfer.assignment import MARGIN_BYTES, list_stripes, map_stripes
from shardwire.transfer.receiver.messages import Part, Stripe

# The count bounds each run's size. The factor covers skew inside the runs at a stripe's ends, and
# the headers, page rounding and manifest entries of the extents that the receiver cuts.
_RESERVATION_FACTOR = 1.035
_MANIFEST_BYTES = 2 * MARGIN_BYTES

Parts = tuple[Part, ...]


def get_reserved_bytes(stripe: Stripe) -> int:
    return int(stripe.stored_bytes * _RESERVATION_FACTOR)


def compute_reservations(parts: Sequence[Part]) -> Counter[int]:
    reservations, standby_bytes = Counter[int](), Counter[int]()
    for part in parts:
        sizes = Counter[int]()
        for stripe in part.stripes:
            sizes.update(dict.fromkeys(stripe.holders, get_reserved_bytes(stripe)))
        if part.is_staged:
            # Only its owner stages a part. The other holders can replace any one owner.
            standby_bytes |= Counter({n: size for n, size in sizes.items() if n != part.node})
            sizes = Counter({n: size for n, size in sizes.items() if n == part.node})
        reservations.update(sizes)
    reservations.update(standby_bytes)
    reservations.update({part.node: part.working_bytes for part in parts if part.working_bytes})
    return Counter({node: size + _MANIFEST_BYTES for node, size in reservations.items()})


def compute_free_bytes(parts: Sequence[Part], capacities: Mapping[int, int]) -> dict[int, int]:
    reservations = compute_reservations(parts)
    return {n: size - max(reservations[n], _MANIFEST_BYTES) for n, size in capacities.items()}


def place_evenly(
    parts: Sequence[Part], members: Sequence[Member], replicas: int, max_width: int = SCATTER_WIDTH
) -> Parts:
    """Scatter each part's copies over up to `max_width` groups of `members`, by position alone."""
    ring, owners, placed = _DomainRing(members), {m.node: m for m in members}, []
    for part in parts:
        width = min(max_width, len(part.stripes))
        groups = ring.choose_groups(owners.get(part.node), width, replicas - 1) if width else []
        stripes = (
            replace(stripe, holders=(part.node, *groups[index % len(groups)]))
            for index, stripe in enumerate(part.stripes)
        )
        placed.append(replace(part, stripes=tuple(stripes)))
    return tuple(placed)


def add_holders(
    parts: Sequence[Part],
    free_bytes: Mapping[int, int],
    members: Mapping[int, Member],
    replicas: int,
    tolerance_bytes: float,
    list_counted: Callable[[Stripe], Sequence[int]] = lambda stripe: stripe.holders,
) -> Parts:
    """Add holders with enough `free_bytes`, until `list_counted` has `replicas` failure domains.

    Among the nodes within `tolerance_bytes` of the most free bytes, a part uses different ones.
    """
    ranking = SortedList((-size, node) for node, size in free_bytes.items())
    part_counts = [Counter(chain.from_iterable(s.holders for s in p.stripes)) for p in parts]
    columns = zip_longest(*([(i, s) for s in part.stripes] for i, part in enumerate(parts)))
    # Large stripes go first, and the parts alternate among stripes of similar size.
    items = sorted(filter(None, chain(*columns)), key=lambda i: -i[1].stored_bytes.bit_length())
    added = {stripe.start: list[int]() for _, stripe in items}
    # Every stripe gets its first holder before any gets its second.
    for copy_count in range(1, replicas + 1):
        for index, stripe in items:
            nodes, size = added[stripe.start], get_reserved_bytes(stripe)
            counted = (*list_counted(stripe), *nodes)
            domains = {members[node].failure_domain for node in counted if node in members}
            if len(domains) >= copy_count:
                continue
            eligible = (
                (key, node)
                for key, node in ranking.irange(maximum=(1 - size, -1))
                if members[node].failure_domain not in domains and node not in stripe.holders
            )
            if candidates := list(islice(eligible, SCATTER_WIDTH)):
                near = [
                    each for each in candidates if each[0] <= candidates[0][0] + tolerance_bytes
                ]
                key, node = min(near, key=lambda each: part_counts[index][each[1]])
                ranking.remove((key, node))
                ranking.add((key + size, node))
                part_counts[index][node] += 1
                nodes.append(node)
    return map_stripes(parts, lambda s: replace(s, holders=(*s.holders, *added[s.start])))


def fit_holders(
    parts: Sequence[Part],
    capacities: Mapping[int, int],
    members: Mapping[int, Member],
    replicas: int,
    may_omit_owner: bool,
) -> Parts | None:
    """Return the most even plan with which all copies fit in `capacities`."""
    owned = tuple(
        replace(part, stripes=tuple(replace(s, holders=(part.node,)) for s in part.stripes))
        for part in parts
    )
    usable = [members[node] for node in capacities]
    domain_count = min(replicas, len({member.failure_domain for member in usable}))

    def generate_plans() -> Iterator[Parts]:
        yield place_evenly(owned, usable, replicas)
        base = _omit_full_owners(owned, capacities) if may_omit_owner else owned
        for tolerance_bytes in (float("inf"), 0):
            free_bytes = compute_free_bytes(base, capacities)
            yield add_holders(base, free_bytes, members, replicas, tolerance_bytes)
        # Equal parts then need equal memory, however unequal their stripes are.
        yield place_evenly(owned, usable, replicas, max_width=1)

    for plan in generate_plans():
        is_complete = all(len(stripe.holders) >= domain_count for stripe in list_stripes(plan))
        reservations = compute_reservations(plan).items()
        if is_complete and all(size <= capacities.get(node, 0) for node, size in reservations):
            return plan
    return None


def _omit_full_owners(parts: Parts, capacities: Mapping[int, int]) -> Parts:
    """A refresh gives the new rows to the owner of the expired ones, which are freed only later."""
    free_bytes = compute_free_bytes(parts, capacities)

    def omit_owner(stripe: Stripe) -> Stripe:
        if stripe.reuse or free_bytes.get(stripe.holders[0], 0) >= 0:
            return stripe
        free_bytes[stripe.holders[0]] += get_reserved_bytes(stripe)
        return replace(stripe, holders=())

    return map_stripes(parts, omit_owner)


class _DomainRing:
    """Nodes in order of failure domain. All owners use the same offsets, which balances them."""

    def __init__(self, members: Sequence[Member]) -> None:
        self._members = sorted(members, key=lambda member: (member.failure_domain, member.node))
        self._indices = {member.node: index for index, member in enumerate(self._members)}
        self._domain_sizes = Counter(member.failure_domain for member in self._members)
        self._domain_stops = {m.failure_domain: index + 1 for index, m in enumerate(self._members)}

    def choose_groups(
        self, owner: Member | None, width: int, group_size: int
    ) -> list[tuple[int, ...]]:
        """Return up to `width` groups, each in distinct failure domains outside the owner's."""
        domain = owner.failure_domain if owner else ""
        domain_size, stop = self._domain_sizes[domain], self._domain_stops.get(domain, 0)
        other_count = len(self._members) - domain_size
        rank = self._indices.get(owner.node, owner.node) - (stop - domain_size) if owner else 0
        width = max(1, min(width, other_count))
        groups = []
        for slot in range(width):
            start, nodes = rank + slot * other_count // width, dict[str, int]()
            # Steps of one domain keep the owner's rank. Uneven domains may need single steps.
            for step in chain(range(0, other_count, max(1, domain_size)), range(other_count)):
                if len(nodes) == group_size:
                    break
                member = self._members[(stop + (start + step) % other_count) % len(self._members)]
                nodes.setdefault(member.failure_domain, member.node)
            groups.append(tuple(nodes.values()))
        return groups
