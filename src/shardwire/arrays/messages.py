"""Messages that write, commit, describe and open arrays."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from shardwire.cluster.members import Member
from shardwire.errors import VersionChangedError
from shardwire.limits import MAX_NAME_LENGTH
from shardwire.model.column_spec import ColumnSpecs
from shardwire.model.metadata import Extent, NodeAddress, Ordering, Shard, Version
from shardwire.model.subset import KeySet, Subset
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.messages import SignedShard
from shardwire.security.principals import Authorization

WriteMode = Literal["create", "append", "replace"]
Identifier = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
VersionId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}(\+[0-9a-f]{32})?\Z")]
# A version or a tag, as users pass it.
VersionName = Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
# A start and a stop index.
RowRange = tuple[int, int]

# The ttl of an intent or a reader's pin, and how often its holder renews it.
LEASE_TTL_SECONDS = 20.0
LEASE_RENEWAL_SECONDS = 4.0
RECEIPT_TTL_SECONDS = 300.0
MAX_STAGED_SHARD_COUNT = 8192
# An append up to this size is one control request. A full commit group of them fits in one extent.
MAX_INLINE_ROWS = 2048
MAX_INLINE_BYTES = 128 << 10


class ArrayRequest(Struct, frozen=True):
    array: str


class OpenIntentRequest(ArrayRequest, frozen=True):
    # Whether its commit is to open the caller's next intent.
    is_chained: bool = False


class DescribeRequest(ArrayRequest, frozen=True):
    version_name: VersionName | None = None


class SourceRequest(Struct, frozen=True):
    source_cluster: str


class SourceArrayRequest(SourceRequest, frozen=True):
    array: str
    version_name: VersionName | None = None


class ArrayNames(Struct, frozen=True):
    names: list[str]


class DescribedVersion(Version, frozen=True, kw_only=True):
    lost_ranges: list[RowRange]
    unavailable_ranges: list[RowRange]


class WriteStep(Struct, frozen=True, kw_only=True):
    """Carries the caller's suspects, so that a silent node costs a write only one timeout."""

    suspects: frozenset[tuple[str, int]] = frozenset()
    # Equal in all attempts of one commit call, which get the error of the first that fails.
    call_id: Identifier | None = None
    # A commit fails with VersionChangedError unless the array has this version.
    if_version: VersionName | None = None
    # The node that a user calls sets this, whatever the user has sent.
    authorization: Authorization | None = None


class MutationRequest(WriteStep, frozen=True):
    """An open intent. At most one request commits under it, however often it is sent."""

    array: str
    intent_id: Identifier


class Receipt(Struct, frozen=True):
    """The result of a commit. `version_id` is None after a drop."""

    version_id: str | None
    row_count: int
    # How many of those rows an upsert has inserted.
    inserted_row_count: int = 0
    # The intent that the commit has opened for the caller's next change.
    next_intent_id: str | None = None
    # The node to which the array's changes are forwarded. It is not stored.
    commit_node: NodeAddress | None = None
    # The cost of its own scans, as in Turn.core_seconds. Only other nodes get it.
    core_seconds: float = 0.0


class AbortResponse(Struct, frozen=True):
    # Set if the intent had already committed.
    receipt: Receipt | None


class PinSummary(Struct, frozen=True):
    text: str


class OpenWriteRequest(Struct, frozen=True):
    array: str
    mode: WriteMode
    # An append may pass None for the array's own schema.
    schema: bytes | None
    replicas: int | None
    if_version: VersionName | None = None


class WriteTicket(Struct, frozen=True, kw_only=True):
    """Lets the user `holder` stage extents under one intent. A control process signs it."""

    intent_id: str
    holder: str
    array: str
    mode: WriteMode
    schema: bytes
    replicas: int
    # A background writer leaves half of a node's free memory to other writers.
    is_background: bool = False
    uses_headroom: bool = False
    # Pins keep what this background writer replaces, so the headroom is its last resort.
    is_beside_pins: bool = False


class WritePlan(Struct, frozen=True, kw_only=True):
    intent: MutationRequest
    mode: WriteMode
    ticket: bytes
    schema: bytes
    replicas: int
    members: list[Member]
    # The nodes that own new shards, in row order, and the least that each should receive.
    owners: list[int]
    min_shard_bytes: int
    # The budget of one node.
    memory_bytes: int
    # Lets another process stage shards of this write, and do nothing else.
    delegated_token: str | None = None


class MemberList(Struct, frozen=True):
    members: list[Member]


class PutExtentRequest(Struct, frozen=True):
    """The payload holds the blocks. All copies of one extent have the same request."""

    ticket: bytes
    nonce: Identifier
    row_count: int
    block_sizes: list[int]
    checksums: list[int]
    # A temporary extent can only be moved to its final holders and discarded.
    is_temporary: bool = False


class ExtentProof(Struct, frozen=True, array_like=True):
    """States that the only holder in `extent` sealed it. That holder signs it."""

    intent_id: str
    extent: Extent
    incarnation: str
    is_temporary: bool


class StagedExtent(Struct, frozen=True):
    extent: Extent
    # One signed ExtentProof for each holder.
    proofs: list[bytes]
    # In a reply to PUT_EXTENT: the bytes that the holder has committed, and may commit in total.
    memory_load: tuple[int, int] = (0, 1)


class MoveExtentRequest(Struct, frozen=True):
    ticket: bytes
    extent_id: str
    owner: int
    extent_index: int
    extent_count: int


class DiscardExtentRequest(Struct, frozen=True):
    ticket: bytes
    extent_id: str


class SaveShardRequest(WriteStep, frozen=True):
    """The payload is a MessagePack list with the proofs of each extent, in row order."""

    ticket: bytes
    owner: int
    checksum: int


class ShardProof(Struct, frozen=True, array_like=True):
    intent_id: str
    shard: Shard
    # The (node, store incarnation) pairs in which the shard's extents were sealed.
    incarnations: list[tuple[int, str]]


class StagedShard(Struct, frozen=True):
    owner: int
    # A signed ShardProof, or None for an empty shard.
    proof: bytes | None = None


class OrderingProof(Struct, frozen=True):
    intent_id: str
    ordering: Ordering


class CommitWriteRequest(MutationRequest, frozen=True):
    ticket: bytes
    shards: Annotated[list[StagedShard], Meta(min_length=1, max_length=MAX_STAGED_SHARD_COUNT)]
    # The ticket's schema, if the rows have added categories to its metadata.
    schema: bytes | None = None
    # A signed OrderingProof, if a worker has staged `shards`.
    ordering: bytes | None = None


class InlineRows(Struct, frozen=True):
    row_count: Annotated[int, Meta(ge=1, le=MAX_INLINE_ROWS)]
    logical_bytes: Annotated[int, Meta(ge=0, le=MAX_INLINE_BYTES)]
    blocks: list[bytes]


class AppendRowsRequest(MutationRequest, frozen=True):
    schema: bytes
    replicas: int | None
    rows: InlineRows


class CheckStoreRequest(Struct, frozen=True):
    incarnations: list[str]
    manifest_ids: list[str]


class MergeShardsRequest(WriteStep, frozen=True):
    ticket: bytes
    owner: int
    shards: list[Shard]
    # These rows follow the shards' rows, as one new extent.
    rows: list[InlineRows]
    # The lineage run of the last rows, which are being appended.
    appended_run: tuple[str, int, int] | None = None
    # Whether compaction is to give `owner` a copy of every row.
    moves_rows: bool = False


class ExtendShardRequest(Struct, frozen=True):
    """Each holder builds the same extent and manifest, and stores its part."""

    ticket: bytes
    shard: Shard
    rows: list[InlineRows]
    appended_run: tuple[str, int, int]
    extent_holders: tuple[int, ...]
    nonce: str


class ExtendedShard(Struct, frozen=True):
    # Both IDs depend on the contents.
    extent_id: str
    # None from a node that does not hold the manifest.
    shard: Shard | None


class OpenReadRequest(Struct, frozen=True):
    array: str
    columns: ColumnSpecs | None = None
    where: str | None = None
    # Or a tag.
    version_id: VersionName | None = None
    shard_index: int | None = None
    subset: Subset = Subset()
    # Those of the ReadRestriction of the caller's token, which has only their digest.
    allowed_columns: ColumnSpecs | None = None


class ReadPlan(Struct, frozen=True, kw_only=True):
    version_id: str
    ticket: bytes
    # That of the output columns.
    schema: bytes
    # The array's row index at which `shards` begins.
    start_row: int
    shards: tuple[SignedShard, ...]
    # The shards whose bounds prove that the filter selects none of their rows.
    excluded_indices: frozenset[int]
    # How many of `shards` each partition has. Empty unless they are a whole partitioned version.
    partition_shard_counts: tuple[int, ...] = ()
    members: list[Member]


class ReadPinRequest(Struct, frozen=True):
    array: str
    version_id: VersionId
    read_id: Identifier
    keys: KeySet | None = None

    def get_pin_id(self, user: str) -> str:
        """The ID contains the user's name, so one user cannot release another's pin."""
        return f"read:{user}:{self.read_id}"


class ReadPinResponse(Struct, frozen=True):
    # Lets another process read and pin this version, and do nothing else.
    delegated_token: str | None


class RenewLeaseRequest(Struct, frozen=True):
    """Everything that one client holds. It replaces that client's previous request."""

    lease_id: Identifier
    intents: list[MutationRequest]
    pins: list[ReadPinRequest]


def build_source_changed_error(array: str) -> VersionChangedError:
    return VersionChangedError(
        f"array {array!r} changed while it was read, and storing the result in it could undo "
        "that change; repeat the call, or store the result under another name"
    )


# A node forwards mutations to the array's commit node.
MUTATION_ACCESS = Access.USER | Access.NODE

LIST_ARRAYS = Endpoint("arrays.list", Empty, ArrayNames, Access.USER | Access.PEER)
DESCRIBE_ARRAY = Endpoint(
    "arrays.describe", DescribeRequest, DescribedVersion, Access.USER | Access.PEER
)
LIST_SOURCE_ARRAYS = Endpoint("source.list", SourceRequest, ArrayNames, Access.USER)
DESCRIBE_SOURCE_ARRAY = Endpoint(
    "source.describe", SourceArrayRequest, DescribedVersion, Access.USER
)
OPEN_READ = Endpoint("arrays.open_read", OpenReadRequest, ReadPlan, Access.USER)
PIN_READ = Endpoint("arrays.pin_read", ReadPinRequest, ReadPinResponse, Access.USER)
CLOSE_READ = Endpoint("arrays.close_read", ReadPinRequest, Empty, Access.USER)
OPEN_INTENT = Endpoint("arrays.open_intent", OpenIntentRequest, MutationRequest, Access.USER)
OPEN_WRITE = Endpoint("arrays.open_write", OpenWriteRequest, WritePlan, Access.USER)
RENEW_INTENT = Endpoint("arrays.renew_intent", MutationRequest, MemberList, Access.USER)
RENEW_LEASE = Endpoint("arrays.renew_lease", RenewLeaseRequest, MemberList, Access.USER)
ABORT_INTENT = Endpoint("arrays.abort_intent", MutationRequest, AbortResponse, Access.USER)
SUMMARIZE_PINS = Endpoint("arrays.summarize_pins", ArrayRequest, PinSummary, Access.USER)
COMMIT_WRITE = Endpoint("arrays.write", CommitWriteRequest, Receipt, MUTATION_ACCESS)
APPEND_ROWS = Endpoint("arrays.inline.write", AppendRowsRequest, Receipt, MUTATION_ACCESS)
DROP_ARRAY = Endpoint("arrays.drop", MutationRequest, Receipt, MUTATION_ACCESS)

PUT_EXTENT = Endpoint("arrays.put_extent", PutExtentRequest, StagedExtent, MUTATION_ACCESS)
MOVE_EXTENT = Endpoint("arrays.move_extent", MoveExtentRequest, StagedExtent, Access.USER)
DISCARD_EXTENT = Endpoint("arrays.discard_extent", DiscardExtentRequest, Empty, Access.USER)
SAVE_SHARD = Endpoint("arrays.save_shard", SaveShardRequest, StagedShard, Access.USER)
CHECK_STORE = Endpoint("arrays.check_store", CheckStoreRequest, Empty, Access.NODE)
EXTEND_SHARD = Endpoint("arrays.extend_shard", ExtendShardRequest, ExtendedShard, Access.NODE)
MERGE_SHARDS = Endpoint("arrays.merge_shards", MergeShardsRequest, Shard, Access.NODE)
