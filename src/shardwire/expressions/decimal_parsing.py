"""Parses decimal text. Arrow indexes a table of powers of ten by the text's scale, unchecked."""

import decimal
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from shardwire.expressions.literals import build_physical_array

# By bit width.
_MAX_ARROW_EXPONENTS = {32: 9, 64: 18, 128: 38, 256: 76}
_NUMBER_PATTERN = re.compile(r"[+-]?(\d+(\.\d*)?|\.\d+)([eE][+-]?\d+)?", re.ASCII)


def parse_decimals(texts: pa.Array, target: pa.DataType) -> pa.Array:
    """Like Arrow's cast, for text of any scale."""
    digit_counts, scales = _measure_texts(texts)
    max_exponent = _MAX_ARROW_EXPONENTS[target.bit_width]
    # Arrow first multiplies a negative scale out, and then rescales to `target`.
    is_in_range = np.abs(np.maximum(scales, 0) - target.scale) <= max_exponent
    # Its digits overflow even if they are padding.
    is_in_range &= (scales >= -max_exponent) & (digit_counts <= max_exponent)
    if is_in_range.all():
        return texts.cast(target)
    is_extreme = pc.and_(texts.is_valid(), ~is_in_range)
    encoded = texts.filter(is_extreme).dictionary_encode()
    entries = encoded.dictionary.to_pylist()
    extremes = build_physical_array([_parse_physical_value(e, target) for e in entries], target)
    others = pc.if_else(is_extreme, None, texts).cast(target)
    # replace_with_mask has no kernel for decimals of 32 or 64 bits.
    indices = np.arange(len(texts))
    indices[np.asarray(is_extreme)] = np.asarray(encoded.indices) + len(texts)
    return pa.concat_arrays([others, extremes]).take(indices)


def _measure_texts(texts: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return the digits before each exponent, and the scale, or NaN for an invalid exponent."""
    texts = pc.ascii_lower(texts.fill_null(""))
    points, markers = (np.asarray(pc.find_substring(texts, each)) for each in ".e")
    has_exponent = markers >= 0
    stops = np.where(has_exponent, markers, np.asarray(pc.binary_length(texts)))
    scales = np.where(points < 0, 0.0, stops - points - 1)
    if has_exponent.any():
        # Arrow also accepts hexadecimal exponents, which can be negative.
        matches = pc.extract_regex(texts.filter(has_exponent), r"^[^e]*e(?P<exponent>[+-]?\d+)$")
        exponents = pc.struct_field(matches, "exponent").cast(pa.float64())
        scales[has_exponent] -= exponents.to_numpy(zero_copy_only=False)
    signs = np.asarray(pc.starts_with(texts, "-"))
    return stops - (points >= 0) - signs, scales


def _parse_physical_value(text: str, target: pa.DataType) -> int:
    context = decimal.Context(
        target.precision,
        Emin=decimal.MIN_EMIN,
        Emax=decimal.MAX_EMAX,
        traps=[decimal.Inexact, decimal.InvalidOperation],
    )
    if not _NUMBER_PATTERN.fullmatch(text):
        raise pa.ArrowInvalid(f"cannot convert {text[:64]!r} to {target}: it is not a number")
    try:
        return int(context.quantize(context.scaleb(context.create_decimal(text), target.scale), 1))
    except decimal.DecimalException:
        raise pa.ArrowInvalid(f"cannot convert {text[:64]!r} to {target} exactly") from None
