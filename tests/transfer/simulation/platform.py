"""The virtual clock, the network, the coordinators and their takeovers."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from shardwire import errors
from shardwire.arrays.placement import is_writable
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.attempt import Attempt
from shardwire.transfer.coordinator.state import apply_events, continue_checkpoint, create_state
from shardwire.transfer.receiver.messages import MIN_POLL_SECONDS
from shardwire.transfer.reuse.messages import LinkedRun, Match, Reuse
from shardwire.transfer.shuffle.messages import BucketSizes
from tests.transfer.simulation.model import ROW_BYTES, count_runs
from tests.transfer.simulation.receivers import Receivers

CALL_TIMEOUT_SECONDS = 2.0
MAX_LATENCY_SECONDS = 0.01
WATCH_SECONDS = 0.8
_BASE_EXTENTS_PER_NODE = 4
_CATALOG_WRITES = (events.SaveRecord, events.SaveCheckpoint, events.DeleteRecord)


@dataclass(eq=False)
class Coordinator:
    node: int
    process: int
    state: Attempt
    timer_time: float = math.inf


class BaseExtent(NamedTuple):
    """Slice rows that the replaced array has."""

    start: int
    stop: int
    owner: int
    holders: tuple


class Platform:
    def __init__(self, random, catalog, source, workers, rows_per_second):
        self.random, self.catalog, self.source, self.workers = random, catalog, source, workers
        self.receivers = Receivers(self, rows_per_second)
        self.count_seconds = random.choice([0.01, 0.3])
        self.assembly_seconds = random.choice([0.0, 0.0, 0.3])
        self._replicas = catalog.record.replicas
        self.base = list(self._generate_base()) if catalog.record.status.request.replace else []
        # By base extent, the incarnations of the nodes that have linked it.
        self.links = {}
        self.now = 0.0
        self.trace = None
        # Overlapping faults by (kind, target). A target is a node, "catalog" or "source".
        self.faults = Counter()
        self.coordinator = None
        self.commit_time = self.confirmation_time = math.inf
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
                assert not self.source.critical_domains, "the pin shares a domain with the rows"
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

    def list_missing_shards(self):
        shards = self.catalog.shards or ()
        return [s for s in shards if s.row_count and not self.receivers.count_copies(s)]

    def can_send(self):
        is_reachable = self.is_running("source") and not self.faults["unknown", "source"]
        return is_reachable and self.source.is_granted and self.source.has_pin(self.now)

    def _generate_base(self):
        random, nodes = self.random, range(len(self.workers))
        row_count, count = sum(self.source.shard_row_counts), _BASE_EXTENTS_PER_NODE * len(nodes)
        kept_share, moved_share = random.choice([0.2, 0.8, 1.0]), random.choice([0.0, 0.5])
        bounds = itertools.pairwise(row_count * index // count for index in range(count + 1))
        for index, rows in enumerate(bounds):
            owner = index // _BASE_EXTENTS_PER_NODE
            holders = random.sample(nodes, self._replicas)
            if owner not in holders and random.random() >= moved_share:
                holders[0] = owner
            if rows[0] < rows[1] and random.random() < kept_share:
                yield BaseExtent(*rows, owner, tuple(holders))

    def _link_base(self):
        runs, sizes, members = defaultdict(list), defaultdict(Counter), self.catalog.members
        for extent in self.base:
            start, stop, owner, holders = extent
            holders = [n for n in holders if self.is_running(n) and is_writable(members[n])]
            self.links[extent] = {node: self.workers[node].incarnation for node in holders}
            if holders:
                size = (stop - start) * ROW_BYTES
                missing_bytes = size * (len(holders) < self._replicas)
                runs[owner].append(LinkedRun(*extent[:3], stop - start, size, 0, missing_bytes))
                sizes[owner].update(dict.fromkeys(holders, size))
        return Reuse(tuple(Match(tuple(runs[node]), sizes[node]) for node in runs), True)

    def _is_alive(self, coordinator):
        return self.workers[coordinator.node].process == coordinator.process

    def _deliver_event(self, coordinator, event):
        if not self._is_alive(coordinator) or coordinator.state.has_ended:
            return
        if self.faults["paused", coordinator.node]:
            return self.schedule_call(0.5, self._deliver_event, coordinator, event)
        revision = self.catalog.revisions[CHANGE_KEY]
        is_refreshed = isinstance(getattr(event, "command", None), events.LoadRecord)
        batch = [event]
        if revision != coordinator.state.members_revision and (
            is_refreshed or self.random.random() < 0.2
        ):
            batch.insert(0, events.MembersChanged(self.catalog.members, revision))
        if self.trace is not None:
            self.trace += [(self.now, coordinator.node, each) for each in batch]
        coordinator.state, commands = apply_events(coordinator.state, batch, self.now)
        state = coordinator.state
        assert state.has_ended or state.pending or state.wake_time < math.inf, "no timer is set"
        for command in commands:
            if isinstance(command, events.SaveRecord) and command.shards:
                self._check_confirmation(state, command)
            self._send_command(coordinator, command)
        if state.wake_time < coordinator.timer_time:
            coordinator.timer_time = state.wake_time
            delay = state.wake_time - self.now + 1e-9
            self.schedule_call(delay, self._expire_timer, coordinator, state.wake_time)

    def _check_confirmation(self, state, command):
        ready_time, record = state.publication.ready_time, command.record
        if ready_time is None or state.record.revision != self.catalog.record.revision:
            return
        expected_count = record.replicas if record.status.is_replicated else 1
        self.confirmation_time = ready_time - 0.1
        for shard in filter(lambda shard: shard.row_count, command.shards):
            copy_count = self.receivers.count_copies(shard, self.confirmation_time)
            assert copy_count, "rows without a holder were published"
            assert copy_count >= expected_count, "a lost copy was confirmed"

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
            self.schedule_call(seconds, self._finish_command, command, process, reply)
        else:
            self._finish_command(command, process, reply)

    def _get_duration(self, command):
        if isinstance(command, events.CountSlice | events.SizeStripes):
            return self.count_seconds
        return self.assembly_seconds if isinstance(command, events.AssembleShard) else 0.0

    def _finish_command(self, command, process, reply):
        target = _get_target(command)
        is_restarted = process is not None and self.workers[target].process != process
        if is_restarted or not self.is_running(target):
            return reply(errors.NodeUnreachableError(f"{target} is unreachable"))
        try:
            if isinstance(command, events.PollReceiver):
                seconds = getattr(command.request, "wait_seconds", MIN_POLL_SECONDS)
                return self.receivers.handle_poll(target, command.request, seconds, reply)
            result = self._execute_command(command)
        except errors.ShardwireError as error:
            result = error
        reply(result)

    def _execute_command(self, command):
        catalog, source = self.catalog, self.source
        if _get_target(command) == "source" and self.faults["unknown", "source"]:
            raise errors.InvalidRequestError("unknown cluster")
        match command:
            case events.ReserveMemory(_, node, request):
                assert not (request.is_aborted and catalog.shards), "published rows were freed"
                return self.workers[node].reserve_memory(request)
            case events.AssembleShard(_, node, _, request):
                return self.receivers.assemble_shard(node, request)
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
            case events.MeasureBuckets(_, requests):
                for node, request in requests.items():
                    self.receivers.require_staged(node, request.starts)
                row_counts = source.bucket_row_counts
                first, *others = (count * ROW_BYTES for count in row_counts)
                return [BucketSizes(row_counts, [first * source.first_bucket_factor, *others])]
            case events.CountSlice(_, snapshot, finds_reuse, takes_sample):
                reuse = self._link_base() if finds_reuse else Reuse()
                runs, sample = count_runs(snapshot), source.sample if takes_sample else None
                return events.SliceCount(snapshot.layout, runs, {}, frozenset(), reuse, sample)
            case events.SizeStripes(_, _, stripes):
                return {(s.start, s.stop): s.row_count * ROW_BYTES for s in stripes}


def _get_target(command):
    if isinstance(command, events.PollReceiver | events.AssembleShard | events.ReserveMemory):
        return command.node
    if isinstance(
        command, events.PinSnapshot | events.ReleasePin | events.CountSlice | events.SizeStripes
    ):
        return "source"
    return "catalog"
