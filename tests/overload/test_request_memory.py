"""Requests within the documented limits do not exhaust a node or the catalog."""

import base64
import os
import uuid

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.security.test_resource_guards import (
    CLUSTER,
    call_control_port,
    create_user_client,
    start_monitored_platform,
)
from tests.support.platforms import capture_error, requires_etcd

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
    """L10, AC7: each of 100 versions has 15 MB of metadata, and is the source of one plan."""
    with start_monitored_platform(1) as (platform, monitor):
        client = platform.connect(CLUSTER)
        for index in range(100):
            metadata = {"text": str(index) + "x" * 15_000_000}
            client.write("notes", pa.table({"x": [1]}, metadata=metadata), mode="replace")
            client.plan_pull(CLUSTER, "notes", name="copy", where="x > 0")
            monitor.assert_node_memory()


def test_pins_with_the_longest_key_column_names_do_not_exhaust_the_catalog():
    """L1, AC2: each of 2,000 read pins names 64 key columns of 1,024 random characters."""
    with start_monitored_platform(2) as (platform, monitor):
        node = platform.get_node(CLUSTER, 1)
        reader = create_user_client(platform, "reader", ("read", "small"))
        columns = [base64.b64encode(os.urandom(768)).decode() for _ in range(64)]
        pin = {
            "array": "small",
            "version_id": reader.describe("small").version,
            "keys": {"digest": "0" * 64, "columns": columns},
        }
        for _ in range(2000):
            body = pin | {"read_id": uuid.uuid4().hex}
            assert call_control_port(node, reader, "/v2/arrays.pin_read", body)[0] == 200
            assert monitor.peak_etcd_bytes < 10**9


def test_pulls_with_incompressible_filters_do_not_exhaust_the_catalog():
    """L1, AC2: 100 pulls have a filter with 250,000 random characters."""
    with start_monitored_platform(2) as (platform, monitor):
        client = platform.connect(CLUSTER)
        where = f"CAST(x AS VARCHAR) = '{base64.b85encode(os.urandom(200_000)).decode()}'"
        for index in range(100):
            client.pull(CLUSTER, "small", name=f"slice{index}", where=where).wait(20)
        for node in 5 * platform.list_nodes(CLUSTER):
            assert call_control_port(node, client, "/overview.json")[0] == 200
        print(f"\n{monitor.peak_etcd_bytes=}")
        assert monitor.peak_etcd_bytes < 10**9
