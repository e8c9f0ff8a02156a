"""Value ranges in a shard's catalog record, with which a filter skips the shard without a call.

They cover the first few integer, time and decimal columns, so a record stays small.
"""

from collections.abc import Sequence
from itertools import islice

from shardwire.encoding import Block, get_statistics
from shardwire.manifest.bounds import merge_bounds as merge_bounds
from shardwire.model import Bounds

_MAX_COLUMN_COUNT = 6


def measure_bounds(blocks: Sequence[Block]) -> Bounds:
    """Return the bounds of one extent."""
    bounds = (
        (index, minimum, maximum)
        for index, (_, _, minimum, maximum, _) in enumerate(map(get_statistics, blocks))
        if isinstance(minimum, int) and isinstance(maximum, int)
        # MessagePack has no integers outside this range.
        if minimum >= -(2**63) and maximum < 2**64
    )
    return tuple(islice(bounds, _MAX_COLUMN_COUNT))
