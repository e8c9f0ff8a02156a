"""Opens the destination of an export: a file to replace, a descriptor, a pipe or a device."""

import os
import shutil
import signal
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.system.durable_files import choose_temporary_path, replace_file
from shardwire.system.signal_handlers import handle_signals

_TERMINATION_SIGNALS = (signal.SIGTERM, signal.SIGHUP, signal.SIGQUIT)


def find_descriptor(path: Path) -> int | None:
    """Return the open descriptor that `path` names, such as 1 for /dev/stdout."""
    while path.is_symlink() and path.exists():
        if path.parent.resolve() == Path("/proc/self/fd").resolve():
            return int(path.name)
        path = path.parent / path.readlink()
    return None


def is_special_file(path: Path) -> bool:
    """Return whether `path` cannot be replaced by a rename."""
    return find_descriptor(path) is not None or (path.exists() and not path.is_file())


@contextmanager
def open_output(path: Path | None, codec: str | None) -> Iterator[pa.NativeFile]:
    if path is None or is_special_file(path):
        # Opening a descriptor by its path would truncate a file that the shell opened with >>.
        descriptor = find_descriptor(path) if path else sys.stdout.fileno()
        with (
            # An exception lets the writer mark its output as incomplete.
            handle_signals(lambda number: sys.exit(128 + number), *_TERMINATION_SIGNALS),
            open(str(path) if descriptor is None else os.dup(descriptor), "wb") as file,
        ):
            yield pa.PythonFile(file, mode="w")
        return
    target_path = path.resolve()
    if not target_path.parent.is_dir():
        raise InvalidRequestError(f"cannot write {path}: {target_path.parent} is not a directory")
    temporary_path, is_replacement = choose_temporary_path(target_path), target_path.exists()

    def terminate_process(signal_number: int) -> None:
        temporary_path.unlink(missing_ok=True)
        signal.signal(signal_number, signal.SIG_DFL)
        signal.raise_signal(signal_number)
        # The default action does not apply to the first process of a container.
        sys.exit(128 + signal_number)

    with (
        handle_signals(terminate_process, *_TERMINATION_SIGNALS),
        replace_file(target_path, temporary_path, 0o600 if is_replacement else 0o666) as descriptor,
        open(descriptor, "wb", closefd=False) as file,
    ):
        if is_replacement:
            _copy_permissions(target_path, temporary_path)
        with pa.output_stream(file, codec) as sink:
            yield sink


def _copy_permissions(source: Path, target: Path) -> None:
    """Copy the mode and the ACL, and the owner and group as far as this user may set them."""
    status = source.stat()
    with suppress(OSError):
        os.removexattr(target, "system.posix_acl_access")
    with suppress(OSError):
        os.chown(target, -1, status.st_gid)
        os.chown(target, status.st_uid, -1)
    # A file system without modes refuses these calls.
    with suppress(PermissionError):
        shutil.copystat(source, target)
        if target.stat().st_gid != status.st_gid:
            # The members of the new group had only the permissions of other users.
            group_bits = (status.st_mode & stat.S_IRWXO) << 3
            target.chmod(stat.S_IMODE(status.st_mode) & ~stat.S_IRWXG | group_bits)
