"""Files that only their owner can read."""

import os
import stat
from contextlib import suppress
from pathlib import Path

from shardwire.errors import InvalidRequestError
from shardwire.system.durable_files import choose_temporary_path, replace_file, sync_directory_entry


def ensure_private_directory(directory: Path) -> None:
    """Create `directory` with mode 0700. Refuse one in which another user owns anything."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    _check_owner(directory)
    for ancestor in {*directory.absolute().parents, *directory.resolve().parents}:
        # Anyone can claim a name in /dev/shm or /tmp, and later replace what is below it.
        if ancestor.parent.stat().st_mode & stat.S_IWOTH and ancestor.lstat().st_uid != 0:
            _check_owner(ancestor)
    # chmod fails on a read-only file system even if it would change nothing.
    if stat.S_IMODE(directory.stat().st_mode) != 0o700:
        directory.chmod(0o700)
    for path in directory.iterdir():
        # mkfs creates lost+found, and a process that is still exiting may rename a file.
        if path.name != "lost+found":
            with suppress(FileNotFoundError):
                _check_owner(path)


def _check_owner(path: Path) -> None:
    for read_status in (path.lstat, path.stat):
        if (uid := read_status().st_uid) != os.geteuid():
            raise InvalidRequestError(
                f"{path} is owned by uid {uid}, but the node runs as uid {os.geteuid()}: "
                "remove it, or change its owner if you trust its contents"
            )


def write_private_file(path: Path, content: str) -> None:
    """Atomically and durably replace `path` with a file of mode 0600."""
    new_directories = [directory for directory in path.parents if not directory.exists()]
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (
        replace_file(path, choose_temporary_path(path), 0o600) as descriptor,
        open(descriptor, "w", encoding="utf-8", closefd=False) as file,
    ):
        file.write(content)
    for directory in new_directories:
        sync_directory_entry(directory)
