"""Hashes rounds in several orders, with and without early loads."""

# ruff: noqa
import sys, time, mmap, numpy as np, numba
from shardwire.encoding.hashing import *
from shardwire.encoding.hashing import (
    _sum_round,
    _KEYS,
    _PRIME32_1,
    _multiply,
    _multiply_halves,
    _ROUND_KEYS,
)
from shardwire.encoding.bits import *

f = open("tables/events12", "rb")
mem = np.frombuffer(
    mmap.mmap(f.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE, prot=1), np.int64
)
SK = _KEYS[128:185:8].copy()


@numba.njit
def read(m, c, W):
    s = 0
    for i in range(len(m)):
        s |= m[i]
    return s


@numba.njit
def hsh(m, c, W):
    st = start_hash()
    for i in range(0, len(m), W):
        advance_hash(st, m[i : i + W], c)
    return st[0]


@numba.njit(inline="always")
def scr(st, sums, n):
    a, b, c, d, e, f, g, h = st[0], st[1], st[2], st[3], st[4], st[5], st[6], st[7]
    for r in range(n):
        o = unsigned(16 * r)
        s = sums[16 * r :]
        a = one(a, s, 0)
        b = one(b, s, 1)
        c = one(c, s, 2)
        d = one(d, s, 3)
        e = one(e, s, 4)
        f = one(f, s, 5)
        g = one(g, s, 6)
        h = one(h, s, 7)
    st[0], st[1], st[2], st[3], st[4], st[5], st[6], st[7] = a, b, c, d, e, f, g, h


@numba.njit(inline="always")
def one(v, s, l):
    v = add_wrapping(v, add_wrapping(s[l], s[8 + (l ^ 1)]))
    return _multiply(v ^ shift_right(v, 47) ^ SK[l], _PRIME32_1)


def mk(P, copy=True, scram=True):
    @numba.njit
    def f(m, c, W):
        m = borrow_array(m)
        c = borrow_array(c)
        st = start_hash()
        sums_ = np.empty(16 * 64 + 8, np.int64)
        sums = sums_
        lc = 8 + (len(m) >> 45)
        R = 4 * P if P > 1 else 16
        for i in range(0, len(m), 128 * R):
            w = m[i:]
            cc = c[i & (W - 1) :]
            for k in range(R):
                r = (k % P) * 4 + k // P if P > 1 else k
                _sum_round(w, cc, copy, r * 128, 16 * r, sums, lc)
            if scram:
                scr(st, borrow_array(sums), R)
        return st[0] + sums[5]

    return f


def mk2(D, N):
    @numba.njit
    def f(m, c, W):
        m = borrow_array(m)
        c = borrow_array(c)
        st = start_hash()
        sums = np.empty(16 * 64 + 8, np.int64)
        lc = 8 + (len(m) >> 45)
        R = 32
        s = 0
        for i in range(0, len(m), 128 * R):
            w = m[i:]
            cc = c[i & (W - 1) :]
            for k in range(R):
                if i + D + 4200 < len(m):
                    for j in range(0, 128, N):
                        s |= w[unsigned(k * 128 + D + j)]
                _sum_round(w, cc, True, k * 128, 16 * k, sums, lc)
            scr(st, borrow_array(sums), R)
        return st[0] + sums[5] + s

    return f


c = np.zeros(1 << 18, np.int64)
c = c[(-c.ctypes.data % 64) // 8 :]
cases = [
    ("read", read),
    ("old", hsh),
    ("split", mk(1)),
    ("noscr", mk(1, True, False)),
    ("p2", mk(2)),
    ("p4", mk(4)),
    ("p8", mk(8)),
    ("p16", mk(16)),
    ("t512/8", mk2(512, 8)),
    ("t512/32", mk2(512, 32)),
    ("t1024/64", mk2(1024, 64)),
]
for src, rep, lab in (
    (mem[3:][: 1 << 26], 1, "mem"),
    (mem[: 1 << 15], 1000, "L2"),
    (mem[3:][: 1 << 15], 1000, "L2un"),
):
    R = {}
    for r in range(6):
        for n, fn in cases:
            t = time.thread_time()
            for _ in range(rep):
                fn(src, c, 1 << 15)
            R.setdefault(n, []).append(src.nbytes * rep / (time.thread_time() - t) / 1e9)
    print(lab, {n: round(float(np.median(v[1:])), 1) for n, v in R.items()})
