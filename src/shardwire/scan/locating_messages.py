"""Data-port messages that find the spans of an earlier pull in a snapshot's selection."""

import zlib
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from shardwire.errors import CorruptDataError
from shardwire.manifest.provenance import Span
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.messages import BatchReport, ExtentBatch, SignedShard
from shardwire.system.checksum import compute_checksum

# The product of the first two fits in a message.
MAX_LOCATED_SPAN_COUNT = 512
_MAX_PATCH_BYTES = 64 << 10
_MAX_PATCH_CONTENT_BYTES = 2 << 20
LOCATE_TIMEOUT_SECONDS = 3.0


class PatchContent(Struct, frozen=True, array_like=True):
    """Turns a span's rows into the current ones. Each set of rows is from history.encode_runs."""

    # Among the span's rows.
    dropped: bytes
    # Among the resulting rows.
    inserted: bytes
    # A block of the inserted rows for each column. Empty if there are none.
    blocks: list[bytes]


class Patch(Struct, frozen=True, array_like=True):
    """A compressed PatchContent. Blocks of a few rows consist mostly of their headers."""

    data: bytes
    checksum: int

    @property
    def byte_count(self) -> int:
        return len(self.data)


def encode_patch(content: PatchContent) -> Patch | None:
    """Return None if the patch is too large."""
    if len(encoded := msgspec.msgpack.encode(content)) > _MAX_PATCH_CONTENT_BYTES:
        return None
    data = zlib.compress(encoded, 1)
    return Patch(data, compute_checksum(data)) if len(data) <= _MAX_PATCH_BYTES else None


def decode_patch(patch: Patch) -> PatchContent:
    if patch.checksum != compute_checksum(patch.data):
        raise CorruptDataError("a patch failed its checksum")
    try:
        encoded = zlib.decompressobj().decompress(patch.data, _MAX_PATCH_CONTENT_BYTES)
        content = msgspec.msgpack.decode(encoded, type=PatchContent)
    except (zlib.error, msgspec.DecodeError) as error:
        raise CorruptDataError(f"a patch is malformed: {error}") from None
    if len(content.dropped) % 8 or len(content.inserted) % 8:
        raise CorruptDataError("a patch has an incomplete run of rows")
    return content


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

    @property
    def is_complete(self) -> bool:
        return bool(self.locations)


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
