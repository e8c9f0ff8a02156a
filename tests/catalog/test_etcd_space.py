"""A cluster whose etcd reaches its quota."""

import asyncio
import math
import os

import pytest
import urllib3

import shardwire
from shardwire.catalog import Transaction
from shardwire.catalog.backend import KeyRange
from shardwire.catalog.etcd_space import CompactionPolicy
from shardwire.catalog.factory import create_backend
from shardwire.errors import CatalogUnavailableError
from shardwire.local import etcd as local_etcd
from shardwire.rpc.credentials import get_server_name
from tests.polling import wait_until

pytestmark = pytest.mark.skipif(local_etcd.find_etcd() is None, reason="etcd is not installed")


def get_health(platform):
    config, token = platform.get_node("lab", 0).config, platform.get_credentials("lab").token
    with urllib3.HTTPSConnectionPool(
        config.host,
        config.control_port,
        ca_certs=config.credentials.ca_file,
        server_hostname=get_server_name(0),
    ) as pool:
        return pool.request("GET", "/health", headers={"Authorization": f"Bearer {token}"})


def test_full_catalog_shows_its_alarm_and_recovers_once_there_is_space(monkeypatch):
    monkeypatch.setitem(local_etcd._OPTIONS, "quota-backend-bytes", str(8 << 20))
    with shardwire.LocalPlatform({"lab": 2}, catalog="etcd") as platform, asyncio.Runner() as loop:
        client = platform.connect("lab")
        client.write("before", {"x": [1, 2]})
        backend = create_backend(platform.get_node("lab", 0).config.catalog, "test")
        written_keys = []
        with pytest.raises(CatalogUnavailableError, match="space exceeded"):
            for index in range(1000):
                key = f"filler/{index:04}"
                loop.run(backend.commit(Transaction(puts={key: os.urandom(200_000)})))
                written_keys.append(key)
        (entries,) = loop.run(backend.read([KeyRange("filler/", "filler0", True)])).ranges
        assert [entry.key for entry in entries] == written_keys
        wait_until(lambda: b"NOSPACE" in get_health(platform).data)

        request = b'{"key": "ZmlsbGVyLw==", "range_end": "ZmlsbGVyMA=="}'  # filler/ to filler0
        loop.run(backend._gateway.post(backend._endpoints[0], "kv/deleterange", request, 10))

        wait_until(lambda: get_health(platform).status == 200)
        backend._full_time = -math.inf
        # These overwrites exceed the quota again, so they need the history to be discarded.
        for _ in range(48):
            assert loop.run(backend.commit(Transaction(puts={"large": os.urandom(500_000)})))
        loop.run(backend.close())
        wait_until(lambda: get_health(platform).status == 200)
        client.write("after", {"x": [3]})
        assert client.read("before").read_all().to_pydict() == {"x": [1, 2]}


def test_large_database_is_compacted_only_after_it_has_grown():
    policy, mebibytes = CompactionPolicy(), [2, 2, 100, 105, 80, 85, 91, 91, 10, 10]

    decisions = [policy.decide_compaction(size << 20) for size in mebibytes]

    assert decisions == [True, True, True, False, False, False, True, False, True, True]
