"""Messages that create, list, restore and delete backups. None of them contains a path."""

from datetime import datetime
from enum import Enum
from typing import Annotated

from msgspec import Meta, Struct

from shardwire.arrays.messages import Identifier, StagedShard
from shardwire.cluster.members import Member
from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import Shard, Version
from shardwire.rpc.endpoint import Access, Empty, Endpoint

# The creation time in microseconds, and the version. An array's IDs sort in order of creation.
BACKUP_ID_PATTERN = r"\A[0-9]{17}-[0-9a-f]{32}\Z"
BackupId = Annotated[str, Meta(pattern=BACKUP_ID_PATTERN)]


class Backup(Struct, frozen=True, kw_only=True):
    """One version of the array `name` on disk."""

    name: str
    version: str
    created_at: datetime
    row_count: int = 0
    # The size of one encoded copy.
    stored_bytes: int = 0
    # The size of the files that this backup added, on all nodes.
    written_bytes: int = 0
    # Why the backup cannot be restored now. Without an intact record, the counts are 0.
    error: str | None = None


class KeyObject(Struct, frozen=True):
    """The keys of the pull that created an array, and the nodes that saved them."""

    id: str
    holders: tuple[int, ...]


class BackupRecord(Struct, frozen=True):
    """Written after all objects are on disk, so a backup is complete once it has a record."""

    version: Version
    # The cluster's members, without the draining ones.
    nodes: tuple[int, ...]
    written_bytes: int
    keys: KeyObject | None = None
    # The members that were down, and so saved no files. A drain can give them the record later.
    absent_nodes: tuple[int, ...] = ()


class OperationRequest(Struct, frozen=True):
    """The client repeats a request until it has the result. Any node can take it over."""

    array: str
    # For a restore, this is an open intent.
    operation_id: Identifier
    # How long the operation waits for an unreachable node or for another operation.
    timeout_seconds: Annotated[float, Meta(gt=0)]


class CreateRequest(OperationRequest, frozen=True):
    verify: bool


class RestoreRequest(OperationRequest, frozen=True):
    version: Identifier | None
    replace: bool
    # The array to publish. `operation_id` is an intent on it.
    new_name: str


class VerifyRequest(OperationRequest, frozen=True):
    version: Identifier | None


class DeleteRequest(OperationRequest, frozen=True):
    # Either the version to delete, or the number of newest backups to keep.
    version: Identifier | None
    keep: Annotated[int, Meta(ge=0)] | None


class ListRequest(Struct, frozen=True):
    operation_id: Identifier


class DirectoryRequest(Struct, frozen=True):
    # None lists all arrays.
    array: str | None
    # Keeps the request from joining an earlier job, whose result could be stale.
    nonce: str


# The owner of a backup from 0.4.0 or earlier that a cluster cannot show to be its own.
UNKNOWN_OWNER = "unknown"


class DirectoryEntry(Struct, frozen=True):
    backup_id: str
    # None without a record.
    backup: Backup | None
    # The UUID of the cluster that created it. None up to 0.4.0, and after an adoption.
    owner: str | None
    # The nodes on which the backup has begun in this directory.
    nodes: frozenset[int]


class BackupRequest(Struct, frozen=True):
    array: str
    backup_id: BackupId


class BeginRequest(BackupRequest, frozen=True):
    owner: Identifier | None


class WriteRecordRequest(BackupRequest, frozen=True):
    record: BackupRecord


class ShardBackupRequest(BackupRequest, frozen=True):
    shard: Shard
    # The nodes on which the backup has begun.
    nodes: frozenset[int]
    verify: bool


class SaveObjectsRequest(BackupRequest, frozen=True):
    object_ids: tuple[str, ...]
    verify: bool


class Check(Enum):
    # Each file exists, has an intact header, and has the size that the header states.
    HEADER = "header"
    CONTENT = "content"


class FileFault(Enum):
    MISSING = "missing"
    DAMAGED = "damaged"
    # The operating system failed the read, so the file may be intact.
    UNREADABLE = "unreadable"


class CheckGroupRequest(BackupRequest, frozen=True):
    """Names the files of one shard, or else that of the keys."""

    shard: Shard | None
    keys: KeyObject | None
    check: Check
    # The members whose directories are usable.
    members: tuple[Member, ...]
    copy_count: int
    nonce: str
    # If set, each file gets `copy_count` copies on members that are not draining.
    adds_copies: bool
    # If set, only the files of this node are checked.
    draining_node: int | None
    # If set, other nodes are asked only for the files that the callee lacks.
    prefers_local_copy: bool = False


class GroupReport(Struct, frozen=True):
    # Errors for a file without an intact copy, one with too few, and a holder's damaged file.
    missing_file: str | None = None
    missing_copy: str | None = None
    damaged_file: str | None = None
    # The members that became unreachable during the check.
    node_errors: dict[int, str] = {}
    # Whether the backup's lists protect too few copies of some file from a deletion.
    has_unlisted_files: bool = False
    written_bytes: int = 0


class CheckObjectsRequest(BackupRequest, frozen=True):
    nonce: str
    check: Check
    object_ids: tuple[str, ...]
    # If set, the backup lists the files, and these nodes supply each one that fails the check.
    source_nodes: tuple[tuple[int, ...], ...] = ()
    returns_samples: bool = False


class BlockSample(Struct, frozen=True):
    """The first blocks of a saved object."""

    sizes: tuple[int, ...]
    checksums: tuple[int, ...]


class FindBasesRequest(Struct, frozen=True):
    """Confirms the objects that could share memory with those in the node's store."""

    attempt_id: str
    object_ids: tuple[str, ...]
    # Without samples, only an object with the same ID counts.
    samples: tuple[BlockSample, ...] = ()


class RestoreTarget(Struct, frozen=True):
    # Keeps a request from joining the job of an earlier attempt, whose objects may have been freed.
    attempt_id: str
    intent_id: str
    # Not empty if the objects get other IDs, because the array gets another name.
    id_salt: str


class LoadObjectsRequest(Struct, frozen=True):
    array: str
    target: RestoreTarget
    object_ids: tuple[str, ...]
    # For each object that has a base on the node, the nodes that may supply its file.
    source_nodes: tuple[tuple[int, ...], ...] = ()


class ObjectResults(Struct, frozen=True):
    # The cause for each object that the node could not save or load.
    failures: dict[str, str]
    written_bytes: int = 0
    incarnation: str = ""
    # For a check: the kind of each failure, and whether a list of the backup has the objects.
    faults: dict[str, FileFault] = {}
    is_listed: bool = False
    samples: dict[str, BlockSample] = {}


class ShardSection(Struct, frozen=True):
    """The extents of a saved shard whose middle row is in [start_row, stop_row)."""

    shard: Shard
    start_row: int
    stop_row: int


class MeasureShardRequest(Struct, frozen=True):
    array: str
    attempt_id: str
    shard: Shard


class HolderMoves(Struct, frozen=True):
    # Each node with the fraction of its saved bytes that other nodes load instead.
    source_fractions: tuple[tuple[int, float], ...] = ()
    # Each node with its relative share of those bytes.
    target_weights: tuple[tuple[int, float], ...] = ()


class LoadShardRequest(BackupRequest, frozen=True):
    target: RestoreTarget
    owner: int
    replicas: int
    sections: tuple[ShardSection, ...]
    keeps_holders: bool
    moves: HolderMoves
    # If so, the owner gets a copy of each extent, even if all copies are in memory elsewhere.
    is_partition: bool = False


class ObjectRequest(Struct, frozen=True):
    array: str
    object_id: str


class BlockSizes(Struct, frozen=True):
    sizes: list[int]
    checksums: list[int]


class RemoveRequest(Struct, frozen=True):
    array: str
    backup_ids: frozenset[BackupId]
    # The deleting cluster's UUID. A listing may have preceded another cluster's owner marker.
    owner: str
    # The files of these shards and objects stay even if no list has them.
    kept_shards: frozenset[Shard]
    kept_object_ids: frozenset[str]
    # The node has no directory of some of `backup_ids`, but may have kept files for them.
    lacks_backups: bool = False


class RegistrationState(Struct, frozen=True):
    # The node is not listed as alive under this process's registration, but will ask for that.
    is_pending: bool


_Backups = JobResponse[list[Backup]]
_Done = JobResponse[Empty]
_Objects = JobResponse[ObjectResults]

CREATE_BACKUP = Endpoint("backups.create", CreateRequest, _Backups, Access.USER)
LIST_BACKUPS = Endpoint("backups.list", ListRequest, _Backups, Access.USER)
RESTORE_BACKUP = Endpoint("backups.restore", RestoreRequest, _Backups, Access.USER)
VERIFY_BACKUP = Endpoint("backups.verify", VerifyRequest, _Backups, Access.USER)
DELETE_BACKUPS = Endpoint("backups.delete", DeleteRequest, _Backups, Access.USER)

GET_REGISTRATION = Endpoint("backups.get_registration", Empty, RegistrationState, Access.NODE)
LIST_DIRECTORY = Endpoint(
    "backups.list_directory", DirectoryRequest, JobResponse[list[DirectoryEntry]], Access.NODE
)
BEGIN_BACKUP = Endpoint("backups.begin", BeginRequest, _Done, Access.NODE)
SAVE_SHARD = Endpoint("backups.save_shard", ShardBackupRequest, JobResponse[int], Access.NODE)
SAVE_OBJECTS = Endpoint("backups.save_objects", SaveObjectsRequest, _Objects, Access.NODE)
WRITE_RECORD = Endpoint("backups.write_record", WriteRecordRequest, _Done, Access.NODE)
READ_RECORD = Endpoint("backups.read_record", BackupRequest, JobResponse[BackupRecord], Access.NODE)
CHECK_GROUP = Endpoint(
    "backups.check_group", CheckGroupRequest, JobResponse[GroupReport], Access.NODE
)
CHECK_OBJECTS = Endpoint("backups.check_objects", CheckObjectsRequest, _Objects, Access.NODE)
READ_OBJECT = Endpoint("backups.read_object", ObjectRequest, BlockSizes, Access.NODE)
MEASURE_SHARD = Endpoint(
    "backups.measure_shard", MeasureShardRequest, JobResponse[dict[int, int]], Access.NODE
)
LOAD_SHARD = Endpoint("backups.load_shard", LoadShardRequest, JobResponse[StagedShard], Access.NODE)
FIND_BASES = Endpoint("backups.find_bases", FindBasesRequest, _Objects, Access.NODE)
LOAD_OBJECTS = Endpoint("backups.load_objects", LoadObjectsRequest, _Objects, Access.NODE)
REMOVE_BACKUPS = Endpoint("backups.remove", RemoveRequest, _Done, Access.NODE)
REMOVE_RECORDS = Endpoint("backups.remove_records", RemoveRequest, _Done, Access.NODE)
