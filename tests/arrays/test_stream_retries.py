"""Remainders of WO1, WI5 and WI6. Each `control` omits the trigger."""
# ruff: noqa: F811

from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
)
from tests.files.test_range_labels import load_partitions
from tests.support.platforms import capture_error

TABLE = pa.table({"x": range(10)})


@with_control
@pytest.mark.parametrize("kind", ["reader", "map", "column"])
def test_retry_after_error_in_first_item_loses_no_rows(client, name, tmp_path, kind, has_trigger):
    """XL1 (A3). The producer raises before its first item, so it is not marked as consumed."""
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    missing_path = paths[0 if has_trigger else 1]
    for path in set(paths) - {missing_path}:
        pq.write_table(TABLE, path)
    batches = (batch for path in paths for batch in pq.read_table(path).to_batches())
    data = {
        "reader": pa.RecordBatchReader.from_batches(TABLE.schema, batches),
        "map": map(pq.read_table, paths),
        "column": {"x": (value for batch in batches for value in batch["x"].to_pylist())},
    }[kind]
    client.write(name, [TABLE] * 3)
    with pytest.raises(FileNotFoundError):
        client.write(name, data, mode="replace")
    pq.write_table(TABLE, missing_path)

    capture_error(lambda: client.write(name, data, mode="replace"))

    assert client.read(name).read_all().num_rows == 30


@with_control
@pytest.mark.parametrize("wrap_parts", [list, iter])
def test_iterator_of_chunked_shards_can_be_appended(client, name, wrap_parts, has_trigger):
    """XL2 (A3). An iterator of shards does not align its chunks with the array's types."""
    frame = pd.DataFrame({"x": [Decimal("22.50"), Decimal("1.50")]})
    client.write(name, frame)
    shards = [wrap_parts([frame[1:], frame]) for _ in range(3)]

    client.write_shards(name, iter(shards) if has_trigger else shards, mode="append")

    expected = pd.concat([frame, *[frame[1:], frame] * 3])["x"].tolist()
    assert client.read(name).read_all()["x"].to_pylist() == expected


@with_control
def test_nullable_boolean_partition_keeps_pandas_type(client, name, tmp_path, has_trigger):
    """XL3 (A5, C7). The column returns as objects, for which `~True` is -2."""
    flags = pd.array([True, False, None if has_trigger else False], "boolean")
    load_partitions(name, pd.DataFrame({"x": [1, 2, 3], "site": flags}), tmp_path)

    frame = client.read(name).read_pandas()

    assert (~frame["site"].dropna()).sum() == (~flags).sum()
    assert frame[frame["site"]]["x"].tolist() == [1]
