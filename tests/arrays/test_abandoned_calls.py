"""Forks while another thread imports a module."""

import subprocess
import sys

import pytest

FORK_DURING_IMPORT_SCRIPT = """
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
    command = [
        sys.executable,
        "-c",
        FORK_DURING_IMPORT_SCRIPT,
        platform.get_profile_path("lab"),
        array_name,
    ]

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
