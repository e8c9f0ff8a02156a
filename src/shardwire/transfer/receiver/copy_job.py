"""Copies complete stripes from other receivers. One job serves all of an attempt's peers."""

import time
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate

from shardwire.errors import CorruptDataError, NodeUnreachableError
from shardwire.rpc.data_client import CallHandle
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunk_reader import Chunk
from shardwire.scan.chunks import MAX_STREAM_CHUNK_COUNT, ObjectRequest
from shardwire.scan.receiving import Landing, fetch_chunks, probe_link
from shardwire.scan.stream_scheduler import FetchJob, Step
from shardwire.transfer.receiver.assembly import fetch_extents
from shardwire.transfer.receiver.ledger import LedgerEntry, build_copy_entry
from shardwire.transfer.receiver.messages import VerifiedStripe
from shardwire.transfer.receiver.reception import Reception
from shardwire.transfer.receiver.scheduler import RETRY_SECONDS

# All receivers copy at once. With more peers than streams, few links idle while others are
# contended. A slow link gets fewer, because each request lengthens its queue.
_PEERS_PER_STREAM, _MAX_PEER_COUNT = 2, 8


@dataclass(eq=False)
class _StripeCopy:
    source: VerifiedStripe
    # The extents to request. None until they are listed.
    entries: deque[LedgerEntry] | None = None
    # The open requests, and their peers.
    handles: dict[CallHandle, int] = field(default_factory=dict)
    is_compressed: bool = True
    # Then each extent is requested alone, because each peer may lack a different one.
    has_failed: bool = False

    def has_step(self) -> bool:
        return bool(not self.handles if self.entries is None else self.entries)


class CopyJob(FetchJob):
    """The stream scheduler's lock guards all mutable state."""

    def __init__(self, reception: Reception) -> None:
        super().__init__(reception.stream_scheduler.get_link(reception.context.config.cluster))
        self.is_running = False
        self._reception = reception
        self._copies: dict[int, _StripeCopy] = {}
        self._request_counts: Counter[int] = Counter()
        self._started_counts: Counter[int] = Counter()
        self._retry_times: dict[int, float] = {}
        self._seen_bytes: dict[CallHandle, int] = {}
        self._sealed_bytes: Counter[CallHandle] = Counter()

    def set_stripes(self, sources: Iterable[VerifiedStripe]) -> None:
        """Copy those of `sources` that the ledger lacks. Seal no more extents of other stripes."""
        ledger, stream_scheduler = self._reception.ledger, self._reception.stream_scheduler
        with ledger.lock, stream_scheduler.lock:
            missing = {
                s.stripe.start: s for s in sources if ledger.get_digest(s.stripe.start) != s.digest
            }
            for start, copy in list(self._copies.items()):
                source = missing.get(start)
                if (
                    source
                    and source.digest == copy.source.digest
                    and (copy.handles or copy.has_step())
                ):
                    copy.source = source
                else:
                    for handle in self._copies.pop(start).handles:
                        handle.abort()
            self._copies = {s: _StripeCopy(each) for s, each in missing.items()} | self._copies
            self.is_running |= bool(missing)
        if missing:
            stream_scheduler.add_job(self)

    def start_step(self, has_free_stream: bool) -> Step | None:
        now, counts = time.monotonic(), self._request_counts
        ready = [copy for copy in self._copies.values() if copy.has_step()]
        if not (ready or self.stream_count):
            self.is_running = False
            self._reception.stream_scheduler.remove_job(self)
            self._reception.report_job_end()
            return None
        plan = self.link.plan
        may_add_peer = self.stream_count < min(
            _PEERS_PER_STREAM * plan.stream_count + 1, _MAX_PEER_COUNT
        )
        own_node = self._reception.context.config.node
        copy, node = min(
            (
                (copy, node)
                for copy in ready
                for node in copy.source.nodes
                if now >= self._retry_times.get(node, now)
                and (has_free_stream or (not counts[node] and may_add_peer))
                and counts[node] < plan.sender_stream_count
            ),
            # Each receiver begins with its successor in the ring.
            key=lambda c: (counts[c[1]], self._started_counts[c[1]], c[1] < own_node, c[1]),
            default=(None, 0),
        )
        if copy is None:
            return None
        handle = CallHandle(plan.window_bytes)
        copy.handles[handle] = node
        self.stream_count += 1
        counts[node] += 1
        self._started_counts[node] += 1
        return partial(self._run_request, copy, node, self._take_entries(copy), handle)

    def _take_entries(self, copy: _StripeCopy) -> dict[int, LedgerEntry]:
        """Return the extents of one request by their index in it, or none to list them."""
        if not copy.entries:
            return {}
        plan, entries = self.link.plan, [copy.entries.popleft()]
        # Requests shrink toward the end, so that all streams finish together.
        share = sum(len(each.entries or ()) for each in self._copies.values()) // plan.stream_count
        count = 1 if copy.has_failed else min(share, MAX_STREAM_CHUNK_COUNT)
        byte_count = entries[0].stored_bytes
        while copy.entries and len(entries) < count and byte_count < plan.request_bytes:
            entries.append(copy.entries.popleft())
            byte_count += entries[-1].stored_bytes
        return dict(enumerate(entries))

    def check_timers(self, is_queued: bool) -> None:
        if is_queued:
            self._reception.record_wait(time.monotonic())
        byte_count = 0
        for copy in self._copies.values():
            for handle, node in copy.handles.items():
                byte_count += handle.received_bytes - self._sealed_bytes[handle]
                if handle.received_bytes > self._seen_bytes.get(handle, 0):
                    self._seen_bytes[handle] = handle.received_bytes
                    self._reception.serving_nodes.add(node)
                    self._reception.stream_scheduler.record_response(self)
        self._reception.record_unsealed_bytes(self, byte_count)

    def _run_request(
        self, copy: _StripeCopy, node: int, entries: dict[int, LedgerEntry], handle: CallHandle
    ) -> None:
        reception, error = self._reception, None
        try:
            if entries:
                self._copy_extents(copy, node, entries, handle)
            else:
                self._list_extents(copy, node)
        except Exception as raised:
            error = raised
        with reception.stream_scheduler.lock:
            del copy.handles[handle]
            self._seen_bytes.pop(handle, None)
            del self._sealed_bytes[handle]
            if copy.entries is not None:
                copy.entries.extend(entries.values())
            self.stream_count -= 1
            self._request_counts[node] -= 1
            if error is None:
                reception.serving_nodes.add(node)
                reception.stream_scheduler.record_response(self)
            if error is None or not self._is_current(copy):
                return
            if isinstance(error, SenderBusyError):
                self._retry_times[node] = time.monotonic() + error.retry_seconds
                return reception.record_wait(time.monotonic())
            self._retry_times[node] = time.monotonic() + RETRY_SECONDS
            # The retry bypasses the wire codecs, so that a defect in them costs only time.
            copy.is_compressed &= not isinstance(error, CorruptDataError)
            copy.has_failed |= not isinstance(error, NodeUnreachableError)
            reception.record_fault(error, f"the copy of slice row {copy.source.stripe.start}: ")

    def _is_current(self, copy: _StripeCopy) -> bool:
        return self._copies.get(copy.source.stripe.start) is copy

    def _list_extents(self, copy: _StripeCopy, node: int) -> None:
        reception, context = self._reception, self._reception.context
        start = copy.source.stripe.start
        extents = fetch_extents(context, reception.intent_id, copy.source, node)
        byte_count = sum(extent.stored_bytes for extent in extents)
        probe_link(context.rpc, context.directory.get_address(node), self.link, byte_count)
        starts = accumulate((extent.row_count for extent in extents), initial=start)
        entries = list(map(build_copy_entry, starts, extents))
        with reception.ledger.lock:
            if self._is_current(copy):
                held_ids = reception.ledger.retain_extents(start, {e.id for e in extents})
                copy.entries = deque(e for e in entries if e.extent_id not in held_ids)

    def _copy_extents(
        self, copy: _StripeCopy, node: int, entries: dict[int, LedgerEntry], handle: CallHandle
    ) -> None:
        """Remove from `entries` those that arrive."""
        reception, context = self._reception, self._reception.context

        def seal_chunks(chunks: list[Chunk]) -> None:
            wire_bytes = sum(chunk.sample.wire_bytes for chunk in chunks)
            context.traffic.record_received(context.config.cluster, wire_bytes)
            with reception.ledger.lock:
                if self._is_current(copy):
                    stored = [(c.allocation, [entries[c.index]]) for c in chunks]
                    reception.ledger.seal_chunks(*zip(*stored, strict=True))
                for chunk in chunks:
                    del entries[chunk.index]
            with reception.stream_scheduler.lock:
                self._sealed_bytes[handle] += wire_bytes
                reception.record_seal()

        sizes = [entry.stored_bytes for entry in entries.values()]
        options = self.link.plan.build_options(copy.is_compressed)
        with Landing(context.store, reception.intent_id, sizes) as landing:
            fetch_chunks(
                context.rpc,
                context.directory.get_address(node),
                ObjectRequest(tuple(entry.extent_id for entry in entries.values()), options),
                handle=handle,
                link=self.link,
                landing=landing,
                consume_chunks=seal_chunks,
                bulk=context.bulk.select_for(sum(sizes)),
            )
