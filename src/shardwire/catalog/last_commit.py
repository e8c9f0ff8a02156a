"""The revision of a node's last commit, which must survive a power loss.

The file is overwritten in place, so a sync needs no free space and no journal commit, and
concurrent commits share one. A failing disk must not stop commits: a copy in the store directory
then lasts until the next reboot, and the commit mirror's copies beyond it.
"""

import asyncio
import logging
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from shardwire.system.checksum import compute_checksum
from shardwire.system.durable_files import sync_directory_entry

logger = logging.getLogger(__name__)

_INTEGER = struct.Struct("<Q")
_SYNC_TIMEOUT_SECONDS = 1.0


class LastCommitFile:
    def __init__(
        self, cluster_uuid: str, state_directory: Path, store_directory: Path | None
    ) -> None:
        self._path = _get_path(state_directory, cluster_uuid)
        self._copy_path = store_directory and _get_path(store_directory, cluster_uuid)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="last-commit")
        self._revision = self._synced_revision = 0
        # A sync that has outlasted the timeout. No commit waits until it ends.
        self._overdue_sync: asyncio.Future[None] | None = None
        self._is_failing = False

    def load_revision(self) -> int:
        self._revision = max(map(_read_revision, filter(None, (self._path, self._copy_path))))
        return self._revision

    def start_sync(self, revision: int) -> asyncio.Future[None]:
        self._revision = max(self._revision, revision)
        if self._copy_path:
            with suppress(OSError):
                _write_revision(self._copy_path, self._revision, is_durable=False)
        return asyncio.wrap_future(self._executor.submit(self._sync_revision, revision))

    async def wait_for_sync(self, sync: asyncio.Future[None]) -> None:
        if self._overdue_sync is None or self._overdue_sync.done():
            await asyncio.wait([sync], timeout=_SYNC_TIMEOUT_SECONDS)
            self._overdue_sync = sync

    def close(self) -> None:
        self._executor.shutdown(wait=False)

    def _sync_revision(self, revision: int) -> None:
        if revision <= self._synced_revision:
            return
        latest_revision = self._revision
        try:
            _write_revision(self._path, latest_revision, is_durable=True)
        except OSError as error:
            if not self._is_failing:
                logger.warning("cannot save %s: %s", self._path, error)
            self._is_failing = True
        else:
            self._synced_revision, self._is_failing = latest_revision, False


def load_last_commit(cluster_uuid: str, state_directory: str) -> int:
    """Return the revision of another node on this machine, or 0 if it cannot be read."""
    return _read_revision(_get_path(Path(state_directory), cluster_uuid))


def _get_path(directory: Path, cluster_uuid: str) -> Path:
    return directory / f"last-commit-{cluster_uuid}"


def _encode_revision(revision: int) -> bytes:
    content = _INTEGER.pack(revision)
    return content + _INTEGER.pack(compute_checksum(content))


def _read_revision(path: Path) -> int:
    """Return 0 for a missing or damaged file."""
    with suppress(OSError, struct.error):
        content = path.read_bytes()
        revision: int = _INTEGER.unpack_from(content)[0]
        if content.startswith(_encode_revision(revision)):
            return revision
    return 0


def _write_revision(path: Path, revision: int, *, is_durable: bool) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        is_new = not os.fstat(descriptor).st_size
        os.write(descriptor, _encode_revision(revision))
        if is_durable:
            os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    if is_durable and is_new:
        sync_directory_entry(path)
