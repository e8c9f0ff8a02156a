"""Records that a node keeps in its state directory."""

import logging
import os
import tempfile
from pathlib import Path

from shardwire.catalog.serialization import Record, decode_record, encode_record

logger = logging.getLogger(__name__)


def load_state_file(path: Path, record_type: type[Record]) -> Record | None:
    try:
        return decode_record(path.read_bytes(), record_type)
    except FileNotFoundError:
        return None


def save_state_file(path: Path, record: object, *, is_durable: bool = True) -> None:
    """Replace `path` atomically. With `is_durable`, power loss cannot leave it truncated."""
    path.parent.mkdir(parents=True, exist_ok=True)
    file = tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False)  # noqa: SIM115
    try:
        with file:
            file.write(encode_record(record))
            file.flush()
            if is_durable:
                os.fsync(file.fileno())
        os.replace(file.name, path)
    except OSError:
        os.unlink(file.name)
        raise


def try_save_state_file(path: Path, record: object, *, is_durable: bool = True) -> bool:
    """For a record that only a restart needs: a full disk must not stop the running node."""
    try:
        save_state_file(path, record, is_durable=is_durable)
    except OSError as error:
        logger.warning("cannot save %s: %s", path, error)
        return False
    return True
