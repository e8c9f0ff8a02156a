"""Converts UUID columns to and from their canonical text, which Arrow's casts do not."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_TEMPLATE = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"
_IS_DIGIT = np.array(list(_TEMPLATE)) == "x"
_PATTERN = f"^{_TEMPLATE.replace('x', '[0-9a-fA-F]')}$"
_TEXT_TYPE = pa.binary(len(_TEMPLATE))


def _view_rows(values: pa.Array) -> np.typing.NDArray[np.uint8]:
    width = values.type.byte_width
    data = np.frombuffer(values.buffers()[1], np.uint8, len(values) * width, values.offset * width)
    return data.reshape(-1, width)


def format_uuids(uuids: pa.Array) -> pa.Array:
    digits = np.frombuffer(_view_rows(uuids).tobytes().hex().encode(), np.uint8)
    characters = np.full((len(uuids), len(_TEMPLATE)), ord("-"), np.uint8)
    characters[:, _IS_DIGIT] = digits.reshape(-1, _IS_DIGIT.sum())
    texts = pa.Array.from_buffers(_TEXT_TYPE, len(uuids), [None, pa.py_buffer(characters)])
    return pc.if_else(uuids.is_valid(), texts.cast(pa.string()), None)


def parse_uuids(texts: pa.Array) -> pa.Array:
    if invalid := texts.filter(pc.invert(pc.match_substring_regex(texts, _PATTERN))):
        raise pa.ArrowInvalid(f"cannot convert {invalid[0].as_py()[:64]!r} to a UUID")
    characters = _view_rows(texts.fill_null("0" * len(_TEMPLATE)).cast(_TEXT_TYPE))
    data = bytes.fromhex(characters[:, _IS_DIGIT].tobytes().decode())
    values = pa.Array.from_buffers(pa.uuid().storage_type, len(texts), [None, pa.py_buffer(data)])
    return pc.if_else(texts.is_valid(), values, None).cast(pa.uuid())
