"""Times copies of hashing.py, hv/h_NAME.py, on real block sizes."""

# ruff: noqa
import sys, time, mmap, numpy as np, shardwire.encoding as n, importlib, glob, os

sys.path.insert(0, "hv")
names = sys.argv[1:]
M = [importlib.import_module("h_" + k) for k in names]
f = open("tables/events12", "r+b")
mem = np.frombuffer(mmap.mmap(f.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE), np.uint8)
buf = np.zeros(1 << 20, np.uint8)
for size in (2104, 13000, 50000, 400008):
    k = 400008 // size
    N = len(mem) // (size * k)
    assert len({m.run(mem, 0, size, k, buf) for m in M}) == 1
    for hot in (0, 1):
        T = [0] * len(M)
        for i in range(2 * N):
            for j, m in enumerate(M):
                st = 0 if hot else (i + j * N // len(M)) % N * size * k
                t0 = time.thread_time()
                m.run(mem, st, size, k, buf)
                T[j] += time.thread_time() - t0
        print(size, hot, {k: round(2 * len(mem) / x / 1e9, 1) for k, x in zip(names, T)})
