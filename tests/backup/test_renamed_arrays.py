"""Restores and repairs of arrays that were first written under the same name."""

import fcntl
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import wait_until


def generate_table(row_count):
    return pa.table({"c0": np.random.default_rng(0).integers(0, 2**62, row_count)})


@pytest.fixture
def resources():
    with ExitStack() as stack:
        yield stack


def start_slow_restore(resources, backup_directory, has_one_first_name):
    """Publish two arrays by a rename, back them up, and start a restore of `monday` that blocks.

    Return the platform. The restore continues when `resources` is closed.
    """
    platform = resources.enter_context(
        shardwire.LocalPlatform({"mother": 3}, backup_directory=backup_directory)
    )
    client = platform.connect("mother")
    for name, row_count in (("monday", 1000), ("tuesday", 500_000)):
        first_name = "staging" if has_one_first_name else f"staging_{name}"
        client.write(first_name, generate_table(row_count))
        client.rename(first_name, name)
        client.create_backup(name)
    client.drop("monday")
    # A write lease delays another process's open() for up to 45 s, as a slow disk would.
    resources.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
    pool = resources.enter_context(ThreadPoolExecutor(1))
    for path in backup_directory.glob("mother/monday/objects/*/*"):
        fcntl.fcntl(resources.enter_context(path.open("r+b")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
    restore = pool.submit(client.restore_backup, "monday")
    time.sleep(2)
    assert not restore.done()
    return platform


@with_control
def test_restore_does_not_wait_for_restore_of_another_array(tmp_path, resources, has_trigger):
    """With the trigger, both arrays were written under the name `staging` and then renamed."""
    platform = start_slow_restore(resources, tmp_path, has_one_first_name=has_trigger)
    client = platform.connect("mother", timeout=5)

    client.restore_backup("tuesday", replace=True)

    assert client.read("tuesday").read_all().equals(generate_table(500_000))


@with_control
def test_repair_does_not_wait_for_restore_of_another_array(tmp_path, resources, has_trigger):
    platform = start_slow_restore(resources, tmp_path, has_one_first_name=has_trigger)
    client = platform.connect("mother")

    platform.get_node("mother", 2).kill(wipe=True)

    assert wait_until(lambda: client.get_status().under_replicated_bytes, 10)
    # Repair starts after 10 s.
    assert wait_until(lambda: not client.get_status().under_replicated_bytes, 30)
