"""The directory in shared memory that has one rank's store, state and secrets.

Invariant: a directory with the prefix is locked for as long as its rank runs. So an unlocked one is
the leftover of a killed job, whose memory the next job of that user frees.
"""

import fcntl
import os
import secrets
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from shardwire.local.cleanup import CleanupProcess


def create_rank_directory(root: Path, cleanup: CleanupProcess, resources: ExitStack) -> Path:
    """`resources` holds the lock."""
    prefix = f"shardwire-job-{os.getuid()}-"
    for leftover in root.glob(f"{prefix}*"):
        with suppress(OSError), ExitStack() as lock:
            if leftover.lstat().st_uid == os.getuid():
                _lock_directory(leftover, lock)
                shutil.rmtree(leftover)
    path = root / f"{prefix}{secrets.token_hex(6)}"
    unlocked_path = path.with_name(f".{path.name}")
    cleanup.register_path(path)
    cleanup.register_path(unlocked_path)
    unlocked_path.mkdir(mode=0o700)
    _lock_directory(unlocked_path, resources)
    return unlocked_path.rename(path)


def _lock_directory(path: Path, resources: ExitStack) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    resources.callback(os.close, descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
