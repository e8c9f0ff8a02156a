"""Platforms, data and measurements that the fault tests share."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pytest

import shardwire

# Promise P3 in guarantees.md.
MAX_LATENCY_SECONDS = 2
FAST_LINK_MBIT = 1000
requires_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on PATH")
requires_root = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("tc"), reason="link_mbit requires root and iproute2"
)


def start_shaped_platform(clusters, **options):
    return shardwire.LocalPlatform(clusters, catalog="etcd", link_mbit=FAST_LINK_MBIT, **options)


def generate_random_table(megabytes, seed=0):
    """Return one incompressible int64 column, x."""
    return pa.table({"x": np.random.default_rng(seed).integers(0, 2**62, megabytes * 125_000)})


def append_tables(client, name, tables):
    for index, table in enumerate(tables):
        client.write(name, table, mode="append" if index else "create")


def reconfigure_cluster(platform, cluster, *, wipe=False, **settings):
    """Restart all nodes of cluster with new values for the given node.toml settings."""
    nodes = platform.list_nodes(cluster)
    for node in nodes:
        node.kill(wipe=wipe)
    for node in nodes:
        node.config = msgspec.structs.replace(node.config, **settings)
        node.start()


def cut_clusters(platform, *clusters):
    platform.network.cut(
        *([node.host.index for node in platform.list_nodes(cluster)] for cluster in clusters)
    )


def wait_until(condition, timeout):
    """Return whether condition() became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.1)
    return True


def wait_for_outcome(transfer, timeout, *, replicated=False):
    """Return "succeeded", "pending" or "failed: <error>"."""
    try:
        transfer.wait(timeout, replicated=replicated)
    except (TimeoutError, shardwire.OutcomeUnknownError):
        return "pending"
    except shardwire.ShardwireError as error:
        return f"failed: {error!r}"
    return "succeeded"


def capture_error(operation):
    """Return the ShardwireError that operation() raises, or None."""
    try:
        operation()
    except shardwire.ShardwireError as error:
        return error
    return None


def assert_readable(client, name, expected, timeout):
    def compare_rows():
        assert client.read(name).read_all().equals(expected), f"array {name!r} has wrong rows"

    wait_until(lambda: capture_error(compare_rows) is None, timeout)
    error = capture_error(compare_rows)
    assert error is None, f"array {name!r} is unreadable after {timeout=} s: {error!r}"


def list_processes(platform, cluster):
    return [psutil.Process(pid) for node in platform.list_nodes(cluster) for pid in node.pids]


def measure_seconds(operation):
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


@contextmanager
def collect_samples(get_sample, interval=0.1):
    """Yield a list to which a thread appends get_sample() until the block ends."""
    samples, stop_event = [get_sample()], threading.Event()

    def append_samples():
        while not stop_event.wait(interval):
            samples.append(get_sample())

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(append_samples)
        try:
            yield samples
        finally:
            stop_event.set()
        future.result()


def collect_latencies(operation, interval=0.1):
    """Like collect_samples, with the seconds of each call after one warm-up call."""
    operation()
    return collect_samples(lambda: measure_seconds(operation), interval)


def list_used_bytes(client):
    return [node.used_bytes for node in client.get_status().nodes]


def is_repaired(client):
    try:
        status = client.get_status()
    except shardwire.DataUnavailableError:
        return False
    return all(node.is_alive for node in status.nodes) and not status.under_replicated_bytes
