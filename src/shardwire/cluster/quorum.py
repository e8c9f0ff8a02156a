"""Which nodes to ask, and how many answers suffice, when the catalog cannot decide."""

import random
from collections.abc import Container, Sequence

from shardwire.cluster.members import Member


def sample_members(members: Sequence[Member], count: int) -> list[Member]:
    """Return up to `count` random members, preferring live ones and distinct failure domains."""
    shuffled = sorted(random.sample(members, len(members)), key=lambda member: member.is_alive)
    by_domain = {member.failure_domain: member for member in shuffled}
    shuffled.sort(key=lambda item: (not item.is_alive, by_domain[item.failure_domain] is not item))
    return shuffled[:count]


def has_quorum(asked: Sequence[Member], answered_nodes: Container[int], own_domain: str) -> bool:
    """Return whether this node and `answered_nodes` can speak for the live members.

    They can if they are a majority. They must also serve after the loss of one node, or of one
    other failure domain.
    """
    live_members = [member for member in asked if member.is_alive]
    silent = [member.failure_domain for member in live_members if member.node not in answered_nodes]
    is_one_domain = len(set(silent)) == 1 and own_domain not in silent
    return 2 * len(silent) <= len(live_members) or len(silent) == 1 or is_one_domain
