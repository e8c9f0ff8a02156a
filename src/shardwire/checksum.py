"""The checksum of blocks, in memory and in transit."""

from typing import Any

import xxhash


def compute_checksum(buffer: Any) -> int:
    """Return the 64-bit XXH3 digest of a contiguous buffer."""
    return xxhash.xxh3_64_intdigest(buffer)
