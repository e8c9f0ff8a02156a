"""Decides whether a source's pin can serve as the second copy of received rows.

It can only if no single failure takes both. The source names the failure domains on which some of
the pinned rows depend alone, and the destination compares them with those of its receivers. Two
clusters can share machines, so equal names or hosts count as one domain there too.
"""

from collections.abc import Collection, Iterable, Mapping

from shardwire.cluster.domains import map_domains, may_lack_domains
from shardwire.cluster.members import Member
from shardwire.cluster.placement import get_configured_domain
from shardwire.model.metadata import Shard

# Stands for every domain, if some rows may have no reachable copy even now.
ANY_DOMAIN = ""


def is_pin_independent(
    critical_domains: frozenset[str], members: Mapping[int, Member], nodes: Iterable[int]
) -> bool:
    """Return whether the pinned rows outlast the loss of the domain of any of `nodes`."""
    return ANY_DOMAIN not in critical_domains and (
        not critical_domains or critical_domains.isdisjoint(_list_domain_names(members, nodes))
    )


def _list_domain_names(members: Mapping[int, Member], nodes: Iterable[int]) -> frozenset[str]:
    found = [members[node] for node in nodes if node in members]
    return frozenset(name for m in found for name in (get_configured_domain(m), m.address.host))


def list_critical_domains(
    shards: Iterable[Shard], members: Mapping[int, Member], incomplete_nodes: Collection[int]
) -> frozenset[str]:
    """Return the domains whose loss may leave some rows of `shards` without a copy.

    `incomplete_nodes` may lack copies that the shards list.
    """
    domains, critical_nodes = map_domains(members.values()), set[int]()
    live_nodes = {node for node, member in members.items() if member.is_alive}
    intact_nodes = live_nodes.difference(incomplete_nodes)

    def count_copies(shard: Shard, nodes: set[int]) -> int:
        """Return a lower bound for each extent, if its holders are in distinct domains."""
        return shard.copy_count - len({domains.get(n, n) for n in {*shard.extent_holders} - nodes})

    for shard in shards:
        if not shard.row_count:
            continue
        if count_copies(shard, live_nodes) < 1:
            return frozenset([ANY_DOMAIN])
        if count_copies(shard, intact_nodes) < 2 or may_lack_domains(shard, 2, domains):
            critical_nodes.update(shard.extent_holders)
        if len({domains[n] for n in shard.manifest_holders if n in intact_nodes}) < 2:
            critical_nodes.update(shard.manifest_holders)
    return _list_domain_names(members, critical_nodes)
