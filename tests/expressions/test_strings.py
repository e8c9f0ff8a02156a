"""String functions on unusual text, against Python's."""

import re

import pytest

from shardwire.errors import InvalidRequestError
from tests.expressions.evaluation import evaluate_sql

TEXTS = ["", " ", "a\0b", " a\tb\n", "AB-12", "ab-7", "東京", "e\u0301", "\U0010ffff" * 300, "İ"]


@pytest.mark.parametrize(
    ("sql", "compute"),
    [
        ("length(x)", len),
        ("trim(x)", lambda text: text.strip(" ")),
        ("substring(x, 2)", lambda text: text[1:]),
        ("substring(x, 2, 2147483648)", lambda text: text[1:]),
        ("substring(x, 2147483648, 0)", lambda text: ""),
        ("x || x", lambda text: text * 2),
        ("contains(x, '')", lambda text: True),
        ("ends_with(x, '京')", lambda text: text.endswith("京")),
        (r"regexp_matches(x, 'b-\d+$')", lambda text: bool(re.search(r"b-\d+$", text))),
        ("regexp_matches(x, '^ab', 'i')", lambda text: text.lower().startswith("ab")),
        ("regexp_matches(x, '^..$')", lambda text: len(text) == 2),
    ],
)
def test_string_function_matches_python(sql, compute):
    assert evaluate_sql(sql, x=[*TEXTS, None]).to_pylist() == [*map(compute, TEXTS), None]


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("regexp_matches(x, '(')", "Invalid regular expression"),
        ("regexp_matches(x, 'a', 'g')", "must be 'c' or 'i'"),
        ("regexp_matches(x, x)", "expected a string constant"),
    ],
)
def test_invalid_regular_expression_is_refused(sql, message):
    with pytest.raises(InvalidRequestError, match=message):
        evaluate_sql(sql, x=TEXTS)
