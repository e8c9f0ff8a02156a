"""Regressions of the fixes of UL1, UL2, UL4, UL6 and UL8. Each `control` omits the trigger."""
# ruff: noqa: F811

from decimal import Decimal

import pandas as pd

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)
from tests.files.test_range_labels import load_partitions, run_command


@with_control
def test_partitioned_export_with_integer_labels_converts(client, name, tmp_path, has_trigger):
    """WI2 (C7, A5). The partition column's label is not an integer."""
    client.write(name, pd.DataFrame([[1, 2]], columns=[0, 1] if has_trigger else ["a", "b"]))
    (directory := tmp_path / "site=a").mkdir()
    run_command("export", name, path := directory / "part.parquet")
    run_command("load", name, path, "--mode", "replace")

    assert client.read(name).read_pandas().shape == (1, 3)


@with_control
def test_pivot_table_with_margins_keeps_column_levels(client, name, has_trigger):
    """WI3 (A5). The label "All" among integers flattens the MultiIndex to the text of tuples."""
    rows = pd.DataFrame({"site": list("ab"), "year": [2025, 2026], "sales": [1.0, 2.0]})
    frame = rows.pivot_table(["sales"], "site", "year", margins=has_trigger)
    client.write(name, frame)

    assert client.read(name).read_pandas()["sales"].shape == frame.shape


@with_control
def test_chunks_of_written_frame_can_be_appended(client, name, has_trigger):
    """WI6 (A3). The first chunk's inferred type is not aligned with the array's."""
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.50")]})
    client.write(name, frame)

    client.write(name, [frame[int(has_trigger) :], frame], mode="append")

    expected = pd.concat([frame, frame[int(has_trigger) :], frame])["x"].tolist()
    assert client.read(name).read_all()["x"].to_pylist() == expected


@with_control
def test_nullable_integer_partitions_keep_their_values(client, name, tmp_path, has_trigger):
    """WI5 (A5, C7). Without its pandas type, an Int64 column with a null becomes float64."""
    sites = pd.array([2**53 + 1, None if has_trigger else 1], "Int64")
    load_partitions(name, pd.DataFrame({"x": [1, 2], "site": sites}), tmp_path)

    assert int(client.read(name).read_pandas()["site"].max()) == 2**53 + 1
