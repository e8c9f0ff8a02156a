"""Derives from the receivers' reports which nodes have each stripe, and which must obtain it.

The node that receives a stripe from the source decides its extents, and a digest identifies them.
If two nodes have done so, the published extents prevail, and the other node copies those.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from shardwire.cluster.placement import place_copies
from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.coordinator import reservations
from shardwire.transfer.coordinator.attempt import Attempt, Holdings
from shardwire.transfer.receiver.messages import Stripe, VerifiedStripe


def update_holdings(attempt: Attempt) -> Holdings:
    silent_nodes, lost_nodes = reservations.list_silent_nodes(attempt)
    unreliable_nodes = frozenset(filter(attempt.is_unreliable, attempt.nodes.loss_counts))
    unusable_nodes = {*lost_nodes, *unreliable_nodes, *reservations.list_refusing_nodes(attempt)}
    digests: dict[int, Mapping[int, int]] = {}
    for node, receiver in attempt.delivery.receivers.items():
        digests[node] = {} if node in silent_nodes else receiver.digests
        if receiver.status.is_full:
            unusable_nodes.add(node)
        if digests[node] and list_lost_link_holders(attempt, node, silent_nodes):
            starts = {each.start for each in attempt.plan.node_stripes[node] if not each.reuse}
            digests[node] = {s: digest for s, digest in digests[node].items() if s in starts}
    record, previous = attempt.record, attempt.delivery.holdings
    inputs = (record.revision, attempt.members_revision, unreliable_nodes)
    current = Holdings(inputs, silent_nodes, frozenset(unusable_nodes), digests)
    # Most events change none of these, and there are many more stripes than nodes.
    if current[:4] != previous[:4]:
        attempt.delivery.holdings = _compute_holdings(attempt, current, unreliable_nodes)
    return attempt.delivery.holdings


def list_lost_link_holders(attempt: Attempt, node: int, silent_nodes: frozenset[int]) -> set[int]:
    """Return the other nodes on which `node` depends for reused extents, and that are lost."""
    incarnations = attempt.nodes.incarnations
    return {
        holder
        for holder, incarnation in attempt.get_status(node).link_incarnations.items()
        if holder in silent_nodes or incarnations.get(holder, incarnation) != incarnation
    }


def list_usable_holders(attempt: Attempt, holdings: Holdings, stripe: Stripe) -> list[int]:
    """A node that is full can still keep a stripe that it has."""
    return [
        node
        for node in stripe.holders
        if node not in holdings.unusable_nodes
        or (stripe.start in holdings.digests.get(node, ()) and not attempt.is_unreliable(node))
    ]


def _compute_holdings(attempt: Attempt, base: Holdings, unreliable: frozenset[int]) -> Holdings:
    replicas, verified, missing = attempt.record.replicas, {}, list[Stripe]()
    copies, unplaced, unreplicated = defaultdict(list), set[int](), set()

    def choose_domains(nodes: Iterable[int]) -> list[int]:
        return place_copies(filter(None, map(attempt.members.get, nodes)), replicas)

    for stripe in list_stripes(attempt.record.parts):
        start, usable = stripe.start, list_usable_holders(attempt, base, stripe)
        if stripe.is_staged:
            # It needs one copy, and that only while an output stripe is missing. Those come first.
            if holders := [n for n in stripe.holders if start in base.digests.get(n, ())]:
                verified[start] = VerifiedStripe(stripe, 1, tuple(holders))
            elif missing:
                missing.append(stripe)
                unplaced.update(() if usable else [start])
            continue
        is_placed = len(choose_domains(usable)) == replicas
        if not is_placed:
            unplaced.add(start)
        digests = {n: d for n in stripe.holders if (d := base.digests.get(n, {}).get(start))}
        if (digest := attempt.record.digests.get(start)) not in digests.values():
            # A node that keeps restarting empty counts only if no other can replace it.
            digests = {n: d for n, d in digests.items() if not (is_placed and n in unreliable)}
            digest = max(digests.values(), key=list(digests.values()).count, default=None)
        holders = [node for node in digests if digests[node] == digest]
        if digest is None or not (nodes := choose_domains(holders)):
            missing.append(stripe)
            unreplicated.add(start)
            continue
        verified[start] = VerifiedStripe(stripe, digest, tuple(nodes))
        # The assembly of a stripe with links makes its copies.
        if not stripe.reuse and len(nodes) < replicas:
            unreplicated.add(start)
            for node in choose_domains([*nodes, *usable, *stripe.holders])[len(nodes) :]:
                copies[node].append(verified[start])
    return base._replace(
        verified=verified,
        missing=tuple(missing),
        copies={node: tuple(each) for node, each in copies.items()},
        unplaced_starts=frozenset(unplaced),
        unreplicated_starts=frozenset(unreplicated),
    )
