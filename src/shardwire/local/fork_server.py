"""A process that imports the node code once and forks every node from that state.

Forked nodes share the imported modules and compiled kernels, so each starts in milliseconds.
Unlike multiprocessing's fork server, this one never imports the caller's main module.
"""

import contextlib
import ctypes
import gc
import importlib
import os
import socket
import subprocess
import sys
import threading
import traceback
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import Struct

from shardwire.errors import ShardwireError
from shardwire.local.network import enter_namespace

# The first reply waits for kernel compilation if the disk cache is empty.
_REPLY_TIMEOUT_SECONDS = 600.0
_MAX_MESSAGE_BYTES = 65536
_LOG_TAIL_LENGTH = 4000
_PR_SET_CHILD_SUBREAPER = 36


class StartNode(Struct, frozen=True, tag=True):
    config_path: str
    log_path: str
    # The node creates this file when it accepts requests.
    ready_path: str
    namespace: str | None
    environment: dict[str, str]


class ReapGroup(Struct, frozen=True, tag=True):
    process_group: int


class ForkServer:
    """The caller's handle. The server and all nodes are in the session `session_id`."""

    def __init__(self, preload: Sequence[str], log_path: Path) -> None:
        self._log_path = log_path
        self._lock = threading.Lock()
        self._socket, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._socket.settimeout(_REPLY_TIMEOUT_SECONDS)
        environment = {
            **os.environ,
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
            "OPENBLAS_NUM_THREADS": "1",
        }
        with server_socket, open(log_path, "ab") as log:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-X", "faulthandler", "-m", __name__, *preload],
                stdin=server_socket.fileno(),
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )
        self.session_id = self._process.pid

    def start_node(self, request: StartNode) -> int:
        """Return the control process's ID, which is also the node's process group.

        The ID stays allocated until `reap_group`, so signals to it cannot reach another process.
        """
        return self._call(request)

    def reap_group(self, process_group: int) -> None:
        """Wait until every process of a killed `process_group` has exited."""
        self._call(ReapGroup(process_group))

    def close(self) -> None:
        self._socket.close()
        self._process.kill()
        self._process.wait()

    def _call(self, request: StartNode | ReapGroup) -> int:
        with self._lock:
            try:
                self._socket.send(msgspec.json.encode(request))
                return int(self._socket.recv(_MAX_MESSAGE_BYTES))
            except (OSError, ValueError):
                raise ShardwireError(
                    f"the fork server did not reply; its log ends:\n{read_log_tail(self._log_path)}"
                ) from None


def read_log_tail(path: Path) -> str:
    return path.read_text(errors="replace")[-_LOG_TAIL_LENGTH:] if path.exists() else ""


def _run_forked_node(request: StartNode) -> NoReturn:
    from shardwire.config import load_config
    from shardwire.node.main import run_node

    exit_code = 1
    try:
        os.setpgid(0, 0)
        with open(request.log_path, "ab") as log:
            os.dup2(log.fileno(), sys.stdout.fileno())
            os.dup2(log.fileno(), sys.stderr.fileno())
        if request.namespace is not None:
            enter_namespace(request.namespace)
        os.environ.update(request.environment)
        path = Path(request.config_path)
        run_node(load_config(path), config_path=path, on_ready=Path(request.ready_path).touch)
        exit_code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def _preload_modules(names: Sequence[str]) -> None:
    from shardwire.encoding import warm_up

    for name in ("shardwire.node.main", *names):
        importlib.import_module(name)
    warm_up()
    # A collection in a node would otherwise write to, and so copy, every shared object's page.
    gc.collect()
    gc.freeze()


def main() -> None:
    connection = socket.socket(fileno=os.dup(sys.stdin.fileno()))
    with open(os.devnull) as null_file:
        os.dup2(null_file.fileno(), sys.stdin.fileno())
    # Orphaned workers become children of this process, so ReapGroup can wait for them.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    _preload_modules(sys.argv[1:])
    decoder = msgspec.json.Decoder(StartNode | ReapGroup)
    while message := connection.recv(_MAX_MESSAGE_BYTES):
        request = decoder.decode(message)
        if isinstance(request, StartNode):
            pid = os.fork()
            if pid == 0:
                connection.close()
                _run_forked_node(request)
            # Both sides set the group, so it exists whichever runs first.
            os.setpgid(pid, pid)
        else:
            pid = request.process_group
            with contextlib.suppress(ChildProcessError):
                while True:
                    os.waitpid(-pid, 0)
        connection.send(str(pid).encode())


if __name__ == "__main__":
    main()
