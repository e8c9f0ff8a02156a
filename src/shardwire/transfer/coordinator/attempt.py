"""What a coordinator knows about one attempt, and the operations that its phases share."""

import copy
import math
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct, field

from shardwire.catalog import Transaction
from shardwire.cluster.members import Member
from shardwire.model.metadata import Shard
from shardwire.transfer.arrivals import MAX_REPEAT_COUNT
from shardwire.transfer.assignment import GroupedSizes
from shardwire.transfer.coordinator.events import Command, Key, SliceCount
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    AssembleRequest,
    Assignment,
    Capacity,
    ReceiverStatus,
    ReserveRequest,
    Stripe,
    VerifiedStripe,
)
from shardwire.transfer.records import Checkpoint, TransferRecord
from shardwire.transfer.shuffle.messages import BucketSizes

RETRY_SECONDS = 0.1
# The interval at which the pin, the reservations and the owner's grants are confirmed.
RENEWAL_SECONDS = 2.0
# A restarted receiver keeps its sealed chunks, so waiting for it beats copying its rows again.
RESTART_WAIT_SECONDS = 10.0
# Polls, retries and checkpoints have intervals of this fraction of the time that they have lasted.
INTERVAL_FRACTION = 0.02
_MAX_QUEUED_WRITE_SECONDS = 300.0


def get_queued_write_seconds(queue_position: int) -> float:
    """Return the interval of a queued pull's catalog writes. Their total rate is logarithmic."""
    return min(queue_position * RENEWAL_SECONDS, _MAX_QUEUED_WRITE_SECONDS)


class NodeReport(NamedTuple):
    request: ReserveRequest
    capacity: Capacity
    time: float


class Backoff(NamedTuple):
    first_failure_time: float
    retry_time: float
    cause: str


class Receiver(Struct, frozen=True, kw_only=True):
    """The latest exchange with a node that holds stripes."""

    status: ReceiverStatus = ReceiverStatus("")
    # By start, the digests of the complete stripes in `status`.
    digests: Mapping[int, int] = {}
    report_time: float = -math.inf
    # A receiver that answers early without news is not polled again before this time.
    next_poll_time: float = -math.inf
    # The assignment that the node has confirmed, if any, and the snapshot behind it.
    assignment: Assignment | None = None
    snapshot: Snapshot | None = None
    # Decaying sums, whose quotient is the node's rate from the source.
    pulled_bytes: float = 0.0
    pull_seconds: float = 0.0
    # The reports in which a stripe had fewer rows than before.
    discard_count: int = 0
    # For how long the node has received nothing from a source that answers the coordinator.
    stalled_seconds: float = 0.0
    # Its activity until this time only repeated rows of stalled stripes.
    repeat_time: float = -math.inf


class Holdings(NamedTuple):
    """Which nodes have each stripe, and which need it. The first four fields determine the rest."""

    inputs: tuple[object, ...] = ()
    silent_nodes: frozenset[int] = frozenset()
    # The lost, full and unreliable nodes, whose missing stripes need other holders.
    unusable_nodes: frozenset[int] = frozenset()
    # By node, its complete stripes that can be published. Silent nodes have none.
    digests: Mapping[int, Mapping[int, int]] = {}
    # By start, the stripes that are complete on some node.
    verified: Mapping[int, VerifiedStripe] = {}
    # The stripes that are not.
    missing: tuple[Stripe, ...] = ()
    # By node, the verified stripes that it must copy.
    copies: Mapping[int, tuple[VerifiedStripe, ...]] = {}
    # The starts of the stripes that have too few usable holders, and too few copies.
    unplaced_starts: frozenset[int] = frozenset()
    unreplicated_starts: frozenset[int] = frozenset()


class Assembly(NamedTuple):
    """A part's manifest. It is valid while its holders have what they had when it was requested."""

    node: int
    request: AssembleRequest
    incarnations: Mapping[int, str]
    shard: Shard | None = None


class Timers(Struct, kw_only=True):
    start_time: float
    progress_time: float
    # Progress that was inherited from a predecessor does not set this.
    has_progressed: bool = False
    # The takeovers and receiver outages since the last progress.
    interruption_count: int
    interruption_time: float = -math.inf
    # See Checkpoint.
    outage_counts: Mapping[int, int] = {}
    revocable_seconds: float = 0.0
    staging_seconds: float = 0.0
    phase_start_time: float
    phase_seconds: Mapping[str, float]
    checkpoint_time: float
    has_stalled_checkpoint: bool = True
    # See LoadChanged.
    poll_pause_seconds: float = 0.0
    # Delivery.receivers at the latest checkpoints, oldest first.
    rate_samples: tuple[Mapping[int, Receiver], ...] = ()


class Pinning(Struct):
    snapshot: Snapshot | None = None
    time: float = -math.inf
    request_count: int = 0
    # The phase that the source has confirmed, unless a later request may have lowered it.
    phase: str | None = None
    queue_position: int = 0
    is_lost: bool = False


class Planning(Struct):
    count: SliceCount | None = None
    grouped_sizes: GroupedSizes = {}
    bucket_sizes: BucketSizes | None = None
    # The record that will be saved once its reservations are granted.
    proposal: TransferRecord | None = None
    # True until this coordinator tries to save a plan, unless a predecessor may have tried.
    is_first: bool = False
    # The catalog's record, while Attempt.record has an early plan that is not saved yet.
    stored_record: TransferRecord | None = None
    next_time: float = -math.inf
    # Why no plan, or no further holder, can be found.
    fault: Exception | None = None
    refusal_count: int = 0
    has_repeated_reservation: bool = False
    # Set once the free memory of the nodes outside the plan is needed.
    asks_all_nodes: bool = False
    # Derived from the proposal or the record: each node's reservation and stripes.
    reservations: Mapping[int, ReserveRequest] = {}
    node_stripes: Mapping[int, tuple[Stripe, ...]] = {}


class Nodes(Struct, kw_only=True):
    """All fields are indexed by node."""

    reports: dict[int, NodeReport] = {}
    # The start of the first failed call since the node last answered.
    unreachable_times: dict[int, float] = {}
    # When another receiver last got a copy from the node.
    serving_times: Mapping[int, float] = {}
    incarnations: Mapping[int, str]
    loss_counts: Mapping[int, int]


class StalledStripe(NamedTuple):
    """A stripe that was taken from a node which received no more of it."""

    move_count: int = 0
    # The most rows that any of those nodes had.
    row_count: int = 0


class Delivery(Struct):
    # By node. A successor has no entry until the node has answered.
    receivers: dict[int, Receiver] = {}
    holdings: Holdings = Holdings()
    # By start, the node that receives each missing stripe from the source.
    pullers: Mapping[int, int] = {}
    stalled_stripes: Mapping[int, StalledStripe] = {}
    assignment_count: int = 0
    lost_wire_bytes: int = 0


class Publication(Struct):
    # By part index and number of copies.
    assemblies: Mapping[tuple[int, int], Assembly] = {}
    grant_conditions: Transaction | None = None
    grant_time: float = -math.inf
    # When only fresh reports were still missing for the commit, or for the end of replication.
    ready_time: float | None = None
    is_delivered: bool = False
    has_tried_commit: bool = False
    # The steps between the last rows and a publication that have counted as progress.
    finished_steps: frozenset[object] = frozenset()
    # The version's shards: empty until they are known, and None once it is deleted.
    shards: tuple[Shard, ...] | None = ()
    # See StoredTransfer.
    is_needed: bool = True
    is_abandoned: bool = False
    peak_held_bytes: int = 0


class Attempt(Struct, kw_only=True):
    """A transition changes a copy of this. Times are on the caller's monotonic clock."""

    now: float
    # The transition's outputs: its commands, and when the next TimerExpired is due.
    commands: list[Command] = []
    wake_time: float = math.inf
    has_ended: bool = False

    # The latest record that this coordinator has read or written, or an early plan.
    record: TransferRecord
    # Set if the catalog may hold a later one.
    needs_reload: bool = False
    load_time: float = -math.inf
    # The predecessor's checkpoint.
    inherited: Checkpoint
    # The cause for which the attempt must be aborted.
    failure: Exception | None = None
    # Set once the record of a request that the source refused has been deleted.
    is_rejected: bool = False
    members: Mapping[int, Member]
    members_revision: int
    # See NodeConfig.
    min_shard_bytes: int = 0
    # The start times of the outstanding commands, and the keys whose latest command failed.
    pending: dict[Key, float] = {}
    backoffs: dict[Key, Backoff] = {}
    # The keys of the clean-up commands that need no repetition.
    released_keys: frozenset[Key] = frozenset()

    timers: Timers
    nodes: Nodes
    pin: Pinning = field(default_factory=Pinning)
    plan: Planning = field(default_factory=Planning)
    delivery: Delivery = field(default_factory=Delivery)
    publication: Publication = field(default_factory=Publication)

    @property
    def stored_record(self) -> TransferRecord:
        return self.plan.stored_record or self.record

    def start_transition(self, now: float) -> "Attempt":
        draft = copy.copy(self)
        draft.now, draft.commands, draft.wake_time = now, [], math.inf
        draft.pending, draft.backoffs = self.pending.copy(), self.backoffs.copy()
        for name in ("timers", "nodes", "pin", "plan", "delivery", "publication"):
            setattr(draft, name, copy.copy(getattr(self, name)))
        draft.nodes.reports = self.nodes.reports.copy()
        draft.nodes.unreachable_times = self.nodes.unreachable_times.copy()
        draft.delivery.receivers = self.delivery.receivers.copy()
        return draft

    def has_passed(self, time: float) -> bool:
        """Return whether `time` has come. Otherwise set a timer for it."""
        if self.now < time < self.wake_time:
            self.wake_time = time
        return time <= self.now

    def can_issue(self, key: Key) -> bool:
        if key in self.pending:
            return False
        return key not in self.backoffs or self.has_passed(self.backoffs[key].retry_time)

    def issue_command(self, command: Command) -> None:
        self.pending[command.key] = self.now
        self.commands.append(command)

    def record_progress(self, age_seconds: float = 0.0) -> None:
        """Record work that survives a restart."""
        self.timers.interruption_count, self.timers.outage_counts = 0, {}
        if self.record.is_staging:
            self.timers.staging_seconds = self.get_streaming_seconds()
        self.record_activity(age_seconds)

    def record_activity(self, age_seconds: float) -> None:
        """Record work that a restart repeats, such as a scan or the first bytes of a chunk."""
        if self.timers.interruption_count < MAX_REPEAT_COUNT:
            self.reset_stall_timer(age_seconds)

    def record_wait(self, node: int, age_seconds: float) -> None:
        """Record a wait for senders. In a crash loop it counts only until the next outage."""
        self.reset_stall_timer(age_seconds, self._is_in_crash_loop(node))

    def record_outage(self, node: int) -> None:
        timers, counts = self.timers, self.timers.outage_counts
        if self._is_in_crash_loop(node):
            timers.progress_time -= timers.revocable_seconds
            timers.revocable_seconds = 0.0
        timers.outage_counts = {**counts, node: counts.get(node, 0) + 1}

    def _is_in_crash_loop(self, node: int) -> bool:
        return self.timers.outage_counts.get(node, 0) >= MAX_REPEAT_COUNT

    def reset_stall_timer(self, age_seconds: float, is_revocable: bool = False) -> None:
        timers, time = self.timers, self.now - age_seconds
        if time > timers.progress_time:
            timers.revocable_seconds += time - timers.progress_time
            timers.progress_time, timers.has_progressed = time, True
        if not is_revocable:
            timers.revocable_seconds = min(timers.revocable_seconds, timers.progress_time - time)

    def pause_stall_timer(self, seconds: float, age_seconds: float) -> None:
        """Record `seconds` of repeated work, which the timer neither counts nor restarts for."""
        self.reset_stall_timer(max(age_seconds, self.now - self.timers.progress_time - seconds))

    def record_step(self, step: object) -> None:
        """Record a step toward a publication. Its repetition is no progress."""
        if step not in self.publication.finished_steps:
            self.publication.finished_steps |= {step}
            self.record_activity(0.0)

    def record_loss(self, node: int) -> None:
        counts = self.nodes.loss_counts
        self.nodes.loss_counts = {**counts, node: counts.get(node, 0) + 1}

    def is_unreliable(self, node: int) -> bool:
        return self.nodes.loss_counts.get(node, 0) >= MAX_REPEAT_COUNT

    def finish_phase(self, phase: str) -> None:
        timers = self.timers
        seconds = timers.phase_seconds.get(phase, 0.0) + self.now - timers.phase_start_time
        timers.phase_seconds = {**timers.phase_seconds, phase: seconds}
        timers.phase_start_time = self.now

    def get_streaming_seconds(self) -> float:
        timers, phases = self.timers, ("accept", "queue", "count", "reserve")
        return self.now - timers.start_time - sum(timers.phase_seconds.get(p, 0.0) for p in phases)

    def get_poll_seconds(self) -> float:
        seconds = (self.now - self.timers.start_time) * INTERVAL_FRACTION
        return min(max(seconds, MIN_POLL_SECONDS), MAX_POLL_SECONDS)

    def get_stall_time(self) -> float:
        return self.timers.progress_time + self.record.stall_timeout

    def get_status(self, node: int) -> ReceiverStatus:
        return self.delivery.receivers.get(node, _NEW_RECEIVER).status


_NEW_RECEIVER = Receiver()
