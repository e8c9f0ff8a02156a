"""Moves the fragments of a few buckets to their node, while that sorts earlier ones.

One request to each node has its fragments of all those buckets, so the workers handle about one
request for each bucket, however many nodes there are. The fragments travel like one stored object:
they are verified, compressed and paced as a copy is. They arrive in free memory of the store, or
else in private memory, and never take from the reservation.
"""

import math
import threading
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, Future
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import SIZE, BlockTable
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import CorruptDataError, InsufficientMemoryError
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.sockets import get_round_trip_seconds
from shardwire.rpc.streams import Stream
from shardwire.scan.chunk_reader import Recipient, Report, receive_chunks
from shardwire.scan.chunk_writer import send_objects
from shardwire.scan.link import Link
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS, update_link
from shardwire.store.objects import compute_layout
from shardwire.transfer.receiver.ledger import Ledger
from shardwire.transfer.receiver.messages import ShuffleTasks
from shardwire.transfer.shuffle.messages import FETCH_FRAGMENTS, FragmentListing, FragmentRequest
from shardwire.transfer.shuffle.staging import Fragments, open_fragments

# It has no reservation, and seals nothing.
_LANDING_INTENT = "fragments"
# The last free bytes of a node are left to writes.
_MAX_FREE_SHARE = 1 / 4
_SORTED_BYTES_PER_CORE_SECOND = 100e6


def serve_fragments(
    context: WorkerContext, ledger: Ledger, request: FragmentRequest, call: DataCall
) -> FragmentListing:
    fragments, object_ids = open_fragments(context.store, ledger, request, call.resources)
    memory, entries = fragments.table
    objects = [(BlockTable(memory, entries.reshape(1, -1, ENTRY_WORDS)), ())]
    _, byte_count = compute_layout(entries[..., SIZE])

    def send_records(stream: Stream) -> None:
        send = partial(send_objects, stream, request.describe_object(), objects, math.inf)
        bulk = context.bulk.select_for(byte_count)
        result = bulk.run(send, is_link_bound=request.options.is_link_bound) if bulk else send()
        context.traffic.record_sent(context.config.cluster, result.wire_bytes)
        context.store.report_corruption(object_ids if result.suspect_ids else ())

    if object_ids:
        call.send_records = send_records
    return FragmentListing(*fragments[:2], byte_count, context.config.core_count)


class FragmentFetch:
    """The requests for the fragments of some buckets. They stay valid until `resources` closes."""

    def __init__(self) -> None:
        self.resources = ExitStack()
        self.local_ids: list[str] = []
        self.handles = defaultdict[int, CallHandle](CallHandle)
        self.results: list[Future[Fragments | None]] = []
        self.is_aborted = False

    def abort(self) -> None:
        self.is_aborted = True
        for handle in self.handles.values():
            handle.abort()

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


class Exchange:
    def __init__(
        self, context: WorkerContext, ledger: Ledger, intent_id: str, link: Link, executor: Executor
    ) -> None:
        # Until the link between the destination's nodes is measured, this one stands in for it.
        self.source_link = link
        self.is_compressed = True
        self._context = context
        self._ledger = ledger
        self._intent_id = intent_id
        self._link = link
        self._executor = executor

    def start_fetch(self, tasks: ShuffleTasks, buckets: tuple[int, ...]) -> FragmentFetch:
        fetch, starts, own_node = FragmentFetch(), defaultdict(list), self._context.config.node
        for start, node in tasks.staged_nodes.items():
            starts[node].append(start)
        stream_plan = (self.source_link if self._link.path.rate is None else self._link).plan
        # Sorts delay the readers, which to a sender looks like a busy link.
        rate = max(link.path.rate or 0 for link in (self.source_link, self._link))
        has_idle_cores = rate < self._context.config.core_count * _SORTED_BYTES_PER_CORE_SECOND
        options = stream_plan.build_options(self.is_compressed and has_idle_cores)
        bucket_count = len(tasks.plan.buckets.partitions)
        # Each node begins with another one, which evens out the load.
        for node in sorted(starts, key=lambda node: (node < own_node, node)):
            request = FragmentRequest(
                self._intent_id, tuple(starts[node]), buckets, bucket_count, options
            )
            fetch.handles[node].receive_window_bytes = stream_plan.window_bytes
            fetch.results.append(self._executor.submit(self._fetch_fragments, fetch, node, request))
        return fetch

    def _fetch_fragments(
        self, fetch: FragmentFetch, node: int, request: FragmentRequest
    ) -> Fragments | None:
        context, handle = self._context, fetch.handles[node]
        if node == context.config.node:
            arguments = (context.store, self._ledger, request, fetch.resources)
            fragments, fetch.local_ids = open_fragments(*arguments)
            return fragments
        address, timeout = context.directory.get_address(node), FETCH_TIMEOUT_SECONDS
        with context.rpc.open_call(
            address, FETCH_FRAGMENTS, request, timeout=timeout, handle=handle
        ) as call:
            if not (listing := call.response).buckets:
                return None
            with call.open_stream() as stream:
                self._link.record_sender(listing.core_count, get_round_trip_seconds(stream.socket))
                memory, entries = self._receive_table(fetch, node, request, listing, stream)
        table = BlockTable(memory, entries.reshape(len(listing.buckets), -1, ENTRY_WORDS))
        return Fragments(listing.buckets, listing.first_ranks, table)

    def _receive_table(
        self,
        fetch: FragmentFetch,
        node: int,
        request: FragmentRequest,
        listing: FragmentListing,
        stream: Stream,
    ) -> BlockTable:
        context, region = self._context, None
        if listing.byte_count <= _MAX_FREE_SHARE * context.store.get_usage().free_bytes:
            with suppress(InsufficientMemoryError):
                allocation = context.store.allocate(_LANDING_INTENT, [listing.byte_count])
                region = fetch.resources.enter_context(allocation).table
        min_stored_bytes = [0 if region else math.inf]
        recipient = Recipient(Callback(self._record_report), min_stored_bytes, region=region)
        arguments = (stream, request.describe_object(), f"destination node {node}", recipient)
        if region and (bulk := context.bulk.select_for(listing.byte_count)):
            is_link_bound = request.options.is_link_bound
            report = bulk.run(receive_chunks, *arguments, is_link_bound=is_link_bound)
        else:
            report = receive_chunks(*arguments)
        self._record_report(report)
        return report.chunks[0].table

    def _record_report(self, report: Report) -> None:
        if report.demand:
            raise CorruptDataError("the fragments are larger than their listing")
        update_link(self._link, report, self._link.plan.build_options())
        self._context.traffic.record_received(self._context.config.cluster, report.byte_count)
