"""All partitions of a Dask frame have its declared dtypes, and a copy keeps every value."""

import uuid
from unittest.mock import Mock

import dask.dataframe as dd
import distributed
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pandas.testing import assert_frame_equal

from shardwire import EvaluationError, InvalidRequestError
from shardwire.client import frame_types
from shardwire.dask import read_array, write_array
from shardwire.limits import MAX_FILTER_LENGTH
from tests.engines.tables import VALUES
from tests.engines.test_dask import write_thirds

LEVELS = ["info", "warning", "error", "fatal"]
LEVEL_DTYPE = pd.CategoricalDtype(LEVELS, ordered=True)


@pytest.fixture(params=["read", "queries"])
def inspection(request, monkeypatch):
    """`read_array` finds the categories of few rows with one read, and otherwise queries."""
    if request.param == "queries":
        monkeypatch.setattr(frame_types, "_MAX_READ_ROW_COUNT", -1)


@pytest.fixture(params=["few_columns", "many_columns"])
def search(request, monkeypatch):
    """`read_array` searches few columns with a query, and many with a read."""
    if request.param == "many_columns":
        monkeypatch.setattr(frame_types, "_MAX_SEARCH_QUERY_COLUMN_COUNT", 0)


with_inspections = pytest.mark.usefixtures("inspection")
with_searches = pytest.mark.usefixtures("search")


def read_three_partitions(client, name, **columns):
    write_thirds(client, name, pa.table(columns))
    return read_array(client, name)


def write_levels(client, name):
    client.write_shards(name, [pd.DataFrame({"level": pd.Series(LEVELS, dtype=LEVEL_DTYPE)})] * 3)


def assert_declared_dtypes(frame):
    for partition in frame.to_delayed():
        assert_frame_equal(partition.compute().iloc[:0], frame._meta, check_index_type="equiv")


@pytest.mark.parametrize("where", [None, "row < 2"])
@with_inspections
def test_every_type_has_one_dtype_beside_a_null(lab, array_name, where):
    columns = {
        name: pa.concat_arrays([values[:1]] * 5 + [pa.nulls(1, values.type)])
        for name, values in VALUES.items()
    }
    write_thirds(lab, array_name, pa.table(columns | {"row": range(6)}))

    assert_declared_dtypes(read_array(lab, array_name, where=where))


@with_inspections
def test_computed_columns_have_one_dtype(lab, array_name):
    levels = pd.Categorical(["info", None, None], dtype=LEVEL_DTYPE)
    write_thirds(lab, array_name, pa.table({"id": [1, 2, 3], "level": levels}))
    columns = {"a": "id", "b": "nullif(id, 1)", "c": "nullif(id, 1) > 2"}
    columns |= {"d": "coalesce(level, id::TEXT)"}

    frame = read_array(lab, array_name, columns=columns)

    assert_declared_dtypes(frame)
    assert list(map(str, frame.dtypes)) == ["int64", "float64", "boolean", "category"]
    assert frame["d"].compute().to_list() == ["info", "2", "3"]


@pytest.mark.parametrize(
    ("expression", "where", "dtype"),
    [
        ("x", "x IS NOT NULL -- a comment", "int64"),
        ("x", "x IS NULL OR x < 9 AND now() > '2020-01-01'", "float64"),
        ("x", None, "Int64"),
        ("coalesce(x, year(now())) -- a comment", None, "int64"),
        ("x % 2", None, "float64"),
    ],
)
@with_searches
def test_integer_dtype_is_that_of_read_pandas(lab, array_name, expression, where, dtype):
    write_thirds(lab, array_name, pa.table({"x": [1, None, 2**53 + 1]}))
    arguments = {"columns": {"y": expression}, "where": where}

    frame = read_array(lab, array_name, **arguments)

    assert_declared_dtypes(frame)
    assert frame["y"].dtype == dtype == lab.read(array_name, **arguments).read_pandas()["y"].dtype


def test_expression_fails_only_if_its_column_is_computed(lab, array_name):
    write_thirds(lab, array_name, pa.table({"x": [1, None, 2**62]}))

    frame = read_array(lab, array_name, columns={"x": "x", "overflow": "4 * x"})

    assert frame["x"].max().compute() == 2**62
    with pytest.raises(EvaluationError):
        frame.compute()


def test_statistics_equal_those_of_pandas(lab, array_name):
    """Dask has no quantiles of nullable dtypes."""
    frame = read_three_partitions(lab, array_name, x=pa.array([1, 2, 3, 4, 5, None], pa.uint8()))
    expected = dd.from_pandas(lab.read(array_name).read_pandas(), 3)

    assert_frame_equal((frame - 5).describe().compute(), (expected - 5).describe().compute())


@pytest.mark.parametrize(
    ("transform", "data_type"),
    [
        (lambda frame: frame, pa.int32()),
        (lambda frame: frame[frame["id"] > 0].assign(y=1).sort_values("id")[["x"]], pa.int32()),
        (lambda frame: frame.set_index("id").reset_index().repartition(npartitions=2), pa.int32()),
        (lambda frame: frame.assign(x=frame["x"] / 2), pa.float64()),
        (lambda frame: frame.dropna().set_index(frame["x"].dropna() / 2)[["id"]], pa.float64()),
        (lambda frame: frame.fillna(0.5), pa.float64()),
    ],
)
def test_only_unchanged_integers_are_stored_as_integers(lab, array_name, transform, data_type):
    source = read_three_partitions(lab, array_name, id=range(3), x=pa.array([1, 3, None], "int32"))
    expected = transform(source).compute().reset_index()["x"]

    write_array(lab, array_name, transform(source), mode="replace")

    assert lab.read(array_name).read_all()["x"].combine_chunks() == pa.array(expected, data_type)


def test_partitions_have_one_integer_dtype(lab, array_name):
    """EN3."""
    columns = [[1, 200], [1, 200], [1, None]]
    lab.write_shards(array_name, [{"count": pa.array(each, pa.int32())} for each in columns])

    assert (read_array(lab, array_name)["count"] * 20_000_000).sum().compute() == 8_060_000_000


def test_sum_includes_the_partition_with_a_null(lab, array_name):
    """AS1."""
    frame = read_three_partitions(lab, array_name, row=range(6), flag=[True] * 5 + [None])

    assert frame.sum(numeric_only=True).compute()["flag"] == 5


def test_distributed_join_on_a_boolean_keeps_all_matches(lab, array_name):
    """AS1: the peer-to-peer join hashes each partition by its actual dtype."""
    flags = [True, False] * 5 + [True, None]
    frame = read_three_partitions(lab, array_name, row=range(12), flag=flags)

    with distributed.Client(processes=False, n_workers=1, dashboard_address=None):
        joined = frame[["flag"]].merge(frame, on="flag").compute()

    assert len(joined) == sum(flags.count(flag) for flag in flags)


def test_values_and_text_keep_a_null_integer(lab, array_name):
    """AS1."""
    counts = [7] * 5 + [None]
    frame = read_three_partitions(lab, array_name, count=counts)

    assert pa.array(frame["count"].values.compute(), from_pandas=True).to_pylist() == counts
    assert frame["count"].dropna().astype(str).nunique().compute() == 1


@pytest.mark.parametrize(
    ("value", "data_type"),
    [
        (2**53 + 1, pa.int64()),
        (2**64 - 1, pa.uint64()),
        ([2**53 + 1, None], pa.list_(pa.int64())),
        ({"a": 2**53 + 1, "b": None}, pa.struct({"a": pa.int64(), "b": pa.int64()})),
        ([1, None], pa.list_(pa.timestamp("us", "Asia/Tokyo"))),
        ([1, None], pa.list_(pa.timestamp("ns", "Asia/Tokyo"))),
        ({"a": 1}, pa.struct({"a": pa.timestamp("ns", "Asia/Tokyo")})),
        ([0.5, None], pa.list_(pa.float64())),
        ([0.5, None], pa.list_(pa.float32(), 2)),
        ([0.5, 1.5], pa.list_(pa.float32())),
        ([(1, 2)], pa.map_(pa.int8(), pa.int8())),
        ([(1, "a"), (2, None)], pa.map_(pa.int8(), pa.string())),
        (1, pa.time64("ns")),
        (1, pa.int8()),
        (1, pa.uint32()),
        ([1, 1000, None], pa.list_(pa.time64("ns"))),
    ],
    ids=str,
)
def test_copy_keeps_values_beside_a_null(lab, array_name, value, data_type):
    """AS7, NT2."""
    column = pa.array([value] * 5 + [None], data_type)
    frame = read_three_partitions(lab, array_name, x=column)

    write_array(lab, array_name, frame, mode="replace")

    copy = lab.read(array_name).read_all()["x"]
    assert copy.combine_chunks() == column


def test_index_has_one_dtype_beside_a_null(lab, array_name):
    keys = pd.Index([1, 2**53 + 1, None], dtype="Int64", name="key")
    write_thirds(lab, array_name, pd.DataFrame({"x": [1, 2, 3]}, keys))

    frame = read_array(lab, array_name)

    assert_declared_dtypes(frame)
    assert frame.compute().index.equals(keys)


@with_inspections
def test_categories_keep_their_order(lab, array_name):
    """EN2."""
    write_levels(lab, array_name)
    frame = read_array(lab, array_name)

    for levels in (frame["level"], frame["level"].cat.as_known(), frame.categorize()["level"]):
        assert ((levels >= "warning").sum().compute(), levels.max().compute()) == (9, "fatal")
        assert levels.value_counts().compute().to_dict() == dict.fromkeys(LEVELS, 3)


@pytest.mark.parametrize("values", [["other"] * 3, ["z", "a", "m"]])
@with_inspections
def test_ordered_categories_include_appended_strings(lab, array_name, values):
    """EN12."""
    write_levels(lab, array_name)
    lab.write_shards(array_name, [{"level": [value]} for value in values], mode="append")

    frame = read_array(lab, array_name)

    assert_declared_dtypes(frame)
    assert_frame_equal(frame.compute(), lab.read(array_name).read_pandas())


@pytest.mark.parametrize(("max_count", "dtype"), [(8, "category"), (7, "str")])
@with_inspections
def test_value_counts_have_only_stored_categories(lab, array_name, monkeypatch, max_count, dtype):
    """AS8."""
    monkeypatch.setattr(frame_types, "_MAX_CATEGORY_COUNT", max_count)
    write_thirds(lab, array_name, pa.table({"site": pd.Categorical(list("abcabdeefgaa"))}))
    lab.write(array_name, {"site": ["h"]}, mode="append")

    frame = read_array(lab, array_name)

    assert_declared_dtypes(frame)
    assert frame["site"].dtype == dtype
    assert sorted(frame["site"].value_counts().compute().index) == list("abcdefgh")


@pytest.mark.parametrize("is_ordered", [False, True])
@pytest.mark.parametrize("partition_count", [4, 1])
def test_write_stores_no_placeholder_category(lab, array_name, is_ordered, partition_count):
    """EN5: the shuffle leaves empty partitions, which have Dask's unknown categories."""
    frame = dd.from_pandas(pd.DataFrame({"key": [1] * 8, "site": list("abababab")}), 4)
    frame = frame.astype({"site": pd.CategoricalDtype(ordered=is_ordered)}).shuffle("key")

    write_array(lab, array_name, frame.repartition(npartitions=partition_count))

    assert list(lab.read(array_name).read_pandas()["site"].cat.categories) == ["a", "b"]


@pytest.mark.parametrize("expression", ["lower(site)", "site"])
def test_computed_column_can_have_the_name_of_the_index(lab, array_name, expression):
    """FL90."""
    lab.write(array_name, pd.DataFrame({"level": [4, 5, 6]}, pd.Index(list("ABC"), name="site")))
    columns = {"site": expression, "level": "level"}

    frame = read_array(lab, array_name, columns=columns)

    assert frame["level"].compute().to_list() == [4, 5, 6]
    assert_frame_equal(frame.compute(), lab.read(array_name, columns=columns).read_pandas())


@pytest.mark.parametrize(("where", "query_count"), [(None, 2), ("id < 2", 1)])
def test_few_rows_and_enums_take_no_query_of_categories(
    lab, array_name, monkeypatch, where, query_count
):
    columns = {"id": range(6), "site": pl.Series(list("abcabc"), dtype=pl.Categorical)}
    columns["level"] = pl.Series(LEVELS[:3] * 2, dtype=pl.Enum(LEVELS))
    write_thirds(lab, array_name, pa.table(pl.DataFrame(columns)))
    monkeypatch.setattr(frame_types, "_MAX_READ_ROW_COUNT", 2)
    monkeypatch.setattr(lab, "query", query := Mock(wraps=lab.query))

    frame = read_array(lab, array_name, where=where)

    assert query.call_count == query_count
    assert_declared_dtypes(frame)
    assert list(frame["level"].cat.categories) == LEVELS


@with_inspections
def test_shards_that_the_filter_excludes_are_not_inspected(lab, array_name):
    shards = [{"id": [key], "site": pd.Categorical([site])} for key, site in enumerate("abc")]
    lab.write_shards(array_name, shards)

    frame = read_array(lab, array_name, where="id = 2")

    assert_declared_dtypes(frame)
    assert "b" not in frame["site"].cat.categories
    assert frame["site"].compute().to_list() == ["c"]


@pytest.mark.parametrize("where", [None, "row >= 2 -- comment"])
@with_searches
def test_columns_with_only_recorded_categories_share_one_query(lab, array_name, monkeypatch, where):
    """VC13."""
    values = ["it's", "", "a\\", "\n--", "é"]
    column = pa.array([*values, None]).dictionary_encode()
    write_thirds(lab, array_name, pa.table({"row": range(6), "a": column, "b": column}))
    monkeypatch.setattr(frame_types, "_MAX_READ_ROW_COUNT", -1)
    monkeypatch.setattr(lab, "query", query := Mock(wraps=lab.query))

    assert list(read_array(lab, array_name, where=where)["a"].cat.categories) == values
    assert not any("DISTINCT" in call.args[0] for call in query.call_args_list)

    lab.update(array_name, {"b": "'new'"}, where="row = 5")
    assert read_array(lab, array_name, where=where)["b"].compute().iloc[-1] == "new"


def test_parquet_file_of_a_computed_frame_keeps_nested_nanoseconds(lab, array_name, tmp_path):
    """VC6. Only the last partition has nanoseconds."""
    column = pa.array([[0]] * 5 + [[1]], pa.list_(pa.timestamp("ns", "Asia/Tokyo")))
    frame = read_three_partitions(lab, array_name, row=range(6), x=column)

    assert_declared_dtypes(frame)
    frame.shuffle("row").compute().sort_values("row").to_parquet(path := tmp_path / "rows.parquet")

    assert pq.read_table(path)["x"].to_pylist() == column.to_pylist()


@pytest.mark.parametrize(
    "operation",
    [
        lambda frame: frame.merge(frame[["id"]], on="id"),
        lambda frame: dd.concat([frame, frame]).drop_duplicates("id"),
        lambda frame: frame.map_partitions(lambda partition: partition),
        lambda frame: frame.assign(total=frame["x"].count()),
        lambda frame: frame.shuffle("id", npartitions=2),
        lambda frame: frame.sort_values("id", ascending=False),
        lambda frame: frame.set_index("id").repartition(npartitions=2),
        lambda frame: frame.groupby("id").first(),
        lambda frame: frame.dropna(),
    ],
)
def test_operations_keep_nested_nanoseconds(lab, array_name, operation):
    column = pa.array([{"time": 1001}] * 4, pa.struct([("time", pa.timestamp("ns"))]))
    lab.write(array_name, {"id": range(4), "x": column})

    result = operation(read_array(lab, array_name)).compute()

    assert [row["time"].value for row in result["x"]] == [1001] * 4


def test_timestamp_with_the_bits_of_nat_is_refused(lab, array_name):
    """VL5."""
    frame = read_three_partitions(lab, array_name, x=pa.array([1, 2, -(2**63)], "timestamp[ns]"))

    with pytest.raises(InvalidRequestError, match=r"column 'x' has the value -2\*\*63"):
        frame.compute()


@pytest.mark.parametrize(
    "where",
    ["id < 2 AND {}.x > 0", "{}.x > 0", "id < 2 AND x > 0".ljust(MAX_FILTER_LENGTH - 4)],
    ids=["excluded_shards", "all_shards", "long"],
)
@with_searches
def test_filter_of_a_read_is_accepted(lab, array_name, where):
    """VL3: in a query, the name of the array also qualifies a column."""
    columns = {"id": range(6), "x": [1, 2, 3, None, 5, 6], "y": [1, None, 3, 4, 5, 6]}
    write_thirds(
        lab, array_name, pa.table(columns | {array_name: [{"x": row} for row in range(6)]})
    )
    arguments = {"columns": {"id": "id", "y": "y"}, "where": where.format(f'"{array_name}"')}

    actual = read_array(lab, array_name, **arguments).compute().reset_index(drop=True)

    assert_frame_equal(actual, lab.read(array_name, **arguments).read_pandas())


@pytest.mark.parametrize("where", [None, "id % 2 = 1", "id < 0"])
@with_searches
def test_search_finds_the_nulls_and_large_values_of_every_column(lab, array_name, where):
    """The nulls of `dense` fill the result of the first query."""
    ids = range(300)
    columns = {"id": ids, "dense": [None if row % 4 else row for row in ids]}
    for name, value in {"exact": 2**53 - 1, "large": 2**53, "negative": -(2**53)}.items():
        columns[name] = [*ids[:-4], value, None, 0, None]
        columns[f"odd_{name}"] = [*ids[:-4], None, value, 0, None]
    columns["even_null"] = [None, *ids[1:]]
    columns["unsigned"] = pa.array([*ids[:-3], 2**64 - 1, 0, None], pa.uint64())
    write_thirds(lab, array_name, pa.table(columns))

    frame = read_array(lab, array_name, where=where)

    assert_declared_dtypes(frame)
    assert frame.dtypes.equals(lab.read(array_name, where=where).read_pandas().dtypes)


def test_dtypes_of_stored_columns_take_no_aggregate(lab, array_name, monkeypatch):
    """VC13: an aggregate scans all rows."""
    names = pa.array([f"name {index}" for index in range(600)]).dictionary_encode()
    write_thirds(lab, array_name, pa.table({"x": [None, *range(599)], "name": names}))
    monkeypatch.setattr(frame_types, "_MAX_READ_ROW_COUNT", -1)
    monkeypatch.setattr(lab, "query", query := Mock(wraps=lab.query))

    frame = read_array(lab, array_name, where="lower(name) LIKE '%0'")

    assert list(map(str, frame.dtypes)) == ["float64", "category"]
    statements = [call.args[0] for call in query.call_args_list]
    assert all(each.rstrip().endswith("LIMIT 1") for each in statements), statements


def test_many_unrecorded_categories_are_found_in_the_first_rows(lab, array_name, monkeypatch):
    """VC13. Random values exceed the size of the record."""
    values = pa.array([uuid.uuid4().hex for _ in range(3000)]).dictionary_encode()
    write_thirds(lab, array_name, pa.table({"name": values}))
    monkeypatch.setattr(frame_types, "_MAX_READ_ROW_COUNT", -1)
    monkeypatch.setattr(frame_types, "_MAX_CATEGORY_COUNT", 100)
    monkeypatch.setattr(lab, "query", query := Mock(wraps=lab.query))

    assert read_array(lab, array_name)["name"].dtype == "str"
    assert not query.called
