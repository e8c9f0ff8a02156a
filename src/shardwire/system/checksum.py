"""The checksum of blocks, in memory and in transit."""

from typing import Any

import xxhash

# xxhash releases the GIL for a larger input.
_STEP_BYTES = 64 << 10
# Hashing this much takes less time than reacquiring a contended GIL.
_MAX_STEPPED_BYTES = 512 << 10


def compute_checksum(buffer: Any) -> int:
    """Return the 64-bit XXH3 digest of a contiguous buffer."""
    view = memoryview(buffer)
    if not _STEP_BYTES < view.nbytes <= _MAX_STEPPED_BYTES:
        return xxhash.xxh3_64_intdigest(view)
    state, content = xxhash.xxh3_64(), view.cast("B")
    for start in range(0, len(content), _STEP_BYTES):
        state.update(content[start : start + _STEP_BYTES])
    return state.intdigest()
