"""Preloaded: shortens the watchdog, and lets SIGUSR1 or SIGUSR2 occupy the worker's event loop."""

import asyncio
import gc
import signal
import threading
import time

from shardwire.node import supervisor, worker

supervisor._KILL_SAMPLE_COUNT = 12
start_services = worker._start_services


def spin_for_five_seconds():
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        pass
    print("the worker has finished spinning", flush=True)


def start_services_with_faults(*arguments):
    listener = start_services(*arguments)
    (loop,) = [
        item for item in gc.get_objects() if issubclass(type(item), asyncio.AbstractEventLoop)
    ]
    signal.signal(signal.SIGUSR1, lambda *_: loop.call_soon_threadsafe(spin_for_five_seconds))
    signal.signal(signal.SIGUSR2, lambda *_: loop.call_soon_threadsafe(threading.Event().wait))
    return listener


worker._start_services = start_services_with_faults
