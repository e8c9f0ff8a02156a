"""Writes, backups, restores and compaction run in bulk processes, and outlive their faults."""

import os
import signal
import threading
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from tests.polling import wait_until

ROW_COUNT = 6_000_000


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 2}, core_count=2) as platform:
        yield platform


@pytest.fixture
def client(platform):
    with platform.connect("lab") as client:
        yield client
        client.delete_backups("rows", keep=0)
        with suppress(shardwire.ArrayNotFoundError):
            client.drop("rows")


@pytest.fixture(scope="module")
def table():
    rng = np.random.default_rng(0)
    return pa.table({"x": rng.integers(1 << 62, size=ROW_COUNT), "y": rng.random(ROW_COUNT)})


def list_bulk_pids(platform):
    return [pid for node in platform.list_nodes("lab") for pid in node.bulk_pids]


@contextmanager
def signal_busy_processes(platform, signal_number):
    """Signal the first bulk process of each node that starts a call. Provide their IDs."""
    signalled_pids, is_done = [], threading.Event()

    def signal_process(node):
        while not is_done.wait(0.001):
            for pid in node.bulk_pids:
                with suppress(psutil.Error, ProcessLookupError):
                    threads = [psutil.Process(each.id) for each in psutil.Process(pid).threads()]
                    if any(each.status() == psutil.STATUS_RUNNING for each in threads[1:]):
                        os.kill(pid, signal_number)
                        return signalled_pids.append(pid)

    threads = [
        threading.Thread(target=signal_process, args=[n]) for n in platform.list_nodes("lab")
    ]
    for thread in threads:
        thread.start()
    try:
        yield signalled_pids
    finally:
        is_done.set()
        for thread in threads:
            thread.join()


def repeat_until_signalled(platform, signal_name, run_step, check_step):
    def run_once():
        with signal_busy_processes(platform, signal.Signals[signal_name]) as signalled_pids:
            run_step()
        check_step()
        return signalled_pids

    wait_until(run_once, 120)


def assert_rows_equal(client, expected):
    assert client.read("rows").read_all() == expected


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_write_outlives_its_process(platform, client, table, signal_name):
    repeat_until_signalled(
        platform,
        signal_name,
        lambda: client.write("rows", table, mode="replace", replicas=2),
        lambda: assert_rows_equal(client, table),
    )


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_backup_and_restore_outlive_their_processes(platform, client, table, signal_name):
    def create_backup():
        client.delete_backups("rows", keep=0)
        client.create_backup("rows")

    def drop_rows():
        client.drop("rows")
        wait_until(lambda: sum(node.used_bytes for node in client.get_status().nodes) < 1e6)

    def check_and_drop_rows():
        assert_rows_equal(client, table)
        drop_rows()

    client.write("rows", table)
    repeat_until_signalled(
        platform, signal_name, create_backup, lambda: client.verify_backup("rows")
    )
    drop_rows()
    repeat_until_signalled(
        platform, signal_name, lambda: client.restore_backup("rows"), check_and_drop_rows
    )


def test_compaction_outlives_its_process(platform, client, table):
    def compact_rows():
        client.write("rows", table, mode="replace")
        client.delete("rows", where="y < 0.5")
        with signal_busy_processes(platform, signal.SIGKILL) as signalled_pids:
            wait_until(lambda: client.describe("rows").stored_bytes < 0.55 * table.nbytes, 60)
        assert_rows_equal(client, table.filter(pc.field("y") >= 0.5))
        return signalled_pids

    wait_until(compact_rows, 120)


def test_refusal_in_a_bulk_process_reaches_the_writer(platform, client, table):
    wait_until(lambda: client.write("rows", table, mode="replace") or list_bulk_pids(platform))
    rng = np.random.default_rng(0)
    text = pa.array([rng.bytes(100) for _ in range(100_000)]).view(pa.string())

    with pytest.raises(shardwire.InvalidRequestError, match="not valid UTF-8"):
        client.write("rows", pa.table({"text": text}), mode="replace")

    assert_rows_equal(client, table)
