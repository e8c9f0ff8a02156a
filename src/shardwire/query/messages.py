"""Messages of queries, and of changes to an array's rows and columns."""

from typing import Annotated

from msgspec import Meta, Struct

from shardwire.arrays.messages import (
    MAX_STAGED_SHARD_COUNT,
    MUTATION_ACCESS,
    Identifier,
    InlineRows,
    MutationRequest,
    Receipt,
    StagedShard,
    VersionName,
    WritePlan,
    WriteTicket,
)
from shardwire.limits import MAX_COLUMN_COUNT
from shardwire.model.metadata import Extent, NodeAddress, Shard, Version
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.messages import BatchReport, ExtentBatch
from shardwire.transfer.messages import SortBy

MAX_TIMEOUT_SECONDS = 3600.0
Timeout = Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_SECONDS)]


class QueryRequest(Struct, frozen=True):
    sql: str
    timeout: Timeout = 60.0
    version_name: VersionName | None = None
    # The worker holds the result whatever its size, for a StageResultRequest.
    holds_result: bool = False


class StageResultRequest(Struct, frozen=True):
    result_id: str
    # These three are from the WritePlan.
    ticket: bytes
    owners: Annotated[list[int], Meta(min_length=1, max_length=MAX_STAGED_SHARD_COUNT)]
    min_shard_bytes: int
    partition_by: tuple[str, ...] | None
    sort_by: SortBy | None


class StagedResult(Struct, frozen=True):
    shards: list[StagedShard]
    # A signed OrderingProof.
    ordering: bytes
    row_count: int


class ResultReference(Struct, frozen=True):
    """A table as an Arrow IPC stream: inline if it is small, or else held by a worker."""

    # With `holds_result`, only the serialized schema.
    data: bytes = b""
    holder: NodeAddress | None = None
    result_id: str = ""
    # Of a held result, which travels as a payload: with tls=False nothing else protects it.
    checksum: int = 0
    # Of a final result: the CPU time for each core of the query's busiest node.
    core_seconds: float = 0.0


class AddColumns(Struct, frozen=True, tag=True):
    # A serialized schema.
    fields: bytes
    # The start of the new field IDs. The commit node sets it.
    id_prefix: str = ""


class DropColumns(Struct, frozen=True, tag=True):
    names: Annotated[tuple[str, ...], Meta(max_length=MAX_COLUMN_COUNT)]


class AlterColumn(Struct, frozen=True, tag=True):
    column: str
    new_name: str | None
    # A serialized schema whose only field has the new type.
    new_field: bytes | None


class MatchColumns(Struct, frozen=True, tag=True):
    """Gives the staged rows of an append the columns of the serialized `schema`."""

    schema: bytes


ColumnChange = AddColumns | DropColumns | AlterColumn | MatchColumns


class StagedRows(Struct, frozen=True):
    """The rows of an upsert, or the keys of a delete."""

    schema: bytes
    shard: Shard
    on: tuple[str, ...]


class Mutation(Struct, frozen=True):
    where: str | None
    # Pairs of column name and SQL expression. None deletes the matching rows.
    assignments: tuple[tuple[str, str], ...] | None
    # Only nodes set these. A column change and an upsert have an empty tuple of assignments.
    columns: ColumnChange | None = None
    rows: StagedRows | None = None

    @property
    def is_sql(self) -> bool:
        return self.columns is None and self.rows is None

    @property
    def texts(self) -> list[str]:
        return [self.where or "", *(text for _, text in self.assignments or ())]

    @property
    def text_length(self) -> int:
        return sum(map(len, self.texts))


class MutateRequest(MutationRequest, frozen=True):
    mutation: Mutation
    timeout: Timeout = 60.0


class AddColumnsRequest(MutationRequest, frozen=True):
    change: AddColumns
    timeout: Timeout = 60.0


class DropColumnsRequest(MutationRequest, frozen=True):
    change: DropColumns
    timeout: Timeout = 60.0


class AlterColumnRequest(MutationRequest, frozen=True):
    change: AlterColumn
    timeout: Timeout = 60.0


ColumnRequest = AddColumnsRequest | DropColumnsRequest | AlterColumnRequest


class OpenRowsRequest(Struct, frozen=True):
    array: str
    schema: bytes
    # The key columns of an upsert, or None for a delete.
    on: tuple[str, ...] | None
    if_version: VersionName | None = None


class InlineUpload(Struct, frozen=True):
    # The result of an earlier OpenRowsRequest. The request fails unless it would be the same now.
    schema: bytes
    rows: InlineRows


class MutateRowsRequest(MutationRequest, frozen=True):
    # Both are unused with `inline`.
    ticket: bytes
    staged: StagedShard | None
    # The ticket's schema, with the categories that the rows have added to its metadata.
    schema: bytes
    on: tuple[str, ...]
    where: str | None
    timeout: Timeout = 60.0
    inline: InlineUpload | None = None


class RunQueryRequest(Struct, frozen=True):
    query: QueryRequest
    user: str
    user_id: str
    version: Version


class MutationJob(Struct, frozen=True):
    ticket: WriteTicket
    mutation: Mutation
    # If set, these apply in order. They assign the columns of `mutation`, which has the union of
    # their filters, and no filter reads those columns.
    steps: tuple[Mutation, ...] = ()
    # Nodes reuse the results of an equal job. This differs once a holder has lost some of those.
    generation: int = 0


class RunMutationRequest(Struct, frozen=True):
    job: MutationJob
    timeout: float
    version: Version
    # The caller's, so that a silent node costs the statement one wait in all.
    suspects: frozenset[int] = frozenset()


class RunMutationResponse(Struct, frozen=True):
    # By index in the version.
    changed_shards: dict[int, StagedShard]
    row_count: int
    reused_age_seconds: float
    # For each of MutationJob.steps.
    step_row_counts: tuple[int, ...] = ()
    # The rows of an upsert that match none.
    inserted: StagedShard | None = None
    # The CPU time for each core of the busiest leader.
    core_seconds: float = 0.0


class ShardAssignment(Struct, frozen=True):
    """A shard whose scan one node is asked to lead."""

    scan_id: str
    array: str
    shard: Shard
    # The array's row index at which the shard begins.
    start_row: int


class QueryJob(Struct, frozen=True):
    scan_id: str
    array: str
    sql: str
    schema: bytes
    timeout: float


class QueryShardRequest(Struct, frozen=True):
    job: QueryJob
    assignment: ShardAssignment
    # The leader may then decline a long scan, which the coordinator divides into shares.
    may_decline: bool = False


class ShardReference(Struct, frozen=True, array_like=True, gc=False):
    owner: int
    row_count: int
    manifest_id: str | None
    manifest_holders: tuple[int, ...]
    start_row: int


class NodeShare(Struct, frozen=True):
    """The extents of `shards` whose holders, without `excluded_nodes`, begin with `nodes`."""

    shards: list[ShardReference]
    excluded_nodes: tuple[int, ...]
    nodes: tuple[int, ...]
    # Each extent's holders then count from the last one.
    is_reversed: bool = False


class QueryShareRequest(Struct, frozen=True):
    job: QueryJob
    share: NodeShare


class QueryShardResponse(Struct, frozen=True):
    # Of the state, which is None if no row matched.
    row_count: int
    state: ResultReference | None
    # All rows of a NodeShare, whether they match or not.
    share_row_count: int = 0
    is_declined: bool = False
    core_seconds: float = 0.0


class QueryExtentsRequest(Struct, frozen=True):
    job: QueryJob
    batch: ExtentBatch


class QueryExtentsResponse(Struct, frozen=True):
    report: BatchReport
    state: ResultReference | None


class MutateShardRequest(Struct, frozen=True):
    job: MutationJob
    assignment: ShardAssignment
    suspects: frozenset[int]


class MutateShardResponse(Struct, frozen=True):
    # None if no row matched.
    shard: StagedShard | None
    row_count: int
    # The age at the call's start of the oldest new extent that an earlier attempt had sealed.
    reused_age_seconds: float
    # For each of MutationJob.steps.
    step_row_counts: tuple[int, ...] = ()
    matched_rows: bytes = b""
    core_seconds: float = 0.0


class MutateExtentsRequest(MutateShardRequest, frozen=True):
    batch: ExtentBatch
    # The indices of the batch in the shard's manifest.
    extent_indices: list[int]


class Rewrite(Struct, frozen=True):
    """What replaces an extent in which `row_count` rows match."""

    row_count: int
    # None keeps the extent, whose holders repair may change before the commit.
    extents: list[Extent] | None
    # The (node, store incarnation) pairs in which the new extents were sealed.
    incarnations: set[tuple[int, str]]
    # For each of MutationJob.steps.
    step_row_counts: tuple[int, ...] = ()
    # The int32 indices of the rows of an upsert that match.
    matched_rows: bytes = b""


class MutateExtentsResponse(Struct, frozen=True):
    report: BatchReport
    # By position in the batch.
    rewrites: dict[int, Rewrite]


class DerivedExtent(Struct, frozen=True, array_like=True):
    """The arguments of BlockStore.derive. The blocks at `block_indices` are replaced."""

    extent_id: str
    base_id: str
    block_indices: list[int]
    base_indices: list[int] | None


class DeriveExtentsRequest(Struct, frozen=True):
    """The payload holds the replacements of all `extents`, in order."""

    intent_id: str
    extents: list[DerivedExtent]
    block_sizes: list[int]
    checksums: list[int]
    uses_headroom: bool
    verifies: bool


class DeriveExtentsResponse(Struct, frozen=True):
    incarnation: str
    # None for an extent whose base is absent or corrupt.
    stored_bytes: list[int | None]


class FetchResultRequest(Struct, frozen=True):
    result_id: Identifier


class CancelScanRequest(Struct, frozen=True):
    scan_id: str


QUERY = Endpoint("query.select", QueryRequest, ResultReference, Access.USER)
UPDATE = Endpoint("query.update", MutateRequest, Receipt, MUTATION_ACCESS)
DELETE = Endpoint("query.delete", MutateRequest, Receipt, MUTATION_ACCESS)
OPEN_ROWS = Endpoint("query.open_rows", OpenRowsRequest, WritePlan, Access.USER)
UPSERT = Endpoint("query.upsert", MutateRowsRequest, Receipt, MUTATION_ACCESS)
DELETE_KEYS = Endpoint("query.keys.delete", MutateRowsRequest, Receipt, MUTATION_ACCESS)
ADD_COLUMNS = Endpoint("query.add_columns", AddColumnsRequest, Receipt, MUTATION_ACCESS)
DROP_COLUMNS = Endpoint("query.drop_columns", DropColumnsRequest, Receipt, MUTATION_ACCESS)
ALTER_COLUMN = Endpoint("query.alter_column", AlterColumnRequest, Receipt, MUTATION_ACCESS)

RUN_QUERY = Endpoint("query.run_query", RunQueryRequest, ResultReference, Access.NODE)
RUN_MUTATION = Endpoint("query.run_mutation", RunMutationRequest, RunMutationResponse, Access.NODE)
QUERY_SHARD = Endpoint("query.query_shard", QueryShardRequest, QueryShardResponse, Access.NODE)
QUERY_SHARE = Endpoint("query.query_share", QueryShareRequest, QueryShardResponse, Access.NODE)
QUERY_EXTENTS = Endpoint(
    "query.query_extents", QueryExtentsRequest, QueryExtentsResponse, Access.NODE
)
MUTATE_SHARD = Endpoint("query.mutate_shard", MutateShardRequest, MutateShardResponse, Access.NODE)
MUTATE_EXTENTS = Endpoint(
    "query.mutate_extents", MutateExtentsRequest, MutateExtentsResponse, Access.NODE
)
DERIVE_EXTENT = Endpoint(
    "query.derive_extent", DeriveExtentsRequest, DeriveExtentsResponse, Access.NODE
)
STAGE_RESULT = Endpoint("query.stage_result", StageResultRequest, StagedResult, Access.USER)
FETCH_RESULT = Endpoint("query.fetch_result", FetchResultRequest, Empty, Access.USER | Access.NODE)
CANCEL_SCAN = Endpoint("query.cancel_scan", CancelScanRequest, Empty, Access.NODE)
