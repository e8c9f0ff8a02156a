"""A sender compresses a part for about as long as its link is still busy with earlier ones.

The rule needs no estimate of the link or the cores. If the cores are the limit, the socket drains
while they work, and the effort falls. journal/sender-effort.md has the measurements.
"""

from shardwire.encoding import MAX_EFFORT

# By effort, the time to compress a stored byte of typical columns.
_SECONDS_PER_BYTE = (0.0, 1.5e-9, 2e-9, 4e-9, 5e-9)
_GATHER_SECONDS_PER_BYTE = 1.3e-9
# By effort, the share of the stored bytes that is sent.
_WIRE_SHARES = (1.0, 0.68, 0.64, 0.59, 0.54)
# The effort stays while the backlog is within this factor of the time to compress.
_TOLERANCE = 2


def choose_effort(bytes_per_second: float, core_count: int) -> int:
    """Return the effort that moves the most rows, if the link's rate is known."""
    rates = [
        min(bytes_per_second / share, core_count / (_GATHER_SECONDS_PER_BYTE + seconds))
        for share, seconds in zip(_WIRE_SHARES, _SECONDS_PER_BYTE, strict=True)
    ]
    return rates.index(max(rates))


def adjust_effort(effort: int, byte_count: int, backlog_seconds: float) -> int:
    """Return the effort for a part of `byte_count` stored bytes, one step from the last."""
    if _TOLERANCE * backlog_seconds < byte_count * _SECONDS_PER_BYTE[effort]:
        return effort - 1
    higher = min(effort + 1, MAX_EFFORT)
    has_time = backlog_seconds > _TOLERANCE * byte_count * _SECONDS_PER_BYTE[higher]
    return higher if has_time else effort
