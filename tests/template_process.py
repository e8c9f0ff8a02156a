"""Forks each platform's fork server from one template, which saves 1.4 CPU seconds a platform."""

import faulthandler
import multiprocessing
import os
import socket
import sys
from concurrent.futures import ProcessPoolExecutor

from shardwire.local import fork_server

_CONTEXT = multiprocessing.get_context("forkserver")
_CONTEXT.set_forkserver_preload(["tests.node_template", __name__])


def call_in_new_process(function, *arguments):
    """For measurements of a whole process, which the other threads of a test worker would alter."""
    with ProcessPoolExecutor(1, _CONTEXT) as executor:
        return executor.submit(function, *arguments).result()


class ForkedServer:
    """The part of subprocess.Popen that ForkServer uses."""

    def __init__(self, arguments, *, stdin, stdout, stderr, env, start_new_session):
        assert start_new_session and stderr is stdout
        argv = arguments[arguments.index(fork_server.__name__) :]
        with socket.socket(fileno=os.dup(stdin)) as connection:
            self._process = _CONTEXT.Process(
                target=_run_server, args=(argv, connection, stdout.name, env), daemon=True
            )
            self._process.start()
        self.pid, self.kill, self.wait = self._process.pid, self._process.kill, self._process.join


def _run_server(argv, connection, log_path, environment):
    os.setsid()
    sys.argv = argv
    os.environ.clear()
    os.environ.update(environment)
    with connection, open(log_path, "ab") as log:
        os.dup2(connection.fileno(), sys.stdin.fileno())
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    faulthandler.enable()
    fork_server.main()
