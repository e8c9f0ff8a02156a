"""The calling side of a scan: listing a shard's pieces."""

from collections.abc import Callable, Mapping

from shardwire.model.metadata import NodeAddress
from shardwire.rpc.data_client import DataClient
from shardwire.scan.holders import try_holders
from shardwire.scan.messages import (
    COUNT_POLL_SECONDS,
    COUNT_SHARD,
    CountRequest,
    Gap,
    Piece,
    SignedShard,
)


def get_count_timeout(failure_count: int) -> float:
    """Start short to bypass a silent node, then grow so that a busy one can answer."""
    return COUNT_POLL_SECONDS + min(1.0 + failure_count, 10.0)


def list_pieces(
    client: DataClient,
    addresses: Mapping[int, NodeAddress],
    ticket: bytes,
    shard: SignedShard,
    *,
    start: int = 0,
    stop: int | None = None,
    suspects: set[int] | None = None,
    failure_count: int = 0,
    record_progress: Callable[[bool], None] = lambda is_progressing: None,
    lost_row_count: int = 0,
    record_gaps: Callable[[tuple[Gap, ...]], None] = lambda gaps: None,
) -> tuple[Piece, ...]:
    """List the shard's selected rows [start, stop), trying each manifest holder once.

    Nodes in `suspects` are tried last, and nodes that do not answer are added to it.
    `failure_count` is the number of earlier calls that raised DataUnavailableError.
    `lost_row_count` is that of CountRequest, and `record_gaps` gets the gaps of each reply.
    """
    if shard.shard.manifest_id is None:
        return ()
    unreachable = set() if suspects is None else suspects
    timeout = get_count_timeout(failure_count)

    pieces: list[Piece] = []

    def list_on_holder(node: int) -> tuple[Piece, ...]:
        nonlocal start
        while True:
            request = CountRequest(
                ticket, shard, start, stop, tuple(unreachable.copy()), lost_row_count=lost_row_count
            )
            response, _ = client.call(addresses[node], COUNT_SHARD, request, timeout=timeout)
            if response.is_complete:
                record_gaps(response.gaps)
                pieces.extend(response.pieces)
                if response.next_start is None:
                    return tuple(pieces)
                start = response.next_start
            record_progress(response.is_progressing)

    holders = [node for node in shard.shard.manifest_holders if node in addresses]
    subject = f"the shard of node {shard.shard.node} is unavailable"
    return try_holders(holders, unreachable, list_on_holder, subject=subject)
