"""Keeps a long IN list of plain literals as one token, and so as one node of the syntax tree.

A token, a node and an expression for each value would take about 40 microseconds. A long run of
terms like `OR (a = 1 AND b = 2)` becomes `OR (a, b) IN (1, 2, ...)`, with all rows in one list.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import Any, NamedTuple

import pyarrow as pa
from sqlglot import exp
from sqlglot.dialects import Dialect
from sqlglot.errors import TokenError
from sqlglot.tokenizer_core import Token, TokenType

from shardwire.expressions.data_types import get_storage_range

# No float32 overflows with this many digits.
_MAX_NUMBER_LENGTH = 38
_MIN_VALUE_COUNT = 16
# Tells a rewritten run from `(a, b) IN (1, 2, ...)` in the text, which is invalid.
_ROW_MARK = " "
_NUMBER = r"-?[0-9]++(?:\.[0-9]++)?(?:[eE][+-]?[0-9]++)?"
_STRING = r"'(?:[^']|'')*+'"
_LITERAL_PATTERN = re.compile(f"{_NUMBER}|{_STRING}")
# A list matches even if it does not end, so that no text is scanned twice.
_LIST_PATTERN = re.compile(
    rf"\bIN\s*+\(\s*+(?P<values>{_NUMBER}(?:\s*+,\s*+{_NUMBER})*+|{_STRING}(?:\s*+,\s*+{_STRING})*+)"
    r"(?P<end>\s*+\))?",
    re.IGNORECASE | re.ASCII,
)
_NAME = r'[A-Za-z_]\w*+|"[\w ]++"'
_EQUALITY = rf"({_NAME})\s*+=\s*+({_NUMBER}|{_STRING})"
_EQUALITY_PATTERN = re.compile(_EQUALITY, re.ASCII)
# OR has the lowest precedence, so what is between two of them is a whole term.
_TERM_PATTERN = re.compile(
    rf"\sOR\s++(?P<term>(?P<open>\(\s*+)?{_EQUALITY}(?:\s++AND\s++{_EQUALITY}){{0,15}}"
    r"(?(open)\s*+\)))(?=\s++OR\b|\s*+(?:\)|\Z))",
    re.IGNORECASE | re.ASCII,
)


class _LiteralList(NamedTuple):
    """Stands for characters [start, stop) of a text."""

    start: int
    stop: int
    values: list[str]
    # The columns of a run of terms.
    names: tuple[str, ...] = ()


def _find_lists(text: str) -> Iterator[_LiteralList]:
    for match in _LIST_PATTERN.finditer(text):
        if match["end"]:
            yield _LiteralList(*match.span("values"), _LITERAL_PATTERN.findall(match["values"]))
    run, run_shape = _LiteralList(0, 0, []), None
    for match in _TERM_PATTERN.finditer(text):
        names, values = zip(*_EQUALITY_PATTERN.findall(match["term"]), strict=True)
        shape = (names, [value.startswith("'") for value in values])
        if shape != run_shape or text[run.stop : match.start()].strip():
            yield run
            run, run_shape = _LiteralList(*match.span("term"), [], names), shape
        run.values.extend(values)
        run = run._replace(stop=match.end())
    yield run


def tokenize_sql(text: str, dialect: Dialect) -> list[Token]:
    lists: dict[int, str] = {}
    run_starts: set[int] = set()
    masked_text, position = "", 0
    for start, stop, values, names in sorted(_find_lists(text)):
        if start < position or len(values) < _MIN_VALUE_COUNT:
            continue
        prefix, suffix = (f"({','.join(names)}) IN (", ")") if names else ("", "")
        masked_text += text[position:start] + prefix
        if names:
            run_starts.add(len(masked_text) - len(prefix))
        lists[len(masked_text)], position = _ROW_MARK * bool(names) + ", ".join(values), stop
        # A blank string keeps the lines and columns of later tokens.
        lines = text[start + len(prefix) + 1 : stop - len(suffix) - 1].split("\n")
        masked_text += "'" + "\n".join(" " * len(line) for line in lines) + "'" + suffix
    masked_text += text[position:]
    with suppress(TokenError):
        tokens: list[Token] = dialect.tokenize(masked_text)
        for keyword, token in zip(tokens, tokens[2:], strict=False):
            if (keyword.token_type, token.token_type) == (TokenType.IN, TokenType.STRING) and (
                token.start in lists
            ):
                token.token_type, token.text = TokenType.NUMBER, lists.pop(token.start)
        run_starts -= {
            token.start for keyword, token in pairwise(tokens) if keyword.token_type is TokenType.OR
        }
        if not lists and not run_starts:
            return tokens
    # The text is invalid, or a match was inside a string, a name or a comment.
    return list(dialect.tokenize(text))


def split_literal_list(node: exp.In) -> list[tuple[exp.Expr, list[str]]]:
    """Return each operand with its literals, or nothing unless the list is one node."""
    match node.expressions:
        case [exp.Literal(is_string=False, this=text)] if "," in text:
            has_rows = text.startswith(_ROW_MARK) and isinstance(node.this, exp.Tuple)
            operands = node.this.expressions if has_rows else [node.this]
            values = _LITERAL_PATTERN.findall(text)
            return [(each, values[index :: len(operands)]) for index, each in enumerate(operands)]
    return []


def build_literal(text: str) -> exp.Literal:
    is_string = text.startswith("'")
    return exp.Literal(this=_unquote_string(text) if is_string else text, is_string=is_string)


def _unquote_string(text: str) -> str:
    return text[1:-1].replace("''", "'")


def parse_members(texts: list[str], data_type: pa.DataType) -> list[Any] | None:
    """Return the literals as physical values, or None if they need a conversion to `data_type`."""
    if texts[0].startswith("'"):
        return (
            [_unquote_string(text).encode() for text in texts] if data_type == pa.string() else None
        )
    characters = set("".join(texts).lower())
    if "e" in characters or max(map(len, texts)) > _MAX_NUMBER_LENGTH:
        return None
    if data_type in (pa.float32(), pa.float64()):
        return list(pa.array(texts).cast(data_type).to_numpy().tolist())
    if pa.types.is_integer(data_type) and "." not in characters:
        minimum, maximum = get_storage_range(data_type)
        return [value for value in map(int, texts) if minimum <= value <= maximum]
    return None
