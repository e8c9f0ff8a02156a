"""Requests within the documented limits do not exhaust a node or the catalog."""

import os

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.defects.support import capture_error, requires_etcd
from tests.defects.test_guards import (
    CLUSTER,
    start_monitored_platform,
)

pytestmark = requires_etcd


@pytest.mark.parametrize(
    ("column_count", "suffix_length"), [(1, 17_000), (60, 1000)], ids=["one_column", "60_columns"]
)
def test_update_stays_within_node_memory(column_count, suffix_length):
    """L10, AC1: the assigned values exceed the node's budget many times."""
    names = [f"c{index}" for index in range(column_count)]
    with start_monitored_platform(1) as (platform, monitor):
        client = platform.connect(CLUSTER, timeout=40)
        client.write("events", {"x": np.arange(60_000)} | dict.fromkeys(names, [""] * 60_000))
        expression = f"CAST(x AS VARCHAR) || '{os.urandom(suffix_length // 2).hex()}'"
        assignments = dict.fromkeys(names, expression)
        error = capture_error(lambda: client.update("events", assignments, where="x > 0"))
        monitor.assert_node_memory()
        assert isinstance(error, shardwire.InsufficientMemoryError)
        assert client.update("events", assignments, where="x < 100 AND c0 = ''") == 100


def test_schemas_of_filtered_pulls_do_not_exhaust_node_memory():
    """L10, AC7: each of 64 versions has 15 MB of metadata, and is the source of one plan."""
    with start_monitored_platform(1) as (platform, monitor):
        client = platform.connect(CLUSTER)
        for index in range(64):
            metadata = {"text": str(index) + "x" * 15_000_000}
            client.write("notes", pa.table({"x": [1]}, metadata=metadata), mode="replace")
            client.plan_pull(CLUSTER, "notes", name="copy", where="x > 0")
            monitor.assert_node_memory()
