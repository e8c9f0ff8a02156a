"""Frames that pandas must get back. Each `control` omits the trigger."""
# ruff: noqa: F811

import pandas as pd
import pyarrow as pa
import pytest

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)
from tests.files.test_range_labels import load_partitions


@with_control
@pytest.mark.parametrize(
    "labels", [[2025, 2026], [("x", "min"), ("x", "max")]], ids=["integers", "tuples"]
)
def test_pandas_column_labels_are_restored(client, name, labels, has_trigger):
    """UL6. The control has a text index."""
    frame = pd.DataFrame([[1, 2]], None if has_trigger else ["a"], pd.Index(labels))
    client.write(name, frame)

    assert list(client.read(name).read_pandas().columns) == labels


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
def test_frame_with_arrow_types_is_readable_by_pandas(client, name, column, has_trigger):
    """UL7."""
    table = pa.table({"x": column})
    client.write(name, table.to_pandas(types_mapper=pd.ArrowDtype) if has_trigger else table)

    assert len(client.read(name).read_pandas()) == 1


@with_control
def test_float_partition_is_readable_by_pandas(client, name, tmp_path, has_trigger):
    """UL8."""
    sites = pd.Series([1.5, 2.5], dtype="Float64" if has_trigger else "float64")
    load_partitions(name, pd.DataFrame({"site": sites, "x": [1, 2]}), tmp_path)

    assert list(map(float, client.read(name).read_pandas()["site"])) == [1.5, 2.5]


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
def test_labels_are_restored_or_stay_text(client, name, labels):
    frame = pd.DataFrame([[1, 2]], columns=labels)
    client.write(name, frame)
    actual = client.read(name).read_pandas().columns
    assert actual.equals(frame.columns) or list(actual) == client.describe(name).schema.names


def test_mixed_label_level_becomes_text(client, name):
    client.write(name, pd.DataFrame([[1, 2]], columns=pd.Index([("a", ""), ("b", 1)])))
    assert list(client.read(name).read_pandas().columns) == [("a", ""), ("b", "1")]
