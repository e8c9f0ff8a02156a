"""A plan's structure, and the messages between a coordinator and its receivers."""

from msgspec import Struct

from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import Extent, NodeAddress, Shard
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.messages import Piece, SignedShard
from shardwire.transfer.shuffle.messages import ShufflePlan


class StripeReuse(Struct, frozen=True, array_like=True):
    """The slice rows within which a stripe adopts links, and the nodes that may have those."""

    ranges: tuple[tuple[int, int], ...]
    holders: tuple[int, ...]


class Stripe(Struct, frozen=True, array_like=True):
    """Slice rows [start, stop). No extent crosses its ends, and `start` identifies it."""

    start: int
    stop: int
    # What one holder stores, apart from links.
    stored_bytes: int
    # The nodes that have reserved memory for it. A revised plan only adds to them.
    holders: tuple[int, ...] = ()
    reuse: StripeReuse | None = None
    # If set, stored_bytes is the exact size of the stripe's groups, so it must be stored as those.
    is_grouped: bool = False
    # Only a pull that partitions or sorts sets these: see transfer/shuffle. Its output stripes
    # consist of a range of buckets.
    is_staged: bool = False
    buckets: tuple[int, int] | None = None

    @property
    def row_count(self) -> int:
        return self.stop - self.start


class Part(Struct, frozen=True, array_like=True):
    """Slice rows [start, stop), which become one shard of the owner `node`."""

    node: int
    start: int
    stop: int
    stripes: tuple[Stripe, ...] = ()
    # A staged part becomes no shard. Its node also reserves memory to split and sort.
    is_staged: bool = False
    working_bytes: int = 0


class SliceSource(Struct, frozen=True, array_like=True):
    """A source shard, whose selected rows are slice rows [start, stop)."""

    shard: SignedShard
    start: int
    stop: int
    # All of the shard's pieces, if they are few. Otherwise the receiver asks a holder.
    shard_pieces: tuple[Piece, ...] = ()
    # The rows of the shard, selected or not, that the source has lost.
    lost_row_count: int = 0
    # Whether the slice's limit may exclude selected rows of the shard.
    is_truncated: bool = False


class VerifiedStripe(Struct, frozen=True, array_like=True):
    """Each of `nodes` has all rows of the stripe, as the extents that `digest` identifies."""

    stripe: Stripe
    digest: int
    nodes: tuple[int, ...]


class Fence(Struct, frozen=True, array_like=True):
    """Identifies an attempt, by its intent, and the epoch of its coordinator."""

    intent_id: str
    epoch: int

    @property
    def link_intent_id(self) -> str:
        """Links take no memory, so they must not count toward the attempt's reservation."""
        return f"{self.intent_id}-links"


class ReserveRequest(Struct, frozen=True):
    """Sets the node's total for an attempt, which includes what it has already stored."""

    fence: Fence
    byte_count: int
    # The catalog shows that the attempt stores no more rows, or that its rows are garbage.
    has_ended: bool = False
    is_aborted: bool = False
    # The catalog has a plan that is not the early one, and this node is not in it.
    frees_early_rows: bool = False


class Capacity(Struct, frozen=True, array_like=True):
    # What a new reservation could take, within the budget and the shared memory.
    available_bytes: int
    incarnation: str = ""
    # What the attempt has stored, and the rest of its reservation.
    held_bytes: int = 0
    reserved_bytes: int = 0
    # Why the reservation was not granted.
    refusal: str | None = None


class SourceAccess(Struct, frozen=True, kw_only=True):
    """What a receiver needs to request rows from the source."""

    cluster: str
    ticket: bytes
    sources: tuple[SliceSource, ...]
    is_sender_bound: bool
    addresses: tuple[NodeAddress, ...]
    suspects: tuple[int, ...]


class ShuffleTasks(Struct, frozen=True):
    """What a receiver needs to split staged stripes, and to build output stripes from them."""

    plan: ShufflePlan
    schema: bytes = b""
    # By start, a node that has each staged stripe. Empty unless all have one.
    staged_nodes: dict[int, int] = {}
    # The staged stripes to discard.
    surplus_starts: frozenset[int] = frozenset()


class Assignment(Struct, frozen=True, kw_only=True):
    """Replaces all of a node's work for an attempt, so a restarted receiver needs no more."""

    fence: Fence
    # Orders the assignments of one epoch.
    sequence: int
    transfer_id: str
    replicas: int
    # All stripes that list the node as a holder.
    stripes: tuple[Stripe, ...]
    # The starts of the stripes to receive from the source, or to build from staged stripes.
    pulls: frozenset[int] = frozenset()
    source: SourceAccess | None = None
    # The stripes to copy from other receivers. The node discards its other extents of those.
    copies: tuple[VerifiedStripe, ...] = ()
    # Destination nodes whose links the stripes must not depend on.
    lost_holders: frozenset[int] = frozenset()
    shuffle: ShuffleTasks | None = None
    # TransferRecord.is_plan_early. If set, the catalog may never have these stripes.
    is_plan_early: bool = False


class StripeStatus(Struct, frozen=True, array_like=True, gc=False):
    row_count: int = 0
    # Zero until the node has all rows.
    digest: int = 0
    stored_bytes: int = 0
    wire_bytes: int = 0
    reused_row_count: int = 0


class ReceiverStatus(Struct, frozen=True, array_like=True):
    incarnation: str
    # By start. Stripes without rows are omitted.
    stripes: dict[int, StripeStatus] = {}
    # By start: about how many rows the open requests to the source have received.
    arriving_row_counts: dict[int, int] = {}
    # These count only requests to the source.
    wire_bytes: int = 0
    resent_bytes: int = 0
    peak_stream_count: int = 0
    sender_bytes: dict[int, int] = {}
    # The streams' recent time by its limit: "cap", "queue", "sender_cpu", "link", "receiver_cpu".
    limit_seconds: dict[str, float] = {}
    slow_sender: int | None = None
    # None if nothing has arrived since the receiver started or resumed the attempt.
    idle_seconds: float | None = None
    # Whether that idle time began with a wait for healthy senders, which is no repeated work.
    is_waiting: bool = False
    # The latest fault that the receiver is retrying, and whether it is a lack of memory.
    fault: str | None = None
    is_full: bool = False
    # The incarnations of the nodes that hold the linked extents which the receiver does not.
    link_incarnations: dict[int, str] = {}
    # The nodes whose copies have arrived since the previous status.
    serving_nodes: frozenset[int] = frozenset()
    # By start, the slice rows that a stripe lacks. Empty unless a source shard is damaged.
    missing_rows: dict[int, list[tuple[int, int]]] = {}
    # The slice rows that the listings of damaged source shards have omitted.
    lost_rows: tuple[tuple[int, int], ...] = ()
    # That of the Assignment.
    is_plan_early: bool = False
    # By the start of an output stripe: about how many unsorted rows have arrived as fragments.
    fetched_row_counts: dict[int, int] = {}

    def get_row_count(self, stripe: Stripe) -> int:
        status = self.stripes.get(stripe.start)
        return status.row_count if status else 0

    def count_missing_rows(self, stripe: Stripe) -> int:
        """Rows count once they arrive, because a slow link seals few large chunks."""
        row_count = self.get_row_count(stripe) + self.arriving_row_counts.get(stripe.start, 0)
        return max(0, stripe.row_count - row_count)

    def count_rows(self) -> int:
        return sum([each.row_count for each in self.stripes.values()])


class PollRequest(Struct, frozen=True, array_like=True):
    """Repeats the attempt's latest Assignment."""

    fence: Fence
    wait_seconds: float


class PollResponse(Struct, frozen=True, array_like=True):
    # None if the receiver has no Assignment for the attempt.
    status: ReceiverStatus | None


class ListRequest(Struct, frozen=True, array_like=True):
    intent_id: str
    # Each stripe's start and digest.
    stripes: list[tuple[int, int]]
    # Among the extents of all of them.
    first_index: int
    # If set, the called node relays the request to this one.
    target_node: int | None = None


class DiscardLinksRequest(Struct, frozen=True, array_like=True):
    intent_id: str
    extent_ids: frozenset[str]


class ExtentPage(Struct, frozen=True, array_like=True):
    # In row order.
    extents: list[Extent]
    is_last: bool


class AssembleRequest(Struct, frozen=True, kw_only=True):
    """Asks for the manifest of a part, in `replicas` copies like each of its extents."""

    intent_id: str
    owner: int
    stripes: tuple[VerifiedStripe, ...]
    replicas: int
    excluded_nodes: frozenset[int]
    # A manifest that lists the same extents.
    replaced_id: str | None
    # The part's current shard, if some stripes are incomplete. Those have digest 0.
    published: Shard | None = None


# A receiver answers as soon as a job ends, and otherwise after a time in this range.
MIN_POLL_SECONDS = 0.2
MAX_POLL_SECONDS = 0.5

RESERVE = Endpoint("reserve_transfer", ReserveRequest, Capacity, Access.NODE)
GET_CAPACITY = Endpoint("get_capacity", Empty, Capacity, Access.NODE)
ASSIGN_STRIPES = Endpoint("assign_stripes", Assignment, PollResponse, Access.NODE)
POLL_RECEIVER = Endpoint("poll_receiver", PollRequest, PollResponse, Access.NODE)
LIST_EXTENTS = Endpoint("list_stripe_extents", ListRequest, ExtentPage, Access.NODE)
DISCARD_LINKS = Endpoint("discard_links", DiscardLinksRequest, Empty, Access.NODE)
ASSEMBLE_SHARD = Endpoint("assemble_shard", AssembleRequest, JobResponse[Shard], Access.NODE)
