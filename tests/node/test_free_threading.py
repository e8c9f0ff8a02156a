import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor

import pytest

from shardwire.rpc.buffers import borrow_buffer, view_bytes

IMPORT_ALL_MODULES = """
import importlib, pkgutil, sys, shardwire
for module in pkgutil.walk_packages(shardwire.__path__, "shardwire."):
    # Nodes do not import the optional engines, which this interpreter lacks.
    if module.name in ("shardwire.client.dask_shuffle", "shardwire.dask", "shardwire.polars"):
        continue
    importlib.import_module(module.name)
    assert not sys._is_gil_enabled(), f"importing {module.name} turned the GIL on"
"""

pytestmark = pytest.mark.skipif(
    not sysconfig.get_config_var("Py_GIL_DISABLED"), reason="requires free-threaded Python"
)


def test_no_import_turns_the_gil_on():
    subprocess.run([sys.executable, "-c", IMPORT_ALL_MODULES], check=True)


def test_demo_runs_without_the_gil():
    options = ["--source-nodes", "3", "--destination-nodes", "2", "--rows", "10000", "--json"]
    command = [sys.executable, "-m", "shardwire", "demo", *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "global interpreter lock" not in result.stderr


def test_threads_share_no_memoryview():
    def use_buffers(_):
        byte_count = 0
        for _ in range(50_000):
            with borrow_buffer(1 << 20) as view:
                pass
            byte_count += len(view[:1]) + len(view_bytes(b"")[:1])
        return byte_count

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(use_buffers, range(4))) == [50_000] * 4
