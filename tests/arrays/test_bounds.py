import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire.arrays.bounds import list_excluded_shards, measure_bounds, merge_bounds
from shardwire.encoding import encode_batch
from shardwire.expressions import compile_filter
from shardwire.model import Shard

SCHEMA = pa.schema({"x": pa.int64(), "flag": pa.bool_(), "y": pa.float64()})
ROWS = st.fixed_dictionaries(
    {
        "x": st.none() | st.integers(-3, 3),
        "flag": st.none() | st.booleans(),
        "y": st.none() | st.floats(),
    }
)
TERMS = st.sampled_from(
    ["x < 0", "x = 2", "x <> 1", "x BETWEEN -1 AND 1", "x IS NULL", "flag", "y <> 1", "y IS NULL"]
)
CONDITIONS = st.recursive(
    TERMS,
    lambda terms: (
        st.builds("NOT ({})".format, terms)
        | st.builds("({}) {} ({})".format, terms, st.sampled_from(["AND", "OR"]), terms)
    ),
    max_leaves=3,
)


@settings(deadline=None)
@given(st.lists(st.lists(ROWS, min_size=1, max_size=2), min_size=1, max_size=3), CONDITIONS)
def test_excluded_shard_has_no_matching_row(extent_rows, where):
    extents = [encode_batch(pa.RecordBatch.from_pylist(rows, SCHEMA)) for rows in extent_rows]
    shard = Shard(0, bounds=merge_bounds(map(measure_bounds, extents)))
    row_filter = compile_filter(where, SCHEMA)

    if list_excluded_shards([shard], row_filter):
        for blocks, rows in zip(extents, extent_rows, strict=True):
            assert len(row_filter.select_rows(blocks.__getitem__, len(rows))) == 0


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
