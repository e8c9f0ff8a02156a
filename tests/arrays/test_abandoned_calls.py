"""Calls whose caller has gone, or was forked away."""

import subprocess
import sys
import time

import pytest

import shardwire


def test_failed_deletion_keeps_a_later_backup():
    """BL4 (A2, K1)."""
    with shardwire.LocalPlatform({"lab": 2}, catalog="etcd") as platform:
        client, catalog = platform.connect("lab"), platform.get_catalog("lab")
        expected = set()
        for name in ("a", "b", "c"):
            client.write(name, {"x": [1]})
            old_version = client.create_backup(name).version
            client.write(name, {"x": [2]}, mode="replace")
            leader = catalog.find_leader()
            followers = [member for member in catalog.members if member is not leader]
            for member in followers:
                member.pause()
            with pytest.raises(shardwire.ShardwireError) as raised:
                platform.connect("lab", timeout=10).delete_backups(name, keep=0)
            if raised.type is not shardwire.OutcomeUnknownError:
                expected.add((name, old_version))
            for member in followers:
                member.resume()
            expected.add((name, create_backup_after_outage(client, name).version))
        time.sleep(6)

        assert expected <= {(each.name, each.version) for each in client.list_backups()}


def create_backup_after_outage(client, name):
    deadline = time.monotonic() + 60
    while True:
        try:
            return client.create_backup(name)
        except (shardwire.DataUnavailableError, shardwire.OutcomeUnknownError):
            assert time.monotonic() < deadline


FORK_SCRIPT = """
import os, signal, sys, threading
import shardwire

client = shardwire.connect(sys.argv[1])
has_paused, may_continue = threading.Event(), threading.Event()

def pause_import(event, arguments):
    if event == "import" and arguments[0] == sys.argv[3]:
        has_paused.set()
        may_continue.wait()

read_array = lambda: client.read(sys.argv[2]).read_all()
if sys.argv[3] == "pyarrow":
    target = read_array
else:
    read_array()
    target = lambda: __import__("pyarrow.flight")
sys.addaudithook(pause_import)
threading.Thread(target=target).start()
has_paused.wait()
if not os.fork():
    signal.alarm(20)
    try:
        print(len(read_array()), "row", flush=True)
    except shardwire.ShardwireError as error:
        print(error, flush=True)
    os._exit(0)
may_continue.set()
os.wait()
"""


@pytest.mark.parametrize(
    ("module", "expected"),
    [("pyarrow", "forked while another thread imported shardwire"), ("pyarrow._flight", "1 row")],
)
def test_child_of_an_importing_process_does_not_hang(platform, lab, array_name, module, expected):
    """BL5, DL3 (C1)."""
    lab.write(array_name, {"x": [1]})
    command = [sys.executable, "-c", FORK_SCRIPT, platform.get_profile_path("lab"), array_name]

    result = subprocess.run(
        [*command, module], capture_output=True, text=True, timeout=200, check=True
    )

    assert expected in result.stdout


FIRST_WRITE_SCRIPT = """
import os, signal, sys, threading, shardwire
client = shardwire.connect(sys.argv[1])
has_paused, may_continue = threading.Event(), threading.Event()

def pause_import(event, arguments):
    if event == "exec" and sys.argv[3] in sys.modules and not has_paused.is_set():
        has_paused.set()
        may_continue.wait()

write_array = lambda: client.write(sys.argv[2], {"x": [1]})
sys.addaudithook(pause_import)
threading.Thread(target=write_array).start()
has_paused.wait()
if not os.fork():
    signal.alarm(20)
    try:
        write_array()
    except shardwire.ShardwireError as error:
        print(error, flush=True)
    os._exit(0)
may_continue.set()
os.wait()
"""


@pytest.mark.parametrize("module", ["pyarrow.pandas_compat", "pyarrow.vendored.version"])
def test_child_forked_during_first_conversion_does_not_hang(platform, array_name, module):
    """EO2 (C1): Arrow imports `module` when it first converts Python values."""
    arguments = [FIRST_WRITE_SCRIPT, platform.get_profile_path("lab"), array_name, module]

    result = subprocess.run(
        [sys.executable, "-c", *arguments], capture_output=True, text=True, timeout=200, check=True
    )

    assert f"forked while another thread imported {module}" in result.stdout
