"""Loading an extent whose holders have recently been silent."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from shardwire.encoding import build_table, decode_column, encode_column
from shardwire.errors import NodeUnreachableError
from shardwire.model.metadata import Extent
from shardwire.scan import extent_loading


def test_suspects_are_a_last_resort_and_their_failure_can_be_retried(monkeypatch):
    context = SimpleNamespace(
        config=SimpleNamespace(node=0), directory=SimpleNamespace(get_address=int), rpc=None
    )
    extent, reachable_nodes = Extent("extent", 1, 8, 8, (1, 2)), {2}

    def fetch_chunks(client, node, request):
        if node not in reachable_nodes:
            raise NodeUnreachableError(f"node {node} is silent")
        return [SimpleNamespace(table=build_table([[encode_column(pa.array([7]))]]))]

    monkeypatch.setattr(extent_loading, "fetch_chunks", fetch_chunks)
    monkeypatch.setattr(extent_loading, "is_responsive", lambda context, node: False)
    [block] = extent_loading.load_extent_blocks(context, extent, tries_suspects=True)
    assert decode_column(block, pa.int64()).to_pylist() == [7]

    reachable_nodes.clear()
    with pytest.raises(NodeUnreachableError, match="node 1 is silent; node 2 is silent"):
        extent_loading.load_extent_blocks(context, extent, tries_suspects=True)
