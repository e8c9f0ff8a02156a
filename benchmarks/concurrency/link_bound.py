"""A lower bound on the time in which the links can carry a set of pulls."""

from collections import Counter
from collections.abc import Mapping, Sequence

import shardwire
from benchmarks.concurrency.commands import Command, Outcome
from benchmarks.concurrency.deployment import Deployment
from benchmarks.shardwire_system import SOURCE_CLUSTER
from benchmarks.slices import format_where
from shardwire.arrays.messages import OPEN_READ, OpenReadRequest
from shardwire.scan.fetch import list_pieces
from shardwire.scan.messages import Piece


def compute_sender_bound(bytes_by_holders: Mapping[frozenset[int], float]) -> float:
    """Return bytes that some sender must send, however the holders divide their extents.

    Any set of nodes must send the extents that only they hold. Removing the node with the fewest
    bytes, one at a time, searches for the set with the most such bytes per node.
    """
    bound, remaining = 0.0, dict(bytes_by_holders)
    while remaining:
        node_bytes: Counter[int] = Counter()
        for holders, byte_count in remaining.items():
            node_bytes.update(dict.fromkeys(holders, byte_count))
        bound = max(bound, sum(remaining.values()) / len(node_bytes))
        node = min(node_bytes, key=node_bytes.__getitem__)
        remaining = {holders: size for holders, size in remaining.items() if node not in holders}
    return bound


def list_selected_pieces(client: shardwire.Client, command: Command) -> list[Piece]:
    # The public API does not expose the holders of extents.
    session = client._session
    request = OpenReadRequest(command.array, None, format_where(command.predicate), None, None)
    plan = session.control.call(OPEN_READ, request)
    addresses = {member.node: member.address for member in plan.members}
    return [
        piece
        for shard in plan.shards
        for piece in list_pieces(session.data, addresses, plan.ticket, shard)
    ]


def compute_link_bound(deployment: Deployment, pulls: Sequence[Outcome], link_mbit: float) -> float:
    """Return seconds. Packet headers, resent bytes and other commands count as no bytes."""
    bytes_by_holders: Counter[frozenset[int]] = Counter()
    receiver_bytes = []
    for pull in pulls:
        wire_bytes = pull.answer.wire_bytes - pull.answer.resent_bytes
        receivers = deployment.platform.list_nodes(pull.command.cluster)
        receiver_bytes.append(wire_bytes / len(receivers))
        pieces = list_selected_pieces(deployment.clients[SOURCE_CLUSTER], pull.command)
        wire_ratio = wire_bytes / sum(piece.stored_bytes for piece in pieces)
        for piece in pieces:
            bytes_by_holders[frozenset(piece.holders)] += wire_ratio * piece.stored_bytes
    return max(compute_sender_bound(bytes_by_holders), *receiver_bytes) * 8 / (link_mbit * 1e6)
