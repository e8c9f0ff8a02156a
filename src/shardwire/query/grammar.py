"""The grammar of a SELECT statement."""

from sqlglot import exp

from shardwire.errors import InvalidRequestError
from shardwire.expressions.grammar import ExpressionParser
from shardwire.expressions.tokens import RESERVED_WORDS, TokenType

# In DuckDB these continue an expression or a statement, so they are an alias only after AS.
_NON_ALIAS_WORDS = RESERVED_WORDS.union(
    {
        *("COLLATE", "EXCEPT", "FETCH", "GLOB", "INTERSECT", "INTO", "ISNULL"),
        *("JOIN", "LIMIT", "NOTNULL", "OFFSET", "PIVOT", "QUALIFY", "TABLESAMPLE"),
        *("UNION", "UNPIVOT", "USING"),
    }
)
_TABLE_PART_KEYS = ("this", "db", "catalog")


class SelectParser(ExpressionParser):
    def parse_root(self) -> exp.Select:
        if not self.match_keywords("SELECT"):
            self.refuse_token("; a query is one SELECT")
        is_distinct = self.match_keywords("DISTINCT")
        if is_distinct and self.match_keywords("ON", "("):
            self.refuse_feature("DISTINCT ON")
        if not is_distinct and self.peek_token(1).keyword not in (",", "FROM"):
            self.match_keywords("ALL")
        outputs = self.parse_list(self._parse_output, "FROM")
        if not self.match_keywords("FROM"):
            self.refuse_token("; a query needs a select list and FROM with an array name")
        select = exp.Select(expressions=outputs, from_=exp.From(this=self._parse_table()))
        select.set("distinct", exp.Distinct() if is_distinct else None)
        if self.match_keywords("WHERE"):
            select.set("where", exp.Where(this=self._parse_with_span()))
        if self.match_keywords("GROUP", "BY"):
            is_all = self.match_keywords("ALL")
            keys = [] if is_all else self.parse_list(self.parse_expression)
            select.set("group", exp.Group(expressions=keys, all=is_all or None))
        if self.match_keywords("HAVING"):
            select.set("having", exp.Having(this=self.parse_expression()))
        if self.match_keywords("ORDER", "BY"):
            select.set("order", exp.Order(expressions=self.parse_list(self._parse_sort_key)))
        for key, build_clause in (("limit", exp.Limit), ("offset", exp.Offset)):
            if self.match_keywords(key.upper()):
                select.set(key, build_clause(expression=self.parse_expression()))
        return select

    def _parse_with_span(self) -> exp.Expr:
        first_token = self.peek_token()
        return self.record_span(self.parse_expression(), first_token)

    def _parse_output(self) -> exp.Expr:
        if self.match_keywords("*"):
            return exp.Star()
        if (self.peek_token(1).keyword, self.peek_token(2).keyword) == (".", "*"):
            table = self.parse_identifier()
            self.match_keywords(".", "*")
            return exp.Column(this=exp.Star(), table=table)
        output, alias = self._parse_with_span(), self._match_alias()
        return exp.Alias(this=output, alias=alias) if alias else output

    def _parse_table(self) -> exp.Table:
        token = self.peek_token()
        if token.keyword == "(":
            self.refuse_subquery()
        if token.type is TokenType.STRING or self.peek_token(1).keyword == "(":
            self.refuse_token("; FROM needs an array name")
        parts = [self.parse_identifier(allows_reserved=token.keyword == "CASE")]
        while self.match_keywords("."):
            parts.append(self.parse_identifier(allows_reserved=True))
        if len(parts) > len(_TABLE_PART_KEYS):
            raise InvalidRequestError("an array name with more than two dots needs double quotes")
        alias = self._match_alias()
        if self.peek_token().keyword == ",":
            self.refuse_feature("JOIN")
        if self.match_keywords("USING", "SAMPLE"):
            self.refuse_feature("USING SAMPLE")
        table = exp.Table(**dict(zip(_TABLE_PART_KEYS, reversed(parts), strict=False)))
        table.set("alias", alias and exp.TableAlias(this=alias))
        return table

    def _match_alias(self) -> exp.Identifier | None:
        if self.match_keywords("AS"):
            if self.peek_token().type is TokenType.STRING and self.peek_token().text:
                return exp.Identifier(this=self.read_token().text, quoted=True)
            return self.parse_identifier(allows_reserved=True)
        previous, token, following = map(self.peek_token, (-1, 0, 1))
        if token.type not in (TokenType.WORD, TokenType.QUOTED_NAME):
            return None
        if token.keyword in _NON_ALIAS_WORDS or following.keyword == "BY":
            return None
        # 0x10 is not 0 AS x10.
        if previous.type is TokenType.NUMBER and previous.stop == token.start:
            self.refuse_token()
        return self.parse_identifier()

    def _parse_sort_key(self) -> exp.Expr:
        key = self.parse_expression()
        is_descending = not self.match_keywords("ASC") and self.match_keywords("DESC")
        is_last = self.match_keywords("NULLS", "LAST")
        nulls_first = not is_last and self.match_keywords("NULLS", "FIRST")
        return exp.Ordered(this=key, desc=is_descending or None, nulls_first=nulls_first)
