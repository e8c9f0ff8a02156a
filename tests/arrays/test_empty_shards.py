"""Shards without items."""
# ruff: noqa: F811

import pyarrow as pa
import pytest

import shardwire
from tests.files.test_connectors import client, name, platform  # noqa: F401


def test_iterator_without_items_is_refused_as_shard(client, name):
    """WO1."""
    table = pa.table({"x": [1]})
    for wrap_shards in (list, iter):
        with pytest.raises(shardwire.InvalidRequestError, match="non-empty"):
            client.write_shards(name, wrap_shards([table, iter([]), table]))
    with (
        client.begin_write(name, table.schema, 1) as write,
        pytest.raises(shardwire.InvalidRequestError, match="non-empty"),
    ):
        client.stage_shard(write.handle, 0, iter([]))
    assert name not in client.list_arrays()
