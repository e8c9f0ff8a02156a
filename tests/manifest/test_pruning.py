from decimal import Decimal

import numpy as np
import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.encoding import encode_batch
from shardwire.encoding.tables import build_table, select_all_rows
from shardwire.expressions import compile_filter
from shardwire.manifest.bounds import measure_block_bounds, measure_bounds
from shardwire.manifest.pruning import list_excluded_shards, select_extents
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, Shard

SCHEMA = pa.schema(
    {
        "x": pa.int64(),
        "flag": pa.bool_(),
        "y": pa.float64(),
        "z": pa.float32(),
        "u": pa.uint64(),
        "d": pa.decimal128(30, 0),
        "s": pa.string(),
    }
)
ROWS = st.fixed_dictionaries(
    {
        "x": st.none() | st.integers(-3, 3),
        "flag": st.none() | st.booleans(),
        "y": st.none() | st.floats() | st.sampled_from([1.0, -0.0, 0.25]),
        "z": st.none() | st.floats(width=32) | st.sampled_from([0.1, -1.5]),
        "u": st.none() | st.sampled_from([0, 2**63, 2**64 - 2, 2**64 - 1]),
        "d": st.none() | st.sampled_from([-(10**25), 5, 10**25]).map(Decimal),
        "s": st.none() | st.sampled_from("ab"),
    }
)
TERMS = st.sampled_from(
    [
        *("x < 0", "x = 2", "x <> 1", "x BETWEEN -1 AND 1", "x IS NULL", "x IN (-2, 0, 3)"),
        *("flag", "y <> 1", "y IS NULL", "y = 0", "y > 0.2", "z <= 0.1", "z < -1", "x + 1 = 2"),
        *(f"u = {2**64 - 1}", "u > 5", f"d > {10**24}", "d < 6", "s = 'a'", "s IS NULL"),
    ]
)
CONDITIONS = st.recursive(
    TERMS,
    lambda terms: (
        st.builds("NOT ({})".format, terms)
        | st.builds("({}) {} ({})".format, terms, st.sampled_from(["AND", "OR"]), terms)
    ),
    max_leaves=3,
)


def describe_extents(extents):
    bounds = measure_bounds(build_table(extents))
    assert bounds == list(map(measure_block_bounds, extents))
    return build_manifest([Extent("id", 1, 1, 1, (0,), each) for each in bounds])


@settings(deadline=None, max_examples=400)
@given(st.lists(st.lists(ROWS, min_size=1, max_size=2), min_size=1, max_size=3), CONDITIONS)
def test_excluded_shards_and_extents_have_no_matching_row(extent_rows, where):
    extents = [encode_batch(pa.RecordBatch.from_pylist(rows, SCHEMA)) for rows in extent_rows]
    manifest, row_filter = describe_extents(extents), compile_filter(where, SCHEMA)
    table = build_table([[blocks[i] for i in row_filter.column_indices] for blocks in extents])
    _, counts = row_filter.select_batch(table, select_all_rows(list(map(len, extent_rows))))

    assert set(np.flatnonzero(counts)) <= set(select_extents(manifest, row_filter))
    if list_excluded_shards([manifest.describe_shard(0, "id", (0,))], row_filter):
        assert not counts.any()


def test_wide_table_has_small_bounds_that_include_its_time_column():
    def build_batch(index):
        floats = {f"f{column}": [index + 0.5] for column in range(2000)}
        return pa.record_batch({**floats, "time": pa.array([index], pa.timestamp("s"))})

    manifest = describe_extents([encode_batch(build_batch(index)) for index in range(3)])

    assert len(manifest[0].bounds) < 1000
    for where in ("time = TIMESTAMP '1970-01-01 00:00:01'", "f0 > 1 AND NOT f1 > 2"):
        row_filter = compile_filter(where, build_batch(0).schema)
        assert select_extents(manifest, row_filter).tolist() == [1]


def test_only_shards_with_disjoint_bounds_are_excluded():
    shards = [Shard(0, bounds=((0, 0, 9),)), Shard(1, bounds=((0, 10, 19),)), Shard(2)]

    assert list_excluded_shards(shards, compile_filter("x >= 10", SCHEMA)) == {0}


def test_filters_find_rows_that_writes_move_outside_the_earlier_bounds(mother, lab, array_name):
    def check_value_is_found(value):
        where, expected = f"x = {value}", pa.table({"x": [value]})
        assert mother.read(array_name, where=where).read_all() == expected
        assert mother.query(f"SELECT x FROM {array_name} WHERE {where}") == expected
        lab.pull("mother", array_name, where=where, replace=True).wait()
        assert lab.read(array_name).read_all() == expected

    mother.write(array_name, pa.table({"x": range(100)}))
    mother.write(array_name, pa.table({"x": [-1]}), mode="append")
    check_value_is_found(-1)
    assert mother.delete(array_name, where="x = 3") == 1
    check_value_is_found(4)
    assert mother.update(array_name, {"x": "1000"}, where="x = 5") == 1
    check_value_is_found(1000)
