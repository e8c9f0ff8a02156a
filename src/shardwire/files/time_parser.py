"""Parses dates and timestamps from text.

Arrow's strptime ignores some directives, and accepts February 31 and two digits for %Y. Its
ISO 8601 parser refuses the first second of the nanosecond range.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cache
from itertools import product
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from shardwire.errors import InvalidRequestError

_EPOCH = datetime(1970, 1, 1)
_UNIT_NANOSECONDS = {"day": 86_400 * 10**9, "s": 10**9, "ms": 10**6, "us": 1000, "ns": 1}
_ISO_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\d(?:[T ]\d\d(?::\d\d(?::\d\d(?:\.(\d{1,9}))?)?)?"
    # The offset of a local mean time has seconds.
    r"(?:Z|[+-]\d\d(?::?\d\d|:\d\d:\d\d)?)?)?"
)
_ISO_EXAMPLES = [f"2001-02-03{each}04:05:06"[:stop] for each in "T " for stop in (10, 13, 16, 19)]
_DIRECTIVE_PATTERN = re.compile(r"%[-_0^#]?[EO]?(.?)")
_ADJACENT_NUMBERS_PATTERN = re.compile("(?:%[dGHIjmMSuUVwWyY]){2,}")
_DIRECTIVES = frozenset("aAbBcdfGHIjmMpSuUVwWxXyYzZ%")
# The C library has these directives, and Python lacks them.
_ALIASES = {
    **{"D": "%m/%d/%y", "F": "%Y-%m-%d", "R": "%H:%M", "T": "%H:%M:%S", "r": "%I:%M:%S %p"},
    **{"e": "%d", "h": "%b", "k": "%H", "l": "%I", "n": " ", "t": " ", "P": "%p"},
}
# Without one of these other directives, strptime ignores or misreads the directive.
_REQUIRED_DIRECTIVES = {"p": "I", "I": "p", "U": "aAuw", "W": "aAuw", "G": "V", "V": "G"}


def is_timestamp_or_date(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(data_type) or pa.types.is_date(data_type))


class TimeMismatchError(ValueError):
    """The text matches no format."""


class _Time(NamedTuple):
    nanoseconds: int
    has_zone: bool
    # True for the names UTC and GMT, whose ticks are the same in a type without a zone.
    has_utc_name: bool = False


class TimeParser:
    """Applies strptime formats, and ISO 8601 unless a format gives such text another meaning."""

    def __init__(self, formats: Sequence[str] = ()) -> None:
        self._formats = list(map(_normalize_format, formats))
        self.accepts_iso = all(
            _apply_format(text, time_format) in (None, _parse_iso(text))
            for time_format in self._formats
            for text in _ISO_EXAMPLES
        )

    def infer_type(self, texts: pa.Array) -> pa.DataType | None:
        """Return the timestamp type of these strings, or None if they are not all times."""
        if self._parse_padded_numbers(texts, pa.timestamp("s")) is not None:
            return pa.timestamp("s")
        try:
            times = [self._parse_time(text.as_py()) for text in texts.drop_null().unique()]
        except TimeMismatchError:
            return None
        if len({time.has_zone for time in times}) != 1:
            return None
        unit = next(
            unit
            for unit in ("s", "us", "ns")
            if not any(time.nanoseconds % _UNIT_NANOSECONDS[unit] for time in times)
        )
        return pa.timestamp(unit, "UTC" if times[0].has_zone else None)

    def parse_times(
        self, texts: pa.Array, target: pa.DataType, is_lenient: bool = False
    ) -> pa.Array:
        """With `is_lenient`, a time that `target` cannot hold is null instead of a ValueError."""
        if self.accepts_iso:
            with suppress(pa.ArrowInvalid):
                texts[:1].cast(target)
                return texts.cast(target)
        if (times := self._parse_padded_numbers(texts, target)) is not None:
            return times
        is_date = pa.types.is_date(target)

        def count_ticks(text: str) -> int | None:
            time = self._parse_time(text)
            if not time.has_utc_name and time.has_zone != (not is_date and bool(target.tz)):
                article = "a" if time.has_zone else "no"
                raise ValueError(f"{text!r} has {article} zone offset, unlike the type {target}")
            unit = _UNIT_NANOSECONDS["day" if is_date else target.unit]
            ticks, remainder = divmod(time.nanoseconds, unit)
            if not remainder and -(2**63) <= ticks < 2**63:
                return ticks
            if not is_lenient:
                raise ValueError(f"{target} cannot hold the value {text!r}")
            return None

        encoded = texts.dictionary_encode()
        ticks = list(map(count_ticks, encoded.dictionary.to_pylist()))
        return (
            pa.array(ticks, pa.date32() if is_date else target).cast(target).take(encoded.indices)
        )

    def _parse_padded_numbers(self, texts: pa.Array, target: pa.DataType) -> pa.Array | None:
        """Reorder the fields into ISO 8601 for Arrow. Return None if any text needs strptime."""
        parts = re.split("%(.)", self._formats[0]) if len(self._formats) == 1 else []
        directives = parts[1::2]
        iso_order = "YmdHMS"[: max(3, len(directives))]
        if sorted(directives) != sorted(iso_order):
            return None
        parts[::2] = map(re.escape, parts[::2])
        parts[1::2] = (r"([1-9]\d{3})" if each == "Y" else r"(\d\d)" for each in directives)
        pattern = f"^{''.join(parts)}$"
        replacement = "".join(
            rf"{separator}\{directives.index(each) + 1}"
            for separator, each in zip(["", *"-- ::"], iso_order, strict=False)
        )
        with suppress(pa.ArrowInvalid):
            if pc.all(pc.match_substring_regex(texts, pattern)).as_py():
                return pc.replace_substring_regex(texts, pattern, replacement).cast(target)
        return None

    def _parse_time(self, text: str) -> _Time:
        text = text.strip()
        times = {time for each in self._formats if (time := _apply_format(text, each))}
        if len(times) > 1:
            raise ValueError(f"{text!r} is ambiguous: it matches several of {self._formats}")
        if times:
            return times.pop()
        if self.accepts_iso and (time := _parse_iso(text)):
            return time
        # Six digits are as likely to be a number as a date.
        for time_format in () if text.isdecimal() else self._formats:
            if _apply_format(text, time_format.replace("%Y", "%y")):
                raise ValueError(f"{text!r} has a two-digit year, which needs %y instead of %Y")
        formats = [*map(repr, self._formats), *["ISO 8601"] * self.accepts_iso]
        raise TimeMismatchError(f"{text[:64]!r} is not a valid time in {' or '.join(formats)}")


def _normalize_format(time_format: str) -> str:
    if time_format == "%s":
        return time_format
    result = _DIRECTIVE_PATTERN.sub(lambda each: _ALIASES.get(each[1], f"%{each[1]}"), time_format)
    directives = _DIRECTIVE_PATTERN.findall(result)
    for directive in directives:
        required = _REQUIRED_DIRECTIVES.get(directive)
        if directive not in _DIRECTIVES:
            problem = "is not supported"
        elif directive != "%" and directives.count(directive) > 1:
            problem = "is repeated"
        elif required and set(required).isdisjoint(directives):
            problem = f"needs %{' or %'.join(required)}"
        else:
            continue
        raise InvalidRequestError(f"%{directive} {problem} in --timestamp-format {time_format!r}")
    return result


def _apply_format(text: str, time_format: str) -> _Time | None:
    if time_format == "%s":
        return _Time(int(text) * 10**9, False) if re.fullmatch(r"-?\d{1,19}", text) else None
    has_zone_name = "%Z" in time_format
    if has_zone_name:
        # Other names are ambiguous: IST is in use in India, Ireland and Israel.
        time_format = time_format.replace("%Z", "GMT" if "GMT" in text else "UTC")
    if time_format.endswith("%z") and re.search(r"[+-]\d\d$", text):
        text += "00"
    if (value := _parse_datetime(text, time_format)) is None:
        return None
    # Numbers without a separator need all their digits: strptime reads 241112 as 2411-01-02.
    for part in _ADJACENT_NUMBERS_PATTERN.findall(time_format):
        if value.strftime(part.replace("%Y", f"{value.year:04}")) not in text:
            return None
    # strptime reads day 366 of a common year as January 1 of the next.
    if "%j" in time_format and (value.month, value.day) == (1, 1) and "366" in text:
        previous = _parse_datetime(text.replace("366", "365"), time_format)
        if previous is not None and (previous.month, previous.day) == (12, 31):
            return None
    time = _convert_datetime(value)
    return _Time(time.nanoseconds, True, True) if has_zone_name and not time.has_zone else time


def _parse_datetime(text: str, time_format: str) -> datetime | None:
    for variant in _list_name_variants(time_format):
        with suppress(ValueError, re.error):
            return datetime.strptime(text, variant)
    return None


@cache
def _list_name_variants(time_format: str) -> list[str]:
    """As in the C library, a month or weekday directive matches the full and the short name."""
    choices = [
        (part, part.swapcase()) if part in ("%a", "%A", "%b", "%B") else (part,)
        for part in re.split("(%.)", time_format)
    ]
    return list(map("".join, product(*choices)))


def _parse_iso(text: str) -> _Time | None:
    if match := _ISO_PATTERN.fullmatch(text):
        with suppress(ValueError):
            nanoseconds = int((match[1] or "").ljust(9, "0")[6:])
            return _convert_datetime(datetime.fromisoformat(text), nanoseconds)
    return None


def _convert_datetime(value: datetime, nanoseconds: int = 0) -> _Time:
    elapsed = value - (_EPOCH.replace(tzinfo=UTC) if value.tzinfo else _EPOCH)
    return _Time(elapsed // timedelta.resolution * 1000 + nanoseconds, value.tzinfo is not None)
