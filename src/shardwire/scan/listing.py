"""The result of a shard's count, and the pages of pieces that are listed from it."""

import numpy as np
from numpy.typing import NDArray

from shardwire.encoding import SELECTED_ROWS
from shardwire.encoding.jit import Words2D
from shardwire.manifest.table import Manifest
from shardwire.scan.messages import MIN_RUN_COUNT, PiecePage
from shardwire.scan.tickets import TAG_DTYPE, TagSigner, sign_extents

# Building or decoding a page holds the GIL for a few milliseconds.
PAGE_PIECE_COUNT = 2048


class SelectedExtents:
    """The extents of a shard that have selected rows. Immutable."""

    def __init__(self, indices: NDArray[np.int64], sizes: Words2D) -> None:
        """`indices` ascend in the manifest. `sizes` has their Selection.measure_extents."""
        self.indices, self.sizes = indices, sizes
        # The rank in the shard's selection of each extent's first row, and then the total.
        self.offsets = np.concatenate([[0], sizes[:, SELECTED_ROWS].cumsum()])
        self.byte_count = indices.nbytes + sizes.nbytes + self.offsets.nbytes

    def find_positions(self, start: int, stop: int | None) -> range:
        """Return the positions of the extents that have selected rows [start, stop)."""
        row_count = int(self.offsets[-1])
        start, stop = max(start, 0), row_count if stop is None else min(stop, row_count)
        if start >= stop:
            return range(0)
        first = self.offsets.searchsorted(start, "right") - 1
        return range(first, self.offsets.searchsorted(stop))

    def limit_to_page(self, positions: range) -> range:
        return positions[: max(PAGE_PIECE_COUNT, -(-len(self.indices) // MIN_RUN_COUNT))]

    def build_page(
        self,
        manifest: Manifest,
        first_row: int,
        signer: TagSigner,
        ticket_id: str,
        start: int,
        stop: int | None,
    ) -> PiecePage:
        """List selected rows [start, stop), which must exist. The shard begins at `first_row`."""
        positions = self.find_positions(start, stop)
        indices = self.indices[positions.start : positions.stop]
        extent_ids, tags = manifest.ids[indices].tolist(), np.zeros(len(indices), TAG_DTYPE)
        tags["first_row"] = manifest.row_offsets[indices] + first_row
        tags["row_count"] = manifest.row_counts[indices] + manifest.deleted_counts[indices]
        tags["sizes"] = self.sizes[positions.start : positions.stop]
        sign_extents(signer, ticket_id, extent_ids, tags)
        last_start, last_stop = self.offsets[positions.stop - 1 : positions.stop + 1].tolist()
        return PiecePage(
            extent_ids,
            tags.tobytes(),
            manifest.holders[indices].astype("<i4").tobytes(),
            list(map(manifest.lineages.__getitem__, indices.tolist())),
            max(start, 0) - int(self.offsets[positions.start]),
            (last_stop if stop is None else min(stop, last_stop)) - last_start,
        )
