"""Has the holders of a snapshot's shards count the rows of a slice."""

from collections import Counter
from collections.abc import Callable

from shardwire.context import ControlContext
from shardwire.errors import (
    DataUnavailableError,
    NodeUnreachableError,
)
from shardwire.scan.fetch import get_count_timeout
from shardwire.scan.messages import COUNT_SHARD, CountRequest, Piece, SignedShard, Size
from shardwire.transfer.messages import (
    Snapshot,
)
from shardwire.transfer.tasks import gather_results

# Passing a few pieces through the coordinator saves each receiver of a small pull a call.
_MAX_INLINE_PIECE_COUNT = 32


class SliceCounter:
    """Counts a snapshot's selected rows. After an error, the next call resumes."""

    def __init__(self, context: ControlContext, record_progress: Callable[[float], None]) -> None:
        self._context = context
        self._record_progress = record_progress
        self.pieces: dict[SignedShard, tuple[Piece, ...]] = {}
        self._runs: dict[SignedShard, tuple[Size, ...]] = {}
        self._failure_counts: Counter[int] = Counter()

    @property
    def suspects(self) -> set[int]:
        return set(self._failure_counts)

    async def count_shards(self, snapshot: Snapshot) -> list[tuple[Size, ...]]:
        """Return each shard's runs of selected rows."""
        addresses = {address.node: address for address in snapshot.addresses}

        async def count_on_node(shard: SignedShard, node: int) -> None:
            suspects = (*snapshot.suspects, *self._failure_counts)
            request = CountRequest(
                snapshot.ticket, shard, 0, None, suspects, _MAX_INLINE_PIECE_COUNT
            )
            timeout = get_count_timeout(self._failure_counts[node])
            while shard not in self._runs:
                response = await self._context.rpc.call_data(
                    addresses[node], COUNT_SHARD, request, timeout=timeout
                )
                if response.is_complete:
                    self._runs[shard] = response.runs
                    self.pieces[shard] = response.pieces
                if response.is_complete or response.is_progressing:
                    self._record_progress(0.0)

        async def count_shard(index: int, shard: SignedShard) -> str | None:
            causes = []
            holders = [node for node in shard.shard.manifest_holders if node in addresses]
            holders.sort(key=lambda node: (node in snapshot.suspects, self._failure_counts[node]))
            for node in holders:
                try:
                    await count_on_node(shard, node)
                    return None
                except DataUnavailableError as error:
                    causes.append(str(error))
                    if isinstance(error, NodeUnreachableError):
                        self._failure_counts[node] += 1
            return f"source shard {index} is unavailable: {'; '.join(causes)}"

        faults = await gather_results(
            count_shard(index, shard)
            for index, shard in enumerate(snapshot.shards)
            if shard.shard.row_count and shard not in self._runs
        )
        if fault := next(filter(None, faults), None):
            raise DataUnavailableError(fault)
        return [self._runs.get(shard, ()) for shard in snapshot.shards]
