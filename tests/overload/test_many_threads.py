"""L10, AC1: a node's memory is bounded whatever its core_count is."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.monitored_platform import CLUSTER, start_monitored_platform
from tests.support.platforms import requires_etcd

pytestmark = requires_etcd


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setattr("shardwire.local.resources.choose_core_count", lambda node_count: 32)
    with start_monitored_platform(1) as (platform, monitor):
        yield platform.connect(CLUSTER, timeout=120)
        monitor.assert_node_memory()


def test_concurrent_refused_updates(client):
    names, arrays = [f"c{index}" for index in range(60)], [f"events{index}" for index in range(12)]
    assignments = dict.fromkeys(names, f"CAST(x AS VARCHAR) || '{os.urandom(500).hex()}'")
    for array in arrays:
        client.write(array, {"x": np.arange(10_000)} | dict.fromkeys(names, [""] * 10_000))
    with ThreadPoolExecutor(len(arrays)) as pool:
        futures = [pool.submit(client.update, each, assignments, where="x > 0") for each in arrays]
    assert {type(future.exception()) for future in futures} == {shardwire.InsufficientMemoryError}


def test_query_that_decodes_large_extents(client):
    client.write("events", pa.concat_tables([pa.table({"text": ["ab" * 500] * 40_000})] * 48))
    result = client.query("SELECT max(length(text || text || text)) AS length FROM events")
    assert result.to_pydict() == {"length": [3000]}


def test_filter_that_repeats_a_long_constant_in_each_row(client):
    client.write("events", {"x": np.arange(1_100_000)})
    where = f"length(CAST(x AS VARCHAR) || '{'a' * 3000}') = 3002"
    assert client.read("events", where=where).read_all()["x"].to_pylist() == list(range(10, 100))
