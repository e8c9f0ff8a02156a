"""Chooses the rows of a sample. The choice is the same on every holder.

The *uniform* rows are one from each stratum of `stride` slice ranks. They would miss a few rows
that have much of the slice's text, so *large* rows are also sampled in proportion to their bytes.
"""

import numpy as np
from msgspec import Struct

from shardwire.encoding.jit import Words


class LargeRows(Struct, frozen=True, array_like=True):
    # A large row stores more text than this.
    min_bytes: int
    # A sampled one stands for this many bytes, or for its own if those are more.
    stride_bytes: int

    def weigh_rows(self, ranks: Words, text_sizes: Words) -> Words:
        """Return the bytes that each row stands for, which are 0 unless it is sampled as large."""
        rows = np.flatnonzero(text_sizes > self.min_bytes)
        rows = rows[_draw_offsets(~ranks[rows], self.stride_bytes) < text_sizes[rows]]
        weights = np.zeros(len(ranks), np.int64)
        weights[rows] = np.maximum(text_sizes[rows], self.stride_bytes)
        return weights


def list_sample_ranks(start: int, stop: int, stride: int) -> Words:
    """Return the uniform ranks in [start, stop). Their jitter hides any period of the keys."""
    strata = np.arange(start // stride, -(-stop // stride))
    ranks: Words = strata * stride + _draw_offsets(strata, stride)
    return ranks[(ranks >= start) & (ranks < stop)]


def _draw_offsets(seeds: Words, count: int) -> Words:
    mixed = (seeds.view(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return np.asarray((mixed >> np.uint64(16)) % np.uint64(count), np.int64)
