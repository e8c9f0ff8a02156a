"""A sender compresses in the time for which it would otherwise wait for its link.

- The effort rises if a write blocks for long, or if the last chunk outlasts the next one's gather.
- It falls if the link has kept up with a whole chunk. A socket that drains during a gather says
  nothing, because other streams use the link meanwhile.

The rule needs no estimate of the link or the cores. journal/sender-effort.md has the measurements.
"""

from shardwire.encoding import MAX_EFFORT
from shardwire.scan.chunks import PART_BYTES

# By effort, the time to compress a stored byte of typical columns.
_SECONDS_PER_BYTE = (0.0, 1.5e-9, 2e-9, 4e-9, 5e-9)
_GATHER_SECONDS_PER_BYTE = 1.3e-9
# By effort, the share of the stored bytes that is sent.
_WIRE_SHARES = (1.0, 0.68, 0.64, 0.59, 0.54)
# The effort rises once a write blocks for this many times as long as the compression takes.
_TOLERANCE = 2


def choose_effort(bytes_per_second: float, core_count: int) -> int:
    """Return the effort that moves the most rows, if the link's rate is known."""
    rates = [
        min(bytes_per_second / share, core_count / (_GATHER_SECONDS_PER_BYTE + seconds))
        for share, seconds in zip(_WIRE_SHARES, _SECONDS_PER_BYTE, strict=True)
    ]
    return rates.index(max(rates))


def start_chunk_effort(effort: int, has_backlog: bool) -> int:
    """Return the effort for a chunk that is ready to be written."""
    return min(effort + has_backlog, MAX_EFFORT)


def adjust_effort(
    effort: int, byte_count: int, blocked_seconds: float, has_backlog: bool, *, is_chunk_end: bool
) -> int:
    """Return the next effort after the write of a part of `byte_count` stored bytes."""
    if not has_backlog:
        return max(effort - is_chunk_end, 0)
    higher = min(effort + 1, MAX_EFFORT)
    # A small part's write can lose its core for longer than its compression takes.
    seconds = max(byte_count, PART_BYTES) * _SECONDS_PER_BYTE[higher]
    return higher if blocked_seconds > _TOLERANCE * seconds else effort
