"""L10, L6: no request within the limits exhausts a node, or delays another user by 2 s."""

import os
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from shardwire import InsufficientMemoryError, limits
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.endpoint import Access
from tests.security.endpoints import RequestGenerator, get_declared_endpoints
from tests.support.monitored_platform import (
    CLUSTER,
    collect_query_latencies,
    create_user_client,
    open_tls_stream,
    start_monitored_platform,
)
from tests.support.platforms import MAX_LATENCY_SECONDS, capture_error, requires_etcd

pytestmark = [requires_etcd, pytest.mark.idle_cores]

MAX_REQUEST_SECONDS = 30
MAX_FIELD_BYTES = limits.MAX_REQUEST_BYTES - 4096


@contextmanager
def enforce_resource_limits():
    """Yield a node and the client of a user with every grant."""
    with start_monitored_platform(1) as (platform, monitor):
        client = create_user_client(
            platform, "analyst", ("admin", "*"), timeout=MAX_REQUEST_SECONDS
        )
        with client, collect_query_latencies(platform) as latencies:
            yield platform.get_node(CLUSTER, 0), client
        monitor.assert_node_memory()
        assert monitor.peak_etcd_bytes < 10**9
        assert max(latencies) < MAX_LATENCY_SECONDS
        assert platform.connect(CLUSTER).read("small").read_all().num_rows == 100


class CompleteRequestGenerator(RequestGenerator):
    """Gives optional fields a value too."""

    def _generate_value(self, info):
        is_union = isinstance(info, msgspec.inspect.UnionType)
        return super()._generate_value(info.types[0] if is_union else info)


def iterate_enlarged_values(value):
    """Yield copies of value in which one number is huge, or one sequence fills the request."""
    if isinstance(value, str):
        yield "a" * MAX_FIELD_BYTES
    elif isinstance(value, bytes):
        yield bytes(MAX_FIELD_BYTES * 3 // 4)
    elif isinstance(value, float):
        yield 1e300
    elif type(value) is int:
        yield from (2**31 - 1, 2**63 - 1)
    elif isinstance(value, dict):
        for key, item in value.items():
            yield from (value | {key: each} for each in iterate_enlarged_values(item))
    elif isinstance(value, list):
        yield value * (MAX_FIELD_BYTES // len(msgspec.json.encode(value)))
        for index, item in enumerate(value):
            for enlarged in iterate_enlarged_values(item):
                yield [*value[:index], enlarged, *value[index + 1 :]]


def test_each_field_of_each_user_endpoint_at_the_request_size_limit():
    endpoints = [each for each in get_declared_endpoints().values() if Access.USER in each.access]
    with (
        enforce_resource_limits() as (node, client),
        closing(DataClient(credentials := client.profile.credentials)) as data,
        closing(ControlClient([node.config.address], credentials, 2)) as control,
    ):
        client.write("target", {"x": [1]})
        values = {"array": "target", "source_array": "target", "source_cluster": CLUSTER}
        generator = CompleteRequestGenerator(
            values | {"version_id": client.describe("target").version, "digest": "0" * 64}
        )
        call_data = partial(data.call, node.config.address, timeout=2)
        for endpoint in endpoints:
            error = capture_error(partial(call_data, endpoint, None))
            call = control.call if "unknown data endpoint" in str(error) else call_data
            for request in iterate_enlarged_values(generator.generate_request(endpoint)):
                start_time = time.monotonic()
                error = capture_error(partial(call, endpoint, request))
                assert time.monotonic() - start_time < MAX_REQUEST_SECONDS, endpoint.name
                assert "internal error" not in str(error), endpoint.name


def test_widest_schema_with_the_longest_names():
    names = [
        f"c{index}".ljust(limits.MAX_COLUMN_NAME_BYTES, "x")
        for index in range(limits.MAX_COLUMN_COUNT)
    ]
    table, array = pa.table({name: [1] for name in names}), "a" * limits.MAX_NAME_LENGTH
    with enforce_resource_limits() as (_, client):
        client.write(array, table)
        assert client.read(array, columns=names).read_all() == table
        assert client.query(f"SELECT * FROM {array}") == table
        client.pull(CLUSTER, array, name="copy").wait(MAX_REQUEST_SECONDS)
        client.write(array, table, mode="append")
        assert client.describe(array).row_count == 2
        client.drop(array)


def test_longest_filter_in_each_statement():
    values = np.random.default_rng(0).integers(10**9, 10**10, limits.MAX_FILTER_LENGTH // 11 - 10)
    where = f"x IN (1,{','.join(map(str, values))})".ljust(limits.MAX_FILTER_LENGTH)
    with enforce_resource_limits() as (_, client):
        client.write("target", {"x": [1, 2], "y": [0, 0]})
        assert client.read("target", where=where).read_all().num_rows == 1
        sql = f"SELECT x FROM target WHERE {where}"[: limits.MAX_QUERY_LENGTH]
        assert client.query(sql).num_rows == 1
        client.pull(CLUSTER, "target", name="copy", where=where).wait(MAX_REQUEST_SECONDS)
        assert client.update("target", {"y": "1"}, where=where) == 1
        client.refresh("copy").wait(MAX_REQUEST_SECONDS)
        assert client.delete("target", where=where) == 1


def test_longest_assignments():
    branches = " ".join(f"WHEN x={index} THEN 1" for index in range(limits.MAX_QUERY_LENGTH // 21))
    expression = f"CASE {branches} END".ljust(limits.MAX_QUERY_LENGTH)
    with enforce_resource_limits() as (_, client):
        client.write("target", {"x": [1, 2], "y": [0, 0]})
        assert client.update("target", {"y": expression}, where="x = 1") == 1


def test_widest_select_list_and_deepest_expression():
    outputs = ", ".join(f"x + {index} AS c{index}" for index in range(limits.MAX_COLUMN_COUNT))
    depth = limits.MAX_FILTER_DEPTH - 1
    where = "coalesce(" * depth + "x" + ", 0)" * depth + " = 1"
    with enforce_resource_limits() as (_, client):
        assert client.query(f"SELECT {outputs} FROM small").shape == (100, limits.MAX_COLUMN_COUNT)
        assert client.read("small", where=where).read_all().num_rows == 1


def test_largest_pull_request_with_a_large_schema():
    name_length = limits.MAX_PULL_REQUEST_BYTES // limits.MAX_COLUMN_COUNT - 3
    names = [f"c{index}".ljust(name_length, "x") for index in range(limits.MAX_COLUMN_COUNT)]
    table = pa.table({name: [1] for name in names}, metadata={"text": os.urandom(130_000)})
    with enforce_resource_limits() as (_, client):
        client.write("target", table)
        client.pull(CLUSTER, "target", name="copy", columns=names).wait(MAX_REQUEST_SECONDS)
        status = client.refresh("copy").wait(MAX_REQUEST_SECONDS)
        assert status.request.columns == tuple(names)
        assert len(client.list_transfers()) == 2


def test_largest_value_on_a_smaller_node():
    value = os.urandom(1 << 20) * (limits.MAX_VALUE_BYTES >> 20)
    table = pa.table({"x": pa.array([value], pa.large_binary())})
    with enforce_resource_limits() as (_, client), pytest.raises(InsufficientMemoryError):
        client.write("target", table)


def test_largest_key_count():
    keys = pa.table({"x": 7 * np.arange(limits.MAX_KEY_COUNT)})
    with enforce_resource_limits() as (_, client):
        assert client.read("small", keys=keys).read_all().num_rows == 15
        client.pull(CLUSTER, "small", name="copy", keys=keys).wait(MAX_REQUEST_SECONDS)
        assert client.describe("copy").row_count == 15


@pytest.mark.parametrize("user_count", [1, 10])
def test_unfinished_request_bodies_of_the_largest_size(user_count):
    with enforce_resource_limits() as (node, client), ExitStack() as streams:
        tokens = [client.profile.credentials.token]
        tokens += [client.create_user(f"user{index}") for index in range(1, user_count)]
        for token in tokens * (140 // user_count):
            request = (
                "POST /v4/arrays.describe HTTP/1.1\r\nHost: node\r\n"
                f"Authorization: Bearer {token}\r\n"
                f"Content-Length: {limits.MAX_REQUEST_BYTES}\r\n\r\n"
            ).encode() + bytes(limits.MAX_REQUEST_BYTES - 1)
            stream = open_tls_stream(client, node.config.host, node.config.control_port)
            with suppress(OSError):
                streams.enter_context(stream).sendall(request)
