"""Aggregation plans on stored blocks of every type, with exact Python arithmetic as the oracle."""

import math
from fractions import Fraction
from itertools import chain

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from shardwire.encoding import (
    ALL_ROWS,
    build_table,
    encode_batch,
    encode_column,
    select_all_rows,
    tables,
)
from shardwire.encoding.bitmaps import build_bitmap
from shardwire.errors import CorruptDataError
from shardwire.expressions.literals import build_physical_array
from shardwire.model.schema import is_string_type, serialize_schema
from shardwire.query import partitions
from shardwire.query.groups import Groups
from shardwire.query.plan import compile_query
from shardwire.scan.bitmap_cache import join_bitmaps
from tests.encoding.columns import ALL_TYPES, ROW_COUNTS, generate_column, generate_indices


def run_plan(sql, batches, selections):
    plan = compile_query(sql, serialize_schema(batches[0].schema))
    table = build_table(
        [[encode_column(batch[i]) for i in plan.column_indices] for batch in batches]
    )
    row_counts = list(map(len, batches))
    bitmaps = [
        ALL_ROWS if indices is None else build_bitmap(indices, row_count)
        for indices, row_count in zip(selections, row_counts, strict=True)
    ]
    states = list(plan.compute_states(table, join_bitmaps(bitmaps, row_counts), row_counts))
    merged = plan.merge_states(pa.concat_tables(states[1:] or [plan.state_schema.empty_table()]))
    result = plan.compute_result(pa.concat_tables([*states[:1], merged]))
    return list(zip(*(list_values(column.combine_chunks()) for column in result), strict=True))


def list_values(array):
    if pa.types.is_temporal(array.type):
        array = array.view(pa.type_for_alias(f"int{array.type.bit_width}"))
    return array.to_pylist()


def assert_aggregates(actual, values, seed):
    """Compare count(*), count, min, max and, if present, sum."""
    row_count, count, minimum, maximum, *total = actual
    present = [value for value in values if value is not None]
    ordered = [value for value in present if value == value]
    assert (row_count, count) == (len(values), len(present)), f"{seed=}"
    if present and not ordered:
        assert math.isnan(minimum), f"{seed=}"
        assert math.isnan(maximum), f"{seed=}"
    else:
        expected = min(ordered, default=None), max(ordered, default=None)
        assert (minimum, maximum) == expected, f"{seed=}"
    if total and not present:
        assert total == [None], f"{seed=}"
    elif total and not isinstance(present[0], float):
        assert Fraction(total[0]) == sum(map(Fraction, present)), f"{seed=}"
    elif total and (magnitude := sum(map(abs, present))) < math.inf:
        assert total[0] == pytest.approx(sum(present), abs=1e-12 * magnitude), f"{seed=}"
    elif total and not all(map(math.isfinite, present)):
        assert not math.isfinite(total[0]), f"{seed=}"


def format_aggregates(data_type):
    has_sum = not is_string_type(data_type) and not pa.types.is_temporal(data_type)
    is_ordered = pa.types.is_dictionary(data_type) and data_type.ordered
    sortable = "x::VARCHAR" if is_ordered else "x"
    return f"count(*), count(x), min({sortable}), max({sortable})" + ", sum(x)" * has_sum


def generate_values(rng, data_type, row_count):
    array = generate_column(rng, data_type, row_count)
    if pa.types.is_decimal(data_type) and data_type.byte_width <= 8:
        # The generator uses all bits, which exceeds the type's precision.
        integers = array.view(pa.type_for_alias(f"int{data_type.bit_width}"))
        return pc.divide(integers, pa.scalar(10, integers.type)).view(data_type)
    return array


def select_values(array, indices):
    values = list_values(array)
    return values if indices is None else [values[index] for index in indices]


@pytest.mark.parametrize("data_type", ALL_TYPES, ids=str)
def test_totals_are_exact(data_type):
    sql = f"SELECT {format_aggregates(data_type)} FROM t"
    for seed in range(20):
        rng = np.random.default_rng([seed, ALL_TYPES.index(data_type)])
        row_counts = rng.choice(ROW_COUNTS, rng.integers(1, 4))
        arrays = [generate_values(rng, data_type, row_count) for row_count in row_counts]
        selections = [generate_indices(rng, len(array)) for array in arrays]

        [actual] = run_plan(sql, [pa.record_batch({"x": array}) for array in arrays], selections)

        assert_aggregates(actual, list(chain(*map(select_values, arrays, selections))), seed)


@pytest.mark.parametrize("data_type", ALL_TYPES, ids=str)
def test_grouped_aggregates_are_exact(data_type):
    sql = f"SELECT a, b, {format_aggregates(data_type)} FROM t GROUP BY a, b"
    key_types = [key_type for key_type in ALL_TYPES if not pa.types.is_floating(key_type)]
    for seed in range(10):
        rng = np.random.default_rng([seed, ALL_TYPES.index(data_type)])
        row_count = rng.choice([1, 9, 300])
        first_key = generate_values(rng, key_types[rng.integers(len(key_types))], row_count)
        second_key = pa.array(rng.integers(-2, 2, row_count), mask=rng.random(row_count) < 0.1)
        columns = [first_key, second_key, generate_values(rng, data_type, row_count)]
        expected = {}
        for *key, value in zip(*map(list_values, columns), strict=True):
            expected.setdefault(tuple(key), []).append(value)

        rows = run_plan(sql, [pa.record_batch(columns, names=["a", "b", "x"])], [None])

        assert len(rows) == len(expected), f"{seed=}"
        for row in rows:
            assert_aggregates(row[2:], expected[row[:2]], seed)


@pytest.mark.parametrize("data_type", ALL_TYPES, ids=str)
def test_groups_span_extents_with_different_dictionaries_and_selections(data_type, monkeypatch):
    sql = f"SELECT a, b, {format_aggregates(data_type)} FROM t GROUP BY a, b"
    if pa.types.is_signed_integer(data_type) or pa.types.is_floating(data_type):
        monkeypatch.delattr(Groups, "_compute_state")
    for seed in range(4):
        rng = np.random.default_rng([seed, ALL_TYPES.index(data_type)])
        batches, selections, expected = [], [], {}
        for row_count in rng.choice([500, 4096, 9000], 3):
            is_null = rng.random((2, row_count)) < rng.choice([0, 0, 0.2, 1], (2, 1))
            words = rng.choice(rng.choice(["", "a", "ab", "b", "é"], 3), row_count)
            columns = [
                pa.array(words.tolist(), pa.string(), mask=is_null[0]).dictionary_encode(),
                pa.array(rng.integers(-2, rng.integers(3), row_count), mask=is_null[1]),
                generate_values(rng, data_type, row_count),
            ]
            batches.append(pa.record_batch(columns, names=["a", "b", "x"]))
            selections.append(generate_indices(rng, row_count))
            for *key, value in zip(
                *(select_values(c, selections[-1]) for c in columns), strict=True
            ):
                expected.setdefault(tuple(key), []).append(value)

        rows = run_plan(sql, batches, selections)

        assert len(rows) == len(expected), f"{seed=}"
        for row in rows:
            assert_aggregates(row[2:], expected[row[:2]], seed)


@pytest.mark.parametrize("data_type", ALL_TYPES, ids=str)
def test_partitioned_merge_gives_the_same_groups(data_type, monkeypatch):
    rng = np.random.default_rng(ALL_TYPES.index(data_type))
    batch = pa.record_batch(
        {"x": generate_values(rng, data_type, 60), "y": rng.integers(9, size=60)}
    )
    statements = [
        "SELECT count(DISTINCT x), count(DISTINCT y), sum(y), round(stddev(y), 6) FROM t",
        "SELECT y, count(DISTINCT x), count(*) FROM t GROUP BY y",
        "SELECT x, count(DISTINCT y), max(y) FROM t GROUP BY x",
    ]

    def run_statements():
        return [sorted(map(repr, run_plan(sql, [batch] * 3, [None] * 3))) for sql in statements]

    expected = run_statements()
    monkeypatch.setattr(partitions, "_PARTITION_ROW_COUNT", 7)

    assert run_statements() == expected


def test_extreme_string_is_found_among_prefixes_that_extend_each_other():
    for seed in range(10):
        rng = np.random.default_rng(seed)
        prefixes = rng.choice(["item", "item-", "item/", "items", "itemz-"], 3)
        values = [f"{prefix}{rng.integers(10**6)}" for prefix in rng.choice(prefixes, 9000)]
        batch = pa.record_batch({"x": values})

        actual = run_plan("SELECT min(x), max(x) FROM t", [batch], [None])

        assert actual == [(min(values), max(values))], f"{seed=}"


@pytest.mark.parametrize(
    "clauses", ["sum(x) FROM t", "sum(x + y) FROM t", "sum(x) FROM t GROUP BY y"]
)
def test_corruption_after_verification_does_not_reach_the_result(clauses, monkeypatch):
    values = np.random.default_rng(0).integers(2**32, size=5000)
    batch = pa.record_batch({"x": values, "y": values * 0})
    plan = compile_query(f"SELECT {clauses}", serialize_schema(batch.schema))
    table, check_block_index = build_table([encode_batch(batch)]), tables.check_block_index

    def verify_then_corrupt(*arguments):
        check_block_index(*arguments)
        table.memory[1000] ^= 1

    monkeypatch.setattr(tables, "check_block_index", verify_then_corrupt)
    states = pa.concat_tables(plan.compute_states(table, select_all_rows([5000]), [0]))

    assert plan.compute_result(states)[0].to_pylist() == [values.sum()]
    with pytest.raises(CorruptDataError):
        tables.verify_blocks(table)


def test_block_of_another_type_is_not_reduced():
    plan = compile_query("SELECT max(x) FROM t", serialize_schema(pa.schema({"x": pa.int64()})))
    blocks = encode_batch(pa.record_batch({"x": ["text"]}))

    with pytest.raises(CorruptDataError, match="cannot hold int64"):
        list(plan.compute_states(build_table([blocks]), select_all_rows([1]), [0]))


@pytest.mark.parametrize(
    ("clauses", "expected"),
    [
        ("count(*), avg(x) + 1 FROM t", True),
        ("sum(x + 1) FROM t", False),
        ("max(x) FROM t GROUP BY x", True),
        ("max(x) FROM t GROUP BY x + 1", False),
        ("x FROM t", False),
    ],
)
def test_aggregates_of_bare_columns_run_in_kernels(clauses, expected):
    plan = compile_query(f"SELECT {clauses}", serialize_schema(pa.schema({"x": pa.int64()})))

    assert plan.uses_arrow != expected


def test_coalesce_keeps_a_negative_scale():
    batch = pa.record_batch({"x": build_physical_array([99, 1], pa.decimal128(20, -3))})
    sql = "SELECT max(coalesce(x, x)), sum(coalesce(x, x) > 5000) FROM t"

    assert run_plan(sql, [batch], [None]) == [(99_000, 1)]


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("clauses", ["min(coalesce(x, x)) FROM t", "min(x) FROM t GROUP BY key"])
def test_extremes_skip_a_signalling_nan(dtype, clauses):
    values = np.array([-5, np.inf, 1], dtype)
    values.view(f"u{values.itemsize}")[1] += 1
    batch = pa.record_batch({"x": values, "key": [0.5] * 3})

    assert run_plan(f"SELECT {clauses}", [batch], [None]) == [(-5,)]
