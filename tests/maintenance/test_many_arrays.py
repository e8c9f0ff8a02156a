"""A node's maintenance costs what has changed among the arrays that it holds."""

import re
import time

import pytest

import shardwire
from shardwire.arrays.records import load_array
from shardwire.catalog.version_index import INDEX_PREFIX
from shardwire.config import DEFAULT_MIN_SHARD_BYTES
from shardwire.model.metadata import list_holders
from tests.arrays.helpers import get_used_bytes, run_on_catalog
from tests.monitoring.test_pages import fetch_metrics, fetch_page
from tests.polling import wait_until

NODE_COUNT = 5
NAMES = [f"array_{index:03}" for index in range(40)]


@pytest.fixture
def platform():
    with shardwire.LocalPlatform(
        {"lab": NODE_COUNT},
        min_shard_bytes=DEFAULT_MIN_SHARD_BYTES,
        preload=["tests.maintenance.large_catalog", "tests.cluster.suspended_collection"],
    ) as platform:
        yield platform


@pytest.fixture
def lab(platform):
    client = platform.connect("lab")
    for name in NAMES:
        client.write(name, {"x": [1]})
    return client


@pytest.fixture
def call_catalog(platform, tmp_path):
    config = platform.get_node("lab", 0).config.catalog
    return lambda operation: run_on_catalog(config, tmp_path, operation)


def list_reference_counts(platform):
    logs = (node.read_log() for node in platform.list_nodes("lab"))
    return [list(map(int, re.findall(r"collecting (\d+) references", log))) for log in logs]


def wait_until_idle(platform):
    def is_idle():
        counts = list_reference_counts(platform)
        time.sleep(4)
        return counts == list_reference_counts(platform)

    wait_until(is_idle)


def test_only_holders_collect_after_an_append_and_only_its_array(platform, lab, call_catalog):
    wait_until_idle(platform)
    earlier_counts = list_reference_counts(platform)

    lab.write(NAMES[0], {"x": [2]}, mode="append")
    wait_until_idle(platform)

    state = call_catalog(lambda catalog: load_array(catalog, NAMES[0]))
    pairs = zip(earlier_counts, list_reference_counts(platform), strict=True)
    counts = {node: later[len(earlier) :] for node, (earlier, later) in enumerate(pairs)}
    holders = list_holders(state.version.shards)
    # The extent that compaction has replaced may have had another second holder.
    assert holders <= {node for node in counts if counts[node]}
    assert sum(map(bool, counts.values())) < NODE_COUNT
    assert max(count for each in counts.values() for count in each) == 1


def test_drops_and_renames_leave_no_blocks_and_no_index_entries(lab, call_catalog):
    for name in NAMES[::2]:
        lab.rename(name, f"{name}_renamed")
    for name in lab.list_arrays():
        assert lab.read(name).read_all()["x"].to_pylist() == [1]
        lab.drop(name)

    wait_until(lambda: get_used_bytes(lab) == 0)
    wait_until(lambda: not call_catalog(lambda catalog: catalog.list_prefix(INDEX_PREFIX)))


def test_each_wiped_node_restores_all_its_arrays(platform, lab):
    for node in platform.list_nodes("lab"):
        node.kill(wipe=True)
        node.start()
        wait_until(lambda: lab.get_status().under_replicated_bytes == 0)

    assert [lab.read(name).read_all()["x"].to_pylist() for name in NAMES] == [[1]] * len(NAMES)


def test_status_counts_large_unchecked_stores_without_searching_them(platform, lab, monkeypatch):
    for node in platform.list_nodes("lab")[:2]:
        node.kill()
        monkeypatch.setitem(node.environment, "SUSPEND_COLLECTION", "1")
        node.start()
    wait_until(lambda: all(node.is_alive for node in lab.get_status().nodes))

    status = lab.get_status()

    assert status.under_replicated_bytes == sum(node.used_bytes for node in status.nodes[:2])
    assert (status.lost_row_count, status.unavailable_row_count) == (0, 0)


def test_error_suggests_a_name_in_a_large_catalog(lab):
    with pytest.raises(shardwire.ArrayNotFoundError, match="did you mean 'array_039'"):
        lab.describe("array_039xyz")


def test_status_page_of_a_large_catalog_has_the_first_and_the_pinned_arrays(platform, lab):
    with lab.pin_version(NAMES[-1]):
        lab.write(NAMES[-1], {"x": [1, 2]}, mode="replace")
        overview = fetch_page(platform, "/overview.json").json()

    assert overview["has_more_arrays"]
    row_counts = {array["name"]: array["row_count"] for array in overview["arrays"]}
    assert row_counts == {**dict.fromkeys(NAMES[:3], 1), NAMES[-1]: 2}
    assert overview["retained_bytes"] > 0
    assert fetch_metrics(platform)["cluster_arrays",] == len(NAMES)
