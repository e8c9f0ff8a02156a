"""Fixes the value of now() and current_date in SQL text.

The time travels as a trailing comment, so every ticket, pin and cache that is keyed by the text
distinguishes two times without a field of its own. This module does not import the SQL parser.
"""

import re
from datetime import UTC, datetime
from typing import TypeVar

Text = TypeVar("Text", str, str | None)

# A match inside a name or a string literal only adds a comment that nothing reads.
_CLOCK_FUNCTION_PATTERN = re.compile(r"(?i)(now|today|current_date|current_timestamp)\b")
_TIME_PATTERN = re.compile(r"[0-9T:.-]{26}\+00:00")
_COMMENT_PREFIX = " -- now() = "


def reads_clock(text: str | None) -> bool:
    return text is not None and _CLOCK_FUNCTION_PATTERN.search(text) is not None


def bind_time(text: Text, unix_seconds: float) -> Text:
    """Return `text` with its time fixed. It is unchanged if it has a time or needs none."""
    if text is None or not reads_clock(text) or split_time(text)[1]:
        return text
    time = datetime.fromtimestamp(unix_seconds, UTC)
    return f"{text}{_COMMENT_PREFIX}{time.isoformat(timespec='microseconds')}"


def split_time(text: str) -> tuple[str, str | None]:
    """Return the original text, and its bound time in ISO 8601 if it has one."""
    original, prefix, time = text.rpartition(_COMMENT_PREFIX)
    return (original, time) if prefix and _TIME_PATTERN.fullmatch(time) else (text, None)
