"""Arrow IPC input. Arrow's readers ignore all but the first of concatenated files or streams."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

_FILE_MAGIC = b"ARROW1"
_PADDED_MAGIC_BYTES = 8
_MAX_PADDING_BYTES = 64


def open_arrow(path: Path) -> pa.RecordBatchReader:
    file = pa.OSFile(str(path))
    # The suffix .arrow is in use for both the file and the stream format.
    if file.read(len(_FILE_MAGIC)) != _FILE_MAGIC:
        return _open_stream(pa.input_stream(path))
    reader = pa.ipc.open_file(file)
    _check_single_file(path)
    batches = map(reader.get_batch, range(reader.num_record_batches))
    return pa.RecordBatchReader.from_batches(reader.schema, batches)


def _open_stream(stream: pa.NativeFile) -> pa.RecordBatchReader:
    reader = pa.ipc.open_stream(stream)

    def read_batches() -> Iterator[pa.RecordBatch]:
        yield from reader
        if stream.read(1):
            raise ValueError("data follows the end of the stream: save each stream in its own file")

    return pa.RecordBatchReader.from_batches(reader.schema, read_batches())


def _check_single_file(path: Path) -> None:
    """Require the footer to follow the embedded stream. The mapped bodies are not read."""
    gap_bytes = 0
    # Some writers embed no valid stream, and only their footers locate the batches.
    with pa.memory_map(str(path)) as file, suppress(pa.ArrowInvalid, OSError):
        footer_stop = file.size() - len(_FILE_MAGIC) - 4
        footer_start = footer_stop - int.from_bytes(file.read_at(4, footer_stop), "little")
        file.seek(_PADDED_MAGIC_BYTES)
        if sum(1 for _ in pa.ipc.MessageReader.open_stream(file)):
            gap_bytes = footer_start - file.tell()
    if gap_bytes > _MAX_PADDING_BYTES:
        raise ValueError("it consists of several Arrow files: save each one separately")
