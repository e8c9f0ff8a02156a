"""VL1, VL2: Dask's shuffles keep nested values."""

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from pandas.testing import assert_frame_equal

from shardwire.dask import read_array, write_array
from tests.engines.tables import generate_table
from tests.engines.test_dask import write_thirds

ROWS, TICKS = range(12), 1_700_000_000_000_000_001
NESTED_COLUMNS = {
    "large_integer": pa.array([{"n": None if i % 2 else 2**60 + i + 1} for i in ROWS]),
    "unsigned": pa.array([[2**64 - 1 - i, None] for i in ROWS], pa.list_(pa.uint64())),
    "zone": pa.array(
        [[TICKS // 1000 + i] for i in ROWS], pa.list_(pa.timestamp("us", "Europe/Paris"))
    ),
    "nanoseconds": pa.array([{"t": TICKS + i} for i in ROWS], pa.struct({"t": pa.timestamp("ns")})),
    "null_element": pa.array([[i, None if i == 3 else 1, 2][: 2 + i % 2] for i in ROWS]),
    "null_partition": pa.array([[0.5, None] if i > 7 else None for i in ROWS]),
    "map": pa.array([[("a", TICKS + i)] for i in ROWS], pa.map_(pa.string(), pa.duration("ns"))),
    "times": pa.array([[i, 1000] for i in ROWS], pa.list_(pa.time64("ns"))),
    "vector": pa.array([[i, 0.1] for i in ROWS], pa.list_(pa.float32(), 2)),
}
TABLE = pa.table({"id": ROWS, "key": np.array(ROWS) * 7 % 5} | NESTED_COLUMNS)


def merge_ids(frame):
    return frame.merge(frame[["id"]], on="id", broadcast=False)


OPERATIONS = {
    "merge": merge_ids,
    "sort": lambda frame: frame.sort_values("key"),
    "index": lambda frame: frame.set_index("key").reset_index(),
    "duplicates": lambda frame: dd.concat([frame, frame]).drop_duplicates("id"),
    "persisted": lambda frame: merge_ids(frame.persist().shuffle("key").persist()),
    "empty_partitions": lambda frame: frame.shuffle("key", npartitions=20),
}


@pytest.fixture(scope="module")
def scheduler_client():
    options = {"threads_per_worker": 1, "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    with distributed.Client(n_workers=2, **options) as scheduler_client:
        yield scheduler_client


pytestmark = pytest.mark.usefixtures("scheduler_client")


@pytest.mark.parametrize("operation", OPERATIONS)
def test_shuffled_frame_stores_its_nested_values(lab, array_name, operation):
    write_thirds(lab, array_name, TABLE)

    write_array(lab, array_name, OPERATIONS[operation](read_array(lab, array_name)), mode="replace")

    assert lab.read(array_name).read_all().sort_by("id").to_pydict() == TABLE.to_pydict()


@pytest.mark.parametrize("method", ["p2p", "tasks", "disk"])
def test_shuffle_keeps_every_type(lab, array_name, method):
    table = generate_table(0)[: len(ROWS)]
    write_thirds(
        lab,
        array_name,
        pa.table({name: table[name] for name in table.column_names} | NESTED_COLUMNS),
    )
    frame = read_array(lab, array_name)

    with dask.config.set({"dataframe.shuffle.method": method}):
        scheduler = {"scheduler": "sync"} if method == "disk" else {}
        shuffled = frame.shuffle("row").compute(**scheduler).sort_index()

    expected = frame.compute()
    assert_frame_equal(shuffled, expected, check_exact=True)
    for name in NESTED_COLUMNS:
        assert list(map(repr, shuffled[name])) == list(map(repr, expected[name]))


def test_column_can_have_scalars_in_one_partition_and_lists_in_another(lab, array_name):
    def add_values(partition):
        values = [b"a" if row < 4 else [row, None] for row in partition["id"]]
        return partition.assign(x=pd.Series(values, partition.index, object))

    write_thirds(lab, array_name, TABLE.select(["id"]))
    frame = read_array(lab, array_name).map_partitions(add_values)

    assert_frame_equal(frame.shuffle("id").compute().sort_index(), frame.compute())
