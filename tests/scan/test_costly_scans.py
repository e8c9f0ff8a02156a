"""Scans whose extents take long, on nodes where each filter call is delayed."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.query.messages import QUERY, QueryRequest
from tests.polling import wait_until

NODE_COUNT = 3
ROW_COUNT = 2_000_000
SLOW_FILTER = "delayed >= 0 AND id % 1000 = 0"


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform(
        {"source": NODE_COUNT, "lab": 1},
        node_memory_bytes=256 << 20,
        core_count=1,
        preload=["tests.scan.delayed_filters"],
    ) as platform:
        yield platform


@pytest.fixture
def source(platform):
    """A client of a cluster whose array "events" has one shard of about 16 extents."""
    client, ids = platform.connect("source"), np.arange(ROW_COUNT)
    table = pa.table({"id": ids, "delayed": ids % 7})
    client.write_shards("events", [table] + [table[:0]] * (NODE_COUNT - 1))
    for path in list_logs(platform):
        path.write_text("")
    yield client
    client.drop("events")


def list_logs(platform):
    nodes = (platform.get_node("source", index) for index in range(NODE_COUNT))
    return [Path(node.config.state_directory, "scanned_rows") for node in nodes]


def count_scanned_rows(platform):
    return [sum(map(int, path.read_text().split())) for path in list_logs(platform)]


def test_other_holders_share_the_scan_of_one_shard(platform, source):
    result = source.query(f"SELECT sum(id) FROM events WHERE {SLOW_FILTER}")

    assert result[0].to_pylist() == [sum(range(0, ROW_COUNT, 1000))]
    assert all(count_scanned_rows(platform))


def test_query_past_its_time_limit_stops_scanning(platform, source):
    with pytest.raises(shardwire.InvalidRequestError, match="time limit"):
        source.query(f"SELECT count(*) FROM events WHERE {SLOW_FILTER}", timeout=0.1)

    def has_stopped():
        row_counts = count_scanned_rows(platform)
        time.sleep(1.5)
        return count_scanned_rows(platform) == row_counts

    wait_until(has_stopped)
    assert sum(count_scanned_rows(platform)) < ROW_COUNT


def test_query_that_waited_before_it_reached_the_node_reports_overload(source):
    """BC4: the call has used 59 s of its limit, as in the client's pool, and finds no queue."""
    request = QueryRequest(f"SELECT count(*) FROM events WHERE {SLOW_FILTER}", 60)

    with pytest.raises(shardwire.OverloadedError):
        source._session.control.call(QUERY, request, timeout=2, start_time=time.monotonic() - 59)


def test_count_is_progress_for_a_pull(platform, source):
    lab = platform.connect("lab")

    lab.pull("source", "events", where=SLOW_FILTER, stall_timeout=3).wait(120, replicated=True)

    assert lab.read("events").read_all()["id"].to_pylist() == list(range(0, ROW_COUNT, 1000))


def test_update_beside_appends_scans_each_row_once(platform, source):
    row, append_count = pa.table({"id": [1], "delayed": [0]}), 0
    with ThreadPoolExecutor(1) as pool:
        update = pool.submit(source.update, "events", {"id": "-1"}, where=SLOW_FILTER)
        while not update.done():
            source.write("events", row, mode="append")
            append_count += 1

    assert update.result() == ROW_COUNT // 1000
    assert ROW_COUNT <= sum(count_scanned_rows(platform)) < 1.5 * ROW_COUNT
    result = source.query("SELECT count(*), count_if(id = -1) FROM events")
    assert [column[0].as_py() for column in result] == [ROW_COUNT + append_count, ROW_COUNT // 1000]
