import subprocess
import sys
import sysconfig

import pytest

IMPORT_ALL_MODULES = """
import importlib, pkgutil, sys, shardwire
for module in pkgutil.walk_packages(shardwire.__path__, "shardwire."):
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
