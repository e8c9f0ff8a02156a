"""Pins and refreshes under faults. Each `control` case omits the trigger."""

import mmap
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.system.checksum import compute_checksum
from tests.support.platforms import assert_readable, capture_error, requires_etcd, wait_until

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def generate_table(row_count, start_id=0):
    x, y = np.random.default_rng(start_id).integers(0, 2**62, (2, row_count))
    return pa.table({"id": np.arange(start_id, start_id + row_count), "x": x, "y": y})


@with_control
def test_pin_survives_repeated_crashes_of_one_node(has_trigger):
    """The control crashes a node to which the client is not connected."""
    table = generate_table(100_000)
    with shardwire.LocalPlatform({"mother": 3}, catalog="etcd") as platform:
        client = platform.connect("mother", addresses=platform.get_addresses("mother")[1:2])
        client.write("events", table)
        node = platform.get_node("mother", 1 if has_trigger else 2)
        # A new client renews its lease every 4 s from its first pin on.
        holder = platform.connect("mother", addresses=platform.get_addresses("mother")[1:2])
        with holder.pin_version("events") as pinned:
            start_time = time.monotonic()
            client.write("events", table[:1], mode="replace")
            for index in range(7):
                time.sleep(max(0, start_time + 4 * index + 1 - time.monotonic()))
                node.kill()
                node.start()

            assert holder.read("events", version=pinned.version).read_all().equals(table)


@with_control
def test_pin_survives_catalog_that_refuses_writes(has_trigger):
    table = generate_table(100_000)
    with shardwire.LocalPlatform({"mother": 4}) as platform:
        clients = [
            platform.connect("mother", addresses=[address])
            for address in platform.get_addresses("mother")
        ]
        contexts, versions = [], []
        for client in clients:
            client.write("events", table, mode="replace")
            contexts.append(client.pin_version("events"))
            versions.append(contexts[-1].__enter__().version)
        client.write("events", table[:1], mode="replace")
        path = platform.get_node("mother", 0).config.catalog.sqlite_path
        with closing(sqlite3.connect(path, isolation_level=None)) as connection:
            if has_trigger:
                connection.execute("BEGIN IMMEDIATE")
            time.sleep(24)
        time.sleep(4)

        for version in versions:
            assert client.read("events", version=version).read_all().equals(table)


PINNING_CLIENT = """
import sys, threading, time, shardwire
client = shardwire.connect(sys.argv[1])
def pin_until_replaced(name):
    while True:
        start_time = time.monotonic()
        with client.pin_version(name) as pinned:
            if time.monotonic() - start_time > 5:
                try:
                    table = client.read(name, version=pinned.version).read_all()
                    assert table.num_rows == pinned.row_count
                except Exception as error:
                    print(repr(error), flush=True)
        if pinned.row_count == 1:
            return
print("ready", flush=True)
threads = [threading.Thread(target=pin_until_replaced, args=[n]) for n in client.list_arrays()]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
"""


@with_control
def test_pin_of_paused_client_is_readable_beside_a_pull(has_trigger):
    """The control has the same pause and replacement, but no pull."""
    table = generate_table(100_000)
    with shardwire.LocalPlatform({"mother": 2, "lab": 1}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.limit_destination("lab", max_transfers=0)
        names = [f"events_{index}" for index in range(24)]
        for name in names:
            mother.write(name, table)
            if has_trigger:
                lab.pull("mother", name, columns=["id"])
        command = [sys.executable, "-c", PINNING_CLIENT, platform.get_profile_path("mother")]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                process.stdout.readline()
                time.sleep(2)
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.3)
                for name in names:
                    mother.write(name, table[:1], mode="replace")
                time.sleep(7)
                process.send_signal(signal.SIGCONT)
                errors = process.communicate(timeout=60)[0]
            finally:
                process.kill()

        assert not errors


@with_control
@pytest.mark.parametrize("change", ["write", "filter"])
def test_running_refresh_keeps_later_change(change, has_trigger):
    """Both serial orders keep the change. The control waits for the refresh before the change."""
    table, written = generate_table(200_000), generate_table(5, 1_000_000)
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", node_mbit=4)

        transfer = lab.refresh("events")
        if not has_trigger:
            transfer.wait(replicated=True)
        if change == "write":
            lab.write("events", written, mode="replace")
        else:
            lab.refresh("events", where="id < 10").wait()
        capture_error(transfer.wait)

        expected = written if change == "write" else table[:10]
        actual = lab.read("events").read_all()
        assert actual.equals(expected), f"{actual.num_rows=}, {lab.describe('events').source=}"


@with_control
def test_pins_survive_silence_of_one_of_two_hosts(has_trigger):
    """Each host has 8 nodes. The control kills them, so their connections are refused at once."""
    with shardwire.LocalPlatform({"mother": 16}, catalog="etcd") as platform, ExitStack() as pins:
        nodes, addresses = platform.list_nodes("mother"), platform.get_addresses("mother")
        for node in nodes:
            node.kill()
            failure_domain = f"host-{node.config.node // 8}"
            node.config = msgspec.structs.replace(node.config, failure_domain=failure_domain)
            node.start()
        client, versions = platform.connect("mother", addresses=addresses[:1]), []
        client.get_status()
        for index in range(200):
            client.write("events", generate_table(1, index), mode="replace")
            holder = platform.connect("mother", addresses=addresses[8:])
            versions.append(pins.enter_context(holder.pin_version("events")).version)
        client.drop("events")
        time.sleep(5)
        for node in nodes[8:]:
            node.pause() if has_trigger else node.kill()
            pins.callback(node.resume)
        time.sleep(28)

        pinned_versions = {pin.version for pin in client.list_outbound()}
        errors = [
            capture_error(lambda v=version: client.read("events", version=v).read_all())
            for version in set(versions) - pinned_versions
        ]
        assert not errors, f"{len(errors)} of {len(versions)} pins expired: {errors[0]!r}"


def corrupt_values(node, values):
    """Flip one bit in each of `values` that the node stores, and return their count."""
    path = Path(node.config.store_directory, "segment")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        offsets = [memory.find(value.tobytes()[:7]) for value in values]
        for offset in (offset for offset in offsets if offset >= 0):
            memory[offset] ^= 1
    return sum(offset >= 0 for offset in offsets)


@with_control
def test_refresh_keeps_rows_whose_reachable_copy_is_corrupt(has_trigger):
    """The control has the same corruption and restart, but no refresh."""
    values = np.random.default_rng(0).integers(0, 2**64, 3_000_000, np.uint64)
    # Blocks store offsets from their minimum, so this keeps the low 7 bytes unchanged.
    values[::1000], values[1::1000] = 0, 2**63
    table = pa.table({"x": values})
    with shardwire.LocalPlatform({"mother": 1, "lab": 4}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.pull("mother", "events").wait(replicated=True)
        assert corrupt_values(platform.get_node("lab", 0), values[500::20_000]), "setup"
        platform.get_node("lab", 3).kill()
        if has_trigger:
            lab.refresh("events").wait()
        platform.get_node("lab", 3).start()

        assert_readable(lab, "events", table, 15)


def test_replacing_pull_with_one_replica_keeps_no_corrupt_copy():
    values = np.random.default_rng(0).integers(0, 2**64, 3_000_000, np.uint64)
    values[::1000], values[1::1000] = 0, 2**63
    table = pa.table({"x": values})
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.pull("mother", "events").wait(replicated=True)
        assert corrupt_values(platform.get_node("lab", 0), values[500::200_000]), "setup"

        lab.pull("mother", "events", replace=True, replicas=1).wait(60, replicated=True)

        assert lab.read("events").read_all().equals(table)


def is_repaired(client):
    try:
        status = client.get_status()
    except shardwire.DataUnavailableError:
        return False
    return all(node.is_alive for node in status.nodes) and not status.under_replicated_bytes


@with_control
def test_wiped_node_restores_blocks_that_two_arrays_share(has_trigger):
    with shardwire.LocalPlatform({"mother": 3}, node_memory_bytes=96 << 20) as platform:
        client, node = platform.connect("mother"), platform.get_node("mother", 1)
        client.write("events", generate_table(5_500_000))
        client.create_backup("events")
        if has_trigger:
            client.restore_backup("events", new_name="restored")

        def list_used_fractions():
            return [each.used_bytes / each.budget_bytes for each in client.get_status().nodes]

        assert max(list_used_fractions()) < 0.6, "setup: the restore must share blocks"
        node.kill(wipe=True)
        node.start()
        time.sleep(3)

        assert wait_until(lambda: is_repaired(client), 20), f"{list_used_fractions()=}"


def test_drain_copies_blocks_that_two_arrays_share_once():
    table = generate_table(2_000_000)
    with shardwire.LocalPlatform({"mother": 4}) as platform:
        client = platform.connect("mother")
        client.write("events", table)
        client.create_backup("events")
        client.restore_backup("events", new_name="restored")
        used_bytes = sum(node.used_bytes for node in client.get_status().nodes)

        client.drain_node(3)

        assert sum(node.used_bytes for node in client.get_status().nodes[:3]) < 1.05 * used_bytes
        assert client.read("restored").read_all().equals(table)


def start_delay_proxy(url, delay_seconds, resources):
    """Return the URL of a proxy that delays each response from `url`."""
    target = urlsplit(url).hostname, urlsplit(url).port
    listener = resources.enter_context(socket.create_server((target[0], 0)))

    def copy_bytes(source, destination, seconds):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while source.recv(1, socket.MSG_PEEK):
                time.sleep(seconds)
                destination.sendall(source.recv(1 << 20))
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        with suppress(OSError):
            while True:
                caller, server = listener.accept()[0], socket.create_connection(target)
                for arguments in (caller, server, 0), (server, caller, delay_seconds):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"https://{target[0]}:{listener.getsockname()[1]}"


def delay_catalog(node, delay_seconds, resources):
    catalog = node.config.catalog
    urls = tuple(start_delay_proxy(url, delay_seconds, resources) for url in catalog.etcd_endpoints)
    node.kill()
    catalog = msgspec.structs.replace(catalog, etcd_endpoints=urls)
    node.config = msgspec.structs.replace(node.config, catalog=catalog)
    node.start()


@contextmanager
def run_appends(client, name, thread_count):
    stop_event, rows, errors = threading.Event(), generate_table(5), []

    def append_rows():
        while not stop_event.is_set():
            errors.append(capture_error(lambda: client.write(name, rows, mode="append")))

    threads = [threading.Thread(target=append_rows) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    try:
        yield errors
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


@requires_etcd
@with_control
@pytest.mark.idle_cores
def test_repair_finishes_beside_appends_if_leader_has_slow_catalog(has_trigger):
    """The control has the same proxy and appends, but no delay."""
    ranks = [compute_checksum(f"events_0/{node}".encode()) for node in range(4)]
    assert max(ranks) == ranks[1], "setup: node 1 must be the commit node"
    with ExitStack() as proxies, shardwire.LocalPlatform({"mother": 4}, catalog="etcd") as platform:
        delay_catalog(platform.get_node("mother", 0), 0.05 * has_trigger, proxies)
        client = platform.connect("mother", addresses=platform.get_addresses("mother")[1:2])
        client.get_status()
        client.write("events_0", generate_table(1_000_000))
        with run_appends(client, "events_0", thread_count=4):
            platform.get_node("mother", 3).kill(wipe=True)
            time.sleep(25)

            assert client.get_status().under_replicated_bytes == 0


@with_control
def test_compaction_ends_for_column_of_nan_and_null(has_trigger):
    table = pa.table({"x": [float("nan") if has_trigger else 1.0, None]})
    with shardwire.LocalPlatform({"mother": 2}) as platform:
        client = platform.connect("mother")
        client.write("events", table)
        client.write("events", table, mode="append")
        path = platform.get_node("mother", 0).config.catalog.sqlite_path

        def load_revision():
            with closing(sqlite3.connect(path)) as connection:
                sql = "SELECT revision FROM entries WHERE key = 'arrays/events'"
                return connection.execute(sql).fetchone()

        time.sleep(4)
        revision = load_revision()
        time.sleep(3)

        assert load_revision() == revision
