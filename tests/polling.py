"""Polling for conditions that other threads or processes establish."""

import time


def wait_until(predicate, timeout=60, interval=0.05):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"the predicate is still false after {timeout=} s"
        time.sleep(interval)
