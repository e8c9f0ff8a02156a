"""Data-port messages that find the spans of an earlier pull in a snapshot's selection."""

from typing import Annotated

from msgspec import Meta, Struct

from shardwire.manifest.provenance import Span
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.messages import BatchReport, ExtentBatch, SignedShard

MAX_LOCATED_SPAN_COUNT = 4096
LOCATE_TIMEOUT_SECONDS = 3.0


class LocateRequest(Struct, frozen=True):
    ticket: bytes
    shard: SignedShard
    # In row order.
    spans: Annotated[list[Span], Meta(max_length=MAX_LOCATED_SPAN_COUNT)]
    suspects: tuple[int, ...] = ()


class LocateResponse(Struct, frozen=True):
    # Each span's position among the shard's selected rows. Empty until the shard is counted.
    positions: list[int | None]
    is_progressing: bool = True


class DigestRequest(Struct, frozen=True):
    ticket: bytes
    batch: ExtentBatch
    # For each extent, intervals [start, stop) of its live rows.
    intervals: list[list[tuple[int, int]]]


class DigestResponse(Struct, frozen=True):
    report: BatchReport
    # By extent ID, the result of digest_intervals.
    digests: dict[str, list[tuple[int, int, bytes]]]


LOCATE_SPANS = Endpoint("locate_spans", LocateRequest, LocateResponse, Access.NODE | Access.PEER)
DIGEST_INTERVALS = Endpoint("digest_intervals", DigestRequest, DigestResponse, Access.NODE)
