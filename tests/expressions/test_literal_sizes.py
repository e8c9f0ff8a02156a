"""The estimated bytes of string constants in the values of one row."""

import pytest
import sqlglot

from shardwire.expressions.copies import measure_repeated_literals

CASE = "CASE WHEN id = 0 THEN 'aa' WHEN id = 1 THEN 'bbb' ELSE 'c' END"


@pytest.mark.parametrize(
    ("text", "expected_bytes"),
    [
        (f"{CASE} LIKE '%3'", 3),
        (f"{CASE} || {CASE} || 'd'", 7),
        (f"CASE WHEN id = 2 THEN 'dd' || {CASE} ELSE 'eeee' END", 5),
        ("CASE label || 'aaaa' WHEN other THEN 'b' ELSE 'cc' END", 6),
        ("CASE WHEN label || 'aaaa' = other THEN 'b' ELSE 'cc' END", 5),
        pytest.param(" OR ".join(["label || 'a' = other"] * 2000), 2000, id="long_chain"),
    ],
)
def test_only_the_largest_branch_of_a_case_counts(text, expected_bytes):
    assert measure_repeated_literals([sqlglot.parse_one(text, "duckdb")]) == expected_bytes
