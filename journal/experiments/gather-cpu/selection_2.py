"""Selects fields through 16-bit tiles, and with several forms of the scalar loop."""

# ruff: noqa
import time, numpy as np, numba
from shardwire.encoding.bits import *
from shardwire.encoding.jit import *
from shardwire.encoding.packing import *
from shardwire.encoding.packing import _join_words, _get_lane_start, _count_below, _unpack_sparse

J = numba.njit(error_model="numpy")


@subroutine
def pick8(src, addr, base, out):
    for s in range(0, len(addr), 8):
        for k in range(8):
            out[unsigned(s + k)] = signed(src[addr[unsigned(s + k)]]) + base


@subroutine
def pick1(src, addr, base, out):
    for s in range(len(addr)):
        out[s] = signed(src[addr[s]]) + base


@subroutine
def pickr(src, addr, base, out):
    n = len(addr) & -8
    for s in range(0, n, 8):
        for k in range(8):
            out[unsigned(s + k)] = signed(src[addr[unsigned(s + k)]]) + base
    for s in range(n, len(addr)):
        out[unsigned(s)] = signed(src[addr[unsigned(s)]]) + base


@subroutine
def pickv(src, addr, base, out):
    for s in range(0, len(addr), 8):
        for k in range(8):
            out[unsigned(s + k)] = src[addr[unsigned(s + k)]]
    for s in range(len(addr)):
        out[s] += base


@subroutine
def load(src, position, width, lane):
    first, last = _get_lane_start(position), _get_lane_start(position + width - 1)
    return _join_words(src[unsigned(first + lane)], src[unsigned(last + lane)], position & 63)


@subroutine
def u16(src, width, scratch):
    m = make_mask(width)
    m2 = make_mask(2 * width)
    mm = m | m << 32
    for q in range(16):
        lane = 0
        while lane < 32:
            f = load(src, 4 * width * q, 4 * width, lane)
            f = f & m2 | f << (32 - 2 * width) & ~0xFFFFFFFF
            scratch[unsigned(q * 32 + lane)] = f & mm | f << (16 - width) & mm << 16
            lane += 1


@subroutine
def u32(src, width, scratch):
    m = make_mask(width)
    for q in range(16):
        lane = 0
        while lane < 32:
            f = load(src, 4 * width * q, 2 * width, lane)
            g = load(src, 4 * width * q + 2 * width, 2 * width, lane)
            scratch[unsigned(q * 64 + 2 * lane)] = f & m | f << (32 - width) & m << 32
            scratch[unsigned(q * 64 + 2 * lane + 1)] = g & m | g << (32 - width) & m << 32
            lane += 1


def mk(pick):
    @J
    def pre(data, n, width, base, idx, out, scr, addr, bounds):
        words = borrow_as(data, np.int64)
        addr = borrow_array(addr)
        out = borrow_array(out)
        scratch = borrow_array(scr)
        for t in range(len(bounds) - 1):
            src = words[t * 32 * width :]
            if width <= 16:
                u16(src, width, scratch)
                pick(
                    borrow_as(scratch, np.uint16),
                    addr[bounds[t] : bounds[t + 1]],
                    base,
                    out[bounds[t] :],
                )
            else:
                u32(src, width, scratch)
                pick(
                    borrow_as(scratch, np.uint32),
                    addr[bounds[t] : bounds[t + 1]],
                    base,
                    out[bounds[t] :],
                )

    return pre


@J
def sparse2(data, n, width, base, idx, out, scr):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    addr = borrow_as(scratch, np.uint32)
    lo = scratch[512:]
    hi = scratch[1088:]
    mask = make_mask(width)
    nxt = words[32:]
    for d in range(0, len(idx), 512):
        indices = idx[d : d + 512]
        values = out[d:]
        for s in range(len(indices)):
            addr[s] = (
                _get_lane_start(((indices[s] >> 5) & 0xFFFFF) * (width & 63)) | indices[s] & 31
            )
        for s in range(0, len(indices), 4):
            for k in range(4):
                a = addr[unsigned(s + k)]
                lo[unsigned(s + k)], hi[unsigned(s + k)] = words[a], nxt[a]
        for s in range(len(indices)):
            values[s] = (
                _join_words(lo[s], hi[s], ((indices[s] >> 5) & 63) * (width & 63) & 63) & mask
            ) + base


@J
def sparse3(data, n, width, base, idx, out, scr):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    addr = borrow_as(scratch, np.uint32)
    lo = scratch[512:]
    mask = make_mask(width)
    nxt = words[32:]
    for d in range(0, len(idx), 512):
        indices = idx[d : d + 512]
        values = out[d:]
        for s in range(len(indices)):
            addr[s] = (
                _get_lane_start(((indices[s] >> 5) & 0xFFFFF) * (width & 63)) | indices[s] & 31
            )
        for s in range(0, len(indices), 4):
            for k in range(4):
                a = addr[unsigned(s + k)]
                lo[unsigned(2 * (s + k))], lo[unsigned(2 * (s + k) + 1)] = words[a], nxt[a]
        for s in range(len(indices)):
            values[s] = (
                _join_words(
                    lo[unsigned(2 * s)],
                    lo[unsigned(2 * s + 1)],
                    ((indices[s] >> 5) & 63) * (width & 63) & 63,
                )
                & mask
            ) + base


@J
def sparse4(data, n, width, base, idx, out, scr):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    addr = borrow_as(scratch, np.uint32)
    lo = scratch[512:]
    hi = scratch[1088:]
    mask = make_mask(width)
    nxt = words[32:]
    for d in range(0, len(idx), 512):
        indices = idx[d : d + 512]
        values = out[d:]
        for s in range(len(indices)):
            addr[s] = (
                _get_lane_start(((indices[s] >> 5) & 0xFFFFF) * (width & 63)) | indices[s] & 31
            )
        for s in range(len(indices)):
            a = addr[s]
            lo[s], hi[s] = words[a], nxt[a]
        for s in range(len(indices)):
            values[s] = (
                _join_words(lo[s], hi[s], ((indices[s] >> 5) & 63) * (width & 63) & 63) & mask
            ) + base


@J
def half(data, n, width, base, idx, out, scr, _, bounds):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    mask = make_mask(width)
    addr = borrow_as(scratch, np.int32)
    tmp = scratch[1100:]
    H = scratch[3200:]
    T = 2
    for t in range(0, len(bounds) - 1, T):
        src = words[t * 32 * width :]
        nxt = src[32:]
        indices = idx[bounds[t] : bounds[t + T]]
        values = out[bounds[t] :]
        for k in range(32 * width * T):
            H[k] = shift_right(src[k], 32) | nxt[k] << 32
        delta = (signed(H.ctypes.data) - signed(src.ctypes.data)) >> 3
        for s in range(len(indices)):
            p = (indices[s] >> 5 & 127) * (width & 31)
            tmp[s] = (p >> 6 << 5 | indices[s] & 31) + (delta if p & 32 else 0)
        for s in range(len(indices)):
            tmp[s] = src[unsigned(tmp[s])]
        for s in range(len(indices)):
            values[s] = (
                shift_right(tmp[s], ((indices[s] >> 5) & 31) * (width & 31) & 31) & mask
            ) + base


def al(n):
    c = np.zeros(n + 8, np.int64)
    return c[(-c.ctypes.data % 64) // 8 :][:n]


rng = np.random.default_rng(0)
n = 131072
scr = al(20000)
F = [("sparse2", sparse2), ("sparse3", sparse3), ("sparse4", sparse4)]
P = [(p.__name__, mk(p)) for p in (pick8, pick1, pickr, pickv)] + [("half", half)]
pk = J(pack_values)
for w in (13, 20):
    v = rng.integers(0, 1 << w, n)
    data = al(n)[1:].view(np.uint8)
    pk(v, w, 0, 0, data)
    for sel in (0.3, 0.075):
        I = [np.flatnonzero(rng.random(n) < sel).astype(np.int32) for _ in range(4)]
        out = al(4 * len(I[0]) + 9000)
        L = len(I[0]) + 1000
        A = [
            (
                (i & (2048 - 128) | (i & 31) << 2 | i >> 5 & 3).astype(np.uint16),
                np.searchsorted(i, np.arange(0, n + 1, 2048)),
            )
            for i in I
        ]
        G = [(k, lambda j, f=f: f(data, n, w, 0, I[j], out[j * L :], scr)) for k, f in F] + [
            (k, lambda j, f=f: f(data, n, w, 0, I[j], out[j * L :], scr, *A[j])) for k, f in P
        ]
        R = {}
        for k, g in G:
            out[:] = 0
            g(0)
            assert (out[: len(I[0])] == v[I[0]]).all(), k
        for r in range(15):
            for k, g in G:
                t = time.thread_time()
                for j in range(100):
                    g(j & 3)
                R.setdefault(k, []).append((time.thread_time() - t) * 1e7 / len(I[0]))
        print(w, sel, {k: round(float(np.median(x)), 2) for k, x in R.items()})
open("u.s", "w").write(P[1][1].inspect_asm(P[1][1].signatures[0]))
