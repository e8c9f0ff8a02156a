"""Requests within the documented limits do not exhaust a node or the catalog."""

import base64
import http.client
import json
import os
import time
import uuid
from contextlib import ExitStack, closing, suppress

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.monitored_platform import (
    CLUSTER,
    MAX_NODE_OVERHEAD_BYTES,
    build_concatenation_query,
    call_control_port,
    create_user_client,
    encode_frame,
    open_data_stream,
    open_tls_stream,
    start_monitored_platform,
)
from tests.support.platforms import capture_error, requires_etcd, wait_until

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
            assert call_control_port(node, reader, "/v4/arrays.pin_read", body)[0] == 200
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


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(build_concatenation_query(12), id="aliases"),
        pytest.param(build_concatenation_query(3), id="aliases_control"),
        pytest.param(f"SELECT {', '.join(['x'] * 320)} FROM events", id="repeated_column"),
        pytest.param("SELECT x, x FROM events", id="repeated_column_control"),
    ],
)
@pytest.mark.idle_cores
def test_query_of_a_reader_stays_within_node_memory(sql):
    """L8, L10: the limit per query and node is 64 MiB here."""
    with start_monitored_platform(1) as (platform, monitor):
        labels = [f"sensor-label-{index}" for index in range(1_000_000)]
        platform.connect(CLUSTER).write("events", {"x": np.arange(len(labels)), "label": labels})
        reader = create_user_client(platform, "reader", ("read", "events"), timeout=20)
        error = capture_error(lambda: reader.query(sql))
        monitor.assert_node_memory()
        assert error is None or isinstance(error, shardwire.InsufficientMemoryError)


@pytest.mark.parametrize("message_size", [64 << 20, 1024], ids=["64_mib", "control"])
def test_declared_message_sizes_do_not_exhaust_node_memory(message_size):
    """L2, L10: each connection of a user without grants sends 33 bytes of one frame."""
    with start_monitored_platform(1) as (platform, monitor), ExitStack() as streams:
        guest = create_user_client(platform, "guest")
        for _ in range(36):
            stream = streams.enter_context(open_data_stream(platform.get_node(CLUSTER, 0), guest))
            stream.sendall(encode_frame("authenticate", {}, message_size=message_size))
        wait_until(lambda: monitor.peak_node_bytes > MAX_NODE_OVERHEAD_BYTES, 4)
        monitor.assert_node_memory()


@pytest.mark.parametrize("schema_count", [60, 1], ids=["distinct", "control"])
def test_schemas_of_replaced_arrays_do_not_exhaust_node_memory(schema_count):
    """L10: 60 writes replace a one-row array. Each schema compresses to under 1 kB."""
    with start_monitored_platform(1) as (platform, monitor):
        writer = create_user_client(platform, "writer", ("write", "notes"))
        for index in range(60):
            metadata = {"text": str(index % schema_count) + "x" * 15_000_000}
            writer.write("notes", pa.table({"x": [1]}, metadata=metadata), mode="replace")
            monitor.assert_node_memory()


@pytest.mark.parametrize("name_length", [1_300_000, 1], ids=["1300_kb", "control"])
def test_pins_of_a_reader_do_not_exhaust_the_catalog(name_length):
    """L1: a column name has at most 1,024 bytes. Every node reads all pins repeatedly."""
    with start_monitored_platform(2) as (platform, monitor):
        node = platform.get_node(CLUSTER, 1)
        reader = create_user_client(platform, "reader", ("read", "small"))
        pin = {
            "array": "small",
            "version_id": reader.describe("small").version,
            "keys": {"digest": "0" * 64, "columns": ["x" * name_length]},
        }
        with suppress(OSError, http.client.HTTPException):
            for _ in range(60):
                body = pin | {"read_id": uuid.uuid4().hex}
                call_control_port(node, reader, "/v4/arrays.pin_read", body)
        assert monitor.peak_etcd_bytes < 10**9


@pytest.mark.parametrize("value_count", [23_000, 10], ids=["253_kb", "control"])
def test_finished_pulls_with_long_filters_do_not_exhaust_the_catalog(value_count):
    """L1, O14: 100 pulls have an IN list within the length limit. A guest then opens the page."""
    with start_monitored_platform(2) as (platform, monitor):
        analyst = create_user_client(platform, "analyst", ("read", "small"), ("write", "slice*"))
        where = f"x IN ({','.join(str(10**9 + index) for index in range(value_count))})"
        for index in range(100):
            analyst.pull(CLUSTER, "small", name=f"slice{index}", where=where).wait(20)
        guest, statuses = create_user_client(platform, "guest"), []
        initial_bytes = monitor.peak_etcd_bytes
        with suppress(OSError, http.client.HTTPException):
            for node in 5 * platform.list_nodes(CLUSTER):
                statuses.append(call_control_port(node, guest, "/overview.json")[0])
                time.sleep(1)
        assert monitor.peak_etcd_bytes < 10**9, f"{initial_bytes=}, {statuses=}"
        assert statuses == [200] * 10


@pytest.mark.parametrize("handle_count", [16_384, 100], ids=["at_limit", "control"])
def test_pin_above_the_handle_limit_is_refused_without_effect(handle_count):
    """L3, A10: the user holds handle_count handles, and requests one more."""
    with start_monitored_platform(1) as (platform, _), ExitStack() as resources:
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        reader = create_user_client(platform, "reader", ("read", "small"))
        version = resources.enter_context(reader.pin_version("small")).version
        # The lease of another process of the same user.
        pins = [
            {"array": "small", "version_id": version, "read_id": uuid.uuid4().hex}
            for _ in range(handle_count - 1)
        ]
        connection = resources.enter_context(closing(http.client.HTTPConnection(node.config.host)))
        connection.sock = open_tls_stream(reader, node.config.host, node.config.control_port)
        connection.request(
            "POST",
            "/v4/arrays.renew_lease",
            json.dumps({"lease_id": uuid.uuid4().hex, "intents": [], "pins": pins}),
            {"Authorization": f"Bearer {reader.profile.credentials.token}"},
        )
        assert connection.getresponse().status == 200
        with suppress(shardwire.OverloadedError):
            resources.enter_context(reader.pin_version("small"))
        admin.write("small", {"x": [0]}, mode="replace")
        time.sleep(32)
        assert reader.read("small", version=version).read_all().num_rows == 100
