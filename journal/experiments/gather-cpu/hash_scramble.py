"""Hashes with a vectorized scramble, and four pages at a time."""

# ruff: noqa
import sys, time, mmap, numpy as np, shardwire.encoding, numba
from shardwire.encoding.hashing import *
from shardwire.encoding.hashing import (
    _sum_round,
    _KEYS,
    _PRIME32_1,
    _multiply,
    _multiply_halves,
    _ROUND_KEYS,
    _get_slot,
)
from shardwire.encoding.bits import *

f = open("tables/events12", "rb")
mem = np.frombuffer(
    mmap.mmap(f.fileno(), 0, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE, prot=1), np.int64
)
mem = (
    np.ctypeslib.as_array((__import__("ctypes").c_int64 * len(mem)).from_address(mem.ctypes.data)),
    mem,
)
mem, keep = mem
SK = _KEYS[128:185:8].copy()
K24 = _KEYS[0:185:8].copy()


@numba.njit
def read(m, c, W, st):
    s = 0
    for i in range(len(m)):
        s |= m[i]
    return s


@numba.njit
def hsh(m, c, W, st):
    st = start_hash()
    for i in range(0, len(m), W):
        advance_hash(st, m[i : i + W], c)
    return st[0]


@numba.njit(inline="always")
def rnd(w, c, keys, sums, lc):
    lane = 0
    while lane < lc:
        p = s = start = 0
        while start < 128:
            x = w[unsigned(start + lane)]
            c[unsigned(start + lane)] = x
            p = add_wrapping(p, _multiply_halves(x ^ keys[unsigned(start + lane)]))
            s = add_wrapping(s, x)
            start += 8
        sums[unsigned(lane)] = p
        sums[unsigned(lane + 8)] = s
        lane += 1


@numba.njit(inline="always")
def scr(st, sums, lc):
    lane = 0
    while lane < lc:
        a, b = sums[unsigned(lane + 7)], sums[unsigned(lane + 9)]
        v = add_wrapping(
            add_wrapping(st[unsigned(lane)], sums[unsigned(lane)]), b ^ (a ^ b) & -(lane & 1)
        )
        st[unsigned(lane)] = _multiply(v ^ shift_right(v, 47) ^ SK[unsigned(lane)], _PRIME32_1)
        lane += 1


def mk(P, KA):
    @numba.njit
    def f(m, c, W, st):
        m = borrow_array(m)
        c = borrow_array(c)
        st = borrow_array(st)
        lc = 8 + (len(m) >> 45)
        keys = st[1024:]
        for i in range(0, len(m), 128 * 4 * P):
            w = m[i:]
            cc = c[i & (W - 1) :]
            for k in range(4 * P):
                r = (k % P) * 4 + k // P
                if KA:
                    _r(w, cc, r * 128, 16 + 16 * ((r + (i >> 7)) & (8 * P - 1)), st, lc)
                else:
                    _sum_round(
                        w, cc, True, r * 128, 16 + 16 * ((r + (i >> 7)) & (8 * P - 1)), st, lc
                    )
                _s(st, 16 + 16 * ((k + (i >> 7) + 4 * P) & (8 * P - 1)), lc)
        return st[0]

    return f


@numba.njit(inline="always")
def _r(w, c, first, slot, st, lc):
    lane = 0
    while lane < lc:
        p = s = start = 0
        while start < 128:
            x = w[unsigned(first + start + lane)]
            c[unsigned(first + start + lane)] = x
            p = add_wrapping(p, _multiply_halves(x ^ st[unsigned(2048 + start + lane)]))
            s = add_wrapping(s, x)
            start += 8
        st[unsigned(slot + lane)] = p
        st[unsigned(slot + lane + 8)] = s
        lane += 1


@numba.njit(inline="always")
def _s(st, slot, lc):
    lane = 0
    while lane < lc:
        a, b = st[unsigned(slot + lane + 7)], st[unsigned(slot + lane + 9)]
        v = add_wrapping(
            add_wrapping(st[unsigned(lane)], st[unsigned(slot + lane)]), b ^ (a ^ b) & -(lane & 1)
        )
        st[unsigned(lane)] = _multiply(v ^ shift_right(v, 47) ^ SK[unsigned(lane)], _PRIME32_1)
        lane += 1


def mkc(N):
    @numba.njit
    def cph(m, c, W, st):
        st = start_hash()
        for i in range(0, len(m), N):
            cc = c[i & (W - 1) :][:N]
            copy_elements(m[i : i + N], cc)
            advance_hash(st, cc, c[:0])
        return st[0]

    return cph


def al(n):
    c = np.zeros(n + 8, np.int64)
    return c[(-c.ctypes.data % 64) // 8 :][:n]


c = al(1 << 18)
st = al(4096)
c1 = c[1:]
cases = [
    ("read", read, c),
    ("old", hsh, c),
    ("old-unal", hsh, c1),
    ("vs", mk(1, 0), c),
    ("vs+keys", mk(1, 1), c),
    ("vs+keys-unal", mk(1, 1), c1),
    ("p4", mk(4, 1), c),
    ("p8", mk(8, 1), c),
    ("c2k", mkc(2048), c),
    ("c256", mkc(256), c),
]
for src, rep, lab in ((mem[3:][: 1 << 26], 1, "mem"), (mem[3:][: 1 << 15], 1000, "L2un")):
    R = {}
    for r in range(8):
        for n, fn, cc in cases:
            t = time.thread_time()
            for _ in range(rep):
                fn(src, cc, 1 << 15, st)
            R.setdefault(n, []).append(src.nbytes * rep / (time.thread_time() - t) / 1e9)
    print(lab, {n: round(float(np.median(v[1:])), 1) for n, v in R.items()})
for n, f, _ in cases[3:5]:
    a = f.inspect_asm(f.signatures[0])
    print(a.count("vpmullq"), a.count("vpmuludq"), a.count("imul"))
