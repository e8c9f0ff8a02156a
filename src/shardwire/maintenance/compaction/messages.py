"""The three steps of a compaction. Only nodes of the same cluster send these messages."""

from msgspec import Struct

from shardwire.arrays.messages import WriteTicket
from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import Extent, Shard
from shardwire.rpc.endpoint import Access, Endpoint

# Consecutive extents that become one.
Run = tuple[Extent, ...]


class PlanRequest(Struct, frozen=True):
    shard: Shard
    target_bytes: int
    # Whether appends continue after the shard's last extent.
    is_growing: bool
    is_pulled: bool
    # The number of extents in the shard's earlier plans, all of which tags retain.
    skipped_count: int = 0


class CompactionPlan(Struct, frozen=True):
    runs: list[Run]


class RewriteRequest(Struct, frozen=True):
    ticket: WriteTicket
    runs: tuple[Run, ...]
    is_sequential: bool


class RewrittenRun(Struct, frozen=True):
    replaced_ids: list[str]
    extent: Extent


class RewriteResult(Struct):
    rewrites: list[RewrittenRun] = []
    # The (node, store incarnation) pairs in which the new extents were sealed.
    incarnations: set[tuple[int, str]] = set()
    lacks_memory: bool = False


class ReplaceRequest(Struct, frozen=True):
    intent_id: str
    shard: Shard
    replicas: int
    # Those whose extents are no longer in the shard are ignored.
    rewrites: list[RewrittenRun]


class ArrayList(Struct, frozen=True):
    names: list[str]


# Asks the arrays' commit node to compact them. The response has those that needed it.
AUDIT_ARRAYS = Endpoint("compaction.audit_arrays", ArrayList, ArrayList, Access.NODE)
PLAN_RUNS = Endpoint("compaction.plan_runs", PlanRequest, CompactionPlan, Access.NODE)
REWRITE_RUNS = Endpoint(
    "compaction.rewrite_runs", RewriteRequest, JobResponse[RewriteResult], Access.NODE
)
REPLACE_RUNS = Endpoint("compaction.replace_runs", ReplaceRequest, Shard, Access.NODE)
