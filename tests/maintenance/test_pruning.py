"""Freeing the blocks of a retired extent that no pinned transfer reads."""

from contextlib import closing

import pyarrow as pa

from shardwire.arrays.column_changes import alter_column
from shardwire.encoding import decode_column, encode_batch
from shardwire.maintenance.messages import PinnedSelection
from shardwire.maintenance.pruning import prune_extent
from shardwire.model.schema import qualify_filter, serialize_schema
from shardwire.store import BlockStore


def test_filter_excludes_an_extent_only_for_the_columns_that_it_named(tmp_path):
    batch, where = pa.record_batch({"a": [0, 0], "b": [1, 1]}), "a > 0"
    swapped = batch.schema
    for column, new_name in [("a", "c"), ("b", "a"), ("c", "b")]:
        swapped = alter_column(swapped, column, new_name, None).schema
    schemas = list(map(serialize_schema, (batch.schema, swapped)))
    selections = [PinnedSelection(schema, ("a",), where) for schema in schemas]
    with closing(BlockStore(tmp_path, 1 << 20)) as store:
        store.put("intent", "extent", encode_batch(batch))
        for _ in range(2):
            prune_extent(store, "extent", selections, store.get_sequence())

        excluded = [store.filter_excluded(["extent"], qualify_filter(where, s)) for s in schemas]
        assert excluded == [{"extent"}, set()]
        with store.open("extent") as stored:
            assert decode_column(stored.get_block(1), pa.int64()).to_pylist() == [1, 1]
