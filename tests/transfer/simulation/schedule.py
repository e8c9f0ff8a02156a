"""Draws a transfer and its faults from a seed, runs it, and checks that it ends correctly."""

import math
from random import Random

from msgspec.structs import replace

from shardwire.scan.messages import Size
from shardwire.transfer.holders import compute_reservations
from shardwire.transfer.messages import FINAL_STATES, SliceSpec, TransferStatus
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.reuse.layout import TOLERANCE
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.parts import plan_parts
from shardwire.transfer.shuffle.messages import Partitioning
from shardwire.transfer.shuffle.planning import create_planner
from tests.transfer.simulation import faults
from tests.transfer.simulation.model import ROW_BYTES, Catalog, Source, draw_buckets
from tests.transfer.simulation.platform import CALL_TIMEOUT_SECONDS, WATCH_SECONDS, Platform
from tests.transfer.simulation.receivers import Worker

# Longer than any chain of repeated pulls and stall timeouts that the drawn faults can cause.
_OUTCOME_SECONDS = 90.0
_RECOVERY_SECONDS = 15.0


class Schedule:
    def __init__(self, seed, is_refresh=False, shares_domains=False, is_shuffle=False):
        self.random = random = Random(seed)
        node_count = random.randint(2, 5)
        replicas = min(node_count, random.choice([1, 2, 2, 2, 3]))
        weights = (1.0, *(random.choice([0.0, 1.0, 3.0]) for _ in range(node_count - 1)))
        partition = random.choice(["bytes", "bytes", "rows", weights])
        spec = SliceSpec(
            source_cluster="mother",
            source_array="a",
            name="a",
            partition=partition,
            replace=is_refresh,
        )
        self.record = TransferRecord(
            status=TransferStatus(id="transfer", request=spec, owner="analyst"),
            creation_time=0,
            stall_timeout=random.choice([3.0, 6.0, 12.0]),
            deadline=random.uniform(0.1, 5) if random.random() < 0.05 else None,
            replicas=replicas,
            call_ids=(),
            intent_id=f"{random.getrandbits(128):032x}",
            pin_keys=("pin",),
        )
        max_row_count = random.choice([0, 2, 500, *[100_000] * 7])
        row_counts = [random.randint(max_row_count // 2, max_row_count) for _ in range(3)]
        source = Source(row_counts, admission_time=random.choice([*[0.0] * 9, 5.0]))
        if is_shuffle:
            self._add_shuffle(source, node_count)
        catalog = Catalog(self.record, node_count)
        if shares_domains:
            source.critical_domains = frozenset(m.failure_domain for m in catalog.members.values())
        self.memory_share = random.choice([0.05, 0.7, 0.95, 1.0])
        source.first_bucket_factor = 8 if self.memory_share < 0.1 else 1
        workers = [Worker(size) for size in self._compute_budgets(catalog.members, source)]
        self.stream_seconds = random.choice([0.05, 1.0, 2.5])
        rows_per_second = max(1, sum(row_counts)) / node_count / self.stream_seconds
        self.platform = Platform(random, catalog, source, workers, rows_per_second)
        self.platform.receivers.tick_seconds = min(0.1, self.stream_seconds / 2)

        # The duration of each fault that has started, and the generators of the permanent ones.
        self.started_faults, self._permanent_steps = [], []
        self._unfinished_count = 0
        self._is_injecting = True
        for _ in range(random.choice([0, 1, 1, 2, 3, 5])):
            self._add_fault(random.choice(faults.FAULTS), random.choice([0.1, 1.0, 3.0, 8.0]))
        if random.random() < 0.4:
            self._add_fault(random.choice(faults.PERMANENT_FAULTS), math.inf)

    def _add_shuffle(self, source, node_count):
        random, row_count = self.random, sum(source.shard_row_counts)
        source.sample, source.bucket_row_counts = draw_buckets(random, row_count, node_count)
        order = source.sample.order
        owners = tuple(zip(random.choices(range(node_count), k=order.partition_count)))
        partitioning = Partitioning(len(owners), owners if random.random() < 0.3 else ())
        spec = replace(self.record.status.request, sort_by=(("key", "ascending"),))
        self.record = replace(self.record.update_status(request=spec), partitioning=partitioning)

    def _compute_budgets(self, members, source):
        """Give each node so much memory that the plan needs memory_share of it."""
        runs = [[Size(n, n * ROW_BYTES, n * ROW_BYTES)] for n in source.shard_row_counts if n]
        spec, replicas = self.record.status.request, self.record.replicas
        parts = plan_parts(runs, Reuse(), members, members, spec, replicas)
        if source.sample:
            planner = create_planner(runs, source.sample, members, members, spec, replicas)
            parts = planner.plan_shuffle(self.record.partitioning, None).parts
        sizes = list(map(compute_reservations(parts).__getitem__, members))
        if self.record.status.request.replace:
            # A refresh may have more parts than a first pull, and less even ones.
            sizes = [size * (1 + 2 * TOLERANCE) + (512 << 10) for size in sizes]
        if self.memory_share < 0.1:
            sizes = [max(sizes)] * len(sizes)
        return [math.ceil(size / self.memory_share) for size in sizes]

    def _add_fault(self, fault, seconds):
        """Start the fault a random time after the start, the plan or the commit."""
        platform, random = self.platform, self.random
        node = random.randrange(len(platform.workers))
        state = random.choice(["accepting", "streaming", "committed"])
        delay = random.random() * random.choice([0.05, 1.0, self.stream_seconds + 0.3])

        def start_fault():
            if not self._is_injecting:
                return
            self.started_faults.append((fault, seconds))
            if platform.trace is not None:
                platform.trace.append((platform.now, node, f"{fault.__name__} for {seconds} s"))
            next(steps := fault(platform, node))
            if seconds < math.inf:
                platform.schedule_call(seconds, heal_fault, steps)
            else:
                self._permanent_steps.append(steps)
                self._unfinished_count -= 1

        def heal_fault(steps):
            next(steps, None)
            self._unfinished_count -= 1

        def schedule_fault(previous, record):
            if record.status.state == state and (not previous or previous.status.state != state):
                self._unfinished_count += 1
                platform.schedule_call(delay, start_fault)

        schedule_fault(None, self.record)
        platform.listeners.append(schedule_fault)

    def run(self):
        """Return the outcome, or raise AssertionError."""
        platform = self.platform
        platform.start_coordinator(0)
        platform.watch_coordinator()
        platform.run_until(_OUTCOME_SECONDS, self._is_settled)
        assert self._is_settled(), "the transfer has no outcome"
        if self._permanent_steps:
            self._check_permanent_fault()
        self._is_injecting = False
        for steps in self._permanent_steps:
            next(steps, None)
        platform.run_until(platform.now + _OUTCOME_SECONDS, lambda: False)
        return self._check_end()

    def _is_settled(self):
        record = self.platform.catalog.record
        has_outcome = record is None or record.status.has_reached("replicated")
        return has_outcome and not self._unfinished_count

    def _check_permanent_fault(self):
        platform, record = self.platform, self.platform.catalog.record
        if record is None:
            return
        pin = platform.source.pin
        is_early = platform.receivers.peak_part_fraction < 0.4
        if record.status.state != "committed" and pin and is_early:
            assert pin.ttl < _OUTCOME_SECONDS, "a transfer that failed early keeps its pin"
        kinds = [fault for fault, _ in self.started_faults]
        if record.is_replicating and kinds == [faults.wipe_node]:
            end_time = platform.now + _RECOVERY_SECONDS
            platform.run_until(end_time, lambda: not platform.list_missing_shards())
            assert not platform.list_missing_shards(), "a lost receiver's rows stay unreadable"

    def _check_end(self):
        platform, catalog, source = self.platform, self.platform.catalog, self.platform.source
        record, kinds = catalog.record, {fault for fault, _ in self.started_faults}
        assert record is None or not record.is_active, "the transfer is active after the last fault"
        assert not catalog.intent_keys, "an intent, and so its memory, is left"
        if source.has_pin(platform.now + _OUTCOME_SECONDS):
            assert faults.remove_peer in kinds and source.pin.ttl < math.inf, "the pin is left"
        if not kinds:
            assert not any(w.reserved_bytes for w in platform.workers), "memory is reserved"
        if record is None or record.status.state != "committed":
            assert self._may_fail(), f"the transfer had to commit: {record and record.status.error}"
            assert catalog.shards is None, "a transfer that did not commit published its array"
            assert record is None or (record.status.state in FINAL_STATES and record.status.error)
            return record.status.state if record else "rejected"
        if not record.status.is_replicated:
            assert source.was_forced and record.status.error, "replication was abandoned"
            return "left to repair"
        if record.needs_copies and not catalog.is_dropped:
            for shard in filter(lambda shard: shard.row_count, catalog.shards):
                assert shard.copy_count == record.replicas, "a shard lacks copies"
                copy_count = platform.receivers.count_copies(shard, platform.confirmation_time)
                assert copy_count == record.replicas, "copies were discarded"
        return "replicated"

    def _may_fail(self):
        if self.record.deadline is not None:
            return True
        if any(fault not in faults.TRANSIENT_FAULTS for fault, _ in self.started_faults):
            return True
        record = self.platform.catalog.record
        if record and record.status.error_type == "InsufficientMemoryError":
            # A plan that omits an unreachable node needs more memory on the others.
            return bool(self.started_faults) and self.memory_share > 0.1
        detection_seconds = CALL_TIMEOUT_SECONDS + WATCH_SECONDS
        outage_seconds = sum(seconds + detection_seconds for _, seconds in self.started_faults)
        return outage_seconds >= self.record.stall_timeout


def run_schedule(seed, is_refresh=False, shares_domains=False, is_shuffle=False):
    try:
        return Schedule(seed, is_refresh, shares_domains, is_shuffle).run()
    except Exception as error:
        options = f"--trace {seed}" + " --refresh" * is_refresh + " --local" * shares_domains
        options += " --shuffle" * is_shuffle
        error.add_note(f"replay: python -m tests.transfer.simulation {options}")
        raise
