"""Moves the fragments of a few buckets to their node, while that sorts earlier ones.

One request to each node has its fragments of all those buckets, so the workers handle about one
request for each bucket, however many nodes there are. The fragments travel like one stored object:
they are admitted, verified, compressed and paced as a copy is. They arrive in free memory of the
store, or else in private memory, and never take from the reservation.
"""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import asdict

from shardwire.concurrency import fibers
from shardwire.context import WorkerContext
from shardwire.encoding import SIZE, BlockTable
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import InsufficientMemoryError, NodeUnreachableError
from shardwire.rpc.data_client import CallHandle, OpenCall
from shardwire.rpc.data_server import DataCall
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import StreamHeader
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS, Landing, check_deferral, receive_stream
from shardwire.scan.sender import get_sender
from shardwire.scan.stream_scheduler import Step
from shardwire.store.objects import compute_layout
from shardwire.transfer.receiver.ledger import Ledger
from shardwire.transfer.receiver.messages import ShuffleTasks
from shardwire.transfer.receiver.reception import Reception
from shardwire.transfer.receiver.scheduler import RETRY_SECONDS
from shardwire.transfer.receiver.stream_job import OpenRequest, StreamJob
from shardwire.transfer.shuffle.messages import FETCH_FRAGMENTS, FragmentListing, FragmentRequest
from shardwire.transfer.shuffle.staging import Fragments, open_fragments

# It has no reservation, and seals nothing.
_LANDING_INTENT = "fragments"
# The last free bytes of a node are left to writes.
_MAX_FREE_SHARE = 1 / 4
_SORTED_BYTES_PER_CORE_SECOND = 100e6


def prepare_fragments(
    context: WorkerContext, ledger: Ledger, request: FragmentRequest, call: DataCall
) -> Callable[[], FragmentListing]:
    fragments, object_ids = open_fragments(context.store, ledger, request, call.resources)
    buckets, first_ranks, (memory, entries) = fragments
    objects = [(BlockTable(memory, entries.reshape(1, -1, ENTRY_WORDS)), ())]
    _, byte_count = compute_layout(entries[..., SIZE])

    def send_fragments() -> FragmentListing:
        arguments = request.describe_object(), call, objects, object_ids
        header = get_sender(context).send_objects(*arguments) if object_ids else StreamHeader()
        return FragmentListing(
            buckets=buckets, first_ranks=first_ranks, byte_count=byte_count, **asdict(header)
        )

    return send_fragments


class FragmentFetch:
    """The requests for the fragments of some buckets. They stay valid until `resources` closes."""

    def __init__(self) -> None:
        self.resources = ExitStack()
        self.local_ids: list[str] = []
        self.results: list[Future[Fragments | None]] = []
        self.is_aborted = False
        # By node, the largest fraction of its reply that has arrived.
        self.received_shares: dict[int, float] = {}

    @property
    def is_done(self) -> bool:
        return all(map(Future.done, self.results))

    def get_received_share(self) -> float:
        return sum(self.received_shares.values()) / max(1, len(self.results))

    def list_fragments(self, bucket: int) -> list[Fragments]:
        """Raise the error of any request."""
        selected = []
        for buckets, first_ranks, (memory, entries) in filter(
            None, map(Future.result, self.results)
        ):
            if indices := [index for index, each in enumerate(buckets) if each == bucket]:
                ranks, table = (
                    [first_ranks[i] for i in indices],
                    BlockTable(memory, entries[indices]),
                )
                selected.append(Fragments([bucket] * len(indices), ranks, table))
        return selected


def call_when_done(futures: Sequence[Future[Any]], function: Callable[[], object]) -> None:
    """Call `function` once, on the thread that completes the last of `futures`."""
    if not futures:
        function()
        return
    remaining = threading.Semaphore(len(futures) - 1)
    for future in futures:
        future.add_done_callback(lambda _: remaining.acquire(blocking=False) or function())


@dataclass(eq=False)
class _NodeFetch:
    """One node's part of a fetch. After a lost link only this is repeated."""

    fetch: FragmentFetch
    node: int
    request: FragmentRequest
    window_bytes: int | None
    result: Future[Fragments | None] = field(default_factory=Future)
    retry_time: float = 0.0


@dataclass(eq=False, kw_only=True)
class _Stream(OpenRequest):
    part: _NodeFetch
    # The size of the reply before compression, once it is known.
    byte_count: int = 0

    def record_share(self, share: float) -> None:
        shares = self.part.fetch.received_shares
        shares[self.node] = min(max(share, shares.get(self.node, 0.0)), 1.0)

    @property
    def expects_chunks(self) -> bool:
        return True

    def describe_rows(self) -> str:
        return f"the staged rows of bucket {self.part.request.buckets[0]}"


class Exchange(StreamJob[_Stream]):
    def __init__(self, reception: Reception) -> None:
        super().__init__(reception, reception.context.config.cluster)
        # Until the link between the destination's nodes is measured, this one stands in for it.
        self.source_link = self.link
        self.is_compressed = True
        self._context = reception.context
        self._queue: list[_NodeFetch] = []

    def start_fetch(self, tasks: ShuffleTasks, buckets: tuple[int, ...]) -> FragmentFetch:
        fetch, starts, own_node = FragmentFetch(), defaultdict(list), self._context.config.node
        for start, node in tasks.staged_nodes.items():
            starts[node].append(start)
        stream_plan = (self.source_link if self.link.path.rate is None else self.link).plan
        # Sorts delay the readers, which to a sender looks like a busy link.
        rate = max(link.path.rate or 0 for link in (self.source_link, self.link))
        has_idle_cores = rate < self._context.config.core_count * _SORTED_BYTES_PER_CORE_SECOND
        options = stream_plan.build_options(self.is_compressed and has_idle_cores)
        bucket_count = len(tasks.plan.buckets.partitions)
        # Each node begins with another one, which evens out the load.
        for node in sorted(starts, key=lambda node: (node < own_node, node)):
            request = FragmentRequest(
                self._reception.intent_id, tuple(starts[node]), buckets, bucket_count, options
            )
            part = _NodeFetch(fetch, node, request, stream_plan.window_bytes)
            fetch.results.append(part.result)
            with self._stream_scheduler.lock:
                self._queue.append(part)
        self._stream_scheduler.add_job(self)
        return fetch

    def abort_fetch(self, fetch: FragmentFetch) -> None:
        with self._stream_scheduler.lock:
            fetch.is_aborted = True
            for stream in (each for each in self._streams if each.part.fetch is fetch):
                stream.handle.abort()

    def start_step(self, has_free_stream: bool) -> Step | None:
        if not (self._queue or self._streams):
            self._stream_scheduler.remove_job(self)
        if self.link.path.rate is None:
            has_free_stream = self.stream_count < self.source_link.plan.stream_count
        now = time.monotonic()
        part = next((each for each in self._queue if each.retry_time <= now), None)
        if part is None or not has_free_stream:
            return None
        self._queue.remove(part)
        stream = _Stream(node=part.node, handle=CallHandle(part.window_bytes), part=part)
        return self._start_stream(stream, partial(self._run_request, stream))

    def _record_unsealed_bytes(self) -> None:
        for stream in self._streams:
            key = stream.node, stream.part.request.buckets
            self._reception.record_unsealed_bytes(key, stream.unsealed_bytes)
            stream.record_share(stream.byte_count and stream.unsealed_bytes / stream.byte_count)

    def _record_completion(self, stream: _Stream, seconds: float) -> None:
        self._record_response(stream)
        stream.record_share(stream.part.result.exception() is None)

    def _hedge_stream(self, stream: _Stream, now: float) -> None:
        """Only the coordinator can choose another holder, which aborts the fetch."""

    def _defer_stream(self, stream: _Stream, retry_time: float) -> None:
        stream.part.retry_time = retry_time

    def _fail_stream(self, stream: _Stream, error: Exception, now: float) -> bool:
        stream.part.retry_time = now + RETRY_SECONDS
        return False

    def _end_stream(self, stream: _Stream, now: float) -> None:
        if not stream.part.result.done():
            self._queue.insert(0, stream.part)

    def _run_request(self, stream: _Stream) -> None:
        """A deferral or a lost link repeats the request. Other errors fail the buckets' tasks."""
        part = stream.part
        try:
            fragments = None if part.fetch.is_aborted else self._fetch_fragments(stream)
        except (SenderBusyError, NodeUnreachableError):
            raise
        except Exception as error:
            part.result.set_exception(error)
        else:
            part.result.set_result(fragments)

    def _fetch_fragments(self, stream: _Stream) -> Fragments | None:
        context, fetch, request = self._context, stream.part.fetch, stream.part.request
        if stream.node == context.config.node:
            arguments = (context.store, self._reception.ledger, request, fetch.resources)
            fragments, fetch.local_ids = open_fragments(*arguments)
            return fragments
        address, timeout = context.directory.get_address(stream.node), FETCH_TIMEOUT_SECONDS
        with context.rpc.open_call(
            address, FETCH_FRAGMENTS, request, timeout=timeout, handle=stream.handle
        ) as call:
            self._record_header(stream, listing := call.response)
            if not listing.buckets:
                return None
            check_deferral(listing, address)
            stream.byte_count = listing.byte_count
            memory, entries = self._receive_table(stream, call)
        table = BlockTable(memory, entries.reshape(len(listing.buckets), -1, ENTRY_WORDS))
        return Fragments(listing.buckets, listing.first_ranks, table)

    def _receive_table(self, stream: _Stream, call: OpenCall[FragmentListing]) -> BlockTable:
        context, byte_count, landing = self._context, call.response.byte_count, None
        with ExitStack() as resources:
            if byte_count <= _MAX_FREE_SHARE * context.store.get_available_bytes():
                with suppress(InsufficientMemoryError):
                    stored = resources.enter_context(Landing(context.store, _LANDING_INTENT))
                    stored.allocate_region(0, byte_count)
                    landing = stored
            bulk = context.bulk.select_for(byte_count)
            address = context.directory.get_address(stream.node)
            receive = partial(
                receive_stream,
                *(call, address, stream.part.request.describe_object(), stream.handle),
                link=self.link,
                landing=landing,
                bulk=bulk if landing else None,
            )
            [chunk] = fibers.run_blocking(receive) if bulk and not landing else receive()
            stream.part.fetch.resources.push(resources.pop_all())
        context.traffic.record_received(context.config.cluster, chunk.sample.wire_bytes)
        return chunk.table
