"""Starts the worker process and replaces it when it exits."""

import asyncio
import logging
import os
import signal
import socket
import sys
from contextlib import suppress

import msgspec

from shardwire.config import NodeConfig
from shardwire.errors import ShardwireError
from shardwire.node import worker
from shardwire.rpc.protocol import ErrorMessage, decode_json

logger = logging.getLogger(__name__)

_RESTART_RETRY_DELAY_SECONDS = 1.0
_MAX_LINE_BYTES = 1 << 16


class WorkerSupervisor:
    """Create it before any thread or event loop, and use it only on the main thread.

    The first worker is forked and shares the imported modules. A fork is unsafe once threads
    run, so a replacement is a new interpreter.
    """

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._channel, worker_channel = socket.socketpair()
        control_pid = os.getpid()
        self._pid: int | None = os.fork()
        if self._pid == 0:
            self._channel.close()
            worker.run_worker(config, worker_channel, control_pid)
        worker_channel.close()
        self._channel.setblocking(False)

    async def wait_until_ready(self) -> None:
        """Wait until the worker has re-attached its store and listens, or raise its error."""
        line = await self._receive_line()
        if not line:
            raise ShardwireError("the worker process exited before it was ready")
        if line != worker.READY_LINE:
            raise decode_json(line, ErrorMessage).to_exception()

    async def restart_on_exit(self) -> None:
        while True:
            await self._receive_line()
            if self._pid is not None:
                # Unmapping a large store can take seconds. WNOWAIT keeps the PID allocated.
                await asyncio.to_thread(os.waitid, os.P_PID, self._pid, os.WEXITED | os.WNOWAIT)
            logger.warning("restarting the worker, which exited with code %s", self.stop())
            try:
                await self._spawn_worker()
                await self.wait_until_ready()
                logger.info("the worker has restarted")
            except (ShardwireError, OSError) as error:
                logger.error("the worker failed to start: %s", error)
                await asyncio.sleep(_RESTART_RETRY_DELAY_SECONDS)

    async def update_config(self, config: NodeConfig) -> None:
        """Make the worker, and any replacement, load the credentials that `config` names."""
        self._config = config
        with suppress(OSError):
            await self._send_config()

    def stop(self) -> int | None:
        """Kill the worker and return its exit code."""
        pid, self._pid = self._pid, None
        if pid is None:
            return None
        os.kill(pid, signal.SIGKILL)
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    async def _receive_line(self) -> bytes:
        """Return the worker's message, or no bytes once it has exited."""
        try:
            return await asyncio.get_running_loop().sock_recv(self._channel, _MAX_LINE_BYTES)
        except ConnectionError:
            return b""

    async def _spawn_worker(self) -> None:
        channel, worker_channel = socket.socketpair()
        self._channel.close()
        self._channel = channel
        channel.setblocking(False)
        with worker_channel:
            self._pid = os.posix_spawn(
                sys.executable,
                [sys.executable, "-P", "-m", worker.__name__, str(os.getpid())],
                os.environ,
                file_actions=[(os.POSIX_SPAWN_DUP2, worker_channel.fileno(), 0)],
            )
        await self._send_config()

    async def _send_config(self) -> None:
        line = msgspec.json.encode(self._config) + b"\n"
        await asyncio.get_running_loop().sock_sendall(self._channel, line)
