"""Lists, structs and maps through every call."""

from datetime import date
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardwire
from shardwire.cli.main import main
from tests.encoding.nested_columns import (
    VALID_LEAF_TYPES,
    generate_nested_column,
    generate_nested_type,
    list_nested_values,
)

POINT = pa.struct([pa.field("x", pa.int32(), nullable=False), ("tags", pa.list_(pa.string()))])
TABLE = pa.table(
    {
        "id": range(4),
        "numbers": pa.array([[1, 2], [], None, [None, 5, 6]], pa.list_(pa.int32())),
        "point": pa.array(
            [{"x": 1, "tags": ["a", None]}, None, {"x": 3, "tags": []}, {"x": 4, "tags": None}],
            POINT,
        ),
        "labels": pa.array(
            [[("a", 1.5)], [], None, [("b", None), ("a", 2.5)]], pa.map_(pa.string(), pa.float64())
        ),
    }
)


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}) as platform:
        yield platform


@pytest.fixture
def mother(platform):
    with platform.connect("mother") as client:
        yield client
        for name in client.list_arrays():
            client.drop(name)


def read_rows(client, name="t", **options):
    return client.read(name, **options).read_all().to_pylist()


def list_columns(table):
    return list(map(list_nested_values, table.columns))


@pytest.mark.parametrize("seed", range(6))
def test_random_types_survive_changes_pulls_and_backups(platform, mother, seed):
    rng, lab = np.random.default_rng(seed), platform.connect("lab")
    types = [generate_nested_type(rng, VALID_LEAF_TYPES) for _ in range(5)]
    columns = {f"c{i}": generate_nested_column(rng, each, 600) for i, each in enumerate(types)}
    table = pa.table({"id": np.arange(600), **columns})

    def assert_rows(client, name, ids):
        actual = client.read(name).read_all()
        assert actual.schema == table.schema
        expected = [[column[index] for index in ids] for column in list_columns(table)[1:]]
        assert list_columns(actual)[1:] == expected

    mother.write("t", table[:400].to_reader(100))
    lab.pull("mother", "t", where="id % 3 = 0", replace=True).wait()
    assert_rows(lab, "t", range(0, 400, 3))
    mother.write("t", table[400:], mode="append")
    mother.update("t", {"id": "id + 3000"}, where="id < 50")
    mother.delete("t", where="id BETWEEN 100 AND 199")
    lab.refresh("t").wait()
    remaining = [*range(100), *range(200, 600)]
    assert_rows(lab, "t", [index for index in remaining if index % 3 == 0])
    lab.pull("mother", "t", sort_by=[("id", "descending")], replace=True).wait()
    assert_rows(lab, "t", sorted(remaining, key=lambda i: i + 3000 * (i < 50), reverse=True))
    mother.create_backup("t")
    mother.drop("t")
    mother.restore_backup("t")
    assert_rows(mother, "t", remaining)
    assert list_columns(mother.query("SELECT * FROM t LIMIT 9"))[1:] == list_columns(table[:9])[1:]


def test_huge_list_among_short_ones(platform, mother):
    lengths = np.ones(200_000, np.int64)
    lengths[77_777] = 20_000_000
    offsets = np.cumsum([0, *lengths])
    table = pa.table({"numbers": pa.ListArray.from_arrays(offsets, np.arange(offsets[-1]))})
    mother.write("t", table)
    lab = platform.connect("lab")

    lab.pull("mother", "t", replace=True).wait()

    assert lab.read("t").read_all().equals(table)
    result = lab.query("SELECT numbers[-1] AS last FROM t WHERE len(numbers) > 1")
    assert result["last"].to_pylist() == [offsets[77_778] - 1]


def test_changes_of_nested_columns(mother):
    mother.write("t", TABLE)
    mother.add_columns("t", [pa.field("copy", TABLE["numbers"].type)])
    mother.update("t", {"copy": "numbers", "numbers": "NULL"}, where="point.x = 1")
    mother.upsert("t", {"id": [1, 9], "point": [{"x": 7}, None], "numbers": [[3], []]}, on="id")
    mother.alter_column("t", "numbers", type=pa.large_list(pa.float64()))

    expected = [row | {"copy": None} for row in TABLE.to_pylist()]
    expected[0] |= {"numbers": None, "copy": [1, 2]}
    expected[1] |= {"numbers": [3], "point": {"x": 7, "tags": None}}
    expected.append(dict.fromkeys(expected[0]) | {"id": 9, "numbers": []})
    assert read_rows(mother) == expected


@pytest.mark.parametrize(
    "convert", [pa.Table.to_pydict, pa.Table.to_pandas, pl.from_arrow, lambda table: table]
)
def test_other_libraries_write_and_append(mother, convert):
    table = TABLE.drop_columns(["labels"]) if convert is pl.from_arrow else TABLE
    # pandas turns a null among numbers into NaN.
    table = table[:3] if convert is pa.Table.to_pandas else table
    mother.write("t", convert(table))
    assert read_rows(mother) == table.to_pylist()

    mother.write("t", table, mode="replace")
    mother.write("t", convert(table), mode="append")

    assert read_rows(mother) == 2 * table.to_pylist()


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([[1], ["a"]], "mix the types"),
        ([{"a": date(2020, 1, 1)}, {"a": 5}], "mix the types"),
        ([{1, 2}], "set"),
        (pa.array([{}], pa.struct([])), "A struct needs"),
        (pa.array([[b"\xff"]]).view(pa.list_(pa.string())), "UTF8"),
        (pa.StructArray.from_arrays([pa.nulls(1, pa.int32())], fields=[POINT[0]]), "nullable"),
    ],
)
def test_invalid_value_is_refused(mother, values, message):
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        mother.write("t", {"column": values})


@pytest.mark.parametrize(
    "row", [{"numbers": [[1.5]]}, {"numbers": [[2**40]]}, {"point": [{"x": 1, "y": 2}]}]
)
def test_append_changes_no_value(mother, row):
    mother.write("t", TABLE)
    with pytest.raises(shardwire.InvalidRequestError, match="has type"):
        mother.write("t", row, mode="append")


def test_depth_is_limited(mother):
    value = [1]
    for _ in range(15):
        value = [value]
    mother.write("t", {"x": [value]})
    assert read_rows(mother) == [{"x": value}]
    with pytest.raises(shardwire.InvalidRequestError, match="16 levels"):
        mother.write("deeper", {"x": [[value]]})


@pytest.mark.parametrize("suffix", ["parquet", "arrow"])
def test_files_round_trip(platform, mother, tmp_path, suffix):
    profile, path = f"--profile={platform.get_profile_path('mother')}", tmp_path / f"t.{suffix}"
    mother.write("t", TABLE)

    assert main(["export", "t", str(path), profile]) == 0
    assert main(["load", "loaded", str(path), profile]) == 0

    assert read_rows(mother, "loaded") == TABLE.to_pylist()
    assert main(["query", "SELECT * FROM t", "--json", profile]) == 0
    assert main(["query", "SELECT * FROM t", profile]) == 0
    assert main(["export", "t", str(tmp_path / "t.csv"), profile]) == 2


def test_lists_that_only_start_with_one_length_are_no_vectors(platform, mother, tmp_path):
    parts = [[[1.0, 2.0]] * 100_000 + [[3.0]], [[4.0, 5.0]], [[6.0]]]
    for index, part in enumerate(parts):
        pq.write_table(pa.table({"x": part}), tmp_path / f"{index}.parquet")
    load = ["load", f"--profile={platform.get_profile_path('mother')}"]

    assert main([*load, "t", str(tmp_path / "0.parquet")]) == 0
    assert main([*load, "t", str(tmp_path / "1.parquet"), "--mode", "append"]) == 0
    assert main([*load, "two", *(str(tmp_path / f"{index}.parquet") for index in (1, 2))]) == 0

    assert mother.read("t").read_all()["x"].to_pylist() == parts[0] + parts[1]
    assert mother.read("two").read_all()["x"].to_pylist() == parts[1] + parts[2]


def test_engines_read_nested_columns(mother):
    mother.write("t", TABLE)
    dataset = mother.dataset("t")

    rows = duckdb.from_arrow(dataset).filter("point.x > 1").project("numbers").fetchall()

    assert rows == [(None,), ([None, 5, 6],)]
    assert isinstance(mother.read("t").read_pandas(), pd.DataFrame)


ELEMENTS = {
    "int8": (pa.int8(), [-128, 0, 3, 127], "3"),
    "int64": (pa.int64(), [-(2**58), 3, 2**58], "3.0"),
    "uint64": (pa.uint64(), [0, 3, 2**58], "-1"),
    "float": (pa.float64(), [-0.5, 0.0, 3.0, float("nan"), float("inf")], "'nan'::DOUBLE"),
    "decimal": (pa.decimal128(9, 2), [Decimal("-1.25"), Decimal("3.00")], "3"),
    "boolean": (pa.bool_(), [False, True], "true"),
    "string": (pa.large_string(), ["", "a", "é", "B"], "'a'"),
    "date": (pa.date32(), [date(1969, 1, 1), date(2026, 5, 5)], "DATE '2026-05-05'"),
}


@pytest.mark.parametrize("kind", ELEMENTS)
def test_functions_agree_with_duckdb(mother, kind):
    (data_type, values, literal), rng = ELEMENTS[kind], np.random.default_rng(len(kind))

    def choose_values(count, choices=(*values, None)):
        return [choices[index] for index in rng.integers(len(choices), size=count)]

    lists = [choose_values(n) if n < 5 else None for n in rng.integers(6, size=500)]
    structs = [{"l": each, "V": each[0]} if each else None for each in lists]
    table = pa.table(
        {
            "l": pa.array(lists, pa.list_(data_type)),
            "v": pa.array(choose_values(500), data_type),
            "i": pa.array(choose_values(500, (-5, -1, 0, 1, 2, 5, None)), pa.int8()),
            "s": pa.array(structs, pa.struct([("l", pa.list_(data_type)), ("V", data_type)])),
            "m": pa.array(
                [each and list(enumerate(each)) for each in lists], pa.map_(pa.int32(), data_type)
            ),
        }
    )
    mother.write("t", table)
    expressions = [
        *("len(l)", "l[1]", "l[-2]", "l[i]", "l[NULL]", "list_min(l)", "list_max(l)"),
        *("list_contains(l, v)", f"list_contains(l, {literal})", "list_contains(l, NULL)"),
        *("s.v", "s['V']", "s.l[i + 1]", "len(s.l)", "(s).l", "s IS NULL", "s.l IS NULL"),
        *("m[i]", "m[1]", "coalesce(s.l, l)[1]", "CASE WHEN i > 0 THEN l END"),
        *(["list_sum(l)::DOUBLE"] if kind not in ("string", "date") else []),
    ]
    columns = {f"c{index}": text for index, text in enumerate(expressions)}
    select_list = ", ".join(f"{text} AS {name}" for name, text in columns.items())
    oracle = duckdb.connect()
    oracle.register("t", table)

    def normalize_rows(result):
        return repr(result.to_pylist())

    where = "len(l) > 1 AND s.v IS NOT NULL"
    for sql in (
        f"SELECT {select_list} FROM t",
        f"SELECT t.s.v, l[2] AS second FROM t WHERE {where}",
        "SELECT len(s.l) AS n, count(l[2]) AS c FROM t GROUP BY len(s.l) ORDER BY n",
    ):
        expected = oracle.sql(sql).to_arrow_table()
        expected = expected.rename_columns([name.lower() for name in expected.column_names])
        assert normalize_rows(mother.query(sql)) == normalize_rows(expected), sql
        mother.create_array("result", sql, mode="replace")
        assert normalize_rows(mother.read("result").read_all()) == normalize_rows(expected), sql
    expected = oracle.sql(f"SELECT {select_list} FROM t WHERE {where}").to_arrow_table()
    actual = mother.read("t", columns=columns, where=where).read_all()
    assert normalize_rows(actual) == normalize_rows(expected)


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT numbers FROM t ORDER BY numbers", "cannot be compared"),
        ("SELECT point FROM t GROUP BY point", "cannot be compared"),
        ("SELECT hash(labels) FROM t", "cannot be compared"),
        ("SELECT id FROM t WHERE numbers = numbers", "cannot be compared"),
        ("SELECT point.tag FROM t", "did you mean 'tags'"),
        ("SELECT id[1] FROM t", "expected a list"),
        ("SELECT numbers[1.5] FROM t", "must be an integer"),
        ("SELECT list_sum(point.tags) FROM t", "list of numbers"),
        ("SELECT list_contains(numbers, 'a') FROM t", "type mismatch"),
        ("SELECT list_sum(big) FROM t", "overflow"),
    ],
)
def test_invalid_query_names_its_cause(mother, sql, message):
    mother.write("t", TABLE.append_column("big", pa.array([[2**62, 2**62]] * 4)))
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        mother.query(sql)
