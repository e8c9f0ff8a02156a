"""The virtual clock, the network, the coordinators and their takeovers."""

import heapq
import itertools
import math
from collections import Counter
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from shardwire import errors
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.model import Shard
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.attempt import Attempt
from shardwire.transfer.coordinator.state import apply_event, continue_checkpoint, create_state
from shardwire.transfer.receiver.messages import PartStatus, PollRequest
from tests.transfer.simulation.model import ROW_BYTES, count_runs

CALL_TIMEOUT_SECONDS = 2.0
MAX_LATENCY_SECONDS = 0.01
WATCH_SECONDS = 0.8
COPY_SECONDS = 0.3
_CATALOG_WRITES = (events.SaveRecord, events.SaveCheckpoint, events.DeleteRecord)


@dataclass(eq=False)
class Coordinator:
    node: int
    process: int
    state: Attempt
    timer_time: float = math.inf


class Platform:
    def __init__(self, random, catalog, source, workers, rows_per_second):
        self.random, self.catalog, self.source, self.workers = random, catalog, source, workers
        self.rows_per_second = rows_per_second
        self.count_seconds = random.choice([0.01, 0.3])
        # The first group of a scattered part exceeds its share by this fraction of the part.
        self.copy_skew = random.choice([0.0, 0.0, 0.15])
        self.now = 0.0
        self.trace = None
        # Overlapping faults by (kind, target). A target is a node, "catalog" or "source".
        self.faults = Counter()
        self.coordinator = None
        self.commit_time = math.inf
        self.peak_part_fraction = 0.0
        self.listeners = []
        self._queue, self._order = [], itertools.count()

    def schedule_call(self, delay, function, *arguments):
        heapq.heappush(self._queue, (self.now + delay, next(self._order), function, arguments))

    def run_until(self, end_time, is_done):
        while self._queue and self._queue[0][0] <= end_time and not is_done():
            self.now, _, function, arguments = heapq.heappop(self._queue)
            function(*arguments)
            record = self.catalog.record
            if record is not None and record.is_replicating and not self.source.was_forced:
                assert self.source.has_pin(self.now), "unreplicated rows lost their pin"

    def is_running(self, node):
        return not (self.faults["down", node] or self.faults["paused", node])

    def start_coordinator(self, node):
        catalog = self.catalog
        view = (catalog.members, catalog.revisions[CHANGE_KEY])
        state = create_state(catalog.record, catalog.checkpoint, *view, self.now)
        self.coordinator = Coordinator(node, self.workers[node].process, state)
        self._deliver_event(self.coordinator, events.TimerExpired())

    def watch_coordinator(self):
        record, current = self.catalog.record, self.coordinator
        if record is None or not record.is_active:
            return
        is_current = not current.state.has_ended and self._is_alive(current)
        if not (is_current and self.is_running(current.node)):
            self.take_over()
        self.schedule_call(WATCH_SECONDS, self.watch_coordinator)

    def take_over(self, **status_changes):
        catalog, record = self.catalog, self.catalog.record
        nodes = [node for node in catalog.members if self.is_running(node)]
        if not nodes or self.faults["down", "catalog"] or record is None or not record.is_active:
            return
        node, age = self.random.choice(nodes), self.now - catalog.checkpoint_time
        checkpoint = continue_checkpoint(catalog.checkpoint, age, record.stall_timeout)
        record = record.assign_coordinator(node).update_status(**status_changes)
        catalog.save_record(record, checkpoint, self.now)
        self.start_coordinator(node)

    def has_rows(self, shard):
        """Return whether the owner of a published shard still has the rows that it names."""
        part_id, incarnation, _ = shard.manifest_id.split("/", 2)
        worker = self.workers[shard.node]
        stored_bytes = worker.stored_bytes[self.catalog.record.intent_id, part_id]
        return worker.incarnation == int(incarnation) and stored_bytes == shard.stored_bytes

    def list_missing_shards(self):
        shards = self.catalog.shards or ()
        return [shard for shard in shards if shard.row_count and not self.has_rows(shard)]

    def _is_alive(self, coordinator):
        return self.workers[coordinator.node].process == coordinator.process

    def _deliver_event(self, coordinator, event):
        if not self._is_alive(coordinator) or coordinator.state.has_ended:
            return
        if self.faults["paused", coordinator.node]:
            return self.schedule_call(0.5, self._deliver_event, coordinator, event)
        revision = self.catalog.revisions[CHANGE_KEY]
        is_refreshed = isinstance(getattr(event, "command", None), events.LoadRecord)
        if revision != coordinator.state.members_revision and (
            is_refreshed or self.random.random() < 0.2
        ):
            self._apply_event(coordinator, events.MembersChanged(self.catalog.members, revision))
        self._apply_event(coordinator, event)

    def _apply_event(self, coordinator, event):
        if self.trace is not None:
            self.trace.append((self.now, coordinator.node, event))
        coordinator.state, commands = apply_event(coordinator.state, event, self.now)
        state = coordinator.state
        assert state.has_ended or state.pending or state.wake_time < math.inf, "no timer is set"
        for command in commands:
            if isinstance(command, events.SaveRecord) and command.shards and state.ready_time:
                self._check_confirmation(state, command)
            self._send_command(coordinator, command)
        if state.wake_time < coordinator.timer_time:
            coordinator.timer_time = state.wake_time
            delay = state.wake_time - self.now + 1e-9
            self.schedule_call(delay, self._expire_timer, coordinator, state.wake_time)

    def _check_confirmation(self, state, command):
        for shard in command.shards:
            if shard.row_count and not self.has_rows(shard):
                is_recent = self.workers[shard.node].wipe_time > state.ready_time - 0.1
                is_superseded = state.record.revision != self.catalog.record.revision
                assert is_recent or is_superseded, "a lost part was confirmed"

    def _expire_timer(self, coordinator, wake_time):
        if wake_time == coordinator.timer_time:
            coordinator.timer_time = math.inf
            self._deliver_event(coordinator, events.TimerExpired())

    def _send_command(self, coordinator, command):
        target, reply = _get_target(command), partial(self._send_reply, coordinator, command)
        latency = self.random.random() * MAX_LATENCY_SECONDS
        fate = self.random.random() if self.faults["lossy", None] else 1.0
        is_silent = self.faults["paused", target] or fate < 0.1
        if is_silent or fate < 0.2:
            # The request arrives late or twice, and its reply is lost.
            delay = self.random.choice([latency, self.random.uniform(0, 6), math.inf])
            if delay < math.inf:
                self.schedule_call(delay, self._receive_command, command, target, lambda _: None)
        if is_silent:
            is_write = isinstance(command, _CATALOG_WRITES)
            error_type = errors.OutcomeUnknownError if is_write else errors.NodeUnreachableError
            self.schedule_call(CALL_TIMEOUT_SECONDS, reply, error_type("the call timed out"))
        else:
            self.schedule_call(latency, self._receive_command, command, target, reply)

    def _send_reply(self, coordinator, command, result):
        event_type = events.Failed if isinstance(result, Exception) else events.Succeeded
        latency = self.random.random() * MAX_LATENCY_SECONDS
        self.schedule_call(latency, self._deliver_event, coordinator, event_type(command, result))

    def _receive_command(self, command, target, reply):
        process = self.workers[target].process if isinstance(target, int) else None
        if self.is_running(target) and (seconds := self._get_duration(command)):
            self.schedule_call(seconds, self._finish_command, command, process, seconds, reply)
        else:
            self._finish_command(command, process, 0.0, reply)

    def _get_duration(self, command):
        match command:
            case events.CountSlice() | events.SizeParts():
                return self.count_seconds
            case events.CopyShard():
                return COPY_SECONDS
            case events.PollPart(_, part, request):
                remaining_count = part.stop - part.start - self._count_rows(part, request.fence)
                seconds = getattr(request, "wait_seconds", 0.2)
                is_last = remaining_count < seconds * self.rows_per_second and self._can_send()
                return (
                    seconds / 2 * bool(remaining_count)
                    if is_last or not remaining_count
                    else seconds
                )
        return 0.0

    def _finish_command(self, command, process, seconds, reply):
        target = _get_target(command)
        is_restarted = process is not None and self.workers[target].process != process
        if is_restarted or not self.is_running(target):
            return reply(errors.NodeUnreachableError(f"{target} is unreachable"))
        try:
            result = self._execute_command(command, seconds)
        except errors.ShardwireError as error:
            result = error
        reply(result)

    def _execute_command(self, command, seconds):
        catalog, source = self.catalog, self.source
        if _get_target(command) == "source" and self.faults["unknown", "source"]:
            raise errors.InvalidRequestError("unknown cluster")
        match command:
            case events.PollPart():
                return self._poll_part(command.part, command.request, seconds)
            case events.ReserveMemory():
                missing_count = len(self.list_missing_shards())
                capacity = self.workers[command.node].reserve_memory(command.request)
                assert len(self.list_missing_shards()) == missing_count, "published rows were freed"
                return capacity
            case events.CopyShard():
                return self._copy_shard(command.request)
            case events.LoadRecord():
                return events.StoredTransfer(
                    catalog.record, None if catalog.is_dropped else catalog.shards
                )
            case events.SaveCheckpoint(_, record, checkpoint):
                if is_current := catalog.record and catalog.record.revision == record.revision:
                    catalog.checkpoint, catalog.checkpoint_time = checkpoint, self.now
                return bool(is_current)
            case events.SaveRecord(_, _, record, checkpoint, conditions, shards, schema):
                saved = catalog.save_record(
                    record, checkpoint, self.now, conditions, shards, schema
                )
                if schema is not None:
                    self.commit_time = self.now
                for listener in self.listeners:
                    listener(command.previous, saved)
                return saved
            case events.DeleteRecord(_, record):
                if catalog.record is None or catalog.record.revision != record.revision:
                    raise errors.StaleEpochError("a comparison failed")
                catalog.record, catalog.intent_keys = None, set()
            case events.AuthorizeOwner():
                return catalog.authorize_owner()
            case events.PinSnapshot():
                return source.pin_snapshot(command.request, self.now)
            case events.ReleasePin():
                source.release_pin()
            case events.CountSlice(_, snapshot):
                return events.SliceCount(snapshot.layout, count_runs(snapshot), {}, frozenset())
            case events.SizeParts(_, _, parts):
                return {(p.start, p.stop): (p.stop - p.start) * ROW_BYTES for p in parts}

    def _can_send(self):
        is_reachable = self.is_running("source") and not self.faults["unknown", "source"]
        return is_reachable and self.source.is_granted and self.source.has_pin(self.now)

    def _count_rows(self, part, fence):
        return self.workers[part.node].stored_bytes[fence.intent_id, part.id] // ROW_BYTES

    def _poll_part(self, part, request, seconds):
        worker, fence, fault = self.workers[part.node], request.fence, None
        worker.check_fence(fence)
        expected_count = part.stop - part.start
        if not isinstance(request, PollRequest):
            assert sum(item.stop - item.start for item in request.sources) == expected_count
            worker.assigned_parts.add(part.id)
        elif part.id not in worker.assigned_parts:
            return None
        remaining_count = expected_count - self._count_rows(part, fence)
        added_count = min(remaining_count, math.ceil(2 * seconds * self.rows_per_second))
        if added_count < remaining_count:
            added_count = math.ceil(added_count / 2)
        if remaining_count and not self._can_send():
            fault = "the source sends no rows"
        elif added_count:
            try:
                worker.allocate_bytes(fence.intent_id, part.id, added_count * ROW_BYTES)
                worker.progress_times[part.id] = self.now
            except errors.InsufficientMemoryError as error:
                fault = str(error)
        row_count, shard = self._count_rows(part, fence), None
        self.peak_part_fraction = max(self.peak_part_fraction, row_count / expected_count)
        if row_count == expected_count:
            manifest_id = f"{part.id}/{worker.incarnation}/{worker.process}"
            size, holders = row_count * ROW_BYTES, (part.node,)
            shard = Shard(part.node, row_count, size, size, manifest_id, holders, holders, 1)
        progress_time = worker.progress_times.get(part.id)
        return PartStatus(
            incarnation=str(worker.incarnation),
            row_count=row_count,
            wire_bytes=row_count * ROW_BYTES,
            resent_bytes=0,
            peak_stream_count=1,
            sender_bytes={},
            idle_seconds=progress_time and self.now - progress_time,
            fault=fault,
            shard=shard,
        )

    def _copy_shard(self, request):
        """Each call completes one target group."""
        shard, groups = request.shard, request.target_groups
        if not self.has_rows(shard):
            raise errors.DataUnavailableError("the shard has no reachable copy")
        excess_bytes = int(self.copy_skew * shard.stored_bytes)
        share_bytes = (shard.stored_bytes - excess_bytes) // len(groups)
        for index, group in enumerate(groups):
            assert len({shard.node, *group}) == request.replicas, "copies share a node"
            if not all(map(self.is_running, group)):
                raise errors.OverloadedError("a target is unreachable")
            key = f"{shard.manifest_id.rpartition('/')[0]}/{index}"
            targets = [self.workers[node] for node in group]
            targets = [w for w in targets if (request.intent_id, key) not in w.stored_bytes]
            for worker in targets:
                byte_count = share_bytes + (0 if index else excess_bytes)
                worker.allocate_bytes(request.intent_id, key, byte_count)
            if targets and index < len(groups) - 1:
                return None
        holders = tuple({shard.node, *itertools.chain.from_iterable(groups)})
        manifest_id = f"{shard.manifest_id}/{request.intent_id}"
        return replace(
            shard, manifest_id=manifest_id, extent_holders=holders, copy_count=request.replicas
        )


def _get_target(command):
    if isinstance(command, events.PollPart | events.CopyShard):
        return command.part.node
    if isinstance(command, events.ReserveMemory):
        return command.node
    if isinstance(
        command, events.PinSnapshot | events.ReleasePin | events.CountSlice | events.SizeParts
    ):
        return "source"
    return "catalog"
