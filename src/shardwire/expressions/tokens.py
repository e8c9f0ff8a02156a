"""Splits SQL text into tokens, and reads them for the grammar. Both take linear time."""

import re
from enum import Enum, auto
from itertools import groupby
from typing import NamedTuple, NoReturn

from shardwire.errors import InvalidRequestError
from shardwire.expressions.literal_lists import (
    LiteralList,
    match_equality_run,
    match_literal_list,
    unquote_text,
)

# Any other word can name a column without quotes. DuckDB reserves these too.
RESERVED_WORDS = frozenset(
    {
        *("AND", "AS", "CASE", "DISTINCT", "ELSE", "FALSE", "FOR"),
        *("FROM", "HAVING", "ILIKE", "LIKE", "NOT", "NULL", "OR"),
        *("SELECT", "THEN", "TRUE", "WHEN", "WHERE", "WITH", "CURRENT_DATE"),
        "CURRENT_TIMESTAMP",
    }
)

_DIGITS = r"[0-9](?:_?[0-9])*+"
_TOKEN_PATTERN = re.compile(
    r"(?:\s++|--[^\n\r]*+)*+(?:"
    r"(?P<WORD>(?:[A-Za-z_]|[^\0-\x7f\s])(?:[A-Za-z0-9_$]++|[^\0-\x7f\s])*+)"
    rf"|(?P<NUMBER>(?:{_DIGITS}(?:\.(?:{_DIGITS})?)?|\.{_DIGITS})(?:[eE][+-]?{_DIGITS})?)"
    r"|(?P<STRING>'(?:[^']++|'')*+')"
    r'|(?P<QUOTED_NAME>"(?:[^"]++|"")*+")'
    r"|(?P<SYMBOL>!?~~\*?|[<>!=]=|<>|::|\|\||/[/*]|\*\*|.)"
    r"|(?P<END>))",
    re.DOTALL,
)
_COMMENT_DELIMITER_PATTERN = re.compile(r"/\*|\*/")
_UNCLOSED_TOKENS = {"'": "string", '"': "quoted name", "/*": "comment"}
_UNSUPPORTED_SYMBOLS = {
    "&": "operator & (use AND for conditions) is not supported",
    "|": "operator | (use OR for conditions) is not supported",
    "~": "operator ~ (use NOT for conditions) is not supported",
    **dict.fromkeys("[{", "list and struct literals are not supported"),
}
_MAX_LOOKAHEAD = 4


class TokenType(Enum):
    WORD = auto()
    NUMBER = auto()
    STRING = auto()
    QUOTED_NAME = auto()
    SYMBOL = auto()
    LITERAL_LIST = auto()
    END = auto()


class Token(NamedTuple):
    type: TokenType
    # Without quotes.
    text: str
    # A word in upper case, or a symbol. Quoted text is the user's, so it has none.
    keyword: str
    start: int
    stop: int
    literal_list: LiteralList | None = None


class TokenReader:
    def __init__(self, text: str, kind: str) -> None:
        """`kind` names the text in errors, for example "filter"."""
        self.kind = kind
        self._text = text
        self._tokens = self._split_text()
        self._index = 0
        is_separator = (token.keyword == ";" for token in self._tokens[: -1 - _MAX_LOOKAHEAD])
        if (count := sum(not key for key, _ in groupby(is_separator))) != 1:
            raise InvalidRequestError(f"the {kind} has {count} statements, expected 1")

    def peek_token(self, distance: int = 0) -> Token:
        return self._tokens[self._index + distance]

    def read_token(self) -> Token:
        self._index += 1
        return self._tokens[self._index - 1]

    def match_keywords(self, *keywords: str) -> bool:
        """Read the next tokens if they are `keywords`, in this order."""
        for distance, keyword in enumerate(keywords):
            if self._tokens[self._index + distance].keyword != keyword:
                return False
        self._index += len(keywords)
        return True

    def require_keyword(self, keyword: str) -> None:
        if not self.match_keywords(keyword):
            self.refuse_token(f"; expected {keyword}")

    def require_end(self) -> None:
        while self.match_keywords(";"):
            pass
        if self.peek_token().type is not TokenType.END:
            self.refuse_token()

    def refuse_token(self, hint: str = "") -> NoReturn:
        token = self.peek_token()
        if token.type is TokenType.END:
            last = self.peek_token(-1)
            raise InvalidRequestError(
                f"syntax error near {last.text[:64]!r} {self._describe_position(last.stop - 1)}, "
                f"which ends too early: {self._text[-64:]!r}{hint}"
            )
        if message := _UNSUPPORTED_SYMBOLS.get(token.keyword):
            raise InvalidRequestError(f"{message} {self._describe_position(token.start)}")
        self.refuse_feature(f"syntax error: {token.keyword[:64] or repr(token.text[:64])}", hint)

    def refuse_feature(self, feature: str, hint: str = "") -> NoReturn:
        position = self._describe_position(self.peek_token().stop - 1)
        raise InvalidRequestError(f"{feature} is not supported {position}{hint}")

    def _describe_position(self, offset: int) -> str:
        line, column = self._text.count("\n", 0, offset), offset - self._text.rfind("\n", 0, offset)
        return f"at line {line + 1}, column {column} of the {self.kind}"

    def _split_text(self) -> list[Token]:
        text, tokens, offset = self._text, list[Token](), 0
        while (match := _TOKEN_PATTERN.match(text, offset)) and match.lastgroup != "END":
            token_type = TokenType[group := str(match.lastgroup)]
            (start, offset), value, keyword = match.span(group), match[group], ""
            if value == "/*" and (stop := _find_comment_end(text, offset)):
                offset = stop
                continue
            if value in _UNCLOSED_TOKENS:
                raise InvalidRequestError(
                    f"syntax error: the {_UNCLOSED_TOKENS[value]} "
                    f"{self._describe_position(start)} does not end"
                )
            if token_type in (TokenType.STRING, TokenType.QUOTED_NAME):
                value = unquote_text(value)
            elif token_type is TokenType.NUMBER:
                value = ("0" * value.startswith(".") + value).replace("_", "")
            elif value.isascii():
                keyword = value.upper()
            literals = None
            if keyword == "OR":
                literals = match_equality_run(text, offset, RESERVED_WORDS)
            elif keyword == "(" and tokens and tokens[-1].keyword == "IN":
                literals = match_literal_list(text, offset)
            tokens.append(Token(token_type, value, keyword, start, offset))
            if literals:
                tokens.append(
                    Token(TokenType.LITERAL_LIST, "", "", offset, literals.stop, literals)
                )
                offset = literals.stop
        return tokens + [Token(TokenType.END, "", "", len(text), len(text))] * (1 + _MAX_LOOKAHEAD)


def match_column_name(text: str) -> str | None:
    """Return the name if that is all of `text`, in a tenth of the time that parsing takes."""
    match = _TOKEN_PATTERN.fullmatch(text)
    if match and match["QUOTED_NAME"]:
        return unquote_text(match["QUOTED_NAME"])
    word = match and match["WORD"]
    return word if word and word.upper() not in RESERVED_WORDS else None


def _find_comment_end(text: str, offset: int) -> int | None:
    """Comments nest. `offset` is just after the start of one."""
    depth = 1
    for match in _COMMENT_DELIMITER_PATTERN.finditer(text, offset):
        if not (depth := depth + (1 if match[0] == "/*" else -1)):
            return match.end()
    return None
