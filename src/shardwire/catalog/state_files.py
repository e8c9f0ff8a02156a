"""Records that a node keeps in its state directory."""

import os
import tempfile
from pathlib import Path

from shardwire.catalog.serialization import Record, decode_record, encode_record


def load_state_file(path: Path, record_type: type[Record]) -> Record | None:
    try:
        return decode_record(path.read_bytes(), record_type)
    except FileNotFoundError:
        return None


def save_state_file(path: Path, record: object, *, is_durable: bool = True) -> None:
    """Replace `path` atomically. With `is_durable`, power loss cannot leave it truncated."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False) as file:
        file.write(encode_record(record))
        file.flush()
        if is_durable:
            os.fsync(file.fileno())
    os.replace(file.name, path)
