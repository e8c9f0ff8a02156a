"""The recorded plan of a pull that partitions or sorts, and the calls between its nodes."""

from msgspec import Struct

from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import Shard
from shardwire.reordering import Buckets, RowOrder
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.chunks import ChunkOptions, ObjectRequest, StreamHeader
from shardwire.scan.sample_ranks import LargeRows
from shardwire.scan.sampling import ShardSample

# Every node has this much working memory beside its store's budget.
_UNBUDGETED_BYTES = 128 << 20

# For each partition, the nodes that have most of its rows.
PartitionNodes = tuple[tuple[int, ...], ...]


class PartitionShards(Struct, frozen=True):
    groups: tuple[tuple[Shard, ...], ...]
    # The most nodes to name for each group.
    node_count: int
    # Whether their pull is still making copies.
    is_replicating: bool = False


class Partitioning(Struct, frozen=True):
    """What the request's arguments meant on this cluster when the pull was accepted."""

    partition_count: int = 1
    # The first one owns the partition, if it is usable. Empty if partitions are assigned by size.
    nodes: PartitionNodes = ()
    # Whether they are assigned by size if they do not fit there.
    may_reassign: bool = False
    # Ordering.colocation_id of the array that has `nodes`.
    colocation_id: str = ""
    # By partition, its owner in a failure domain that is down. Repair returns the rows to it.
    absent_owners: dict[int, int] = {}


class ShufflePlan(Struct, frozen=True, kw_only=True):
    order: RowOrder
    buckets: Buckets
    # The most rows that one call splits, unless they are one extent.
    batch_row_count: int
    # Estimates of what a row stores in any order, and of an extent's headers.
    row_bytes: float
    extent_bytes: int
    # The memory that the largest split or sort takes while it runs.
    task_bytes: int
    largest_partition_bytes: int = 0
    # The first row of each bucket and the end of the last, as in Stripe. Empty until staging ends.
    offsets: tuple[int, ...] = ()

    def get_budget_bytes(self, task_count: int) -> int:
        """Return how much of the store's budget this many concurrent tasks take."""
        return max(0, task_count * self.task_bytes - _UNBUDGETED_BYTES)


class SliceSampleRequest(Struct, frozen=True):
    schema: bytes
    order: RowOrder
    row_count: int
    stride: int
    bucket_row_count: int
    samples: tuple[ShardSample, ...]
    large_rows: LargeRows | None = None


class SliceSample(Struct, frozen=True):
    order: RowOrder
    buckets: Buckets
    # By bucket. Each sampled row stands for `stride` rows.
    sample_counts: tuple[int, ...]
    stride: int
    bucket_row_count: int
    row_bytes: float
    column_count: int
    # The mean logical size of a row's keys.
    key_bytes: float = 0.0
    # By bucket, a row's size over the mean. Empty unless some buckets clearly have larger rows.
    size_factors: tuple[float, ...] = ()
    # By bucket, the text of the large rows of those keys that clearly have more than their share.
    # `row_bytes` includes that text, and `size_factors` do not.
    large_row_bytes: tuple[int, ...] = ()


class BucketSizesRequest(Struct, frozen=True):
    intent_id: str
    # The starts of staged stripes.
    starts: tuple[int, ...]
    bucket_count: int


class BucketSizes(Struct, frozen=True):
    row_counts: list[int]
    # Of the fragments.
    stored_bytes: list[int]


class FragmentRequest(Struct, frozen=True, array_like=True):
    intent_id: str
    starts: tuple[int, ...]
    buckets: tuple[int, ...]
    bucket_count: int
    options: ChunkOptions

    def describe_object(self) -> ObjectRequest:
        """Return what the checksum of the stream's chunk covers."""
        return ObjectRequest((f"{self.intent_id}/{self.buckets}/{self.starts}",), self.options)


class FragmentListing(StreamHeader, frozen=True, kw_only=True):
    """Unless it is empty or defers the request, a stream with the blocks follows."""

    # For each fragment: its bucket, and the slice rank at which its batch begins.
    buckets: list[int]
    first_ranks: list[int]
    byte_count: int


CHOOSE_BUCKETS = Endpoint(
    "choose_buckets", SliceSampleRequest, JobResponse[SliceSample], Access.NODE
)
LOCATE_PARTITIONS = Endpoint(
    "locate_partitions", PartitionShards, JobResponse[PartitionNodes], Access.NODE
)
MEASURE_BUCKETS = Endpoint("measure_buckets", BucketSizesRequest, BucketSizes, Access.NODE)
FETCH_FRAGMENTS = Endpoint("fetch_fragments", FragmentRequest, FragmentListing, Access.NODE)
