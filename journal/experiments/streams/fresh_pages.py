"""Commits and writes fresh regions of a store segment in threads. Repeats reuse the same frames."""

# ruff: noqa
import sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from shardwire.store.segment import MappedSegment

path, size, step = Path("/dev/shm/fresh-pages"), 1 << 30, 16 << 20
segment = MappedSegment(path, size)
path.unlink()
segment.resize(size)


def commit(start):
    if is_huge:
        segment.request_huge_pages(start, start + step)
    segment.commit_pages(start, start + step)
    segment.memory[start : start + step : 4096] = 1


for thread_count in map(int, sys.argv[1:]):
    for is_huge in (True, True, True, False):
        with ThreadPoolExecutor(thread_count) as pool:
            start, cpu = time.perf_counter(), time.process_time()
            list(pool.map(commit, range(0, size, step)))
            seconds, cpu = time.perf_counter() - start, time.process_time() - cpu
        print(f"t{thread_count} {'huge' if is_huge else 'small'} {seconds:.2f}/{cpu:.2f}", end="; ")
        segment.release_pages(0, size)
print()
