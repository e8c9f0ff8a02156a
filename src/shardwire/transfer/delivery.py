"""Drives an attempt's receivers until every part is sealed, replacing those that are lost."""

import asyncio
import time
from collections import Counter
from contextlib import suppress
from itertools import accumulate

from msgspec.structs import replace

from shardwire.arrays.placement import is_writable
from shardwire.errors import DataUnavailableError, InsufficientMemoryError
from shardwire.model import Shard
from shardwire.planning import intersect_range
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import compute_reservations, exclude_members, reassign_part
from shardwire.transfer.attempt import Attempt
from shardwire.transfer.messages import Flow, Snapshot, TransferStatus
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    POLL_PART,
    RECEIVE_PART,
    Part,
    PartStatus,
    PollRequest,
    ReceiveRequest,
    SourceRange,
)
from shardwire.transfer.receivers import get_call_timeout, get_free_bytes, set_reservations
from shardwire.transfer.tasks import gather_results

_RETRY_SECONDS = 0.1
# An owner that sends more than this fraction of a receiver's share needs help from its replicas.
_SENDER_BOUND_SHARE = 0.7
# They can help only if it also sends this multiple of the mean over all source nodes.
_UNEVEN_SHARE_FACTOR = 1.15
_NEARLY_DELIVERED_SECONDS = 0.3
# A poll lasts this fraction of the attempt's age.
_POLL_FRACTION = 0.02
# A restarted receiver keeps its sealed chunks, so waiting for it beats pulling its share again.
_RESTART_WAIT_SECONDS = 10.0
# A receiver may restart empty after it reports, so an older report is confirmed before commit.
_MAX_REPORT_AGE_SECONDS = 0.05


class Delivery:
    def __init__(self, attempt: Attempt) -> None:
        self.nearly_delivered = asyncio.Event()
        self._attempt = attempt
        self._context = attempt.context
        self._statuses: dict[Part, PartStatus] = {}
        self._report_times: dict[Part, float] = {}
        self._part_count = self._reported_row_count = 0
        # The snapshot behind the ReceiveRequest that each part's receiver has.
        self._sent_snapshots: dict[Part, Snapshot] = {}
        # The slice index at which each source shard starts, by Snapshot.layout.
        self._source_offsets: dict[int, list[int]] = {}
        self._unreachable_since: dict[int, float] = {}
        self._lost_wire_bytes = 0
        self._replan_lock = asyncio.Lock()
        self._is_resumed = bool(attempt.record.parts)

    def add_statistics(self, status: TransferStatus, with_flows: bool = False) -> TransferStatus:
        reports = [self._statuses[part] for part in self._list_parts() if part in self._statuses]
        if not reports:
            return status
        flows: Counter[tuple[int, int]] = Counter()
        for part, report in self._statuses.items() if with_flows else ():
            flows.update({(sender, part.node): n for sender, n in report.sender_bytes.items()})
        received_fraction = sum(report.row_count for report in reports) / status.row_count
        wire_bytes = self._lost_wire_bytes + sum(report.wire_bytes for report in reports)
        resent_bytes = self._lost_wire_bytes + sum(report.resent_bytes for report in reports)
        stream_count = sum(report.peak_stream_count for report in reports)
        return replace(
            status,
            progress=max(status.progress, received_fraction),
            wire_bytes=max(status.wire_bytes, wire_bytes),
            resent_bytes=max(status.resent_bytes, resent_bytes),
            peak_stream_count=max(status.peak_stream_count, stream_count),
            flows=tuple(Flow(*nodes, byte_count) for nodes, byte_count in flows.items()),
        )

    def get_poll_seconds(self) -> float:
        seconds = self._attempt.progress.get_elapsed_seconds() * _POLL_FRACTION
        return min(max(seconds, MIN_POLL_SECONDS), MAX_POLL_SECONDS)

    async def deliver_parts(self) -> None:
        for part in self._statuses.keys() - set(self._attempt.record.parts):
            self._discard_report(part)
        self._part_count = len(self._list_parts())
        await gather_results(map(self._deliver_part, self._list_parts()))
        self.nearly_delivered.set()

    async def confirm_shards(self) -> tuple[Shard, ...]:
        """Return the shards once each receiver has recently confirmed its whole part."""
        while True:
            await gather_results(map(self._confirm_part, self._list_parts()))
            if all(map(self._get_shard, self._list_parts())):
                return tuple(
                    self._get_shard(p) or Shard(p.node) for p in self._attempt.record.parts
                )
            await self.deliver_parts()

    def _list_parts(self) -> list[Part]:
        return [part for part in self._attempt.record.parts if part.start < part.stop]

    def _get_shard(self, part: Part) -> Shard | None:
        is_reported = part in self._statuses and part.node not in self._unreachable_since
        return self._statuses[part].shard if is_reported else None

    async def _confirm_part(self, part: Part) -> None:
        if time.monotonic() - self._report_times.get(part, 0) > _MAX_REPORT_AGE_SECONDS:
            await self._poll_part(part)

    async def _deliver_part(self, part: Part) -> None:
        restart_wait = min(_RESTART_WAIT_SECONDS, self._attempt.record.stall_timeout / 3)
        while True:
            await self._poll_part(part)
            if self._get_shard(part) is not None:
                return
            failure_time = self._unreachable_since.get(part.node)
            if failure_time is None:
                continue
            is_lost = time.monotonic() - failure_time > restart_wait
            if is_lost and (successors := await self._replace_receiver(part)):
                await gather_results(map(self._deliver_part, successors))
                return
            await asyncio.sleep(_RETRY_SECONDS * (10 if is_lost else 1))

    async def _poll_part(self, part: Part) -> None:
        snapshot = await self._attempt.get_snapshot()
        offsets = await self._get_source_offsets(snapshot)
        start_time = time.monotonic()
        try:
            status = await self._request_status(part, snapshot, offsets)
        except DataUnavailableError as error:
            self._unreachable_since.setdefault(part.node, start_time)
            self._attempt.progress.fault = f"destination node {part.node} is unreachable: {error}"
            return
        is_unobserved = self._is_resumed and part not in self._statuses
        self._record_report(part, status)
        if self._unreachable_since.pop(part.node, None) is not None or is_unobserved:
            # Reservations do not survive a restart. Without one, chunks use the free budget.
            record = self._attempt.record
            byte_count = self._compute_reservations(record.parts)[part.node]
            with suppress(InsufficientMemoryError):
                await set_reservations(self._context, record.fence, {part.node: byte_count})

    async def _request_status(
        self, part: Part, snapshot: Snapshot, offsets: list[int]
    ) -> PartStatus:
        """Send the part's description only if the receiver lacks the current one."""
        rpc, address = self._context.rpc, self._context.membership.get_address(part.node)
        timeout = get_call_timeout(self._context)
        status = None
        if self._sent_snapshots.pop(part, None) is snapshot:
            poll = PollRequest(self._attempt.record.fence, part.id, self.get_poll_seconds())
            timeout += poll.wait_seconds - MIN_POLL_SECONDS
            status = (await rpc.call_data(address, POLL_PART, poll, timeout=timeout)).status
        if status is None:
            request = self._build_request(part, snapshot, offsets)
            status = await rpc.call_data(address, RECEIVE_PART, request, timeout=timeout)
        self._sent_snapshots[part] = snapshot
        return status

    def _record_report(self, part: Part, status: PartStatus) -> None:
        progress = self._attempt.progress
        previous = self._statuses.get(part)
        added_row_count = status.row_count - (previous.row_count if previous else 0)
        self._statuses[part], self._report_times[part] = status, time.monotonic()
        self._reported_row_count += added_row_count
        if previous is not None and previous.incarnation != status.incarnation:
            self._lost_wire_bytes += previous.wire_bytes
        # A restarted job reports no idle_seconds. The rows in a first report may be old.
        is_untimed = status.idle_seconds is None and previous is not None and added_row_count > 0
        progress.record_progress(0.0 if is_untimed else status.idle_seconds)
        if added_row_count <= 0 and status.fault and not status.shard:
            progress.fault = f"destination node {part.node}: {status.fault}"
        if not self.nearly_delivered.is_set() and self._is_nearly_delivered(status):
            self.nearly_delivered.set()

    def _is_nearly_delivered(self, latest: PartStatus) -> bool:
        if latest.shard is None and len(self._statuses) < self._part_count:
            return False
        # In a short transfer most parts have not reported yet, but are just as far.
        row_count = self._reported_row_count * max(1, self._part_count / len(self._statuses))
        remaining_row_count = self._attempt.record.status.row_count - row_count
        seconds = self._attempt.progress.get_elapsed_seconds()
        return seconds * remaining_row_count < _NEARLY_DELIVERED_SECONDS * row_count

    def _discard_report(self, part: Part) -> None:
        if report := self._statuses.pop(part, None):
            self._lost_wire_bytes += report.wire_bytes
            self._reported_row_count -= report.row_count

    async def _get_source_offsets(self, snapshot: Snapshot) -> list[int]:
        if snapshot.layout not in self._source_offsets:
            row_counts = self._attempt.record.source_row_counts
            if snapshot.layout != self._attempt.record.source_layout:
                # The rows and their slice indices are the same, so the parts stay valid.
                async with self._replan_lock:
                    shard_runs = await self._attempt.counter.count_shards(snapshot)
                row_counts = tuple(sum_sizes(runs).row_count for runs in shard_runs)
            self._source_offsets[snapshot.layout] = [0, *accumulate(row_counts)]
        return self._source_offsets[snapshot.layout]

    def _build_request(self, part: Part, snapshot: Snapshot, offsets: list[int]) -> ReceiveRequest:
        record = self._attempt.record
        overlaps = intersect_range(offsets, part.start, part.stop)
        largest_share = max(offsets[index + 1] - offsets[index] for index, _, _ in overlaps)
        max_owner_share = max(
            _SENDER_BOUND_SHARE * (part.stop - part.start),
            _UNEVEN_SHARE_FACTOR * offsets[-1] / max(1, len(snapshot.addresses)),
        )
        sources = tuple(
            SourceRange(
                snapshot.shards[index],
                start - offsets[index],
                stop - offsets[index],
                self._attempt.counter.pieces.get(snapshot.shards[index], ()),
            )
            for index, start, stop in overlaps
        )
        shards = [source.shard.shard for source in sources]
        nodes = {node for s in shards for node in (*s.manifest_holders, *s.extent_holders)}
        return ReceiveRequest(
            fence=record.fence,
            transfer_id=record.status.id,
            source_cluster=self._attempt.spec.source_cluster,
            part=part,
            ticket=snapshot.ticket,
            sources=sources,
            is_sender_bound=largest_share > max_owner_share,
            addresses=tuple(address for address in snapshot.addresses if address.node in nodes),
            suspects=tuple(nodes & {*snapshot.suspects, *self._attempt.counter.suspects}),
            chunks=tuple(self._attempt.relayed_chunks.pop(part, ())),
        )

    def _compute_reservations(self, parts: tuple[Part, ...]) -> Counter[int]:
        members = exclude_members(self._context.membership.list_members(), self._unreachable_since)
        return compute_reservations(parts, members, self._attempt.record.replicas)

    async def _replace_receiver(self, lost: Part) -> list[Part]:
        """Move the part to the survivors and return its successors, or [] if it does not fit."""
        attempt, context = self._attempt, self._context
        async with self._replan_lock:
            members = exclude_members(context.membership.list_members(), self._unreachable_since)
            free_bytes = await get_free_bytes(context, [m.node for m in members if is_writable(m)])
            old_parts, fence = attempt.record.parts, attempt.record.fence

            async def reserve_parts(parts: tuple[Part, ...]) -> None:
                reservations = self._compute_reservations(parts)
                await set_reservations(context, fence, {n: reservations[n] for n in free_bytes})

            if not free_bytes:
                return []
            parts = reassign_part(old_parts, lost, free_bytes)
            try:
                await reserve_parts(parts)
            except InsufficientMemoryError as error:
                attempt.progress.fault = f"destination node {lost.node} is lost, and {error}"
                with suppress(InsufficientMemoryError):
                    await reserve_parts(old_parts)
                return []
            await attempt.save_record(replace(attempt.record, parts=parts))
            self._discard_report(lost)
            return [part for part in parts if part not in old_parts]
