"""Spaces out the interpreter's garbage collections while a large structure is built.

At the default threshold they traverse it again and again, which takes about half of the time.
"""

import gc
import threading
from collections.abc import Iterator
from contextlib import contextmanager

_THRESHOLD = 100_000

_lock = threading.Lock()
_user_count = 0
_previous_thresholds = gc.get_threshold()


@contextmanager
def defer_collections() -> Iterator[None]:
    """Blocks may overlap. Collections continue, so a block may also wait for I/O."""
    global _user_count, _previous_thresholds
    with _lock:
        if not _user_count:
            _previous_thresholds = gc.get_threshold()
            gc.set_threshold(_THRESHOLD)
        _user_count += 1
    try:
        yield
    finally:
        with _lock:
            _user_count -= 1
            if not _user_count:
                gc.set_threshold(*_previous_thresholds)
