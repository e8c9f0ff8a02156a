"""Messages of queries, updates and deletes."""

from typing import Annotated

from msgspec import Meta, Struct

from shardwire.arrays.messages import (
    MUTATION_ACCESS,
    Identifier,
    MutationRequest,
    Receipt,
    StagedShard,
    WriteTicket,
)
from shardwire.model import Extent, NodeAddress, Shard, Version
from shardwire.rpc.endpoint import Access, Empty, Endpoint

MAX_TIMEOUT_SECONDS = 3600.0
Timeout = Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_SECONDS)]


class QueryRequest(Struct, frozen=True):
    sql: str
    timeout: Timeout = 60.0


class ResultReference(Struct, frozen=True):
    """A table as an Arrow IPC stream: inline if it is small, or else held by a worker."""

    data: bytes = b""
    holder: NodeAddress | None = None
    result_id: str = ""
    # Of a held result, which travels as a payload: with tls=False nothing else protects it.
    checksum: int = 0


class Mutation(Struct, frozen=True):
    where: str | None
    # Pairs of column name and SQL expression. None deletes the matching rows.
    assignments: tuple[tuple[str, str], ...] | None


class MutateRequest(MutationRequest, frozen=True):
    mutation: Mutation
    timeout: Timeout = 60.0


class RunQueryRequest(Struct, frozen=True):
    query: QueryRequest
    user: str
    version: Version


class MutationJob(Struct, frozen=True):
    ticket: WriteTicket
    mutation: Mutation


class RunMutationRequest(Struct, frozen=True):
    job: MutationJob
    timeout: float
    version: Version


class RunMutationResponse(Struct, frozen=True):
    # By index in the version.
    changed_shards: dict[int, StagedShard]
    row_count: int
    reused_age_seconds: float


class Task(Struct, frozen=True):
    """The part of one shard that one node is asked to scan."""

    scan_id: str
    timeout: float
    shard: Shard
    # The array's row index at which the shard begins.
    start_row: int
    # Indices into the shard's manifest. None means all.
    extent_indices: tuple[int, ...] | None
    statistics_columns: tuple[int, ...]


class RowSpan(Struct, frozen=True, array_like=True):
    """One extent, or a whole shard if `extent_index` is None, and the nodes to ask for it."""

    extent_index: int | None
    start_row: int
    row_count: int
    holders: tuple[int, ...]


# The fields of encoding.Statistics.
ColumnStatistics = tuple[int, int, int | float | None, int | float | None, bool]


class TaskReport(Struct, frozen=True):
    # The requested extents of which the node has no intact copy.
    missing: list[RowSpan]
    # By column, over the extents that the node scanned.
    statistics: dict[int, ColumnStatistics]


class TaskResponse(Struct, frozen=True):
    report: TaskReport


class QueryTaskRequest(Struct, frozen=True):
    task: Task
    schema: bytes
    sql: str


class QueryTaskResponse(TaskResponse, frozen=True):
    # None if no row matched.
    state: ResultReference | None


class MutationTaskRequest(Struct, frozen=True):
    task: Task
    job: MutationJob


class MutationTaskResponse(TaskResponse, frozen=True):
    row_count: int
    # The new shard if the node scanned all of it, or else what replaces each changed extent.
    shard: Shard | None
    replacements: dict[int, list[Extent]]
    # The (node, store incarnation) pairs in which the new extents were sealed.
    incarnations: set[tuple[int, str]]
    # The age at the task's start of the oldest new extent that an earlier attempt had sealed.
    reused_age_seconds: float


class DeriveExtentRequest(Struct, frozen=True):
    """The payload holds the blocks that replace those of `column_indices` in the base extent."""

    intent_id: str
    extent_id: str
    base_id: str
    column_indices: list[int]
    block_sizes: list[int]
    checksums: list[int]


class DeriveExtentResponse(Struct, frozen=True):
    incarnation: str


class FetchResultRequest(Struct, frozen=True):
    result_id: Identifier


class CancelScanRequest(Struct, frozen=True):
    scan_id: str


QUERY = Endpoint("query.select", QueryRequest, ResultReference, Access.USER)
UPDATE = Endpoint("query.update", MutateRequest, Receipt, MUTATION_ACCESS)
DELETE = Endpoint("query.delete", MutateRequest, Receipt, MUTATION_ACCESS)

RUN_QUERY = Endpoint("query.run_query", RunQueryRequest, ResultReference, Access.NODE)
RUN_MUTATION = Endpoint("query.run_mutation", RunMutationRequest, RunMutationResponse, Access.NODE)
QUERY_SHARD = Endpoint("query.query_shard", QueryTaskRequest, QueryTaskResponse, Access.NODE)
MUTATE_SHARD = Endpoint(
    "query.mutate_shard", MutationTaskRequest, MutationTaskResponse, Access.NODE
)
DERIVE_EXTENT = Endpoint(
    "query.derive_extent", DeriveExtentRequest, DeriveExtentResponse, Access.NODE
)
FETCH_RESULT = Endpoint("query.fetch_result", FetchResultRequest, Empty, Access.USER | Access.NODE)
CANCEL_SCAN = Endpoint("query.cancel_scan", CancelScanRequest, Empty, Access.NODE)
PROBE_WORKER = Endpoint("query.probe_worker", Empty, Empty, Access.NODE)
