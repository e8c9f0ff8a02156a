"""Messages between a coordinator and its receivers."""

from msgspec import Struct

from shardwire.limits import MAX_PAYLOAD_BYTES
from shardwire.model import NodeAddress, Shard
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.messages import Piece, SignedShard


class Delegation(Struct, frozen=True, array_like=True):
    """Slice rows [start, stop) of a part, which `node` receives instead of the part's owner."""

    node: int
    start: int
    stop: int
    stored_bytes: int

    def build_part(self, intent_id: str) -> "Part":
        """With this ID, the successors of a lost owner find the delegate's ledger."""
        part_id = f"{intent_id[:12]}-row-{self.start}"
        return Part(part_id, self.node, self.start, self.stop, self.stored_bytes)


class PartReuse(Struct, frozen=True, array_like=True):
    """The slice rows within which a part adopts links, and the nodes that may have those."""

    ranges: tuple[tuple[int, int], ...]
    holders: tuple[int, ...]
    replicas: int
    # What remains to be stored, apart from `delegations`: by the owner, and in each copy.
    row_bytes: int
    copy_bytes: int
    delegations: tuple[Delegation, ...] = ()


class Part(Struct, frozen=True, array_like=True):
    """Slice rows [start, stop), assigned to one receiver. It becomes one shard."""

    id: str
    node: int
    start: int
    stop: int
    stored_bytes: int
    reuse: PartReuse | None = None
    # If set, stored_bytes is the exact size of the part's groups, so it must be stored as those.
    is_grouped: bool = False

    @property
    def delegations(self) -> tuple[Delegation, ...]:
        return self.reuse.delegations if self.reuse else ()

    @property
    def row_bytes(self) -> int:
        return self.reuse.row_bytes if self.reuse else self.stored_bytes

    @property
    def copy_bytes(self) -> int:
        return self.reuse.copy_bytes if self.reuse else self.stored_bytes


class SourceRange(Struct, frozen=True, array_like=True):
    """Positions [start, stop) among the selected rows of one source shard."""

    shard: SignedShard
    start: int
    stop: int
    # All of the shard's pieces, if they are few. Otherwise the receiver asks a holder.
    shard_pieces: tuple[Piece, ...] = ()


class Fence(Struct, frozen=True, array_like=True):
    """Identifies an attempt, by its intent, and the epoch of its coordinator."""

    intent_id: str
    epoch: int

    @property
    def link_intent_id(self) -> str:
        """Links take no memory, so they must not count toward the attempt's reservation."""
        return f"{self.intent_id}-links"


class ReserveRequest(Struct, frozen=True):
    """Sets the node's totals for an attempt. They include what it has already stored."""

    fence: Fence
    byte_count: int
    copy_intent_id: str = ""
    copy_bytes: int = 0
    # The catalog shows that these are not needed again. They are freed first.
    closed_intent_ids: tuple[str, ...] = ()
    dropped_part_ids: tuple[str, ...] = ()


class Capacity(Struct, frozen=True):
    # What a new reservation could take, within the budget and the shared memory.
    available_bytes: int
    incarnation: str = ""
    # The attempt's stored rows, its stored copies, and both plus their remaining reservations.
    row_bytes: int = 0
    copied_bytes: int = 0
    attempt_bytes: int = 0
    # Why a reservation was not granted. The rows have priority over the copies.
    refusal: str | None = None


class ReceiveRequest(Struct, frozen=True, kw_only=True):
    """Starts or resumes a part. It is complete, so a restarted receiver needs no more."""

    fence: Fence
    transfer_id: str
    source_cluster: str
    part: Part
    ticket: bytes
    sources: tuple[SourceRange, ...]
    is_sender_bound: bool
    addresses: tuple[NodeAddress, ...]
    suspects: tuple[int, ...]
    # Keeps extents small enough for their copies to fit in a nearly full cluster.
    max_chunk_bytes: int = MAX_PAYLOAD_BYTES
    # Destination nodes whose links the part must not depend on.
    lost_holders: frozenset[int] = frozenset()


class PartStatus(Struct, frozen=True, kw_only=True):
    incarnation: str
    row_count: int
    wire_bytes: int
    resent_bytes: int
    peak_stream_count: int
    sender_bytes: dict[int, int]
    # None if nothing has arrived since the receiver started or resumed the part.
    idle_seconds: float | None
    # The latest fault that the receiver is retrying.
    fault: str | None
    # Set once the sealed extents tile the part.
    shard: Shard | None
    # The streams' recent time by its limit: "cap", "queue", "sender_cpu", "link", "receiver_cpu".
    limit_seconds: dict[str, float] = {}
    slow_sender: int | None = None
    reused_row_count: int = 0
    # The rows that the receiver stores itself, and the delegations that it uses, once known.
    own_row_count: int = 0
    delegations: tuple[Delegation, ...] | None = None
    # The incarnations of the nodes that hold the extents which the receiver does not.
    holder_incarnations: dict[int, str] = {}


class PollRequest(Struct, frozen=True, array_like=True):
    """Repeats the part's latest ReceiveRequest."""

    fence: Fence
    part_id: str
    wait_seconds: float


class PollResponse(Struct, frozen=True, array_like=True):
    # None if the receiver has no ReceiveRequest for the part.
    status: PartStatus | None


# A receiver answers as soon as its part is complete, and otherwise after a time in this range.
MIN_POLL_SECONDS = 0.2
MAX_POLL_SECONDS = 0.5

RESERVE = Endpoint("reserve_transfer", ReserveRequest, Capacity, Access.NODE)
GET_CAPACITY = Endpoint("get_capacity", Empty, Capacity, Access.NODE)
RECEIVE_PART = Endpoint("receive_part", ReceiveRequest, PartStatus, Access.NODE)
POLL_PART = Endpoint("poll_part", PollRequest, PollResponse, Access.NODE)
