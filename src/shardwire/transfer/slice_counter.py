"""Has the holders of a snapshot's shards count the rows of a slice."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, pairwise

from msgspec import msgpack
from msgspec.structs import replace

from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import (
    DataUnavailableError,
    NodeUnreachableError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.model.planning import intersect_range
from shardwire.scan.fetch import get_count_timeout
from shardwire.scan.messages import (
    COUNT_SHARD,
    COUNT_SHARDS,
    MAX_COUNT_BATCH_SIZE,
    MAX_RUN_COUNT,
    MIN_RUN_COUNT,
    CountBatchRequest,
    CountRequest,
    CountResponse,
    Piece,
    SignedShard,
    Size,
)
from shardwire.scan.pieces import sum_sizes
from shardwire.scan.sample_ranks import LargeRows
from shardwire.scan.sampling import SAMPLE_SHARD, SampleRequest, ShardSample
from shardwire.transfer.assignment import GroupedSizes, count_shard_rows
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import Stripe
from shardwire.transfer.relay import get_relay_context
from shardwire.transfer.source_holders import Result, SourceHolders

# Passing a few pieces through the coordinator saves each receiver of a small pull a call.
_MAX_INLINE_PIECE_COUNT = 32
# A part's size is interpolated within its first and last run, so these must be small shares of it.
_RUNS_PER_PART = 128


@dataclass
class _SampleDownload:
    """What has arrived from one holder. Another may divide the same sample into other parts."""

    content: bytearray = field(default_factory=bytearray)
    checksum: int = 0
    peak_byte_count: int = 0


def build_count_requests(snapshot: Snapshot, destination_node_count: int) -> list[CountRequest]:
    """Return the request that starts the count of each shard."""
    owners = {each.shard.node for each in snapshot.shards if each.shard.row_count}
    run_count = _RUNS_PER_PART * (destination_node_count - 1) // max(1, len(snapshot.shards))
    return [
        CountRequest(
            snapshot.ticket,
            shard,
            max_piece_count=_MAX_INLINE_PIECE_COUNT,
            max_run_count=min(max(run_count, MIN_RUN_COUNT), MAX_RUN_COUNT),
            has_idle_holders=2 * len(owners) < len(snapshot.addresses),
        )
        for shard in snapshot.shards
    ]


class SliceCounter:
    """Counts a snapshot's selected rows. After an error, the next call resumes."""

    def __init__(self, context: ControlContext, record_progress: Callable[[float], None]) -> None:
        self._context = context
        self._record_progress = record_progress
        self.pieces: dict[SignedShard, tuple[Piece, ...]] = {}
        self._runs: dict[SignedShard, tuple[Size, ...]] = {}
        self.holders = SourceHolders(get_relay_context(context), partial(record_progress, 0.0))
        # These are by request, without its ticket. Asking again would count as progress.
        self._counts: dict[CountRequest, CountResponse] = {}
        self._samples: dict[SampleRequest, ShardSample] = {}
        self._downloads = defaultdict[tuple[SampleRequest, int], _SampleDownload](_SampleDownload)

    @property
    def suspects(self) -> set[int]:
        return set(self.holders.failure_counts)

    def discard_responses(self) -> None:
        """Free the samples, once no call that needs them will be repeated."""
        for responses in (self._counts, self._samples, self._downloads):
            responses.clear()

    async def count_shards(self, snapshot: Snapshot) -> list[tuple[Size, ...]]:
        """Return each shard's runs of selected rows, up to `snapshot.limit` rows in all."""
        indices, limit = range(len(snapshot.shards)), snapshot.limit
        requests = build_count_requests(snapshot, len(self._context.membership.list_members()))
        # A limit needs the first shards' results as soon as they exist.
        batches = self._start_batches(snapshot, requests) if limit is None else {}
        tasks = [
            asyncio.create_task(self._count_shard(snapshot, i, requests[i], batches.get(i)))
            for i in indices
        ]
        shard_runs: list[tuple[Size, ...]] = [()] * len(tasks)
        try:
            row_count = 0
            for index, task in enumerate(tasks):
                if row_count == limit:
                    break
                runs = await task
                if limit is not None:
                    runs = await self._truncate_runs(snapshot, index, runs, limit - row_count)
                shard_runs[index], row_count = runs, row_count + sum_sizes(runs).row_count
        except DataUnavailableError:
            # The next call needs the other shards' counts.
            await asyncio.wait(tasks)
            raise
        finally:
            started = [*tasks, *set(batches.values())]
            for each in started:
                each.cancel()
            await asyncio.gather(*started, return_exceptions=True)
        return shard_runs

    async def sample_shards(
        self,
        snapshot: Snapshot,
        row_counts: Sequence[int],
        stride: int,
        columns: Sequence[int],
        large_rows: LargeRows | None,
    ) -> list[ShardSample]:
        """`row_counts` has the selected rows of each shard."""
        bounds = zip(snapshot.shards, pairwise(accumulate(row_counts, initial=0)), strict=True)
        options = stride, tuple(columns), large_rows
        return await run_all(
            self._request_sample(snapshot, index, request)
            for index, (shard, (start, stop)) in enumerate(bounds)
            for request in [SampleRequest(snapshot.ticket, shard, start, stop, *options)]
            if row_counts[index]
        )

    async def size_stripes(
        self, snapshot: Snapshot, stripes: Sequence[Stripe], capacities: Mapping[int, int]
    ) -> GroupedSizes:
        """Have the source build each stripe's groups, until they exceed its owner's capacity."""
        offsets = [0, *accumulate(count_shard_rows(await self.count_shards(snapshot)))]
        sizes, free_bytes = {}, Counter(capacities)

        async def size_stripes(node: int) -> None:
            for stripe in (each for each in stripes if each.holders[0] == node):
                capacity, calls = free_bytes[node], []
                for index, start, stop in intersect_range(offsets, stripe.start, stripe.stop):
                    rows = start - offsets[index], stop - offsets[index]
                    request = CountRequest(
                        snapshot.ticket, snapshot.shards[index], *rows, max_grouped_bytes=capacity
                    )
                    calls += [self._request_count(snapshot, index, request)] if capacity > 0 else []
                size = sum(response.grouped_bytes for response in await run_all(calls))
                is_exact = calls and size <= capacity
                sizes[stripe.start, stripe.stop] = size if is_exact else stripe.stored_bytes
                free_bytes[node] -= size

        await run_all(map(size_stripes, {stripe.holders[0] for stripe in stripes}))
        return sizes

    def _start_batches(
        self, snapshot: Snapshot, requests: Sequence[CountRequest]
    ) -> dict[int, asyncio.Task[None]]:
        """Count each node's shards in one call, which saves a TLS handshake for each shard.

        Return the tasks by shard index.
        """
        node_indices, tasks = defaultdict(list), dict[int, asyncio.Task[None]]()
        addresses = {address.node: address for address in snapshot.addresses}
        for index, signed in enumerate(snapshot.shards):
            if signed.shard.row_count and signed not in self._runs:
                node_indices[signed.shard.manifest_holders[0]].append(index)
        for node in addresses.keys() - {*snapshot.suspects, *self.suspects}:
            for start in range(0, len(node_indices[node]) - 1, MAX_COUNT_BATCH_SIZE):
                indices = node_indices[node][start : start + MAX_COUNT_BATCH_SIZE]
                batch = self._count_batch(snapshot, addresses[node], [requests[i] for i in indices])
                tasks |= dict.fromkeys(indices, asyncio.create_task(batch))
        return tasks

    async def _count_batch(
        self, snapshot: Snapshot, address: NodeAddress, requests: Sequence[CountRequest]
    ) -> None:
        """If rows or the node are unavailable, leave the shards to calls that fail over."""
        while requests:
            first = replace(requests[0], suspects=(*snapshot.suspects, *self.suspects))
            message = CountBatchRequest(first, tuple(each.shard for each in requests[1:]))
            try:
                reply = await self._context.rpc.call_data(
                    address, COUNT_SHARDS, message, timeout=get_count_timeout(0)
                )
            except DataUnavailableError as error:
                if isinstance(error, NodeUnreachableError):
                    self.holders.failure_counts[address.node] += 1
                return
            for request, response in zip(requests, reply.responses, strict=True):
                if response.is_complete:
                    self._runs[request.shard] = response.runs
                    self.pieces[request.shard] = response.pieces
            if any(each.is_complete or each.is_progressing for each in reply.responses):
                self._record_progress(0.0)
            requests = [each for each in requests if each.shard not in self._runs]

    async def _count_shard(
        self, snapshot: Snapshot, index: int, request: CountRequest, batch: Awaitable[None] | None
    ) -> tuple[Size, ...]:
        shard = snapshot.shards[index]
        if batch is not None:
            await batch
        if shard.shard.row_count and shard not in self._runs:
            response = await self._request_count(snapshot, index, request)
            self._runs[shard], self.pieces[shard] = response.runs, response.pieces
        return self._runs.get(shard, ())

    async def _truncate_runs(
        self, snapshot: Snapshot, index: int, runs: tuple[Size, ...], stop: int
    ) -> tuple[Size, ...]:
        start = 0
        for position, run in enumerate(runs):
            if start == stop:
                return runs[:position]
            if start + run.row_count > stop:
                # The extents of a run can have rows of very different sizes.
                request = CountRequest(snapshot.ticket, snapshot.shards[index], start, stop)
                pieces = (await self._request_count(snapshot, index, request)).pieces
                logical_bytes = sum(piece.logical_bytes for piece in pieces)
                stored_bytes = sum(piece.stored_bytes for piece in pieces) + pieces[-1].fixed_bytes
                return (*runs[:position], Size(stop - start, logical_bytes, stored_bytes))
            start += run.row_count
        return runs

    async def _request_count(
        self, snapshot: Snapshot, index: int, request: CountRequest
    ) -> CountResponse:
        if (key := replace(request, ticket=b"")) not in self._counts:
            poll_holder = partial(self.holders.poll_holder, snapshot, COUNT_SHARD, request)
            self._counts[key] = await self._try_holders(snapshot, index, poll_holder)
        return self._counts[key]

    async def _request_sample(
        self, snapshot: Snapshot, index: int, request: SampleRequest
    ) -> ShardSample:
        key = replace(request, ticket=b"")

        async def download_sample(address: NodeAddress) -> ShardSample:
            download = self._downloads[key, address.node]
            while True:
                message = replace(request, offset=len(download.content))
                response = await self.holders.poll_holder(snapshot, SAMPLE_SHARD, message, address)
                if download.content and response.checksum != download.checksum:
                    download.content.clear()
                    continue
                download.content += response.page
                download.checksum = response.checksum
                if len(download.content) >= response.byte_count:
                    del self._downloads[key, address.node]
                    return msgpack.decode(download.content, type=ShardSample)
                if len(download.content) > download.peak_byte_count:
                    download.peak_byte_count = len(download.content)
                    self._record_progress(0.0)

        if key not in self._samples:
            self._samples[key] = await self._try_holders(snapshot, index, download_sample)
        return self._samples[key]

    async def _try_holders(
        self,
        snapshot: Snapshot,
        index: int,
        call_holder: Callable[[NodeAddress], Awaitable[Result]],
    ) -> Result:
        shard, subject = snapshot.shards[index], f"source shard {index} is unavailable"
        result = await self.holders.try_holders(snapshot, shard, call_holder, subject)
        self._record_progress(0.0)
        return result
