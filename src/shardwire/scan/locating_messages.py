"""Data-port messages that find the spans of an earlier pull in a snapshot's selection."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from shardwire.checksum import compute_checksum
from shardwire.manifest.provenance import Span
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.messages import BatchReport, ExtentBatch, SignedShard

# The product of these fits in a message.
MAX_LOCATED_SPAN_COUNT = 512
MAX_PATCH_BYTES = 64 << 10
LOCATE_TIMEOUT_SECONDS = 3.0


class Patch(Struct, frozen=True, array_like=True):
    """Turns a span's rows into the current ones. Each set of rows is history.RunBounds."""

    # Among the span's rows.
    dropped: bytes
    # Among the resulting rows.
    inserted: bytes
    # A block of the inserted rows for each column. Empty if there are none.
    blocks: list[bytes]
    checksum: int = 0

    @property
    def byte_count(self) -> int:
        return len(self.dropped) + len(self.inserted) + sum(map(len, self.blocks))

    def compute_checksum(self) -> int:
        return compute_checksum(msgspec.msgpack.encode((self.dropped, self.inserted, self.blocks)))


class Location(Struct, frozen=True, array_like=True, omit_defaults=True):
    # Among the selected rows of the shard, or of the extent in a DigestResponse.
    position: int
    # The current identity of the rows, if it differs.
    span: Span | None = None
    patch: Patch | None = None


class LocateRequest(Struct, frozen=True):
    ticket: bytes
    shard: SignedShard
    # In row order.
    spans: Annotated[list[Span], Meta(max_length=MAX_LOCATED_SPAN_COUNT)]
    suspects: tuple[int, ...] = ()
    # Ignores the rows of updates and deletes, so the locations show only where to search.
    is_probe: bool = False


class LocateResponse(Struct, frozen=True):
    # Of the first spans. Empty until the shard is counted.
    locations: list[Location | None]
    is_progressing: bool = True


class RowChange(Struct, frozen=True, array_like=True):
    # history.RunBounds, counted from the interval's start after the earlier changes.
    bounds: bytes
    is_delete: bool
    # Whether an update changed an input of the slice's columns, and one of its filter.
    affects_values: bool
    affects_selection: bool


class SpanQuery(Struct, frozen=True, array_like=True):
    """After `changes`, the span's interval is [start, stop) of `origin`."""

    span: Span
    origin: str
    start: int
    stop: int
    # Among the extent's live rows.
    first_row: int
    changes: list[RowChange]


class DigestRequest(Struct, frozen=True):
    ticket: bytes
    batch: ExtentBatch
    # For each extent.
    queries: list[list[SpanQuery]]


class DigestResponse(Struct, frozen=True):
    report: BatchReport
    # By extent ID.
    locations: dict[str, list[Location | None]]


LOCATE_SPANS = Endpoint("locate_spans", LocateRequest, LocateResponse, Access.NODE | Access.PEER)
DIGEST_INTERVALS = Endpoint("digest_intervals", DigestRequest, DigestResponse, Access.NODE)
