"""Messages for collection and repair. Only nodes of the same cluster send them."""

from typing import Generic, TypeVar

from msgspec import Struct, field

from shardwire.model.column_spec import ColumnSpecs
from shardwire.model.metadata import Shard, generate_id
from shardwire.rpc.endpoint import Access, Empty, Endpoint

# A job's endpoint answers within the poll interval, so a longer silence indicates a fault.
JOB_POLL_SECONDS = 0.5
JOB_POLL_TIMEOUT_SECONDS = 3.0
OBJECTS_PER_JOB = 256

# Tags restored copies. It is never opened, because a version already refers to them.
RESTORE_INTENT = "restore"
# The size reported for a missing manifest or key set, whose actual size is not recorded.
MANIFEST_BYTES = 4096

Result = TypeVar("Result")


class JobResponse(Struct, Generic[Result], frozen=True):
    # None while the job is running.
    result: Result | None
    # Whether the job has called Lease.record_progress since the previous poll.
    has_progress: bool = False


class StoreState(Struct, frozen=True):
    """Stands for a listing of the store: every object tagged up to `sequence` in `process_id`."""

    process_id: str
    sequence: int
    corrupt_count: int
    incarnation: str
    has_key_filters: bool = False


class StoreWaitRequest(Struct, frozen=True):
    timeout: float


class PinnedSelection(Struct, frozen=True):
    schema: bytes
    columns: ColumnSpecs | None
    where: str | None


class Reference(Struct, frozen=True):
    """The shards of one version that have data on a node."""

    shards: tuple[Shard, ...]
    # If set, the version needs only the blocks that these selections read.
    selections: frozenset[PinnedSelection] | None = None
    is_pinned: bool = False
    is_retired: bool = False
    array: str = ""
    version_key: str = ""


class CollectRequest(Struct, frozen=True, kw_only=True):
    """One catalog snapshot, taken after `state`."""

    state: StoreState
    open_intents: frozenset[str] = frozenset()
    # The current versions and the pinned ones. With `base_id`, only those that differ from the
    # request with that `id`, which must be the last that the worker has applied.
    references: tuple[Reference, ...] = ()
    removed_keys: frozenset[str] = frozenset()
    id: str = ""
    base_id: str | None = None
    # The digests of all key sets, of those that scans may use, and of those this node must hold.
    key_digests: frozenset[str] = frozenset()
    pinned_key_digests: frozenset[str] = frozenset()
    held_key_digests: frozenset[str] = frozenset()
    # The keys of all other versions, which are deleted within seconds.
    expiring_versions: frozenset[str] = frozenset()
    # Until the node has registered, a relocation can commit copies that it lost in its restart.
    has_registered: bool = True
    # The catalog epoch, while a node can still add a version that its recovery missed.
    unsettled_epoch: str | None = None


class CollectResponse(Struct, frozen=True):
    # False if repeating the same request could make further progress.
    is_complete: bool
    # The size of the copies that this node should hold but does not.
    # None while the worker searches for further corrupt copies.
    missing_bytes: int | None
    # Whether versions need all of the worker's objects, so that no intent or pin concerns it.
    is_idle: bool


class Copy(Struct, frozen=True, array_like=True, gc=False):
    object_id: str
    stored_bytes: int
    sources: tuple[int, ...]
    is_manifest: bool = False


class ObjectIds(Struct, frozen=True):
    ids: list[str]


class _Attempt(Struct, frozen=True, kw_only=True):
    """Equal requests join one job. Intent IDs are reused, so that must end with the attempt: the
    copies of an earlier one may have been freed.
    """

    attempt_id: str = field(default_factory=generate_id)


class CopyRequest(_Attempt, frozen=True):
    intent_id: str
    copies: tuple[Copy, ...]
    is_background: bool


class Move(Struct, frozen=True, array_like=True):
    """Of the extents that have `holders`, about `byte_count` go from `source` to `target`."""

    holders: tuple[int, ...]
    source: int
    target: int
    byte_count: int


class HolderGroup(Struct, frozen=True, array_like=True, gc=False):
    """The extents of a shard that have the same holders."""

    holders: tuple[int, ...]
    extent_count: int
    stored_bytes: int


class ShardRequest(Struct, frozen=True):
    shard: Shard


class DeficitRequest(Struct, frozen=True):
    shard: Shard
    replicas: int
    excluded_nodes: frozenset[int]


class RelocateRequest(_Attempt, frozen=True):
    intent_id: str
    shard: Shard
    replicas: int
    # The holders to replace.
    excluded_nodes: frozenset[int]
    # Background work yields to transfers, and skips the extents that it cannot repair.
    is_background: bool
    # With moves, the result is for a new version record, and cannot replace the shard in place.
    moves: tuple[Move, ...] = ()
    # The extents that background work repairs, each with the preferred nodes for its new copies.
    targets: tuple[tuple[str, tuple[int, ...]], ...] = ()
    # The next owner of a partition. It becomes the first holder of each extent.
    successor: int | None = None
    # The excluded nodes that have only lost their memory, and so can take new copies.
    restarted_nodes: frozenset[int] = frozenset()


class RebaseRequest(_Attempt, frozen=True):
    """Applies finished relocations to a shard that a writer has made of the relocated ones."""

    intent_id: str
    shard: Shard
    replicas: int
    # Each shard before and after its relocation.
    relocations: tuple[tuple[Shard, Shard], ...]
    is_in_place: bool


WAIT_FOR_STORE = Endpoint("maintenance.wait_for_store", StoreWaitRequest, Empty, Access.NODE)
GET_STORE_STATE = Endpoint("maintenance.get_state", Empty, StoreState, Access.NODE)
COLLECT = Endpoint("maintenance.collect", CollectRequest, CollectResponse, Access.NODE)
# The result has the cause for each object that no source supplied.
COPY_OBJECTS = Endpoint(
    "maintenance.copy_objects", CopyRequest, JobResponse[dict[str, str]], Access.NODE
)
# The result has some of the extents that lack a copy.
LIST_DEFICITS = Endpoint(
    "maintenance.list_deficits", DeficitRequest, JobResponse[list[Copy]], Access.NODE
)
RELOCATE_SHARD = Endpoint("maintenance.relocate", RelocateRequest, JobResponse[Shard], Access.NODE)
REBASE_SHARD = Endpoint("maintenance.rebase", RebaseRequest, JobResponse[Shard], Access.NODE)
MEASURE_SHARD = Endpoint(
    "maintenance.measure_shard", ShardRequest, JobResponse[list[HolderGroup]], Access.NODE
)
