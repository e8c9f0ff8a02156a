"""Compares parsed floats with their text."""

from collections.abc import Iterator
from dataclasses import dataclass
from decimal import MAX_EMAX, MAX_PREC, MIN_EMIN, Context, Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_EXACT_CONTEXT = Context(MAX_PREC, Emin=MIN_EMIN, Emax=MAX_EMAX, traps=[])


@dataclass(frozen=True)
class RoundedNumber:
    text: str
    # False if the text is the float printed with surplus digits, as by %.17g.
    has_lost_digits: bool
    # False if only the fraction is rounded, even up to the next integer, and for a measurement.
    has_other_whole_part: bool


def get_float_limits(data_type: pa.DataType) -> "np.finfo[np.floating]":
    return np.finfo(f"float{data_type.bit_width}")


def find_changed_whole_part(texts: pa.Array, values: pa.Array) -> str | None:
    """`texts` are the normalized strings from which the floats in `values` were parsed."""
    max_exact_integer = 2.0 ** (get_float_limits(values.type).nmant + 1)
    is_large = pc.greater_equal(pc.abs(values.cast(pa.float64())), max_exact_integer)
    numbers = iterate_rounded_numbers(texts.filter(is_large), values.filter(is_large))
    return next((each.text for each in numbers if each.has_other_whole_part), None)


def iterate_rounded_numbers(texts: pa.Array, values: pa.Array) -> Iterator[RoundedNumber]:
    """Yield the texts that equal neither their float nor its shortest representation."""
    limits, magnitudes = get_float_limits(values.type), pc.abs(values.cast(pa.float64()))
    is_long = pc.greater(pc.binary_length(texts), limits.precision)
    is_subnormal = pc.less(magnitudes, float(limits.smallest_normal))
    is_suspect = pc.and_(pc.or_(is_long, is_subnormal), pc.is_finite(magnitudes))
    rows = pa.record_batch([texts, values], ["text", "value"]).filter(is_suspect)
    rows = rows.append_column("shortest", rows["value"].cast(pa.string()))
    rows = rows.filter(pc.not_equal(rows["text"], rows["shortest"]))
    rows = rows.filter(pc.not_equal(*map(_extract_digits, (rows["text"], rows["shortest"]))))
    floats = rows["value"].to_numpy(zero_copy_only=False)
    for text, value in dict(zip(rows["text"].to_pylist(), floats, strict=True)).items():
        number, exact = _EXACT_CONTEXT.create_decimal(text), Decimal(float(value))
        if number not in (exact, Decimal(str(value)), Decimal(str(float(value)))):
            has_lost_digits = _EXACT_CONTEXT.quantize(exact, number) != number
            error = _EXACT_CONTEXT.subtract(number, exact).copy_abs() if exact else 0
            is_changed = has_lost_digits and error >= 1
            is_measurement = _is_measurement(text, number, values.type)
            yield RoundedNumber(text, has_lost_digits, is_changed and not is_measurement)


def _is_measurement(text: str, number: Decimal, data_type: pa.DataType) -> bool:
    """Return whether `text` omits whole digits, or has float notation and a narrow `data_type`."""
    if data_type == pa.float64():
        return int(number.as_tuple().exponent) > 0
    return not text.lstrip("+-").isdecimal()


def _extract_digits(texts: pa.Array) -> pa.Array:
    """Return the significant digits of each number."""
    mantissas = pc.list_element(pc.split_pattern(pc.ascii_lower(texts), "e"), 0)
    return pc.ascii_trim(pc.replace_substring(mantissas, ".", ""), "+-0")
