"""Chooses nodes by failure domain and free memory, for the copies of every kind of object."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from shardwire.cluster.members import Member
from shardwire.system.checksum import compute_checksum

DEFAULT_REPLICAS = 2
_SUBDOMAIN_SEPARATOR = "\0"


class MemoryLoads:
    """The known memory use of nodes. A node without an entry counts as having free capacity."""

    def __init__(self, max_excess: float = 1.0) -> None:
        """`max_excess` is how far a preferred node's utilization may exceed the mean."""
        self._max_excess = max_excess
        self._loads: dict[int, tuple[int, int]] = {}
        self._used_bytes = self._capacity_bytes = 0

    def __contains__(self, node: int) -> bool:
        return node in self._loads

    def set_load(self, node: int, used_bytes: int, capacity_bytes: int) -> None:
        previous_used, previous_capacity = self._loads.get(node, (0, 0))
        self._loads[node] = used_bytes, capacity_bytes
        self._used_bytes += used_bytes - previous_used
        self._capacity_bytes += capacity_bytes - previous_capacity

    def add_bytes(self, node: int, byte_count: int) -> None:
        if load := self._loads.get(node):
            self.set_load(node, load[0] + byte_count, load[1])

    def get_utilization(self, node: int, added_bytes: int) -> float:
        load = self._loads.get(node)
        return (load[0] + added_bytes) / load[1] if load else 0.0

    def get_max_utilization(self) -> float:
        """A preferred node also keeps at least half of the mean free memory."""
        mean = self._used_bytes / max(1, self._capacity_bytes)
        return mean + min(self._max_excess, (1 - mean) / 2)


def subdivide_domains(members: Sequence[Member], replicas: int) -> Sequence[Member]:
    """Return the members with the failure domains by which writers and repair place copies.

    While too few domains take copies, the hosts of the largest one stand in for the missing ones.
    The copies still span every live domain. Status and commits use the real domains, so such copies
    count as under-replicated until the missing domains are back, and repair has separated them.
    """
    hosts = defaultdict[str, set[str]](set)
    for member in filter(is_writable, members):
        hosts[member.failure_domain].add(member.address.host)
    if not 0 < len(hosts) < replicas:
        return members
    domain = max(hosts, key=lambda name: len(hosts[name]))
    # With more groups than that, the copies could omit another live domain.
    group_count = replicas - len(hosts) + 1 if len(hosts) > 1 else len(hosts[domain])
    groups = {host: index % group_count for index, host in enumerate(sorted(hosts[domain]))}

    def assign_group(member: Member) -> Member:
        # The copy of a dead host must not take the place of a live one in its group.
        group = groups.get(member.address.host, member.address.host)
        return replace(member, failure_domain=f"{domain}{_SUBDOMAIN_SEPARATOR}{group}")

    return [assign_group(each) if each.failure_domain == domain else each for each in members]


def resolve_write_members(members: Sequence[Member], replicas: int) -> Sequence[Member]:
    """Like `subdivide_domains`, but clear `lacks_catalog` in the domains that `replicas` needs.

    Repair does not use this, because it moves the copies off those nodes.
    """
    members = subdivide_domains(members, replicas)
    domains = {member.failure_domain for member in members if is_writable(member)}
    marked = [m for m in members if m.lacks_catalog and m.is_alive and not m.is_draining]
    spare_domains = sorted({member.failure_domain for member in marked} - domains)
    added_domains = spare_domains[: max(0, replicas - len(domains))]
    return [
        replace(member, lacks_catalog=False) if member.failure_domain in added_domains else member
        for member in members
    ]


def get_configured_domain(member: Member) -> str:
    """Undo `subdivide_domains`."""
    return member.failure_domain.partition(_SUBDOMAIN_SEPARATOR)[0]


def place_copies(
    candidates: Iterable[Member],
    copy_count: int,
    existing: Iterable[Member] = (),
    loads: MemoryLoads | None = None,
    byte_count: int = 0,
    *,
    may_share_domains: bool = False,
) -> list[int]:
    """Return the nodes to add to `existing`, so that there are `copy_count` failure domains.

    `candidates` are in order of preference. Those that `byte_count` would leave much fuller than
    the mean come last, in order of utilization. If the domains run out, the result is short, or
    with `may_share_domains` continues with distinct nodes.
    """
    holders = {member.node: member.failure_domain for member in existing}
    domains, existing_count = set(holders.values()), len(holders)
    skipped = []
    for member in _order_by_load(candidates, loads, byte_count) if loads else candidates:
        if len(holders if may_share_domains else domains) >= copy_count:
            break
        if member.failure_domain in domains:
            skipped.append(member)
        else:
            domains.add(member.failure_domain)
            holders[member.node] = member.failure_domain
    for member in skipped if may_share_domains else ():
        if len(holders) < copy_count:
            holders[member.node] = member.failure_domain
    return list(holders)[existing_count:]


def _order_by_load(
    members: Iterable[Member], loads: MemoryLoads, byte_count: int
) -> Iterator[Member]:
    max_utilization, loaded = loads.get_max_utilization(), list[tuple[float, int, Member]]()
    for member in members:
        if (utilization := loads.get_utilization(member.node, byte_count)) <= max_utilization:
            yield member
        else:
            loaded.append((utilization, len(loaded), member))
    yield from (member for _, _, member in sorted(loaded))


def choose_partition_node(
    partition_index: int, nodes: Collection[int], preferred_nodes: Iterable[int] = ()
) -> int:
    """Return the first of `preferred_nodes` that is in `nodes`, or else one by rendezvous hashing.

    Pulls, repair, drains and restores all call this. It does not depend on the array.
    """
    for node in preferred_nodes:
        if node in nodes:
            return node
    return min(nodes, key=lambda node: compute_checksum(b"%d %d" % (partition_index, node)))


def get_metadata_copy_count(replicas: int) -> int:
    """A manifest or key set outlives any two nodes, and any `replicas` nodes."""
    return max(replicas, DEFAULT_REPLICAS) + 1


def is_writable(member: Member) -> bool:
    return member.is_healthy and not member.is_draining


def lacks_manifest_copies(
    manifest_holders: Collection[int], extent_holders: Iterable[int], replicas: int
) -> bool:
    """A manifest that is on every holder of its extents cannot be lost before they are."""
    return len(manifest_holders) < get_metadata_copy_count(replicas) and any(
        node not in manifest_holders for node in extent_holders
    )
