"""Pages of pieces, and the tags that bind them to a ticket."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardwire.errors import PermissionDeniedError
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, generate_id
from shardwire.scan.listing import SelectedExtents
from shardwire.scan.tickets import read_tags, verify_ranges
from shardwire.security.signer import Signer

SIGNER = Signer(b"secret")
MANIFEST = build_manifest(
    [Extent(generate_id(), 10, 80, 40, (index % 3, 5)[: 1 + index % 2]) for index in range(600)]
)
INDICES = np.arange(1, 600, 3)
SELECTED = SelectedExtents(INDICES, np.column_stack([1 + INDICES % 7, *[100 * INDICES] * 3]))


def list_pieces(start=0, stop=None):
    return SELECTED.build_page(MANIFEST, 1000, SIGNER, "ticket", start, stop).list_pieces()


@pytest.mark.parametrize(("start", "stop"), [(0, None), (0, 1), (3, 4), (2, 7), (5, 10**9)])
def test_page_lists_exactly_the_requested_rows(start, stop):
    expected = [
        (MANIFEST[index].id, MANIFEST[index].holders, 1000 + 10 * index, rank)
        for index in INDICES.tolist()
        for rank in range(1 + index % 7)
    ]

    actual = [
        (piece.rows.extent_id, piece.holders, read_tags([piece.rows])["first_row"][0], rank)
        for piece in list_pieces(start, stop)
        for rank in range(piece.rows.start, piece.rows.stop)
    ]

    assert actual == expected[start:stop]


def test_tag_covers_the_ticket_the_extent_and_each_of_its_bytes():
    first, second = (piece.rows for piece in list_pieces()[:2])
    verify_ranges(SIGNER, "ticket", [second, first])
    ids = [second.extent_id, first.extent_id + "0" * 20, first.extent_id[:-1], "é"]
    tags = [b"", first.tag + b"\0", second.tag]
    tags += [first.tag[:i] + bytes([first.tag[i] ^ 1]) + first.tag[i + 1 :] for i in range(64)]
    changed = [replace(first, extent_id=each) for each in ids]
    changed += [replace(first, tag=tag) for tag in tags]
    for ticket_id, rows in [("other", first), *(("ticket", rows) for rows in changed)]:
        with pytest.raises(PermissionDeniedError):
            verify_ranges(SIGNER, ticket_id, [second, rows])
