"""Threads, locks, futures, timeouts and the memory budget that threads share."""
