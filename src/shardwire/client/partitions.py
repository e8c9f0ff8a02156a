"""Divides a version into row ranges that one node stores, so that tasks can run beside them."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import accumulate, groupby, pairwise

from msgspec.structs import replace

from shardwire.arrays import messages
from shardwire.arrays.layout import partition_sizes
from shardwire.client.parallel import map_parallel
from shardwire.client.pinning import pin_named_version
from shardwire.client.session import Session
from shardwire.cluster.members import Member
from shardwire.errors import ArrayNotFoundError, DataUnavailableError
from shardwire.scan.fetch import list_pieces
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count

_LISTING_THREAD_COUNT = 8


@dataclass(frozen=True)
class Partition:
    rows: range
    logical_bytes: int
    # The nodes that store all of `rows`, and their hosts. A read asks the first. If the rows of a
    # partitioned array's partition are scattered, this is the node that has most of them.
    nodes: list[int]
    hosts: list[str]


def list_partitions(
    session: Session, request: messages.OpenReadRequest, target_bytes: int
) -> list[Partition]:
    """Only a second attempt pins its version, because a pin costs two catalog transactions."""
    plan = session.control.call(messages.OPEN_READ, request)
    try:
        return _divide_plan(session, plan, target_bytes)
    except DataUnavailableError:
        # A change or a compaction may have freed the version during the listing.
        with suppress(ArrayNotFoundError):
            probe = replace(request, version_id=plan.version_id)
            # After a compaction, that ID resolves to another record of the same rows.
            if session.control.call(messages.OPEN_READ, probe).version_id == plan.version_id:
                raise
    version, pin = pin_named_version(session, request.array, request.version_id)
    try:
        plan = session.control.call(messages.OPEN_READ, replace(request, version_id=version.id))
        return _divide_plan(session, plan, target_bytes)
    finally:
        pin.release()


def _divide_plan(session: Session, plan: messages.ReadPlan, target_bytes: int) -> list[Partition]:
    members = {member.node: member for member in plan.members}
    addresses = {node: member.address for node, member in members.items()}
    suspects = session.list_suspects(members.values())

    def divide_shards(indices: tuple[int, int]) -> list[Partition]:
        shards, start_row = plan.shards[slice(*indices)], start_rows[indices[0]]
        pieces = [
            piece
            for shard in shards
            for piece in list_pieces(session.data, addresses, plan.ticket, shard, suspects=suspects)
        ]
        if plan.partition_shard_counts:
            return [join_pieces(pieces, start_row, members, shards[0].shard.node)]
        return list(divide_pieces(pieces, start_row, members, target_bytes))

    start_rows = list(accumulate((signed.shard.row_count for signed in plan.shards), initial=0))
    offsets = accumulate(plan.partition_shard_counts or [1] * len(plan.shards), initial=0)
    parts = map_parallel(divide_shards, pairwise(offsets), _LISTING_THREAD_COUNT)
    return [partition for part in parts for partition in part]


def join_pieces(
    pieces: Sequence[Piece], start_row: int, members: Mapping[int, Member], owner: int
) -> Partition:
    """Describe one partition of a partitioned array. An empty one is on its owner."""
    row_counts = Counter({owner: 0})
    for piece in pieces:
        row_counts.update(dict.fromkeys(piece.holders, get_piece_row_count(piece)))
    known = [node for node, _ in row_counts.most_common() if node in members]
    ranked = [node for node in known if members[node].is_alive] or known
    row_count = sum(map(get_piece_row_count, pieces))
    nodes = [node for node in ranked if row_counts[node] == row_count] or ranked[:1]
    return Partition(
        range(start_row, start_row + row_count),
        sum(piece.logical_bytes for piece in pieces),
        nodes,
        list(dict.fromkeys(members[node].address.host for node in nodes)),
    )


def divide_pieces(
    pieces: Sequence[Piece], start_row: int, members: Mapping[int, Member], target_bytes: int
) -> Iterator[Partition]:
    """Cut where the first live holder changes, and between extents unless one is too large."""

    def list_holders(piece: Piece) -> list[int]:
        holders = [node for node in piece.holders if node in members]
        return [node for node in holders if members[node].is_alive] or holders

    for _, group in groupby(pieces, lambda piece: list_holders(piece)[:1]):
        run = list(group)
        sizes = [piece.logical_bytes for piece in run]
        for indices in partition_sizes(
            sizes, min(len(run), max(1, round(sum(sizes) / target_bytes)))
        ):
            if not (part := run[indices]):
                continue
            nodes = [n for n in list_holders(part[0]) if all(n in each.holders for each in part)]
            hosts = list(dict.fromkeys(members[node].address.host for node in nodes))
            row_count, byte_count = sum(map(get_piece_row_count, part)), sum(sizes[indices])
            count = min(row_count, max(1, round(byte_count / target_bytes)))
            for start, stop in pairwise(row_count * index // count for index in range(count + 1)):
                rows = range(start_row + start, start_row + stop)
                yield Partition(rows, byte_count * len(rows) // row_count, nodes, hosts)
            start_row += row_count
