import signal
import subprocess
import sys

import pytest

import shardwire


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=256 << 20) as platform:
        yield platform


@pytest.fixture(autouse=True)
def select_cluster(platform, lab, monkeypatch):
    monkeypatch.setenv("SHARDWIRE_PROFILE", str(platform.get_profile_path("lab")))
    lab.write("t", {"x": [1, 2]}, mode="replace")


def test_pin_forwards_sigterm_and_returns_the_code_of_a_shell():
    command = [sys.executable, "-m", "shardwire", "pin", "t", "--run", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"\n"
        process.terminate()
        assert process.wait(60) == 128 + signal.SIGTERM
