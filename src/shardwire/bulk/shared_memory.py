"""Memory outside the store that the worker owns, and lends to bulk processes by reference."""

import mmap
import os
import threading
import weakref

from cachetools import LRUCache

from shardwire.system.processes import create_memory_file

_RETAINED_MAPPING_COUNT = 16


class SharedMemory:
    """An anonymous file. Its pages are freed with the worker's last view, whoever still maps it."""

    def __init__(self, descriptor: int, key: bytes) -> None:
        """Takes ownership of `descriptor`. `key` identifies the file in all processes."""
        self.descriptor, self.key = descriptor, key
        try:
            self.buffer = mmap.mmap(descriptor, 0)
        except OSError:
            os.close(descriptor)
            raise
        self.finalizer = weakref.finalize(self.buffer, os.close, descriptor)


def create_shared_memory(byte_count: int) -> SharedMemory:
    """The memory is zeroed, and a page is allocated at its first access."""
    descriptor = create_memory_file("shardwire")
    os.ftruncate(descriptor, byte_count)
    memory = SharedMemory(descriptor, os.urandom(16))
    memory.finalizer.detach()
    weakref.finalize(memory.buffer, _free_file, descriptor)
    return memory


def _free_file(descriptor: int) -> None:
    """A later access through another mapping raises SIGBUS, instead of reading zeros."""
    os.ftruncate(descriptor, 0)
    os.close(descriptor)


_mappings = LRUCache[bytes, SharedMemory](_RETAINED_MAPPING_COUNT)
_mappings_lock = threading.Lock()


def attach_shared_memory(descriptor: int, key: bytes) -> SharedMemory:
    """Reuse an earlier mapping of the file, because a new one faults on each page again."""
    with _mappings_lock:
        if key not in _mappings:
            _mappings[key] = SharedMemory(os.dup(descriptor), key)
        return _mappings[key]
