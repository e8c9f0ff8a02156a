"""The state machine's inputs (events) and outputs (commands).

The driver answers each command with one Succeeded or Failed event. At most one command is
outstanding for each key.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec import Struct

from shardwire.catalog import Transaction
from shardwire.cluster.members import Member
from shardwire.model.metadata import Shard
from shardwire.scan.messages import Piece, SignedShard, Size
from shardwire.transfer.messages import PinRequest, Snapshot, UnpinRequest
from shardwire.transfer.receiver.messages import (
    AssembleRequest,
    Assignment,
    PollRequest,
    ReserveRequest,
    Stripe,
)
from shardwire.transfer.records import Checkpoint, TransferRecord
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.shuffle.messages import BucketSizesRequest, SliceSample

Key = tuple[str, int | str]
RECORD_KEY: Key = ("record", "")
CHECKPOINT_KEY: Key = ("checkpoint", "")
OWNER_KEY: Key = ("owner", "")
PIN_KEY: Key = ("pin", "")
COUNT_KEY: Key = ("count", "")
MEASURE_KEY: Key = ("measure", "")


class Command(Struct, frozen=True):
    key: Key


class LoadRecord(Command, frozen=True):
    """Returns a StoredTransfer."""


class StoredTransfer(Struct, frozen=True):
    record: TransferRecord | None
    # The shards of the attempt's version, unless it has been deleted.
    shards: tuple[Shard, ...] | None
    # False if the version is retired and has no pin, so that it will probably be deleted.
    is_needed: bool = True
    # Whether the replication has stalled, and an operator waits to delete the unavailable rows.
    is_abandoned: bool = False


class SaveRecord(Command, frozen=True):
    """One transaction, which also opens and closes the intents in which the records differ.

    Returns the saved record. Fails with StaleEpochError if a comparison fails.
    """

    previous: TransferRecord
    record: TransferRecord
    checkpoint: Checkpoint
    conditions: Transaction | None = None
    # The new shards of the attempt's version. With `schema`, the transaction publishes it.
    shards: tuple[Shard, ...] | None = None
    schema: bytes | None = None
    # Attempt.members_revision from before the holders of `shards` were confirmed.
    members_revision: int = 0


class DeleteRecord(Command, frozen=True):
    record: TransferRecord


class SaveCheckpoint(Command, frozen=True):
    """Returns whether `record` is still the stored one."""

    record: TransferRecord
    checkpoint: Checkpoint


class AuthorizeOwner(Command, frozen=True):
    """Returns comparisons that hold for as long as the owner's grants are unchanged."""


class PinSnapshot(Command, frozen=True):
    request: PinRequest


class ReleasePin(Command, frozen=True):
    request: UnpinRequest


class CountSlice(Command, frozen=True):
    """Returns a SliceCount, and reports Scanned events until then."""

    snapshot: Snapshot
    # Whether to find and link the slice's rows in the array that it replaces.
    finds_reuse: bool = False
    # Whether to choose the buckets of a pull that partitions or sorts.
    takes_sample: bool = False


class SliceCount(Struct, frozen=True):
    layout: int
    shard_runs: Sequence[Sequence[Size]]
    # The pieces of the shards that have few.
    pieces: Mapping[SignedShard, tuple[Piece, ...]]
    suspects: frozenset[int]
    reuse: Reuse = Reuse()
    sample: SliceSample | None = None


class SizeStripes(Command, frozen=True):
    """Returns GroupedSizes, and reports Scanned events until then."""

    snapshot: Snapshot
    stripes: tuple[Stripe, ...]
    capacities: Mapping[int, int]


class MeasureBuckets(Command, frozen=True):
    """Returns the BucketSizes of each request."""

    requests: Mapping[int, BucketSizesRequest]


class ReserveMemory(Command, frozen=True):
    node: int
    request: ReserveRequest
    start_time: float


class FreeMemory(ReserveMemory, frozen=True):
    """The attempt's last reservation on the node, which is empty."""


class PollReceiver(Command, frozen=True):
    """Returns a ReceiverStatus, or None if the receiver needs an Assignment."""

    node: int
    request: Assignment | PollRequest
    # The receiver replies by this time, so a reply that is handled later is this old.
    reply_time: float


class AssembleShard(Command, frozen=True):
    """Returns the shard, or None while it is being assembled."""

    node: int
    part_index: int
    request: AssembleRequest


class Succeeded(Struct, frozen=True):
    command: Command
    result: Any


class Failed(Struct, frozen=True):
    command: Command
    error: Exception


class Scanned(Struct, frozen=True):
    """The source's count made progress `age_seconds` ago."""

    age_seconds: float


class LoadChanged(Struct, frozen=True):
    """The number of the node's streaming pulls calls for another pause between idle polls."""

    poll_pause_seconds: float


class MembersChanged(Struct, frozen=True):
    members: Mapping[int, Member]
    revision: int


class TimerExpired(Struct, frozen=True):
    """The state's wake_time has come."""


Event = Succeeded | Failed | Scanned | LoadChanged | MembersChanged | TimerExpired
