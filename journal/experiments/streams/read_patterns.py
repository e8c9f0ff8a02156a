"""Hashing from memory between stretches of computation: ps for each byte, above the computation."""

# ruff: noqa
import mmap, os, sys, time

import numpy as np

from shardwire.encoding.bits import align_words, unsigned
from shardwire.encoding.hashing import advance_hash, start_hash
from shardwire.encoding.jit import borrow_array, subroutine

import numba


@subroutine
def compute(fields, positions, values):
    for slot in range(len(positions)):
        values[slot] = fields[positions[slot]]


@numba.njit
def run(source, buffer, positions, values, step, copies, work, touches, wraps):
    source, buffer, total = borrow_array(source), align_words(borrow_array(buffer)), 0
    state, positions, values = start_hash(), borrow_array(positions), borrow_array(values)
    for start in range(0, len(source) - 2 * step - 4096, step):
        first = start & wraps
        advance_hash(state, source[first : first + step], buffer[: step * copies])
        for part in range(step // 128):
            for line in range(touches):
                total += source[unsigned(first + step + 128 * part + 128 // touches * line)]
            compute(buffer, positions[:work], values)
    return total


memory = mmap.mmap(-1, 400 << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_HUGEPAGE)
source = np.frombuffer(memory, np.int64)[3:]
source[:] = 1
buffer, values = np.zeros(1 << 19, np.int64), np.zeros(4096, np.int64)
positions = np.arange(4096, dtype=np.uint16) % 128
variants = [
    (1 << 18, 0, 0),
    (1 << 18, 1, 0),
    (1 << 14, 1, 0),
    (4096, 1, 0),
    (512, 0, 0),
    (512, 1, 0),
    (128, 1, 0),
    (512, 1, 16),
    (512, 1, 4),
    (512, 1, 1),
]
run(source, buffer, positions, values, 512, 1, 0, 0, -1)
is_parent = all(os.fork() for _ in range(int(sys.argv[1]) - 1))
for work in (0, 300):
    times = np.zeros((7, len(variants) + 1))
    for row in times:
        for column, (step, copies, touches) in enumerate([*variants, (512, 1, 0)]):
            start = time.thread_time()
            run(
                source,
                buffer,
                positions,
                values,
                step,
                copies,
                work,
                touches,
                -1 if column < len(variants) else 4095,
            )
            row[column] = (time.thread_time() - start) * 1e12 / source.nbytes
    if is_parent:
        names = [f"{s // 128}K{'c' * c}{f't{t}' if t else ''}" for s, c, t in variants] + ["cached"]
        print(f"work={work}", *(f"{n}={t:.0f}" for n, t in zip(names, np.median(times, 0))))
