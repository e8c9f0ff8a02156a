import json
import socket
import subprocess
from contextlib import ExitStack

import pytest

from shardwire.cli.main import main
from shardwire.local.resources import choose_loopback_subnet


@pytest.fixture
def run_command(capsys, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)

    def run(command, expected_code=0):
        assert main([*command.split(), "--json"]) == expected_code, capsys.readouterr().err
        output = capsys.readouterr()
        return json.loads((output.err if expected_code else output.out).splitlines()[-1])

    return run


@pytest.fixture
def start_process():
    with ExitStack() as processes:

        def start(*command, cwd=None):
            process = processes.enter_context(subprocess.Popen(command, cwd=cwd))
            processes.callback(process.kill)
            return process

        yield start


@pytest.fixture
def hosts():
    """Loopback addresses on which nothing else uses the default ports."""
    hosts = [str(host) for host in list(choose_loopback_subnet().hosts())[:2]]
    for port in (7400, 7401, 7402, 7403):
        socket.create_server((hosts[0], port)).close()
    return hosts
