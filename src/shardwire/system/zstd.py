"""zstd frames, through the standard library's module or its backport."""

import sys
import threading
from typing import Any

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd


class _Compressors(threading.local):
    """A compressor is costly to create, and handles one frame at a time."""

    def __init__(self) -> None:
        self.by_level: dict[int, zstd.ZstdCompressor] = {}


_compressors = _Compressors()


def compress_frame(buffer: Any, level: int = zstd.COMPRESSION_LEVEL_DEFAULT) -> bytes:
    """Return one frame that declares its content size."""
    if level not in _compressors.by_level:
        _compressors.by_level[level] = zstd.ZstdCompressor(level)
    return _compressors.by_level[level].compress(buffer, zstd.ZstdCompressor.FLUSH_FRAME)


def decompress_frame(frame: bytes | memoryview, max_bytes: int) -> bytes:
    """Invert compress_frame. Raises ValueError unless frame holds 1 to max_bytes bytes."""
    try:
        size = zstd.get_frame_info(frame).decompressed_size
        if size is None or not 0 < size <= max_bytes:
            raise ValueError(f"frame declares {size} bytes, expected 1 to {max_bytes}")
        decompressor = zstd.ZstdDecompressor()
        content = decompressor.decompress(frame, size + 1)
    except zstd.ZstdError as error:
        raise ValueError(str(error)) from error
    if not decompressor.eof:
        raise ValueError(f"frame does not end after the {size} bytes that it declares")
    return content


def get_content_size(frame: bytes) -> int:
    """Return the size that frame declares, or 0 if it is malformed or declares none."""
    try:
        return zstd.get_frame_info(frame).decompressed_size or 0
    except zstd.ZstdError:
        return 0
