"""Binary values as pandas and DuckDB write them to CSV, which has no form for bytes."""

import codecs
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

_PYTHON_ESCAPE = r"\\x[0-9a-f]{2}|\\[\\'tnr]"
# The repr of bytes, such as b'a\xff'.
_PYTHON_PATTERN = "|".join(rf"b{quote}(?:[^{quote}\\]|{_PYTHON_ESCAPE})*{quote}" for quote in "'\"")
# Such as a\xFF. DuckDB escapes quotes and backslashes too.
_DUCKDB_CHARACTER = r"[ !#-&(-\[\]-~]"
_DUCKDB_PATTERN = rf"(?:{_DUCKDB_CHARACTER}*\\x[0-9A-F]{{2}})+{_DUCKDB_CHARACTER}*"


def is_binary_type(data_type: pa.DataType) -> bool:
    plain_types = pa.binary(), pa.large_binary(), pa.binary_view()
    return data_type in plain_types or pa.types.is_fixed_size_binary(data_type)


def escape_bytes(values: pa.Array) -> pa.Array:
    """Write the repr of the values that unescape_bytes would change."""
    return _replace_escaped(values, lambda value: repr(value).encode())


def unescape_bytes(texts: pa.Array) -> pa.Array:
    """A value that is not entirely in one of the forms is kept."""

    def unescape_text(text: bytes) -> bytes:
        content = text[2:-1] if text[-1] in b"'\"" else text
        return codecs.decode(content, "unicode_escape").encode("latin-1")

    return _replace_escaped(texts, unescape_text)


def _replace_escaped(texts: pa.Array, convert_text: Callable[[bytes], bytes]) -> pa.Array:
    """`texts` has the type binary or large_binary."""
    pattern = f"^(?:{_PYTHON_PATTERN}|{_DUCKDB_PATTERN})$"
    is_escaped = pc.match_substring_regex(texts, pattern).fill_null(False)
    if not is_escaped.true_count:
        return texts
    values = list(map(convert_text, texts.filter(is_escaped).to_pylist()))
    return pc.replace_with_mask(texts, is_escaped, pa.array(values, texts.type))
