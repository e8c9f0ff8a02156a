"""No value changes on its way into pandas (NT2)."""

import pickle
from decimal import Decimal
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire.client.pandas_frames import convert_table
from shardwire.model.leaves import iterate_leaves

pytestmark = pytest.mark.clusters(lab=1)

LARGE = 2**53 + 1
ZONED = pa.timestamp("ns", "Asia/Tokyo")
LEAVES = [
    pa.array([LARGE, None, -LARGE]),
    pa.array([2**64 - 1, None, 0], pa.uint64()),
    pa.array([1, None, -1], pa.int8()),
    pa.array([float("nan"), None, 0.1]),
    pa.array([1, None, -1], ZONED),
    pa.array([1, None, -1], pa.timestamp("s", "+09:00")),
    pa.array(["a", None, ""], pa.string_view()),
    pa.DictionaryArray.from_arrays([1, None, 0], pa.array(["a", "b"], pa.string_view())),
    pa.array([b"ab", None, b"\0\0"], pa.binary(2)),
    pa.array([Decimal("1.5"), None, Decimal(0)], pa.decimal32(3, 1)),
    pa.array([UUID(int=1).bytes, None, bytes(16)], pa.uuid()),
]
MASK = pa.array([False, True, False])
CONTAINERS = {
    "list": lambda values: pa.ListArray.from_arrays([0, 2, 2, 3], values, mask=MASK),
    "view": lambda values: pa.ListViewArray.from_arrays([1, 0, 0], [2, 1, 3], values, mask=MASK),
    "fixed": lambda values: pa.FixedSizeListArray.from_arrays(values, 1, mask=MASK),
    "struct": lambda values: pa.StructArray.from_arrays([values], ["a"]),
    "map": lambda values: pa.MapArray.from_arrays([0, 2, 2, 3], ["a", "b", "c"], values, mask=MASK),
}


def describe_value(value):
    """Return an equal result only for equal values of one type, in any kind of list."""
    if isinstance(value, dict):
        value = list(value.items())
    if isinstance(value, np.ndarray | list | tuple):
        return list(map(describe_value, value.tolist() if hasattr(value, "tolist") else value))
    return value.isoformat() if hasattr(value, "isoformat") else repr(value)


@pytest.mark.parametrize("leaf", LEAVES, ids=lambda leaf: str(leaf.type))
def test_nested_values_are_exact(leaf):
    for build_inner in CONTAINERS.values():
        for build_outer in (lambda values: values, *CONTAINERS.values()):
            array = build_outer(build_inner(leaf))
            column = pa.chunked_array([array, array[1:], array[:0]])

            actual = convert_table(pa.table({"x": column}))["x"].to_list()

            assert describe_value(actual) == describe_value(column.to_pylist()), array.type


def test_list_view_without_chunks_is_converted():
    column = pa.chunked_array([], pa.list_view(pa.int64()))
    assert convert_table(pa.table({"x": column})).dtypes.to_list() == [object]


def test_fields_keep_their_nanoseconds():
    column = pa.array([(1, 1)], pa.struct({"a": pa.timestamp("ns"), "b": pa.duration("ns")}))
    [row] = convert_table(pa.table({"x": column}))["x"]
    assert row == {"a": pd.Timestamp(1), "b": pd.Timedelta(1)}


def test_large_integers_beside_a_null_get_a_nullable_dtype(client, array_name):
    columns = {"small": [2**53 - 1, None], "large": [-LARGE, None], "complete": [LARGE, 1]}
    client.write(array_name, columns | {"unsigned": pa.array([2**64 - 1, None], pa.uint64())})

    frame = client.read(array_name).read_pandas()

    assert list(map(str, frame.dtypes)) == ["float64", "Int64", "int64", "UInt64"]
    assert (frame["large"][0], frame["unsigned"][0]) == (-LARGE, 2**64 - 1)


@pytest.mark.parametrize("index_names", [["key"], ["site", "key"]])
def test_index_keeps_large_integers_beside_a_null(client, array_name, index_names):
    frame = pd.DataFrame({"site": "a", "key": pd.array([LARGE, None]), "x": 1})
    client.write(array_name, expected := frame.set_index(index_names))

    pd.testing.assert_frame_equal(client.read(array_name).read_pandas(), expected)


def test_options_of_arrow_apply(client, array_name):
    entries = pa.array([[("a", LARGE), ("b", None)], None], pa.map_(pa.string(), pa.int64()))
    client.write(array_name, table := pa.table({"id": [LARGE, None], "entries": entries}))

    frame = client.read(array_name).read_pandas(types_mapper=pd.ArrowDtype)
    assert list(frame.dtypes) == list(map(pd.ArrowDtype, table.schema.types))
    frame = client.read(array_name).read_pandas(maps_as_pydicts="strict", self_destruct=True)
    assert frame["entries"].to_list() == [{"a": LARGE, "b": None}, None]


@pytest.mark.parametrize("container", [None, *CONTAINERS])
@pytest.mark.parametrize(
    "leaf",
    [pa.array([float("inf"), None, 0.5], pa.float32()), pa.array([1, None, 1000], "time64[ns]")],
    ids=["float", "time"],
)
def test_appended_frame_has_the_values_that_were_read(client, array_name, leaf, container):
    column = CONTAINERS[container](leaf) if container else leaf
    client.write(array_name, {"x": column[2:]})
    client.write(array_name, {"x": column}, mode="append")
    expected = client.read(array_name).read_all()

    client.write(array_name, client.read(array_name).read_pandas(), mode="append")

    assert client.read(array_name).read_all()[4:].equals(expected)


def test_nested_times_keep_their_nanoseconds_beside_other_objects():
    column = pa.array([(1, None)], pa.struct({"time": pa.time64("ns"), "count": pa.int8()}))
    [row] = convert_table(pa.table({"x": column}))["x"]
    assert row == {"time": pa.scalar(1, pa.time64("ns")), "count": None}


def test_duplicate_key_is_not_dropped_silently():
    """VC4."""
    table = pa.table({"x": pa.array([[("a", 1), ("a", None)]], pa.map_(pa.string(), pa.int8()))})
    with pytest.raises(pa.ArrowException, match="duplicate"):
        convert_table(table, maps_as_pydicts="strict")
    with pytest.warns(UserWarning, match="duplicate"):
        assert convert_table(table, maps_as_pydicts="lossy")["x"][0] == {"a": None}


@pytest.mark.parametrize(
    ("row", "data_type"),
    [
        ([253_402_300_799_000_000, 1], pa.list_(pa.timestamp("us", "Europe/Berlin"))),
        ([-62_135_596_800, None, 1], pa.list_(pa.timestamp("s", "America/New_York"))),
        ([2**63 - 1, -(2**63)], pa.list_(pa.timestamp("us", "UTC"))),
        ([2**63 - 1, -(2**63), 1], pa.list_(ZONED)),
        ([(1, None)], pa.map_(ZONED, pa.null())),
        ([(1, "a")], pa.map_(pa.int8(), pa.string())),
        ({"a": 1, "b": None}, pa.struct({"a": pa.time64("ns"), "b": pa.int8()})),
    ],
    ids=str,
)
def test_frame_can_be_appended_to_its_array(client, array_name, row, data_type):
    """VC3, VC5, VC12."""
    client.write(array_name, table := pa.table({"x": pa.array([row, None], data_type)}))

    client.write(array_name, client.read(array_name).read_pandas(), mode="append")

    assert client.read(array_name).read_all().equals(pa.concat_tables([table, table]))


def test_parquet_file_of_a_frame_keeps_nested_nanoseconds(tmp_path):
    table = pa.table({"x": pa.array([[1_700_000_000_123_456_789]], pa.list_(ZONED))})

    convert_table(table).to_parquet(path := tmp_path / "rows.parquet")

    assert pq.read_table(path).to_pylist() == table.to_pylist()


@pytest.mark.parametrize("container", CONTAINERS)
@pytest.mark.parametrize("data_type", [ZONED, pa.timestamp("ns"), pa.duration("ns")], ids=str)
def test_nested_nanoseconds_reach_parquet_after_pandas_operations(tmp_path, data_type, container):
    """VC6. The null integer makes objects of the rows, whatever `data_type` is."""
    times = CONTAINERS[container](pa.array([1, None, -1001], data_type))
    column = pa.StructArray.from_arrays([times, pa.array([1, None, 3])], ["times", "count"])
    frame = convert_table(pa.table({"key": [2, 1, 0], "x": column}), maps_as_pydicts="strict")
    frame = pd.concat([frame[:1], frame[1:]]).sort_values("key").merge(frame[["key"]])

    pickle.loads(pickle.dumps(frame)).to_parquet(path := tmp_path / "rows.parquet")

    def list_times(array):
        leaves = (leaf.drop_null() for leaf in iterate_leaves(array) if leaf.type == data_type)
        return sorted(value.value for leaf in leaves for value in leaf)

    assert list_times(pq.read_table(path)["x"].chunk(0)) == list_times(column) != []
    assert len(pd.read_parquet(path)) == 3


def test_lists_with_nanoseconds_have_the_methods_of_objects():
    table = pa.table({"x": pa.array([[1, 2], None, [], [3]], pa.list_(ZONED))})
    actual = convert_table(table)["x"]
    expected = actual.astype(object)

    for compute in (pd.Series.explode, lambda each: each.dropna().map(len), pd.Series.ffill):
        pd.testing.assert_series_equal(
            compute(actual).astype(object), compute(expected).astype(object)
        )


@pytest.mark.parametrize("zone", [None, "UTC", "-03:30", "Europe/Paris"])
def test_nested_timestamps_are_exact_when_clocks_change(zone):
    values = pa.array(range(1_698_530_000, 1_698_550_000, 600), pa.timestamp("s", zone))
    column = pa.StructArray.from_arrays([values, pa.nulls(len(values), pa.int8())], ["a", "b"])

    actual = convert_table(pa.table({"x": column}))["x"].to_list()

    assert describe_value(actual) == describe_value(column.to_pylist())


@pytest.mark.parametrize("container", [None, "list", "struct", "map"])
@pytest.mark.parametrize(
    "data_type",
    [ZONED, pa.timestamp("ns"), pa.timestamp("us"), pa.duration("ns"), pa.duration("us")],
    ids=str,
)
def test_upsert_of_a_frame_keeps_the_least_time(client, array_name, data_type, container):
    """VL5: NumPy takes its bits for NaT. The second chunk has no such value."""
    build_column = CONTAINERS.get(container, lambda values: values)
    parts = [
        pa.table({"id": range(i, i + 3), "x": build_column(pa.array([value, 5, None], data_type))})
        for i, value in [(0, -(2**63)), (3, 7)]
    ]
    client.write(array_name, table := pa.concat_tables(parts))

    client.upsert(array_name, convert_table(table), on="id")

    assert client.read(array_name).read_all().equals(table)


@pytest.mark.parametrize(
    "compute",
    [
        lambda x: x + x,
        lambda x: 2 * x,
        lambda x: x.astype(object) + x,
        lambda x: x <= x,
        lambda x: x.dropna().cumsum(),
        lambda x: pd.Series([x.dropna().sum(), x.dropna().max(), x.any()]),
        lambda x: x.to_frame().all(),
        lambda x: x.groupby([0, 0, 1]).sum(),
        lambda x: x.groupby([0, None, 1]).any(),
    ],
)
def test_maps_with_nanoseconds_have_the_operations_of_objects(compute):
    """VL6."""
    column = pa.array([[("a", 1)], [("a", 2)], None], pa.map_(pa.string(), pa.timestamp("ns")))
    actual = convert_table(pa.table({"x": column}))["x"]

    assert repr(compute(actual).to_list()) == repr(compute(actual.astype(object)).to_list())


def test_lists_with_nanoseconds_equal_themselves():
    """VL6."""
    frame = convert_table(pa.table({"x": pa.array([[1, 2], [3, 4], None], pa.list_(ZONED))}))

    assert (frame["x"] == frame["x"]).to_list() == [True, True, False]
    assert frame.compare(frame).empty
