"""Keeps a long IN list of plain literals as one token, and so as one node of the syntax tree.

A token, a node and an expression for each value would take about 40 microseconds.
"""

import re
from contextlib import suppress
from typing import Any

import pyarrow as pa
from sqlglot import exp
from sqlglot.dialects import Dialect
from sqlglot.errors import TokenError
from sqlglot.tokenizer_core import Token, TokenType

from shardwire.expressions.data_types import get_physical_range

# No float32 overflows with this many digits.
_MAX_NUMBER_LENGTH = 38
_MIN_VALUE_COUNT = 16
_NUMBER = r"-?[0-9]++(?:\.[0-9]++)?(?:[eE][+-]?[0-9]++)?"
_STRING = r"'(?:[^']|'')*+'"
_LITERAL_PATTERN = re.compile(f"{_NUMBER}|{_STRING}")
# A list matches even if it does not end, so that no text is scanned twice.
_LIST_PATTERN = re.compile(
    rf"\bIN\s*+\(\s*+(?P<values>{_NUMBER}(?:\s*+,\s*+{_NUMBER})*+|{_STRING}(?:\s*+,\s*+{_STRING})*+)"
    r"(?P<end>\s*+\))?",
    re.IGNORECASE | re.ASCII,
)


def tokenize_sql(text: str, dialect: Dialect) -> list[Token]:
    lists: dict[int, str] = {}

    def mask_list(match: re.Match[str]) -> str:
        """Replace the values with a string that keeps the positions of later tokens."""
        values, start = match["values"], match.start("values")
        if not match["end"] or len(_LITERAL_PATTERN.findall(values)) < _MIN_VALUE_COUNT:
            return match[0]
        lists[start] = values
        blanks = "\n".join(" " * len(line) for line in values[1:-1].split("\n"))
        return f"{text[match.start() : start]}'{blanks}'{match['end']}"

    masked_text = _LIST_PATTERN.sub(mask_list, text)
    with suppress(TokenError):
        tokens: list[Token] = dialect.tokenize(masked_text)
        for keyword, token in zip(tokens, tokens[2:], strict=False):
            if (keyword.token_type, token.token_type) == (TokenType.IN, TokenType.STRING) and (
                token.start in lists
            ):
                token.token_type, token.text = TokenType.NUMBER, lists.pop(token.start)
        if not lists:
            return tokens
    # The text is invalid, or a match was inside a string, a name or a comment.
    return list(dialect.tokenize(text))


def split_literal_list(node: exp.In) -> tuple[list[str], bool] | None:
    """Return the values of a list that is one node, and whether they are strings."""
    match node.expressions:
        case [exp.Literal(is_string=False, this=text)] if "," in text:
            values = _LITERAL_PATTERN.findall(text)
            if text.startswith("'"):
                return [value[1:-1].replace("''", "'") for value in values], True
            return values, False
    return None


def parse_members(texts: list[str], are_strings: bool, data_type: pa.DataType) -> list[Any] | None:
    """Return the literals as physical values, or None if they need a conversion to `data_type`."""
    if are_strings:
        return [text.encode() for text in texts] if data_type == pa.string() else None
    characters = set("".join(texts).lower())
    if "e" in characters or max(map(len, texts)) > _MAX_NUMBER_LENGTH:
        return None
    if data_type in (pa.float32(), pa.float64()):
        return list(pa.array(texts).cast(data_type).to_numpy().tolist())
    if pa.types.is_integer(data_type) and "." not in characters:
        minimum, maximum = get_physical_range(data_type)
        return [value for value in map(int, texts) if minimum <= value <= maximum]
    return None
