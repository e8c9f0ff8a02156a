"""Byte views of the buffers that make up a payload.

NumPy is imported on first use, so that commands without a payload start sooner.

Threads must not share a memoryview. Without the GIL, CPython 3.14 counts a view's slices without
synchronization, and can release the buffer while it is in use.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeAlias

from shardwire.rpc.pool import ConnectionPool

# Any C-contiguous object with the buffer protocol. Python 3.11 has no type for it.
Buffer: TypeAlias = Any

# Below this mean size, copying the buffers costs less than comparing their addresses.
_MIN_MERGED_BYTES = 16 << 10
# The C allocator returns larger blocks to the kernel, so each use would fault their pages in.
_POOLED_SIZES = range(128 << 10, 64 << 20)

# Keyed by capacity. Idle buffers expire as idle connections do.
_idle_buffers = ConnectionPool[Buffer](lambda buffer: None)


def view_bytes(buffer: Buffer) -> memoryview:
    view = memoryview(buffer)
    return view.cast("B") if view.nbytes else memoryview(b"")


def allocate_view(size: int) -> memoryview:
    """Return uninitialized bytes, which cost memory only as they are written."""
    import numpy as np

    return np.empty(size, np.uint8).data


@contextmanager
def borrow_buffer(size: int) -> Iterator[memoryview]:
    """Provide uninitialized bytes, which another thread reuses after exit."""
    if size not in _POOLED_SIZES:
        yield allocate_view(size)
        return
    capacity = 1 << (size - 1).bit_length()
    if (buffer := _idle_buffers.acquire(capacity)) is None:
        buffer = allocate_view(capacity).obj
    try:
        yield memoryview(buffer)[:size]
    finally:
        _idle_buffers.release(capacity, buffer)


def merge_buffers(buffers: Iterable[Buffer]) -> list[memoryview]:
    """Return one view for each run of adjacent buffers, such as the blocks of a stored object.

    A view is valid only while the caller keeps `buffers` alive.
    """
    views = list(filter(None, map(view_bytes, buffers)))
    if len(views) < 2 or sum(map(len, views)) < len(views) * _MIN_MERGED_BYTES:
        return views
    import numpy as np

    first_arrays, sizes, stop_address = [], [], None
    for view in views:
        array = np.frombuffer(view, np.uint8)
        address = array.__array_interface__["data"][0]
        if address != stop_address:
            first_arrays.append(array)
            sizes.append(0)
        sizes[-1] += len(view)
        stop_address = address + len(view)
    return [
        (
            first if len(first) == size else np.lib.stride_tricks.as_strided(first, (size,), (1,))
        ).data
        for first, size in zip(first_arrays, sizes, strict=True)
    ]


def split_segments(views: Sequence[memoryview], segment_bytes: int) -> Iterator[memoryview]:
    """Yield `segment_bytes` at a time, copying only the segments that span several views."""
    pieces: list[memoryview] = []
    free_bytes = segment_bytes
    for view in views:
        while view:
            pieces.append(view[:free_bytes])
            view = view[free_bytes:]
            free_bytes -= len(pieces[-1])
            if not free_bytes:
                yield _join_views(pieces)
                pieces, free_bytes = [], segment_bytes
    if pieces:
        yield _join_views(pieces)


def _join_views(views: Sequence[memoryview]) -> memoryview:
    if len(views) == 1:
        return views[0]
    if sum(map(len, views)) < len(views) * _POOLED_SIZES.start:
        return memoryview(b"".join(views))
    import numpy as np

    # NumPy releases the GIL while it copies each view.
    return np.concatenate([np.frombuffer(view, np.uint8) for view in views]).data
