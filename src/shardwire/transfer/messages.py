"""Messages between clients, coordinators, receivers and the source cluster."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from shardwire.arrays.messages import VersionName
from shardwire.arrays.pins import DEFAULT_SLOT_TTL_SECONDS, PinPhase
from shardwire.model.column_spec import ColumnSpecs, bind_column_times, list_expressions
from shardwire.model.metadata import NodeAddress
from shardwire.model.statement_time import bind_time, reads_clock
from shardwire.model.subset import Subset
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.messages import SignedShard

State = Literal["accepting", "queued", "counting", "streaming", "committed", "failed", "cancelled"]
Milestone = Literal["accepted", "finished", "replicated"]
SortBy = tuple[tuple[str, Literal["ascending", "descending"]], ...]
# A shorter idle period is not a stall.
MIN_STALL_SECONDS = 1.0
Rate = Annotated[float, Meta(ge=0, le=1 << 62)]
Count = Annotated[int, Meta(ge=0, le=1 << 62)]
# A job's cluster never returns from a long silence, so its pins expire within a minute.
MAX_JOB_PIN_TTL_SECONDS = 50.0
FINAL_STATES = ("committed", "failed", "cancelled")
# Replaces a long filter that was evicted, or lost in a forced recovery. It is no valid filter.
OMITTED_FILTER = "<the filter and columns are not in the catalog record>"
MAX_UPLOAD_ERROR_LENGTH = 2000


class SliceSpec(Struct, frozen=True, kw_only=True):
    """The parameters that a transfer ID names. A retry must repeat them."""

    source_cluster: str
    source_array: str
    name: str
    columns: ColumnSpecs | None = None
    where: str | None = None
    subset: Subset = Subset()
    partition: str | tuple[float, ...] = "bytes"
    replicas: int | None = None
    replace: bool = False
    # A version or tag of the source array. None is the version that is current at acceptance.
    version: VersionName | None = None
    partition_by: tuple[str, ...] | None = None
    partition_count: int | None = None
    colocate_with: str | None = None
    sort_by: SortBy | None = None

    @property
    def is_reordered(self) -> bool:
        return bool(self.partition_by or self.sort_by)

    @property
    def reads_clock(self) -> bool:
        return any(map(reads_clock, [self.where, *list_expressions(self.columns)]))


class Flow(Struct, frozen=True):
    """The bytes that one sender has delivered to one receiver."""

    sender: int
    receiver: int
    wire_bytes: int


class TransferStatistics(Struct, frozen=True, kw_only=True):
    """The part of a status that changes between a transfer's catalog records."""

    progress: float = 0.0
    replication_progress: float = 0.0
    # The rows that were kept from the replaced array.
    reused_row_count: int = 0
    wire_bytes: int = 0
    resent_bytes: int = 0
    peak_stream_count: int = 0
    # The rate of wire_bytes over the last few seconds.
    bytes_per_second: float = 0.0
    elapsed_seconds: float = 0.0
    # The time since the last progress, and why, once that is a second or more.
    idle_seconds: float = 0.0
    stall_cause: str | None = None
    # What limits the rate. docs/api.md lists the values.
    bottleneck: str | None = None
    # 1 for the next pull that the source will admit. 0 unless the transfer is queued.
    queue_position: int = 0
    # While a pull that partitions or sorts streams: "staging", then "partitioning" or "sorting".
    phase: str | None = None


class TransferStatus(TransferStatistics, frozen=True, kw_only=True):
    id: str
    request: SliceSpec
    owner: str
    state: State = "accepting"
    attempt: int = 1
    coordinator: int = 0
    # Unix time at which the attempt was recorded.
    start_time: float = 0.0
    source_version: str | None = None
    row_count: int = 0
    logical_bytes: int = 0
    phase_seconds: dict[str, float] = {}
    # True once the destination has all its copies and has tried to release the source's pin.
    is_replicated: bool = False
    error: str | None = None
    error_type: str | None = None
    # Reported only while the transfer streams.
    flows: tuple[Flow, ...] = ()
    # True if the coordinator did not answer, so that the statistics are the last known ones.
    is_stale: bool = False

    def has_reached(self, milestone: Milestone) -> bool:
        """Return whether the milestone has passed, or can no longer be reached."""
        if milestone == "accepted":
            return self.state != "accepting"
        if milestone == "replicated" and self.state == "committed":
            return self.is_replicated or self.error is not None
        return self.state in FINAL_STATES

    def describe_activity(self) -> str:
        """Return what a running transfer waits for or is limited by, or "" if that is unknown."""
        if self.is_stale:
            return self.stall_cause or ""
        if self.idle_seconds >= MIN_STALL_SECONDS:
            cause = f": {self.stall_cause}" if self.stall_cause else ""
            return f"no progress for {self.idle_seconds:.0f} s{cause}"
        if self.queue_position:
            return f"position {self.queue_position} in the source's max_transfers queue"
        if self.state == "committed" and not self.has_reached("replicated"):
            return f"{self.replication_progress:.0%} replicated"
        limit = self.bottleneck and f"limited by {self.bottleneck}"
        return ", ".join(filter(None, [self.phase, limit]))


class PullRequest(Struct, frozen=True, kw_only=True):
    transfer_id: str
    spec: SliceSpec
    stall_timeout: float = 60.0
    deadline: float | None = None
    # These distinguish a repeated message from a user's retry, which starts a new attempt.
    call_id: Annotated[str, Meta(max_length=64)]
    has_joined: bool = False
    # Set for a refresh, which replaces only the unchanged result of this pull or of `spec`.
    refreshed_spec: SliceSpec | None = None
    if_version: VersionName | None = None
    # The time that the upload of the keys took, which counts toward `deadline`.
    upload_seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    # If set, the upload has failed, and the request only records that.
    upload_error: Annotated[str, Meta(max_length=MAX_UPLOAD_ERROR_LENGTH)] | None = None


class StoredPullRequest(Struct, frozen=True):
    """Asks for the request of `transfer_id` if that exists, or else for the array's pull."""

    name: str
    transfer_id: str | None
    # The filter that the refresh will substitute.
    where: str | None = None


class StoredPull(Struct, frozen=True):
    """Not a bare SliceSpec, which a 0.4.0 program would refresh without `refreshed_spec`."""

    spec: SliceSpec


class TransferReference(Struct, frozen=True):
    transfer_id: str


class StatusRequest(Struct, frozen=True):
    transfer_id: str
    milestone: Milestone = "finished"
    wait_seconds: float = 0.0


class TransferList(Struct, frozen=True):
    transfers: tuple[TransferStatus, ...]


class TransferIds(Struct, frozen=True):
    transfer_ids: tuple[str, ...]


class LiveStatuses(Struct, frozen=True):
    # By transfer ID, the revision of the coordinator's record, and its status.
    statuses: dict[str, tuple[int, TransferStatus]]


class PlannedOverlap(Struct, frozen=True):
    """Slice rows [start, stop), which go from the shard of `sender` to `receiver`."""

    sender: int
    receiver: int
    start: int
    stop: int


class PlannedReceiver(Struct, frozen=True):
    node: int
    row_count: int
    required_bytes: int
    available_bytes: int


class PullPlan(Struct, frozen=True, kw_only=True):
    """The result of a dry run. Byte counts are estimates."""

    source_version: str
    row_count: int
    logical_bytes: int
    stored_bytes: int
    fits: bool
    receivers: tuple[PlannedReceiver, ...]
    schedule: tuple[PlannedOverlap, ...]
    # The memory that all nodes reserve together.
    peak_bytes: int = 0
    # Zero without partition_by.
    partition_count: int = 0
    largest_partition_row_count: int = 0
    largest_partition_bytes: int = 0


PULL = Endpoint("pull", PullRequest, TransferStatus, Access.USER)
GET_PULL = Endpoint("get_pull", StoredPullRequest, StoredPull, Access.USER)
PLAN_PULL = Endpoint("plan_pull", SliceSpec, PullPlan, Access.USER)
GET_TRANSFER = Endpoint("get_transfer", StatusRequest, TransferStatus, Access.USER | Access.NODE)
LIST_TRANSFERS = Endpoint("list_transfers", Empty, TransferList, Access.USER)
CANCEL_TRANSFER = Endpoint("cancel_transfer", TransferReference, TransferStatus, Access.USER)
GET_LIVE_STATUSES = Endpoint("get_live_statuses", TransferIds, LiveStatuses, Access.NODE)
LIST_COORDINATED = Endpoint("list_coordinated", Empty, TransferIds, Access.NODE)


class PinRequest(Struct, frozen=True, kw_only=True):
    """Takes or renews a pin. The fields from `phase` on are those of Pin."""

    pin_key: str
    transfer_id: str
    array: str
    version_id: str | None
    columns: ColumnSpecs | None
    where: str | None
    subset: Subset = Subset()
    ttl: Annotated[float, Meta(gt=0)]
    # SliceSpec.version. It applies until the destination knows `version_id`.
    version_name: VersionName | None = None
    # If the Snapshot has this checksum, the reply leaves its other fields empty.
    known_checksum: int | None = None
    # "queued" asks for admission.
    phase: PinPhase = "queued"
    sequence: tuple[Count, Count] = (0, 0)
    user: str | None = None
    wire_bytes: Count = 0
    bytes_per_second: Rate = 0.0
    slot_ttl: Annotated[float, Meta(gt=0)] = DEFAULT_SLOT_TTL_SECONDS
    # Asks for Snapshot.damaged_shards.
    finds_losses: bool = False
    # Only for the source's checks, which reject a pull before it has a record or a pin.
    partition_by: tuple[str, ...] | None = None
    sort_by: SortBy | None = None


class PrepareRequest(Struct, frozen=True):
    """Announces a PinRequest. The reply has no result, so it needs neither a pin nor an audit."""

    pin: PinRequest
    destination_node_count: Count


def build_pin_request(spec: SliceSpec, statement_time: float, **fields: Any) -> PinRequest:
    where = bind_time(spec.where, statement_time)
    columns = bind_column_times(spec.columns, statement_time)
    return PinRequest(
        array=spec.source_array,
        columns=columns,
        where=where,
        subset=spec.subset,
        version_name=spec.version,
        partition_by=spec.partition_by,
        sort_by=spec.sort_by,
        **fields,
    )


class Snapshot(Struct, frozen=True, kw_only=True):
    """A pinned version, with what a destination needs to scan it."""

    version_id: str
    # The schema after projection.
    schema: bytes = b""
    ticket: bytes = b""
    # A shard is empty here if its bounds prove that the slice has none of its rows.
    shards: tuple[SignedShard, ...] = ()
    # A checksum of what a count of the slice depends on. Recovery can divide a version's rows
    # differently, and another release or tzdata can select other rows.
    layout: int = 0
    # A pull reuses only rows that were received under the same schema and the same value of this.
    column_digest: int = 0
    # The slice ends after this many of the rows that the ticket selects.
    limit: int | None = None
    addresses: tuple[NodeAddress, ...] = ()
    suspects: tuple[int, ...] = ()
    # The failure domains and hosts that may have the only copy of some of the slice's rows.
    critical_domains: frozenset[str] = frozenset()
    # By index, the lost row counts of the shards that have no rows that may still return.
    damaged_shards: dict[int, int] = {}
    # Changes with the version's holders, the source's members and the destination's limits.
    checksum: int | None = None
    # If this is positive, the pin waits for admission and the fields of the slice are unset.
    queue_position: int = 0
    # For a pin of the then current version, a catalog epoch and revision at which it was current.
    revision: tuple[str, int] | None = None


class QueuePositions(Struct, frozen=True):
    # By pin_key, the caller's pins whose turn has not come.
    positions: dict[str, int]


class UnpinRequest(Struct, frozen=True):
    pin_key: str
    # The attempt's totals, for the source's audit log.
    wire_bytes: Count = 0
    bytes_per_second: Rate = 0.0


class OutboundPin(Struct, frozen=True, kw_only=True):
    """A pin on this cluster. `transfer_id` is None for the pin of a read or query."""

    pin_id: str
    holder: str
    array: str
    version: str
    transfer_id: str | None
    # False while the pin is a second copy, which outlasts a day of its destination's silence.
    is_expiring: bool
    phase: PinPhase | None = None
    # As the destination reports them.
    user: str | None = None
    wire_bytes: int = 0
    bytes_per_second: float = 0.0


class OutboundList(Struct, frozen=True):
    pins: tuple[OutboundPin, ...]


class PinReference(Struct, frozen=True):
    pin_id: str
    force: bool = False


class DestinationLimits(Struct, frozen=True):
    """Caps on one destination cluster. None means no cap."""

    cluster: str
    # Applies to each source node separately.
    node_mbit: float | None = None
    max_transfers: int | None = None


_DESTINATIONS = Access.PEER | Access.NODE
PIN_SNAPSHOT = Endpoint("pin_snapshot", PinRequest, Snapshot, _DESTINATIONS)
PREPARE_PULL = Endpoint("prepare_pull", PrepareRequest, Empty, _DESTINATIONS)
UNPIN_SNAPSHOT = Endpoint("unpin_snapshot", UnpinRequest, Empty, _DESTINATIONS)
RELEASE_JOB = Endpoint("release_job", Empty, Empty, Access.PEER)
LIST_QUEUE = Endpoint("list_queue", Empty, QueuePositions, _DESTINATIONS)
LIST_OUTBOUND = Endpoint("list_outbound", Empty, OutboundList, Access.USER)
CANCEL_OUTBOUND = Endpoint("cancel_outbound", PinReference, Empty, Access.USER)
LIMIT_DESTINATION = Endpoint("limit_destination", DestinationLimits, Empty, Access.USER)
