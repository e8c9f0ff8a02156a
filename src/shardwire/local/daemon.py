"""The local platform that `shardwire up` leaves running. Each profile directory has at most one."""

import fcntl
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TextIO

import shardwire
from shardwire.client.profiles import get_profile_directory, get_profile_path
from shardwire.errors import InvalidRequestError, ShardwireError
from shardwire.local.cleanup import is_process_alive

_STOP_TIMEOUT_SECONDS = 120.0
_READY_MESSAGE = "ready"


def serve_platform(
    create_platform: Callable[[], "shardwire.LocalPlatform"],
    clusters: Sequence[str],
    on_ready: Callable[[], None],
) -> None:
    """Run a platform, with a profile named after each cluster, until SIGTERM or SIGINT."""
    with _open_pid_file() as pid_file:
        if not _try_lock(pid_file):
            raise ShardwireError("a local platform is already running; run `shardwire down` first")
        pid_file.truncate(0)
        print(os.getpid(), file=pid_file, flush=True)
        profile_paths = {cluster: get_profile_path(cluster) for cluster in clusters}
        for path in profile_paths.values():
            if path.exists():
                raise InvalidRequestError(f"the profile {path} exists; use another cluster name")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        with create_platform() as platform:
            for cluster, path in profile_paths.items():
                # A reboot leaves a dangling link.
                path.unlink(missing_ok=True)
                platform.remove_on_exit(path)
                path.symlink_to(platform.get_profile_path(cluster))
            on_ready()
            while True:
                signal.pause()


def run_detached(serve: Callable[[Callable[[], None]], None]) -> None:
    """Call `serve(on_ready)` in a background process, and return once it calls `on_ready`."""
    read_descriptor, write_descriptor = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            os.close(read_descriptor)
            _serve_in_background(serve, write_descriptor)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    try:
        with open(read_descriptor) as pipe:
            message = pipe.read()
    except KeyboardInterrupt:
        os.kill(pid, signal.SIGTERM)
        raise
    if message != _READY_MESSAGE:
        raise ShardwireError(message or "the platform process exited during start-up")


def stop_platform() -> bool:
    """Stop the platform and wait for its clean-up. Return False if none was running."""
    with _open_pid_file() as pid_file:
        if _try_lock(pid_file):
            return False
        pid_file.seek(0)
        pid = int(pid_file.read())
    os.kill(pid, signal.SIGTERM)
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    while is_process_alive(pid):
        if time.monotonic() > deadline:
            raise ShardwireError(f"process {pid} did not exit in {_STOP_TIMEOUT_SECONDS} s")
        time.sleep(0.01)
    return True


def _serve_in_background(serve: Callable[[Callable[[], None]], None], descriptor: int) -> None:
    os.setsid()
    with open(os.devnull, "r+") as null_file:
        for standard_descriptor in (0, 1, 2):
            os.dup2(null_file.fileno(), standard_descriptor)
    with open(descriptor, "w") as pipe:

        def send_result(message: str) -> None:
            if not pipe.closed:
                pipe.write(message)
                pipe.close()

        try:
            serve(lambda: send_result(_READY_MESSAGE))
        except Exception as error:
            send_result(str(error) if isinstance(error, ShardwireError) else traceback.format_exc())


def _open_pid_file() -> TextIO:
    directory: Path = get_profile_directory()
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    return open(directory / "local-platform.pid", "a+")


def _try_lock(file: TextIO) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
