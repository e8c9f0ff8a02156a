"""Frames that pandas must get back."""

from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest

from tests.support.cases import with_control
from tests.support.commands import check_command, load_partitions

pytestmark = pytest.mark.clusters(lab=3)


@with_control
@pytest.mark.parametrize(
    "labels", [[2025, 2026], [("x", "min"), ("x", "max")]], ids=["integers", "tuples"]
)
def test_pandas_column_labels_are_restored(client, array_name, labels, has_trigger):
    """UL6. The control has a text index."""
    frame = pd.DataFrame([[1, 2]], None if has_trigger else ["a"], pd.Index(labels))
    client.write(array_name, frame)

    assert list(client.read(array_name).read_pandas().columns) == labels


@with_control
@pytest.mark.parametrize(
    "column",
    [
        pa.array(["a"]).dictionary_encode(),
        pa.array([[1.0, 2.0]], pa.list_(pa.float32(), 2)),
        pa.array([bytes(16)], pa.uuid()),
    ],
    ids=["dictionary", "vector", "uuid"],
)
def test_frame_with_arrow_types_is_readable_by_pandas(client, array_name, column, has_trigger):
    """UL7."""
    table = pa.table({"x": column})
    client.write(array_name, table.to_pandas(types_mapper=pd.ArrowDtype) if has_trigger else table)

    assert len(client.read(array_name).read_pandas()) == 1


@with_control
def test_float_partition_is_readable_by_pandas(client, array_name, tmp_path, has_trigger):
    """UL8."""
    sites = pd.Series([1.5, 2.5], dtype="Float64" if has_trigger else "float64")
    load_partitions(array_name, pd.DataFrame({"site": sites, "x": [1, 2]}), tmp_path)

    assert list(map(float, client.read(array_name).read_pandas()["site"])) == [1.5, 2.5]


@pytest.mark.parametrize(
    "labels",
    [
        pd.RangeIndex(2),
        ["a", 1],
        [True, False],
        [1.5, 2.5],
        [1, None],
        pd.Index([1, None], dtype="Int64"),
        pd.date_range("2026", periods=2, tz="Asia/Tokyo"),
        pd.period_range("2026", periods=2, freq="M"),
        pd.interval_range(0, 2),
        pd.timedelta_range(0, periods=2),
        pd.CategoricalIndex(["a", "b"]),
        pd.MultiIndex.from_product([["a"], pd.date_range("2026", periods=2)]),
    ],
)
def test_labels_are_restored_or_stay_text(client, array_name, labels):
    frame = pd.DataFrame([[1, 2]], columns=labels)
    client.write(array_name, frame)
    actual = client.read(array_name).read_pandas().columns
    assert actual.equals(frame.columns) or list(actual) == client.describe(array_name).schema.names


def test_mixed_label_level_becomes_text(client, array_name):
    client.write(array_name, pd.DataFrame([[1, 2]], columns=pd.Index([("a", ""), ("b", 1)])))
    assert list(client.read(array_name).read_pandas().columns) == [("a", ""), ("b", "1")]


@with_control
def test_partitioned_export_with_integer_labels_converts(client, array_name, tmp_path, has_trigger):
    """WI2 (C7, A5). The partition column's label is not an integer."""
    client.write(array_name, pd.DataFrame([[1, 2]], columns=[0, 1] if has_trigger else ["a", "b"]))
    (directory := tmp_path / "site=a").mkdir()
    check_command("export", array_name, path := directory / "part.parquet")
    check_command("load", array_name, path, "--mode", "replace")

    assert client.read(array_name).read_pandas().shape == (1, 3)


@with_control
def test_pivot_table_with_margins_keeps_column_levels(client, array_name, has_trigger):
    """WI3 (A5). The label "All" among integers flattens the MultiIndex to the text of tuples."""
    rows = pd.DataFrame({"site": list("ab"), "year": [2025, 2026], "sales": [1.0, 2.0]})
    frame = rows.pivot_table(["sales"], "site", "year", margins=has_trigger)
    client.write(array_name, frame)

    assert client.read(array_name).read_pandas()["sales"].shape == frame.shape


@with_control
def test_chunks_of_written_frame_can_be_appended(client, array_name, has_trigger):
    """WI6 (A3). The first chunk's inferred type is not aligned with the array's."""
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.50")]})
    client.write(array_name, frame)

    client.write(array_name, [frame[int(has_trigger) :], frame], mode="append")

    expected = pd.concat([frame, frame[int(has_trigger) :], frame])["x"].tolist()
    assert client.read(array_name).read_all()["x"].to_pylist() == expected


@with_control
def test_nullable_integer_partitions_keep_their_values(client, array_name, tmp_path, has_trigger):
    """WI5 (A5, C7). Without its pandas type, an Int64 column with a null becomes float64."""
    sites = pd.array([2**53 + 1, None if has_trigger else 1], "Int64")
    load_partitions(array_name, pd.DataFrame({"x": [1, 2], "site": sites}), tmp_path)

    assert int(client.read(array_name).read_pandas()["site"].max()) == 2**53 + 1


@with_control
def test_nullable_text_partition_keeps_pandas_type(client, array_name, tmp_path, has_trigger):
    """YI3 (A5, C7)."""
    frame = pd.DataFrame({"x": [1, 2, 3], "site": pd.array(["a", "b", None], "string")})
    frame.to_parquet(tmp_path, partition_cols=["site" if has_trigger else "x"])
    check_command("load", array_name, *sorted(tmp_path.glob("*/*.parquet")))

    assert client.read(array_name).read_pandas()["site"].dtype == frame["site"].dtype


@with_control
def test_nullable_boolean_partition_keeps_pandas_type(client, array_name, tmp_path, has_trigger):
    """XL3 (A5, C7). The column returns as objects, for which `~True` is -2."""
    flags = pd.array([True, False, None if has_trigger else False], "boolean")
    load_partitions(array_name, pd.DataFrame({"x": [1, 2, 3], "site": flags}), tmp_path)

    frame = client.read(array_name).read_pandas()

    assert (~frame["site"].dropna()).sum() == (~flags).sum()
    assert frame[frame["site"]]["x"].tolist() == [1]
