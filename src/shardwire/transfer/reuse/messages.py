"""Records and messages with which a pull reuses the rows of its base."""

from msgspec import Struct

from shardwire.maintenance.messages import JobResponse
from shardwire.manifest.provenance import Span
from shardwire.model.metadata import Extent, NodeAddress, Shard
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.messages import SignedShard
from shardwire.transfer.messages import SliceSpec


class PullRecord(Struct, frozen=True, kw_only=True):
    """The content of Version.pull."""

    spec: SliceSpec
    statement_time: float
    source_version: str | None
    source_layout: int
    source_row_counts: tuple[int, ...]
    # The version that the pull published.
    version_id: str
    start_revision: int = 0
    source_revision: tuple[str, int] | None = None
    column_digest: int = 0


class ProbeRequest(Struct, frozen=True):
    """Asks for evenly spaced spans of a base shard, by their index among its known spans."""

    shard: Shard
    count: int


class Route(Struct, frozen=True, array_like=True):
    """The spans of a base shard that a source shard may have, and that shard's slice rows."""

    shard: SignedShard
    first_span: int
    last_span: int
    start: int
    stop: int


class MatchRequest(Struct, frozen=True, kw_only=True):
    """Finds a base shard's rows in the slice, and links their extents on all holders."""

    link_intent_id: str
    shard: Shard
    replicas: int
    # Set if the slice is known to have the whole shard from this row on.
    start_row: int | None = None
    routes: tuple[Route, ...] = ()
    ticket: bytes = b""
    addresses: tuple[NodeAddress, ...] = ()
    suspects: tuple[int, ...] = ()


class LinkedRun(Struct, frozen=True, array_like=True, order=True):
    """Slice rows [start, stop), of which `row_count` are linked."""

    start: int
    stop: int
    # The owner of the base shard.
    node: int
    row_count: int
    stored_bytes: int
    # The rows of partly reused extents, which are stored again.
    trimmed_bytes: int
    # The rows that lack a copy.
    unreplicated_bytes: int


class Match(Struct, frozen=True):
    """A summary of bounded size."""

    runs: tuple[LinkedRun, ...] = ()
    # The size of the linked rows on each holder.
    holder_bytes: dict[int, int] = {}


class Reuse(Struct, frozen=True):
    matches: tuple[Match, ...] = ()
    has_same_partition: bool = False
    # If the slice is unchanged, the nodes among which the base was divided.
    balanced_nodes: frozenset[int] = frozenset()


class Link(Struct, frozen=True, array_like=True):
    """The metadata of an object that shares the blocks of a base extent."""

    # Each is slice rows [start, stop), and the extent's row at which they begin.
    ranges: list[tuple[int, int, int]]
    # With a patch, its row count and identities, and the rows of `ranges`, are those after it.
    extent: Extent
    # The object that has the encoded list of patches.SpanPatch, if any rows have changed.
    patch_id: str = ""


class LinkRequest(Struct, frozen=True):
    link_intent_id: str
    # By the ID of the base extent.
    links: dict[str, Link]
    # By Link.patch_id.
    patches: dict[str, bytes] = {}


class LinkResponse(Struct, frozen=True):
    missing_ids: frozenset[str]


class AdoptRequest(Struct, frozen=True, kw_only=True):
    """Asks for extents that have a holder's linked rows within `ranges` of the slice."""

    intent_id: str
    link_intent_id: str
    ranges: tuple[tuple[int, int], ...]
    receiver: int
    # The previous response's next_start.
    start: int = 0
    # Set if the receiver has its own links, so that it needs only the IDs of those.
    omits_shared: bool = False


class AdoptedExtent(Struct, frozen=True, array_like=True):
    # Its first slice row.
    start: int
    extent: Extent
    # What its patches brought from the source.
    inserted_row_count: int = 0
    wire_bytes: int = 0


class AdoptResponse(Struct, frozen=True):
    incarnation: str
    extent_ids: list[str]
    extents: list[AdoptedExtent]
    next_start: int | None


LIST_PROBES = Endpoint("reuse.list_probes", ProbeRequest, JobResponse[dict[int, Span]], Access.NODE)
MATCH_SHARD = Endpoint("reuse.match_shard", MatchRequest, JobResponse[Match], Access.NODE)
LINK_EXTENTS = Endpoint("reuse.link_extents", LinkRequest, LinkResponse, Access.NODE)
ADOPT_LINKS = Endpoint("reuse.adopt_links", AdoptRequest, AdoptResponse, Access.NODE)
