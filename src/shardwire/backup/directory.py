"""The backups of one array in a directory, which other nodes may share.

ARRAY/objects/X/HASH    an extent or a manifest; backups share these files
ARRAY/BACKUP/HASH.list  the names of some object files that the backup needs
ARRAY/BACKUP/record     the BackupRecord
ARRAY/trash-ID/         the files that a deletion is removing

A deletion creates its trash directory, reads the lists, and moves the unlisted files there. A
backup writes a list, removes all trash directories, and only then reuses a file. So a deletion that
was paused for any time either has seen the list or can no longer move the file.
"""

import hashlib
import os
import re
import shutil
from collections.abc import Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from shardwire.backup.file_format import encode_header, read_header, sync_directory, write_file
from shardwire.backup.messages import BACKUP_ID_PATTERN, Backup, BackupRecord, DirectoryEntry
from shardwire.config import NodeConfig
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.limits import validate_name
from shardwire.model import generate_id
from shardwire.private_files import ensure_private_directory

_MAX_FILE_NAME_BYTES = 255


def get_backup_root(config: NodeConfig) -> Path:
    if config.backup_directory is None:
        raise InvalidRequestError(
            f"the configuration of node {config.node} has no backup_directory"
        )
    return Path(config.backup_directory)


def describe_backup(array: str, backup_id: str, record: BackupRecord | None) -> Backup:
    microseconds, version = backup_id.split("-")
    created_at = datetime.fromtimestamp(int(microseconds) / 1e6, UTC)
    if record is None:
        return Backup(name=array, version=version, created_at=created_at)
    return Backup(
        name=record.version.array,
        version=version,
        created_at=created_at,
        row_count=sum(shard.row_count for shard in record.version.shards),
        stored_bytes=sum(shard.stored_bytes for shard in record.version.shards),
        written_bytes=record.written_bytes,
    )


class ArrayDirectory:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._object_directories = [path / "objects" / f"{digit:x}" for digit in range(16)]

    def get_object_path(self, object_id: str) -> Path:
        name = _hash_text(object_id)
        return self._object_directories[int(name[0], 16)] / name

    def begin_backup(self, backup_id: str) -> None:
        """Nothing else creates directories, so a backup cannot continue after its deletion."""
        paths = [self._path, self._path / "objects", *self._object_directories]
        paths = [*reversed(self._path.parents), *paths, self._path / backup_id]
        new_paths = [path for path in paths if not path.is_dir()]
        for path in new_paths:
            path.mkdir(mode=0o700, exist_ok=True)
        ensure_private_directory(self._path)
        # An interrupted call may have created directories without syncing them.
        own_paths = {self._path.parent, self._path, self._path / "objects"}
        for path in own_paths.union(path.parent for path in new_paths):
            sync_directory(path)

    def retain_objects(self, backup_id: str, object_ids: Iterable[str]) -> None:
        """Protect the objects' files, present or future, until the backup is deleted."""
        names = list(map(_hash_text, object_ids))
        self._write_header(self._path / backup_id / f"{_hash_text(''.join(names))}.list", names)
        self._remove_trash()

    def write_record(self, backup_id: str, record: BackupRecord) -> None:
        self._write_header(self._path / backup_id / "record", record)

    def read_record(self, backup_id: str) -> BackupRecord:
        return read_header(self._path / backup_id / "record", BackupRecord)

    def list_entries(self) -> list[DirectoryEntry]:
        return [DirectoryEntry(key, self._describe_backup(key)) for key in self._list_backup_ids()]

    def remove_records(self, backup_ids: Collection[str]) -> None:
        for backup_id in self._list_backup_ids().intersection(backup_ids):
            (self._path / backup_id / "record").unlink(missing_ok=True)
            sync_directory(self._path / backup_id)

    def remove_backups(self, backup_ids: Collection[str]) -> None:
        """Remove the backups, and the object files that no other backup lists."""
        removed_ids = self._list_backup_ids().intersection(backup_ids)
        if not removed_ids:
            return
        trash = self._path / f"trash-{generate_id()}"
        trash.mkdir(mode=0o700)
        retained_names: set[str] = set()
        for backup_id in self._list_backup_ids() - removed_ids:
            for path in (self._path / backup_id).iterdir():
                if path.suffix == ".list":
                    retained_names.update(read_header(path, list[str]))
        unlisted_paths = (
            directory / name
            for directory in filter(Path.is_dir, self._object_directories)
            for name in set(os.listdir(directory)) - retained_names
        )
        for path in chain(unlisted_paths, map(self._path.joinpath, removed_ids)):
            # Another node that shares the directory has moved the file, or removed `trash`.
            with suppress(FileNotFoundError):
                path.rename(trash / path.name)
        self._remove_trash()

    def _remove_trash(self) -> None:
        for trash in self._path.glob("trash-*"):
            # The new name stops the deletion's moves. Another thread may get there first.
            with suppress(FileNotFoundError):
                renamed = trash.rename(self._path / f"trash-{generate_id()}")
                shutil.rmtree(renamed, ignore_errors=True)

    def _list_backup_ids(self) -> set[str]:
        names = os.listdir(self._path) if self._path.is_dir() else ()
        return {name for name in names if re.match(BACKUP_ID_PATTERN, name)}

    def _describe_backup(self, backup_id: str) -> Backup | None:
        if not (self._path / backup_id / "record").exists():
            return None
        try:
            return describe_backup(self._path.name, backup_id, self.read_record(backup_id))
        except DataUnavailableError as error:
            return replace(describe_backup(self._path.name, backup_id, None), error=str(error))

    def _write_header(self, path: Path, header: object) -> None:
        write_file(path, [encode_header(header)])
        sync_directory(path.parent)


def get_array_directory(config: NodeConfig, array: str) -> ArrayDirectory:
    validate_name("array", array)
    name = array if len(array.encode()) <= _MAX_FILE_NAME_BYTES else f"={_hash_text(array)}"
    return ArrayDirectory(get_backup_root(config) / name)


def list_array_directories(config: NodeConfig) -> list[ArrayDirectory]:
    root = get_backup_root(config)
    paths = root.iterdir() if root.exists() else ()
    # The root may have other entries that this user cannot read, such as lost+found.
    return [ArrayDirectory(path) for path in paths if os.path.isdir(path / "objects")]


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]
