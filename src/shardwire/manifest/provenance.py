"""Provenance: the identities (see lineage.py) that a pulled extent's rows have in their source."""

from collections.abc import Iterable, Sequence
from itertools import accumulate

import msgspec

from shardwire.model.metadata import Extent
from shardwire.model.planning import intersect_range


class Span(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Consecutive rows of a slice: those that were selected among [start, stop) of `origin`."""

    row_count: int
    # Empty if the rows' identities are unknown.
    origin: str = ""
    start: int = 0
    stop: int = 0
    # The hash of the selection's bitmap, and then any parity of it. Empty if it has every row.
    digest: bytes = b""


_decoder = msgspec.msgpack.Decoder(tuple[str, list[Span]])


def encode_provenance(extent_id: str, spans: Sequence[Span]) -> bytes:
    """The result names its extent, so that no extent with changed rows can inherit it."""
    return msgspec.msgpack.encode((extent_id, spans)) if any(s.origin for s in spans) else b""


def list_spans(extent: Extent) -> list[Span]:
    """Return spans that tile the extent's live rows."""
    extent_id, spans = _decoder.decode(extent.provenance) if extent.provenance else ("", [])
    return spans if extent_id == extent.id else [Span(extent.row_count)]


def concatenate_provenance(extent_id: str, extents: Iterable[Extent]) -> bytes:
    """Return `Extent.provenance` for an extent that has the live rows of `extents`."""
    return encode_provenance(extent_id, [span for each in extents for span in list_spans(each)])


def slice_spans(spans: Sequence[Span], start: int, stop: int) -> list[Span]:
    """Return the spans of rows [start, stop). A digest cannot be divided."""
    offsets, sliced = [0, *accumulate(span.row_count for span in spans)], []
    for index, first, last in intersect_range(offsets, start, stop):
        span, shift = spans[index], spans[index].start - offsets[index]
        if last - first == span.row_count:
            sliced.append(span)
        elif span.digest or not span.origin:
            sliced.append(Span(last - first))
        else:
            sliced.append(Span(last - first, span.origin, first + shift, last + shift))
    return sliced
