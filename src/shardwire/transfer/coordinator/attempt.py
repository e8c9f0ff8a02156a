"""What a coordinator knows about one attempt, and the operations that its phases share."""

import copy
import math
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct

from shardwire.catalog import Transaction
from shardwire.cluster.members import Member
from shardwire.model import Shard
from shardwire.transfer.assignment import GroupedSizes, Placement
from shardwire.transfer.coordinator.events import Command, Key, SliceCount
from shardwire.transfer.messages import Snapshot
from shardwire.transfer.receiver.messages import (
    MAX_POLL_SECONDS,
    MIN_POLL_SECONDS,
    Capacity,
    Part,
    PartStatus,
    ReserveRequest,
)
from shardwire.transfer.records import Checkpoint, TransferRecord
from shardwire.transfer.reuse.parts import correct_part

RETRY_SECONDS = 0.1
# The interval at which the pin, the reservations and the owner's grants are confirmed.
RENEWAL_SECONDS = 2.0
# A restarted receiver keeps its sealed chunks, so waiting for it beats pulling its part again.
RESTART_WAIT_SECONDS = 10.0
# Work that is repeated this many times no longer counts as progress.
MAX_REPEAT_COUNT = 3
# Polls, retries and checkpoints have intervals of this fraction of the time that they have lasted.
INTERVAL_FRACTION = 0.02


class PartReport(NamedTuple):
    status: PartStatus
    time: float
    # The snapshot behind the receiver's ReceiveRequest. None if it needs a new request.
    snapshot: Snapshot | None
    # A busy receiver answers at once, and is not asked again before this time.
    next_poll_time: float = -math.inf


class NodeReport(NamedTuple):
    request: ReserveRequest
    capacity: Capacity
    time: float


class Backoff(NamedTuple):
    first_failure_time: float
    retry_time: float
    cause: str


class Attempt(Struct, kw_only=True):
    """A transition changes a copy of this. Times are on the caller's monotonic clock."""

    now: float
    # The transition's outputs: its commands, and when the next TimerExpired is due.
    commands: list[Command] = []
    wake_time: float = math.inf
    has_ended: bool = False

    # The latest record that this coordinator has read or written.
    record: TransferRecord
    # Set if the catalog may hold a later one.
    needs_reload: bool = False
    load_time: float = -math.inf
    # The cause for which the attempt must be aborted.
    failure: Exception | None = None
    # Set once the record of a request that the source refused has been deleted.
    is_rejected: bool = False
    members: Mapping[int, Member]
    members_revision: int
    # The start times of the outstanding commands, and the keys whose latest command failed.
    pending: dict[Key, float] = {}
    backoffs: dict[Key, Backoff] = {}

    start_time: float
    progress_time: float
    # Progress that was inherited from a predecessor does not set this.
    has_progressed: bool = False
    phase_start_time: float
    phase_seconds: Mapping[str, float]
    # The predecessor's checkpoint, and the current values of its fields.
    inherited: Checkpoint
    checkpoint_time: float
    interruption_count: int
    interruption_time: float = -math.inf
    loss_counts: Mapping[int, int]
    incarnations: Mapping[int, str]
    lost_wire_bytes: int = 0
    # part_reports at the latest checkpoints, oldest first.
    rate_samples: tuple[Mapping[str, PartReport], ...] = ()

    snapshot: Snapshot | None = None
    pin_time: float = -math.inf
    pin_request_count: int = 0
    # The phase that the source has confirmed, unless a later request may have lowered it.
    pin_phase: str | None = None
    queue_position: int = 0
    is_pin_lost: bool = False
    grant_conditions: Transaction | None = None
    grant_time: float = -math.inf
    count: SliceCount | None = None
    grouped_sizes: GroupedSizes = {}

    # The record that will be saved once its reservations are granted.
    proposal: TransferRecord | None = None
    plan_count: int = 0
    next_plan_time: float = -math.inf
    # Why no plan, or no new one, can be made.
    plan_fault: str | None = None
    refusal_count: int = 0
    has_repeated_reservation: bool = False

    # Derived from the proposal or the record: the parts with rows, and each node's reservation.
    parts: tuple[Part, ...] = ()
    placement: Placement
    reservations: Mapping[int, ReserveRequest] = {}
    node_reports: dict[int, NodeReport] = {}
    unreachable_times: dict[int, float] = {}
    part_reports: dict[str, PartReport] = {}
    # When only fresh reports were still missing for the commit, or for the end of replication.
    ready_time: float | None = None
    is_delivered: bool = False
    has_tried_commit: bool = False

    # By part ID: the version's shards, and their replacements with all copies.
    published_shards: Mapping[str, Shard] = {}
    copied_shards: Mapping[str, Shard] = {}
    is_retired: bool = False
    peak_copied_bytes: int = 0
    # Set if a node has lost its memory, or has run out of it, in the current round of copies.
    has_lost_copies: bool = False
    has_full_target: bool = False
    # The next round may run out of memory too, and each one sends all copies again.
    next_round_time: float = -math.inf
    # The keys of the clean-up commands that need no repetition.
    released_keys: frozenset[Key] = frozenset()

    def start_transition(self, now: float) -> "Attempt":
        draft = copy.copy(self)
        draft.now, draft.commands, draft.wake_time = now, [], math.inf
        draft.pending, draft.backoffs = self.pending.copy(), self.backoffs.copy()
        draft.node_reports, draft.part_reports = self.node_reports.copy(), self.part_reports.copy()
        draft.unreachable_times = self.unreachable_times.copy()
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
        self.interruption_count = 0
        self.record_activity(age_seconds)

    def record_activity(self, age_seconds: float) -> None:
        """Record work that a restart repeats, such as a scan or the first bytes of a chunk."""
        time = self.now - age_seconds
        if self.interruption_count < MAX_REPEAT_COUNT and time > self.progress_time:
            self.progress_time, self.has_progressed = time, True

    def record_loss(self, node: int) -> None:
        self.loss_counts = {**self.loss_counts, node: self.loss_counts.get(node, 0) + 1}

    def is_unreliable(self, node: int) -> bool:
        return self.loss_counts.get(node, 0) >= MAX_REPEAT_COUNT

    def finish_phase(self, phase: str) -> None:
        seconds = self.phase_seconds.get(phase, 0.0) + self.now - self.phase_start_time
        self.phase_seconds, self.phase_start_time = {**self.phase_seconds, phase: seconds}, self.now

    def get_poll_seconds(self) -> float:
        seconds = (self.now - self.start_time) * INTERVAL_FRACTION
        return min(max(seconds, MIN_POLL_SECONDS), MAX_POLL_SECONDS)

    def get_shard(self, part: Part) -> Shard | None:
        """Return the part's shard, unless it is incomplete or known to be lost."""
        report = self.part_reports.get(part.id)
        if report is None:
            return self.published_shards.get(part.id)
        return None if self.list_lost_holders(part) else report.status.shard

    def list_lost_holders(self, part: Part) -> frozenset[int]:
        """Return the other nodes on which a part depends for reused extents, and that are lost."""
        report = self.part_reports.get(part.id)
        if report is None or not report.status.holder_incarnations:
            return frozenset()
        nodes, reports = self.record.list_nodes(), self.node_reports
        # A restarted receiver may use a delegation again, whose rows the plan has dropped since.
        dropped = {d.node for d in report.status.delegations or () if d not in part.delegations}
        return frozenset(
            node
            for node, incarnation in report.status.holder_incarnations.items()
            if node not in nodes
            or node in dropped
            or (node in reports and reports[node].capacity.incarnation != incarnation)
        )

    def correct_parts(self) -> tuple[Part, ...]:
        """Return the record's parts, with the memory that lost links and delegates cost."""
        return tuple(
            correct_part(part, report.status)
            if (report := self.part_reports.get(part.id))
            else part
            for part in self.record.parts
        )

    def list_shards(self) -> tuple[Shard, ...]:
        return tuple(self.get_shard(part) or Shard(part.node) for part in self.record.parts)

    def generate_part_prefix(self) -> str:
        self.plan_count += 1
        return f"{self.record.intent_id[:12]}-{self.record.epoch}-{self.plan_count}"
