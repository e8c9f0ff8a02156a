"""Converts between literal text, exact Python numbers and typed Arrow scalars."""

import re
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from uuid import UUID

import pyarrow as pa

from shardwire.encoding import Value
from shardwire.expressions.data_types import (
    MAX_DECIMAL_PRECISION,
    NANOSECONDS_PER_DAY,
    UUID_TYPE,
    OperandError,
    build_decimal_type,
    get_unit,
)

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_TIME_PATTERN = re.compile(
    r"(?P<date>\d{4}-\d\d-\d\d)"
    r"(?:[ T](?P<minute>\d\d:\d\d)(?::(?P<second>\d\d)(?:\.(?P<fraction>\d{1,9}))?)?"
    r" ?(?P<zone>Z|UTC|(?P<offset>[+-]\d\d(?::?\d\d)?))?)?"
)
_TIME_OF_DAY_PATTERN = re.compile(r"(\d\d):([0-5]\d)(?::([0-5]\d(?:\.\d{1,9})?))?", re.ASCII)
_BYTE_ESCAPE_PATTERN = re.compile(rb"\\x([0-9a-fA-F]{2})")
_MICROSECONDS_PER_UNIT = {
    "microsecond": 1,
    "millisecond": 10**3,
    "second": 10**6,
    "minute": 60 * 10**6,
    "hour": 3600 * 10**6,
    "day": 86_400 * 10**6,
    "week": 7 * 86_400 * 10**6,
}


def parse_number(text: str) -> pa.Scalar:
    """Return an integer or an exact decimal, or a float64 if `text` has an exponent."""
    integer_digits, point, fraction_digits = text.lstrip("-").partition(".")
    precision = len(integer_digits) + len(fraction_digits)
    if "e" in text.lower() or precision > MAX_DECIMAL_PRECISION:
        return pa.scalar(float(text), pa.float64())
    if not point and -(2**63) <= (value := int(text)) < 2**64:
        return pa.scalar(value, pa.int64() if value < 2**63 else pa.uint64())
    return pa.scalar(Decimal(text), build_decimal_type(precision, len(fraction_digits)))


def parse_time(text: str) -> pa.Scalar:
    """Parse an ISO 8601 date or timestamp. Only a timestamp with an offset has a time zone."""
    match = _TIME_PATTERN.fullmatch(text.strip())
    try:
        if match is None:
            raise ValueError("expected YYYY-MM-DD[ HH:MM[:SS[.fraction]][+HH:MM]]")
        time = f"{match['minute'] or '00:00'}:{match['second'] or '00'}{match['offset'] or 'Z'}"
        seconds = (datetime.fromisoformat(f"{match['date']}T{time}") - _EPOCH) // timedelta(
            seconds=1
        )
    except ValueError as error:
        raise OperandError(f"invalid date or timestamp {text[:64]!r}: {error}") from None
    nanoseconds = seconds * 10**9 + int((match["fraction"] or "").ljust(9, "0"))
    if match["minute"] is None:
        return pa.scalar(nanoseconds // NANOSECONDS_PER_DAY, pa.date32())
    zone = "UTC" if match["zone"] else None
    if nanoseconds % 1000:
        return pa.scalar(nanoseconds, pa.timestamp("ns", zone))
    return pa.scalar(nanoseconds // 1000, pa.timestamp("us", zone))


def parse_time_of_day(text: str) -> pa.Scalar:
    if match := _TIME_OF_DAY_PATTERN.fullmatch(text.strip()):
        hours, minutes, seconds = map(Fraction, match.groups("0"))
        nanoseconds = int((3600 * hours + 60 * minutes + seconds) * 10**9)
        if nanoseconds <= NANOSECONDS_PER_DAY:
            time = pa.scalar(nanoseconds, pa.time64("ns"))
            return time if nanoseconds % 1000 else time.cast(pa.time64("us"))
    raise OperandError(f"invalid time of day {text[:64]!r}: expected HH:MM[:SS[.fraction]]")


def parse_uuid(text: str) -> pa.Scalar:
    try:
        return pa.scalar(UUID(text).bytes, UUID_TYPE)
    except ValueError:
        raise OperandError(f"invalid UUID {text[:64]!r}: expected 32 hexadecimal digits") from None


def parse_binary(text: str) -> pa.Scalar:
    r"""Return the UTF-8 bytes of `text`, in which \xNN stands for one byte."""
    data = _BYTE_ESCAPE_PATTERN.sub(lambda match: bytes([int(match[1], 16)]), text.encode())
    return pa.scalar(data, pa.binary())


def parse_interval(count: str, unit: str) -> pa.Scalar:
    microseconds = _MICROSECONDS_PER_UNIT.get(unit.lower().removesuffix("s"))
    if microseconds is None or not re.fullmatch(r"-?\d{1,19}(\.\d{1,9})?", count):
        raise OperandError(
            f"an interval needs one number and one of the units {', '.join(_MICROSECONDS_PER_UNIT)}"
            "; month, quarter and year can only be added to or subtracted from a time"
        )
    return pa.scalar(round(Fraction(count) * microseconds), pa.duration("us"))


def get_exact_value(scalar: pa.Scalar) -> Fraction | int | float:
    """Return a number without rounding, or a time or interval in nanoseconds."""
    if pa.types.is_temporal(scalar.type):
        return int(scalar.value) * get_unit(scalar.type)
    value: Decimal | int | float = scalar.as_py()
    return Fraction(value) if isinstance(value, Decimal) else value


def build_physical_array(values: list[int | float], data_type: pa.DataType) -> pa.Array:
    if pa.types.is_decimal(data_type):
        width = data_type.byte_width
        data = b"".join(int(value).to_bytes(width, "little", signed=True) for value in values)
        return pa.Array.from_buffers(data_type, len(values), [None, pa.py_buffer(data)])
    return pa.array(values, data_type)


def get_physical_value(scalar: pa.Scalar) -> Value:
    if not scalar.is_valid:
        return None
    if isinstance(scalar, pa.BinaryScalar):
        return bytes(scalar.as_buffer())
    value = get_exact_value(scalar)
    return value if isinstance(value, float) else int(value // get_unit(scalar.type))


def build_single_row(value: Value, data_type: pa.DataType) -> pa.Array:
    """Invert get_physical_value, into an array of length 1."""
    if value is None:
        return pa.nulls(1, data_type)
    if isinstance(value, bytes):
        return pa.array([value], UUID_TYPE if data_type == UUID_TYPE else pa.binary()).view(
            data_type
        )
    return build_physical_array([bool(value) if data_type == pa.bool_() else value], data_type)
