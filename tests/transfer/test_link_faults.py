"""Keyed, sorted and refreshing pulls over links that are cut, reset or slow."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until
from tests.support.platforms import FAST_LINK_MBIT, requires_etcd, start_shaped_platform

pytestmark = [pytest.mark.requires_root, requires_etcd]


def start_platform(source_node_count, lab_node_count):
    return start_shaped_platform(
        {"source": source_node_count, "lab": lab_node_count},
        node_memory_bytes=300 << 20,
        core_count=2,
        poll_interval_scale=1,
    )


def list_hosts(platform: shardwire.LocalPlatform, cluster: str) -> list[int]:
    return [node.host.index for node in platform.list_nodes(cluster)]


def count_received_bytes(platform: shardwire.LocalPlatform, cluster: str) -> int:
    counters = platform.network.get_byte_counters()
    return sum(counters[host].received_bytes for host in list_hosts(platform, cluster))


def build_events(row_count: int) -> pa.Table:
    generator = np.random.default_rng(1)
    keys, values = generator.integers(0, 1 << 62, (2, row_count))
    return pa.table({"id": np.arange(row_count), "key": keys, "value": values})


def build_documents() -> pa.Table:
    """Return 12 MB of incompressible rows. The sample of the column `text` has about 6 MB."""
    generator, row_count = np.random.default_rng(1), 60_000
    texts = [generator.bytes(200) for _ in range(row_count)]
    return pa.table({"id": np.arange(row_count), "text": texts})


@pytest.mark.parametrize("cut_seconds", [30, 5], ids=["trigger", "control"])
def test_keyed_pull_completes_after_a_cut_before_its_acceptance(cut_seconds):
    """The cut begins after the upload of the keys, and ends before `stall_timeout`."""
    with start_platform(2, 2) as platform, ThreadPoolExecutor(1) as executor:
        source, lab = platform.connect("source"), platform.connect("lab")
        events = build_events(100_000)
        source.write("events", events)
        absent_keys = np.random.default_rng(2).integers(0, 1 << 62, 1_000_000)
        keys = {"key": np.concatenate([absent_keys, events["key"].to_numpy()[:1000]])}
        platform.network.set_link_rate(50)
        initial_bytes = count_received_bytes(platform, "lab")

        future = executor.submit(lab.pull, "source", "events", keys=keys, stall_timeout=40)
        # The 8 MB of keys first pass through `lab` to `source`, and are then stored in `lab`.
        wait_until(
            lambda: count_received_bytes(platform, "lab") - initial_bytes > 9e6,
            30,
            interval=0.01,
        )
        platform.network.cut(list_hosts(platform, "source"), list_hosts(platform, "lab"))
        time.sleep(cut_seconds)
        assert [each.last_status.state for each in lab.list_transfers()] == ["accepting"]
        platform.network.heal()

        future.result().wait(60)
        assert lab.read("events").read_all().equals(events.slice(0, 1000))


@pytest.mark.parametrize("sort_column", ["text", "id"], ids=["trigger", "control"])
def test_sorted_pull_completes_on_slow_links(sort_column):
    """No link is cut, and all rows need about 20 s at `link_mbit`."""
    with start_platform(2, 2) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        documents = build_documents()
        source.write("documents", documents)
        platform.network.set_link_rate(4, queue_bytes=100_000)

        lab.pull("source", "documents", sort_by=[sort_column], stall_timeout=20).wait(90)

        platform.network.set_link_rate(FAST_LINK_MBIT)
        assert lab.read("documents").read_all().equals(documents.sort_by(sort_column))


@pytest.mark.parametrize("resets_connections", [True, False], ids=["trigger", "control"])
def test_sorted_pull_completes_after_one_connection_reset(resets_connections):
    """Arriving fragments are progress, also after a failed request."""
    with start_platform(2, 3) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        events = build_events(3_000_000)
        source.write("events", events)
        platform.network.set_link_rate(200)
        transfer = lab.pull("source", "events", sort_by=["key"], stall_timeout=6)
        wait_until(lambda: transfer.get_status().progress > 0.3, 30, interval=0.01)
        platform.network.set_link_rate(6, queue_bytes=100_000)
        wait_until(lambda: transfer.get_status().phase == "sorting", 60, interval=0.01)
        time.sleep(1)

        for node in platform.list_nodes("lab") if resets_connections else ():
            node.reset_connections()

        transfer.wait(70)
        platform.network.set_link_rate(FAST_LINK_MBIT)
        assert lab.read("events").read_all().equals(events.sort_by("key"))


@pytest.mark.parametrize("is_refresh", [True, False], ids=["trigger", "control"])
def test_refresh_completes_if_one_receiver_cannot_reach_the_source(is_refresh):
    """The other receivers reach all rows, so a refresh completes as a first pull does."""
    with start_platform(4, 3) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        events = build_events(601_000)
        source.write("events", events.slice(0, 600_000))
        lab.pull("source", "events").wait(30, replicated=True)
        source.write("events", events.slice(600_000), mode="append")
        platform.network.cut(list_hosts(platform, "source"), list_hosts(platform, "lab")[-1:])

        if is_refresh:
            transfer = lab.refresh("events", stall_timeout=7)
        else:
            transfer = lab.pull("source", "events", name="copy", stall_timeout=7)

        transfer.wait(60)
        assert lab.read("events" if is_refresh else "copy").read_all().equals(events)


@pytest.mark.parametrize("has_keys", [True, False], ids=["trigger", "control"])
def test_deadline_bounds_a_pull_on_slow_links(has_keys):
    """Both the upload of the keys and the unfiltered pull need more time than `deadline`."""
    deadline = 3
    with start_platform(2, 2) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("events", build_events(3_000_000))
        keys = {"key": np.random.default_rng(2).integers(0, 1 << 62, 1_000_000)}
        options = {"keys": keys} if has_keys else {}
        platform.network.set_link_rate(20)
        start_time = time.monotonic()

        with suppress(shardwire.TransferFailedError):
            lab.pull("source", "events", deadline=deadline, **options).wait(60)

        assert time.monotonic() - start_time < deadline + 4


@pytest.mark.parametrize("replicas", [1, 2], ids=["trigger", "control"])
def test_cancel_outbound_fails_a_pull_that_is_sorting(replicas):
    with start_platform(2, 2) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("events", build_events(1_500_000))
        platform.network.set_link_rate(150)
        transfer = lab.pull("source", "events", sort_by=["key"], replicas=replicas)
        (pin,) = source.list_outbound()
        wait_until(lambda: transfer.get_status().phase == "sorting", 30, interval=0.01)
        # The cut keeps the next renewal of the pin from preceding the commit by chance.
        platform.network.cut(list_hosts(platform, "source"), list_hosts(platform, "lab"))

        source.cancel_outbound(pin.pin_id)

        assert transfer.get_status().state == "streaming"
        time.sleep(3)
        platform.network.heal()
        with pytest.raises(shardwire.TransferFailedError):
            transfer.wait(30)
        assert "events" not in lab.list_arrays()


@pytest.mark.parametrize("phase", ["sorting", "staging"], ids=["trigger", "control"])
def test_status_reports_a_stall_of_a_sorted_pull(phase):
    """`stall_cause` is set once no row has arrived for a second."""
    with start_platform(2, 4) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("events", build_events(1_500_000))
        platform.network.set_link_rate(100)
        transfer = lab.pull("source", "events", sort_by=["key"])
        hosts = list_hosts(platform, "lab")
        if phase == "sorting":
            del hosts[transfer.get_status().coordinator]
            platform.network.cut(hosts[:1], hosts[1:])
        else:
            wait_until(lambda: transfer.get_status().progress > 0, 30, interval=0.01)
            platform.network.cut(list_hosts(platform, "source"), hosts)
        wait_until(lambda: transfer.get_status().phase == phase, 30, interval=0.01)

        progress, change_time = -1.0, time.monotonic()
        while True:
            status = transfer.get_status()
            assert status.state == "streaming"
            if status.progress != progress:
                progress, change_time = status.progress, time.monotonic()
            elif time.monotonic() - change_time > 3:
                break
            time.sleep(0.05)

        assert status.stall_cause, f"{status.idle_seconds=} after 3 s at {progress=}"
