"""Replaces a file so that a power loss leaves its old or its new content."""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


def choose_temporary_path(path: Path) -> Path:
    # The prefix leaves room for the suffix within the 255 bytes of a file name.
    return path.with_name(f".{path.name[:50]}.{os.urandom(6).hex()}.partial")


@contextmanager
def replace_file(path: Path, temporary_path: Path, mode: int) -> Iterator[int]:
    """Provide a descriptor of the new file `temporary_path`, which replaces `path` on success."""
    try:
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
        try:
            yield descriptor
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory_entry(path)


def sync_directory_entry(path: Path) -> None:
    try:
        sync_directory(path.parent)
    except OSError as error:
        # A write-only directory cannot be opened, and some network file systems sync only files.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
