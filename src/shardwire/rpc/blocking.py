"""Socket calls that wait in the kernel.

With Python's own timeouts, a thread polls and reacquires the GIL for every few packets.
journal/receiver-throughput.md has the cost.
"""

import os
import socket
import ssl
import struct
from collections.abc import Callable

# A blocking call returns after this time, so that its progress can be observed.
_WAIT_SECONDS = 0.1


def enable_blocking_calls(stream: socket.socket) -> None:
    """Make the descriptor block while Python treats it as non-blocking, and so never polls it."""
    stream.setblocking(False)
    os.set_blocking(stream.fileno(), True)
    timeval = struct.pack("ll", 0, int(_WAIT_SECONDS * 1e6))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        stream.setsockopt(socket.SOL_SOCKET, option, timeval)


def transfer_all(call: Callable[[memoryview], int], view: memoryview, timeout: float) -> None:
    """Send or receive all of `view`. `timeout` limits inactivity, rounded up to whole waits."""
    # Unlike a clock, a count omits the time for which this process was stopped.
    wait_count = 0
    while view:
        try:
            view, wait_count = view[call(view) :], 0
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            wait_count += 1
            if wait_count * _WAIT_SECONDS >= timeout:
                raise TimeoutError("timed out") from None
