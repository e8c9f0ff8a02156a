"""Clients beside interrupts, forks, interpreter shutdown and descriptor limits."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.commands import write_script

pytestmark = pytest.mark.clusters(lab=3)

INTERRUPTED_CLIENT = """
    import faulthandler, random, signal, sys, time
    import shardwire

    name, has_trigger = sys.argv[1], sys.argv[2] == "True"
    client = shardwire.connect(timeout=2)
    # The timer raises KeyboardInterrupt through the handler that Python installs for SIGINT.
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for interrupt_count in range(3000):
        faulthandler.dump_traceback_later(15, exit=True)
        print(interrupt_count, flush=True)
        # An interrupt closes its connection. These calls open one to each node.
        for _ in range(6):
            client.describe(name)
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.002))
            end_time = time.monotonic() + 0.1
            while time.monotonic() < end_time:
                client.describe(name) if has_trigger else time.sleep(0.001)
        except KeyboardInterrupt:
            pass
"""


@with_control
def test_client_works_after_keyboard_interrupt(client, array_name, tmp_path, has_trigger):
    """C1: `timeout` bounds each request, also after Ctrl-C has interrupted an earlier one."""
    client.write(array_name, {"x": [1]})
    command = [
        sys.executable,
        write_script(tmp_path, INTERRUPTED_CLIENT),
        array_name,
        str(has_trigger),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    interrupt_count = result.stdout.split()[-1]
    assert result.returncode == 0, f"after {interrupt_count} interrupts: {result.stderr[-900:]}"


BACKGROUND_WRITER = """
    import sys, threading, time
    import shardwire

    def write_rows():
        time.sleep(1)
        client.write(sys.argv[1], {"x": range(10)}, mode="replace")

    client = shardwire.connect()
    client.write(sys.argv[1], {"x": [0]})
    thread = threading.Thread(target=write_rows)
    thread.start()
    if sys.argv[2] == "False":
        thread.join()
"""


@with_control
def test_thread_writes_after_main_thread_has_returned(client, array_name, tmp_path, has_trigger):
    """C1, C3: Python waits for a thread that is not a daemon, and the script exits with 0."""
    command = [
        sys.executable,
        write_script(tmp_path, BACKGROUND_WRITER),
        array_name,
        str(has_trigger),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    assert client.describe(array_name).row_count == 10, result.stderr[-200:]


DASK_ANALYSIS = """
    import resource, sys
    from functools import partial
    import dask.dataframe as dd
    import distributed
    import shardwire

    def read_rows(client, name, version, closes_client, rows):
        frame = client.read(name, rows=rows, version=version).read_pandas()
        if closes_client:
            client.close()
        return frame

    if __name__ == "__main__":
        name, has_trigger = sys.argv[1], sys.argv[2] == "True"
        # The default soft limit of systemd services and login sessions.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
        client = shardwire.connect(timeout=10)
        with (
            distributed.LocalCluster(
                n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address=None
            ) as cluster,
            distributed.Client(cluster),
            client.pin_version(name) as pinned,
        ):
            partitions = client.list_partitions(name, version=pinned.version, target_bytes=16_000)
            frame = dd.from_map(
                partial(read_rows, client, name, pinned.version, not has_trigger),
                [partition.rows for partition in partitions],
                meta=pinned.schema.empty_table().to_pandas(),
            )
            print(frame["x"].sum().compute())
"""


@with_control
def test_dask_worker_reads_a_thousand_partitions(client, array_name, tmp_path, has_trigger):
    """C1, C10: the pattern of examples/dask_analysis.py works on dask.distributed."""
    client.write(array_name, {"x": np.ones(2_000_000, np.int64)})
    command = [sys.executable, write_script(tmp_path, DASK_ANALYSIS), array_name, str(has_trigger)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    assert result.stdout == "2000000\n", result.stderr[-300:]


def check_fork_script(script, name, directory):
    """Run script with a private kernel cache, and kill its process group afterward.

    A forked child can inherit a lock on the cache, which would block unrelated processes.
    """
    default_cache = Path(shardwire.__file__).parent / "encoding" / "__pycache__"
    for cache in Path(os.environ.get("NUMBA_CACHE_DIR", default_cache)).glob("shardwire-kernels-*"):
        shutil.copytree(cache, directory / cache.name)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory)}
    command = [sys.executable, "-c", script, name]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            assert process.wait(60) == 0, "see the script's standard error"
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


FORK_POOL_SCRIPT = """
import multiprocessing, os, subprocess, sys, threading, time
import shardwire

def read_rows():
    shardwire.connect().read(sys.argv[1]).read_all()

def has_open_lock_file():
    paths = [os.path.realpath(entry.path) for entry in os.scandir("/proc/self/fd")]
    return any(path.endswith(".lock") for path in paths)

thread = threading.Thread(target=read_rows, daemon=True)
thread.start()
while thread.is_alive():
    try:
        if {forks_during_read} and has_open_lock_file():
            break
    except FileNotFoundError:
        pass
    time.sleep(0.001)
# The worker stays idle, and never uses Shardwire.
with multiprocessing.get_context("fork").Pool(1):
    command = [sys.executable, "-m", "shardwire", "export", sys.argv[1], "-"]
    subprocess.run(command, stdout=subprocess.DEVNULL, timeout=20, check=True)
"""


@with_control
def test_fork_during_first_read_does_not_block_other_processes(
    client, array_name, tmp_path, has_trigger
):
    """C1: a process pool starts while another thread loads a kernel for its first read."""
    client.write(array_name, {"x": np.arange(1000)})
    check_fork_script(FORK_POOL_SCRIPT.format(forks_during_read=has_trigger), array_name, tmp_path)


FORK_EXIT_SCRIPT = """
import os, sys, time
import shardwire

client, name = shardwire.connect(), sys.argv[1]
with client.pin_version(name) as pinned:
    if not (pid := os.fork()):
        {exit_function}(0)
    os.waitpid(pid, 0)
    client.drop(name)
    time.sleep(10)
    client.read(name, version=pinned.version).read_all()
"""


@with_control
def test_exit_of_forked_child_keeps_the_parents_pin(client, array_name, tmp_path, has_trigger):
    """C1, A10: the pin lasts until the parent leaves the block."""
    client.write(array_name, {"x": [1]})
    script = FORK_EXIT_SCRIPT.format(exit_function="sys.exit" if has_trigger else "os._exit")
    check_fork_script(script, array_name, tmp_path)


FORK_READER_SCRIPT = """
import multiprocessing, sys
import shardwire

def read_rows():
    try:
        reader.read_all()
    except shardwire.ShardwireError:
        pass

client = shardwire.connect(timeout=5)
# Load the kernels, so that the child inherits no lock on their cache.
client.read(sys.argv[1]).read_all()
reader = client.read(sys.argv[1])
if {is_started}:
    reader.read_next_batch()
child = multiprocessing.get_context("fork").Process(target=read_rows, daemon=True)
child.start()
child.join(20)
assert not child.is_alive(), "read_all() still blocks after 20 s with timeout=5"
"""


@with_control
def test_inherited_reader_finishes_or_fails(client, array_name, tmp_path, has_trigger):
    """C1: clients survive fork, and `timeout` bounds a read that makes no progress."""
    client.write(array_name, {"x": np.arange(30_000_000)})
    check_fork_script(FORK_READER_SCRIPT.format(is_started=has_trigger), array_name, tmp_path)
