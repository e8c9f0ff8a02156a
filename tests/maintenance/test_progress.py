"""Repair and compaction end, beside appends and with values that have no order."""

import socket
import sqlite3
import threading
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from urllib.parse import urlsplit

import msgspec
import pyarrow as pa
import pytest

import shardwire
from shardwire.system.checksum import compute_checksum
from tests.support.cases import with_control
from tests.support.platforms import capture_error, requires_etcd
from tests.support.rows import generate_table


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
