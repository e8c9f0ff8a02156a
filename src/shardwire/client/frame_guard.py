"""Prevents a deadlock of Python 3.11 (python/cpython#106883) under Dask's profiler.

`sys._current_frames` holds the lock of the thread list while it allocates. A garbage collection
there can release the GIL to a thread that starts or exits, which then waits for that lock with the
GIL held. The profiler calls it every 10 ms, and each read starts threads.
"""

import gc
import sys
from types import FrameType

_get_frames = sys._current_frames


def _get_frames_without_collection() -> dict[int, FrameType]:
    if not gc.isenabled():
        return _get_frames()
    try:
        gc.disable()
        return _get_frames()
    finally:
        gc.enable()


def install_frame_guard() -> None:
    """Since Python 3.12, an allocation never runs a collection."""
    if sys.version_info < (3, 12) and "distributed" in sys.modules:
        sys._current_frames = _get_frames_without_collection
