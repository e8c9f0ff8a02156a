"""Alternates hashing and selecting in steps of several sizes."""

# ruff: noqa
import sys, time, mmap, numpy as np, shardwire.encoding, numba
from shardwire.encoding.hashing import *
from shardwire.encoding.bits import *

f = open("tables/events12", "r+b")
mem = np.frombuffer(mmap.mmap(f.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE), np.int64)


@numba.njit
def run(m, c, N, K, idx, out, touch):
    m = borrow_array(m)
    c = borrow_array(c)
    idx = borrow_array(idx)
    out = borrow_array(out)
    st_ = start_hash()
    st = borrow_array(st_)
    t = 0
    for i in range(0, len(m) - 65536, N):
        cc = c[i & 32767 :]
        advance_hash(st, m[i : i + N], cc)
        for j in range(0, N, 128):
            if touch:
                for k in range(0, 128, 8):
                    t |= m[unsigned(i + N + j + k)]
            w = cc[j:]
            for s in range(K):
                out[s] = w[idx[s]] + j
    return st_[0] + t


c = np.zeros(1 << 17, np.int64)
idx = np.random.randint(0, 128, 1000).astype(np.uint16)
out = np.zeros(1000, np.int64)
src = mem[3:][: 1 << 26]
for K in (0, 250, 600):
    R = {}
    for r in range(6):
        for N, touch in (
            (128, 0),
            (256, 0),
            (512, 0),
            (2048, 0),
            (32768, 0),
            (2048, 1),
            (32768, 1),
        ):
            t = time.thread_time()
            run(src, c, N, K, idx, out, touch)
            R.setdefault((N // 128, touch), []).append(
                (time.thread_time() - t) * 1e9 / (len(src) / 128)
            )
    print(K, {k: round(np.median(v[1:])) for k, v in R.items()})
