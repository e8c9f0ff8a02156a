"""Seeded predicates select the rows that each engine selects from the same Arrow table."""

import operator
import random
from functools import reduce

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pytest

from shardwire.polars import scan_array
from tests.engines.tables import TEXTS, VALUES, choose_value, generate_table

PREDICATE_COUNT = 500
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]
VIEWS = ["string_view", "binary_view"]


def generate_predicate(rng, generate_test, operators, depth=0):
    negate, *connectives = operators
    draw = rng.random()
    if depth == 3 or draw < 0.55:
        return generate_test()
    if draw < 0.7:
        return negate(generate_predicate(rng, generate_test, operators, depth + 1))
    operands = [generate_predicate(rng, generate_test, operators, depth + 1) for _ in range(2)]
    return rng.choice(connectives)(*operands)


def compare_selections(rng, generate_test, operators, select_expected, select_actual, reads):
    compared_count = 0
    for _ in range(PREDICATE_COUNT):
        try:
            predicate = generate_predicate(rng, generate_test, operators)
            expected = select_expected(predicate)
        # An error of DuckDB can quote bytes that are not UTF-8.
        except (pa.ArrowException, pl.exceptions.PolarsError, duckdb.Error, UnicodeDecodeError):
            continue
        assert select_actual(predicate) == expected, (str(predicate), reads[-1:])
        compared_count += 1
    assert compared_count > PREDICATE_COUNT / 2
    assert sum(read["where"] is not None for read in reads) > compared_count / 3


def write_table(lab, name, seed, excluded_names):
    table = generate_table(seed, excluded_names)
    lab.write_shards(name, [table.slice(start, 200) for start in (0, 200, 400)])
    return table, table.schema.names[1:]


@pytest.mark.parametrize("seed", [0, 1, 16])
def test_arrow_filters(lab, array_name, reads, seed):
    # Arrow cannot filter a table with views.
    table, names = write_table(lab, array_name, seed, VIEWS)
    rng, dataset = random.Random(seed), lab.dataset(array_name)

    def generate_test():
        column = pc.field(name := rng.choice(names))
        value, compare = choose_value(rng, name, names), rng.choice(COMPARISONS)
        is_text = name in ("string", "large_string", "category", "binary")
        match rng.randrange(12):
            case 0:
                return rng.choice([column.is_valid(), column.is_null(), column.is_null(True)])
            case 1 | 2:
                values = [value] * rng.randrange(2) + [pa.scalar(None, value.type)] * rng.randrange(
                    2
                )
                values += [each for each in VALUES[name][:3] if each.type == value.type]
                value_set = pa.concat_arrays([pa.repeat(each, 1) for each in values or [value]])
                return pc.is_in(column, value_set, skip_nulls=rng.random() < 0.5)
            case 3 | 4 | 5 if is_text:
                function = rng.choice([pc.starts_with, pc.ends_with, pc.match_substring])
                return function(column, rng.choice(TEXTS), ignore_case=rng.random() < 0.2)
            case 3 if name.startswith("float"):
                return column.is_nan()
            case 3 if name == "boolean":
                return column
            case 4:
                return compare(pc.scalar(value), column)
            case 5:
                return compare(column, pc.field(rng.choice([name, "row"])))
            case 6 if "int" in name:
                return compare(pc.add(column, column), value)
        return compare(column, value)

    def select_rows(source):
        return lambda predicate: source.to_table(["row"], predicate)["row"].to_pylist()

    operators = operator.invert, operator.and_, operator.or_
    compare_selections(
        rng, generate_test, operators, select_rows(ds.dataset(table)), select_rows(dataset), reads
    )


@pytest.mark.parametrize("seed", range(3))
def test_duckdb_filters(lab, array_name, reads, seed):
    # DuckDB offers no filter to a dataset with views, and its names ignore the letter case.
    table, names = write_table(lab, array_name, seed, [*VIEWS, "float16", "decimal256", "mixed"])
    rng, connection = random.Random(seed), duckdb.connect()
    connection.register("expected", table)
    connection.register("actual", lab.dataset(array_name))

    def format_value(name):
        connection.register(
            "constant", pa.table({"x": pa.repeat(choose_value(rng, name, names), 1)})
        )
        text, data_type = connection.sql("SELECT x::VARCHAR, typeof(x) FROM constant").fetchall()[0]
        if text is None:
            return "NULL"
        return "('{}'::{})".format(
            text.replace("'", "''").replace("\0", "' || chr(0) || '"), data_type
        )

    def generate_test():
        column = '"{}"'.format((name := rng.choice(names)).replace('"', '""'))
        match rng.randrange(8):
            case 0:
                return f"{column} IS {rng.choice(['NULL', 'NOT NULL'])}"
            case 1:
                values = ", ".join(format_value(name) for _ in range(3))
                return f"{column} {rng.choice(['IN', 'NOT IN'])} ({values})"
            case 2:
                return f"{column} BETWEEN {format_value(name)} AND {format_value(name)}"
        return f"{column} {rng.choice(['=', '<>', '<', '<=', '>', '>='])} {format_value(name)}"

    def select_rows(source):
        return lambda text: connection.sql(f'SELECT "row" FROM {source} WHERE {text}').fetchall()

    operators = "NOT ({})".format, "({} AND {})".format, "({} OR {})".format
    compare_selections(
        rng, generate_test, operators, select_rows("expected"), select_rows("actual"), reads
    )


@pytest.mark.parametrize("seed", range(3))
def test_polars_filters(lab, array_name, reads, seed):
    table, names = write_table(lab, array_name, seed, ["decimal256", "uuid"])
    rng, frame = random.Random(seed), scan_array(lab, array_name)

    def generate_series(name):
        return pl.Series(pa.repeat(choose_value(rng, name, names), 1))

    def generate_value(name):
        series = generate_series(name)
        if series.dtype.is_nested() or series.dtype == pl.Categorical or rng.random() < 0.3:
            return pl.lit(series[0])
        return (
            pl.lit(series.to_physical()[0]).cast(series.dtype)
            if series.dtype.is_temporal()
            else pl.lit(series[0], series.dtype)
        )

    def generate_test():
        column, compare = pl.col(name := rng.choice(names)), rng.choice(COMPARISONS)
        match rng.randrange(12):
            case 0:
                return rng.choice([column.is_null(), column.is_not_null()])
            case 1 | 2:
                values = generate_series(name).extend_constant(None, rng.randrange(2))
                return column.is_in(values.implode(), nulls_equal=rng.random() < 0.2)
            case 3 | 4 | 5 if "string" in name:
                text, strings = rng.choice(TEXTS), column.str
                tests = strings.starts_with(text), strings.ends_with(text)
                return rng.choice([*tests, strings.contains(text, literal=True)])
            case 3 if name.startswith("float"):
                return rng.choice([column.is_nan(), column.is_not_nan()])
            case 3 if name == "boolean":
                return column
            case 4:
                return compare(generate_value(name), column)
            case 5:
                closed = rng.choice(["both", "left", "right", "none"])
                return column.is_between(generate_value(name), generate_value(name), closed)
            case 6 if "int" in name:
                return compare(column + column, generate_value(name))
        return compare(column, generate_value(name))

    def select_rows(source):
        return lambda predicate: source.filter(predicate).select("row").collect()["row"].to_list()

    operators = operator.invert, operator.and_, operator.or_
    expected = pl.DataFrame(table).lazy()
    compare_selections(
        rng, generate_test, operators, select_rows(expected), select_rows(frame), reads
    )


@pytest.mark.parametrize("name", VALUES)
def test_every_type_is_read_unchanged(lab, array_name, name):
    table = generate_table(0).select(["row", name])
    lab.write(array_name, table)

    actual = lab.dataset(array_name).to_table()

    assert actual.schema == table.schema
    assert repr(actual.to_pydict()) == repr(table.to_pydict())
    if name != "decimal256":
        assert scan_array(lab, array_name).collect().equals(pl.DataFrame(table))


@pytest.mark.parametrize(
    ("predicate", "is_pushed"),
    [
        (reduce(operator.or_, (pc.field("id") == each for each in range(0, 900, 3))), True),
        (reduce(lambda a, b: ~a | (pc.field("id") == b), range(80), pc.field("id") < 9), False),
        (pc.field("id").isin(range(0, 20_000, 7)), True),
        (pc.field("id").isin(range(0, 2_000_000, 7)), False),
        (pc.field(0) < 5, False),
    ],
    ids=["long", "deep", "list", "long list", "index"],
)
def test_filters_past_the_limits_of_sql_stay_in_arrow(lab, array_name, reads, predicate, is_pushed):
    table = pa.table({"id": range(1_000)})
    lab.write(array_name, table)

    assert lab.dataset(array_name).to_table(filter=predicate) == table.filter(predicate)
    assert any(each in (reads[0]["where"] or "") for each in ("=", "<", "IN ")) == is_pushed
