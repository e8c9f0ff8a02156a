"""The types of arithmetic on sums."""

import pyarrow as pa
import pytest

from tests.support.cases import list_cases

pytestmark = pytest.mark.clusters(lab=3)


@list_cases("expression", control="sum(x) // 2", offset="sum(x) // 2 + 1", remainder="sum(x) % 2")
def test_arithmetic_on_a_sum_is_not_decimal256(client, array_name, expression):
    """FW7."""
    client.write(array_name, {"x": [1, 2]})
    assert not pa.types.is_decimal256(
        client.query(f"SELECT {expression} FROM {array_name}")[0].type
    )


def test_only_integer_arithmetic_on_sums_is_narrowed(client, array_name):
    client.write(array_name, {"x": [1, 2], "d": pa.array([1, 2], pa.decimal128(9))})
    outputs = "-(sum(x) // 2), sum(x) * 2, sum(d) // 2 + 1, sum(d) + 1, sum(x::DECIMAL(9, 0))"
    table = client.query(f"SELECT {outputs} FROM {array_name}")
    assert [column[0].as_py() for column in table.columns] == [-1, 6, 2, 4, 3]
    assert list(map(pa.types.is_int64, table.schema.types)) == [True] * 3 + [False] * 2


@list_cases("output", control="max(x) // 2", total="sum(x) // 2")
def test_integer_quotient_of_a_sum_is_not_decimal256(client, array_name, output):
    """FV11: Polars and DuckDB have no 256-bit decimals."""
    client.write(array_name, {"x": [6]})
    assert not pa.types.is_decimal256(client.query(f"SELECT {output} FROM {array_name}")[0].type)
