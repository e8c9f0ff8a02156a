"""Checks tokens against the documented grammar.

sqlglot accepts many dialects and repairs malformed text, often by dropping tokens, so its syntax
tree cannot show what was written. This check ignores precedence and builds nothing.
"""

import re
from collections.abc import Callable
from typing import NoReturn

from sqlglot.dialects.duckdb import DuckDB
from sqlglot.parsers.duckdb import DuckDBParser
from sqlglot.tokenizer_core import Token, TokenType

from shardwire.errors import InvalidRequestError

# The minimum and maximum argument counts. None is no maximum.
_ARGUMENT_COUNTS = {
    name: counts
    for counts, names in {
        (0, 0): "NOW TODAY CURRENT_DATE CURRENT_TIMESTAMP",
        (0, 1): "COUNT",
        (1, 1): "ABS FLOOR CEIL CEILING SQRT LN EXP ISNAN ISINF LOWER UPPER TRIM LENGTH LEN "
        "CHAR_LENGTH YEAR QUARTER MONTH WEEK DAY HOUR MINUTE SECOND DAYOFYEAR DAYOFWEEK WEEKDAY "
        "ISODOW EPOCH DATE COUNT_IF COUNTIF SUM AVG MIN MAX STDDEV STDDEV_SAMP STDDEV_POP "
        "VARIANCE VAR_SAMP VAR_POP",
        (1, 2): "ROUND",
        (1, None): "COALESCE GREATEST LEAST",
        (2, 2): "NULLIF IFNULL MOD POW POWER STARTS_WITH ENDS_WITH CONTAINS DATE_PART DATEPART "
        "DATE_TRUNC DATETRUNC",
        (2, 3): "SUBSTRING SUBSTR REGEXP_MATCHES",
    }.items()
    for name in names.split()
}
_OPERATORS = frozenset(
    {
        *("+", "-", "*", "/", "//", "%", "**", "^", "||"),
        *("=", "==", "<>", "!=", "<", "<=", ">", ">="),
        *("LIKE", "ILIKE", "~~", "~~*", "ESCAPE"),
    }
)
_OPERATOR_PHRASES = (
    *("NOT LIKE", "NOT ILIKE", "! ~~", "! ~~*"),
    *("IS DISTINCT FROM", "IS NOT DISTINCT FROM", "AT TIME ZONE"),
)
_DECIMAL_NAMES = ("DECIMAL", "NUMERIC", "DEC")
# Their text is the user's, so it never counts as a keyword.
_QUOTED_TOKENS = frozenset(
    {TokenType.IDENTIFIER, *DuckDBParser.STRING_PARSERS, *DuckDBParser.NUMERIC_PARSERS}
)
_NAME_TOKENS = frozenset({TokenType.IDENTIFIER, TokenType.VALUES, *DuckDBParser.ID_VAR_TOKENS})
_INTERVAL_PATTERN = re.compile(r"\s*[+-]?[0-9.]+\s*(?P<unit>[A-Za-z]+)?\s*")


def check_grammar(tokens: list[Token], kind: str) -> None:
    """Raise InvalidRequestError unless `tokens` are one listed expression or SELECT."""
    _GrammarChecker(tokens, kind).check_statement()


class _GrammarChecker:
    def __init__(self, tokens: list[Token], kind: str) -> None:
        self._tokens, self._kind, self._index = tokens, kind, 0
        # Two empty entries at the end allow a lookahead without a bounds check.
        self._types = [*(token.token_type for token in tokens), None, None]
        self._words = [
            *("" if token.token_type in _QUOTED_TOKENS else token.text.upper() for token in tokens),
            *("", ""),
        ]

    def check_statement(self) -> None:
        if self._match_word("SELECT"):
            self._check_select()
        else:
            self._check_expression()
        while self._match_word(";"):
            pass
        if self._index < len(self._tokens):
            self._refuse_token()

    def _check_select(self) -> None:
        self._match_word("DISTINCT", "ALL")
        self._check_list(self._check_output, "FROM")
        self._require_word("FROM")
        self._check_name()
        self._check_alias()
        if self._match_word("WHERE"):
            self._check_expression()
        if self._match_word("GROUP BY") and not self._match_word("ALL"):
            self._check_list(self._check_expression)
        if self._match_word("HAVING"):
            self._check_expression()
        if self._match_word("ORDER BY"):
            self._check_list(self._check_sort_key)
        for keyword in ("LIMIT", "OFFSET"):
            if self._match_word(keyword):
                self._check_expression()

    def _check_output(self) -> None:
        if not self._match_word("*"):
            self._check_expression()
            if self._words[self._index - 1] != "*":
                self._check_alias()

    def _check_alias(self) -> None:
        if self._match_word("AS"):
            if self._types[self._index] in (None, TokenType.NUMBER):
                self._refuse_token()
            self._index += 1
        elif self._types[self._index] in _NAME_TOKENS - {TokenType.LIMIT, TokenType.OFFSET}:
            previous, alias = self._tokens[self._index - 1 : self._index + 1]
            # 0x10 is not 0 AS x10.
            if previous.token_type is TokenType.NUMBER and alias.start <= previous.end + 1:
                self._refuse_token()
            self._index += 1

    def _check_sort_key(self) -> None:
        self._check_expression()
        self._match_word("ASC", "DESC")
        self._match_phrase("NULLS FIRST", "NULLS LAST")

    def _check_list(self, check_item: Callable[[], None], terminator: str | None = None) -> int:
        """Return the item count. A comma may precede `terminator`, as in Python's `(7,)`."""
        check_item()
        item_count = 1
        while self._match_word(",") and self._words[self._index] != terminator:
            check_item()
            item_count += 1
        return item_count

    def _check_expression(self) -> None:
        self._check_term()
        while self._match_word("AND", "OR"):
            self._check_term()

    def _check_term(self) -> None:
        self._check_operand()
        while True:
            if self._words[self._index] in _OPERATORS:
                self._index += 1
                self._check_operand()
            elif self._words[self._index] not in ("::", "!", "NOT", "IS", "AT", "IN", "BETWEEN"):
                return
            elif self._match_word("::"):
                self._check_type()
            elif self._match_phrase(*_OPERATOR_PHRASES):
                self._check_operand()
            elif self._match_phrase("IS NOT", "IS"):
                self._require_word("NULL", "TRUE", "FALSE")
            elif self._match_phrase("BETWEEN", "NOT BETWEEN"):
                self._check_term()
                self._require_word("AND")
                self._check_operand()
            elif self._match_phrase("IN (", "NOT IN ("):
                if self._words[self._index] != ")":
                    self._check_list(self._check_expression, ")")
                self._require_word(")")
            else:
                return

    def _check_operand(self) -> None:
        while self._match_word("NOT", "-", "+"):
            pass
        word, start_index = self._words[self._index], self._index
        if self._match_word("("):
            self._check_list(self._check_expression)
            self._require_word(")")
        elif self._match_word("CASE"):
            self._check_case()
        elif self._match_type(TokenType.STRING) or self._match_number() or self._match_word("NULL"):
            pass
        elif word == "INTERVAL" and self._match_interval():
            # After a separate unit, a word that ends the output is its alias.
            has_unit = self._types[self._index - 1] is not TokenType.STRING
            if self._words[self._index] in DuckDB.VALID_INTERVAL_UNITS and not (
                has_unit and self._words[self._index + 1] in (",", "FROM")
            ):
                self._refuse_token("; write AS before an alias")
        elif self._words[self._index + 1] == "(":
            self._check_call()
        else:
            if self._types[self._index] in DuckDBParser.TYPE_TOKENS:
                self._check_type()
                if self._match_type(TokenType.STRING):
                    # sqlglot would apply this cast to the string, before the literal's type.
                    if self._words[self._index] == "::":
                        self._refuse_token("; put the typed literal in parentheses")
                    return
            self._index = start_index
            self._check_name()

    def _check_name(self) -> None:
        if self._types[self._index] not in _NAME_TOKENS:
            self._refuse_token()
        self._index += 1
        while self._match_word("."):
            if self._types[self._index] in (None, TokenType.STRING):
                self._refuse_token()
            self._index += 1

    def _check_case(self) -> None:
        if self._words[self._index] != "WHEN":
            self._check_expression()
        self._require_word("WHEN")
        while True:
            self._check_expression()
            self._require_word("THEN")
            self._check_expression()
            if not self._match_word("WHEN"):
                break
        if self._match_word("ELSE"):
            self._check_expression()
        self._require_word("END")

    def _check_call(self) -> None:
        token, name = self._tokens[self._index], self._words[self._index]
        self._index += 2
        # DuckDB prints the names that are also keywords in quotes.
        if token.token_type is TokenType.IDENTIFIER and token.text.upper() in _ARGUMENT_COUNTS:
            name = token.text.upper()
        if name == "CAST":
            self._check_expression()
            self._require_word("AS")
            self._check_type()
        elif name == "EXTRACT":
            self._check_operand()
            self._require_word("FROM")
            self._check_expression()
        elif name not in _ARGUMENT_COUNTS:
            raise InvalidRequestError(f"function {token.text[:64].lower()} is not supported")
        elif not (name == "COUNT" and self._match_word("*")):
            self._check_arguments(name)
        self._require_word(")")

    def _check_arguments(self, name: str) -> None:
        is_empty = not self._match_word("DISTINCT") and self._words[self._index] == ")"
        argument_count = 0 if is_empty else self._check_list(self._check_expression)
        for position, keyword in enumerate(("FROM", "FOR"), 1):
            if name == "SUBSTRING" and argument_count == position and self._match_word(keyword):
                self._check_expression()
                argument_count += 1
        minimum, maximum = _ARGUMENT_COUNTS[name]
        if argument_count < minimum or (maximum is not None and argument_count > maximum):
            bound = f"at least {minimum}" if argument_count < minimum else f"at most {maximum}"
            raise InvalidRequestError(
                f"function {name.lower()} is not supported with {argument_count} arguments; "
                f"it takes {bound}"
            )

    def _check_type(self) -> None:
        word = self._words[self._index]
        if not word:
            self._refuse_token()
        self._index += 1
        if word in _DECIMAL_NAMES and self._match_word("("):
            if not self._match_number() or (self._match_word(",") and not self._match_number()):
                self._refuse_token()
            self._require_word(")")
        self._match_phrase("WITH TIME ZONE", "WITHOUT TIME ZONE")

    def _match_interval(self) -> bool:
        """Consume an interval literal. Otherwise `interval` is a column's name."""
        start_index = self._index
        self._index += 1
        if self._types[self._index] is TokenType.STRING:
            match = _INTERVAL_PATTERN.fullmatch(self._tokens[self._index].text)
            self._index += 1
            # The compiler explains a text that is not one number with a unit.
            if not match or match["unit"]:
                return True
        else:
            self._match_word("-")
            if not self._match_number():
                self._index = start_index
                return False
        has_unit = self._words[self._index] in DuckDB.VALID_INTERVAL_UNITS
        self._index = self._index + 1 if has_unit else start_index
        return has_unit

    def _match_number(self) -> bool:
        if self._types[self._index + 1] is TokenType.NUMBER:
            self._match_word(".")
        return self._match_type(TokenType.NUMBER)

    def _match_type(self, token_type: TokenType) -> bool:
        is_match = self._types[self._index] is token_type
        self._index += is_match
        return is_match

    def _match_word(self, *words: str) -> bool:
        is_match = self._words[self._index] in words
        self._index += is_match
        return is_match

    def _match_phrase(self, *phrases: str) -> bool:
        for words in map(str.split, phrases):
            if self._words[self._index : self._index + len(words)] == words:
                self._index += len(words)
                return True
        return False

    def _require_word(self, *words: str) -> None:
        if not self._match_word(*words):
            self._refuse_token(f"; expected {' or '.join(words)}")

    def _refuse_token(self, hint: str = "") -> NoReturn:
        if self._index >= len(self._tokens):
            raise InvalidRequestError(f"syntax error at the end of the {self._kind}{hint}")
        token = self._tokens[self._index]
        raise InvalidRequestError(
            f"syntax error: {self._words[self._index][:64] or repr(token.text[:64])} is not "
            f"supported at line {token.line}, column {token.col} of the {self._kind}{hint}"
        )
