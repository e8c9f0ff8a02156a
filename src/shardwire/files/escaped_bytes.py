"""Reads binary values as pandas and DuckDB write them to CSV, which has no form for bytes."""

import codecs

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


def unescape_bytes(texts: pa.Array) -> pa.Array:
    """`texts` has the type binary. A value that is not entirely in one of the forms is kept."""
    pattern = f"^(?:{_PYTHON_PATTERN}|{_DUCKDB_PATTERN})$"
    is_escaped = pc.match_substring_regex(texts, pattern).fill_null(False)
    if not is_escaped.true_count:
        return texts
    escaped = texts.filter(is_escaped).to_pylist()
    contents = (each[2:-1] if each[-1] in b"'\"" else each for each in escaped)
    values = [codecs.decode(each, "unicode_escape").encode("latin-1") for each in contents]
    return pc.replace_with_mask(texts, is_escaped, pa.array(values, texts.type))
