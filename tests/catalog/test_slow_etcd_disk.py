"""SX6: an etcd leader with a slow disk gives up its role."""

import shutil
import subprocess
import time
from contextlib import contextmanager

import pytest

import shardwire
from shardwire.catalog.etcd_leader import choose_successor
from tests.polling import wait_until
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_samples,
    generate_random_table,
    measure_seconds,
    requires_etcd,
    requires_root,
)

requires_strace = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not on PATH")


@pytest.mark.parametrize(
    ("sync_seconds", "expected"),
    [
        ({"a": 0.4, "b": 0.002, "c": 0.001}, "c"),
        ({"a": 0.4, "b": 0.3, "c": 0.001}, None),
        ({"a": 0.4, "c": 0.001}, None),
        ({"a": 0.02, "b": 0.001, "c": 0.001}, None),
        ({"b": 0.001, "c": 0.001}, None),
    ],
    ids=["slow_leader", "slow_majority", "silent_follower", "fast_leader", "silent_leader"],
)
def test_successor_needs_a_much_faster_majority(sync_seconds, expected):
    assert choose_successor(sync_seconds, "a", member_count=3) == expected


def start_platform(clusters):
    return shardwire.LocalPlatform(
        clusters, catalog="etcd", node_memory_bytes=256 << 20, core_count=2, poll_interval_scale=1
    )


@contextmanager
def delay_disk_syncs(member, milliseconds):
    calls = "fsync,fdatasync"
    injection = f"inject={calls}:delay_enter={1000 * milliseconds}"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}", "-e", injection]
    tracer = subprocess.Popen([*command, "-p", str(member.pid)])
    try:
        time.sleep(0.5)
        assert tracer.poll() is None, f"strace cannot attach to pid={member.pid}"
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def collect_latencies(operation):
    operation()
    return collect_samples(lambda: measure_seconds(operation))


@requires_etcd
@requires_root
@requires_strace
def test_leader_with_slow_disk_is_replaced():
    with start_platform({"lab": 1}) as platform:
        client, catalog = platform.connect("lab"), platform.get_catalog("lab")
        member = catalog.find_leader()

        def is_replaced():
            capture_error(lambda: client.write("notes", {"x": [1]}, mode="replace"))
            return catalog.find_leader() is not member

        with delay_disk_syncs(member, milliseconds=400):
            wait_until(is_replaced)


@requires_etcd
@requires_root
@requires_strace
@pytest.mark.idle_cores
def test_small_commands_are_prompt_beside_slow_etcd_disk():
    small_table = generate_random_table(1).slice(0, 4000)
    with start_platform({"mother": 4, "lab": 3}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", generate_random_table(48))
        mother.write("counters", small_table)
        mother.limit_destination("lab", node_mbit=2)
        lab.pull("mother", "events")
        member = platform.get_catalog("mother").find_leader()
        with (
            collect_latencies(lambda: mother.write("notes", small_table, mode="replace")) as writes,
            collect_latencies(lambda: mother.update("counters", {"x": "x + 1"})) as updates,
            collect_latencies(lambda: mother.read("counters").read_all()) as reads,
            delay_disk_syncs(member, milliseconds=400),
        ):
            time.sleep(20)
        latencies = writes + updates + reads
        late_latencies = [round(each, 1) for each in latencies if each > MAX_LATENCY_SECONDS]
        print(f"\n{len(latencies)=}, {max(latencies)=:.1f}, {late_latencies=}")
        assert len(late_latencies) <= len(latencies) / 100
