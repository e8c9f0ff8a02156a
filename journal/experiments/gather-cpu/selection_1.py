"""Selects fields through pairs, a shifted copy, or two loads."""

# ruff: noqa
import time, numpy as np, numba
from shardwire.encoding.bits import *
from shardwire.encoding.jit import *
from shardwire.encoding.packing import *
from shardwire.encoding.packing import _join_words, _get_lane_start, _count_below, _unpack_sparse

J = numba.njit(error_model="numpy")


@J
def old(data, n, w, base, idx, out, scr):
    unpack_selected(
        borrow_array(data), n, w, base, 0, borrow_array(idx), borrow_array(out), borrow_array(scr)
    )


@J
def pairs(data, n, width, base, idx, out, scr):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    done = 0
    mask = make_mask(width)
    tile, addresses = borrow_as(scratch, np.uint32), borrow_as(scratch, np.uint16)[2 * TILE_SIZE :]
    while done < len(idx):
        start = idx[done] & -2048
        count = _count_below(idx[done : done + 2048], start + 2048)
        src = words[start * width >> 6 :]
        indices = idx[done : done + count]
        values = out[done:]
        for pair in range(32):
            position, lane = 2 * width * pair, 0
            first, last = _get_lane_start(position), _get_lane_start(position + 2 * width - 1)
            while lane < 32:
                fields = _join_words(
                    src[unsigned(first + lane)], src[unsigned(last + lane)], position & 63
                )
                scratch[unsigned(pair * 32 + lane)] = (
                    fields & mask | fields << (32 - width) & mask << 32
                )
                lane += 1
        for slot in range(len(indices)):
            index = indices[slot]
            addresses[slot] = index & (2048 - 64) | (index & 31) << 1 | index >> 5 & 1
        for slot in range(len(indices)):
            values[slot] = signed(tile[addresses[slot]]) + base
        done += count


@subroutine
def pick(src, addr, out):
    for s in range(0, len(addr), 8):
        for k in range(8):
            out[unsigned(s + k)] = src[addr[unsigned(s + k)]]


def mkhalf(SPAN):
    @J
    def half(data, n, width, base, idx, out, scr):
        # scratch word k of row q has lane bits [32q, 32q+64)
        words = borrow_as(data, np.int64)
        idx = borrow_array(idx)
        out = borrow_array(out)
        scratch = borrow_array(scr)
        done = 0
        mask = make_mask(width)
        H = scratch[:4096]
        addr = borrow_as(scratch[4096:], np.uint32)
        sh = borrow_as(scratch[8192:], np.uint8)
        delta = signed(H.ctypes.data) - signed(words.ctypes.data)
        while done < len(idx):
            start = idx[done] & -2048
            count = _count_below(idx[done : done + SPAN], start + SPAN)
            src = words[start * width >> 6 :]
            indices = idx[done : done + count]
            values = out[done:]
            for q in range(width * (SPAN >> 11)):
                lane = 0
                while lane < 32:
                    lo, hi = src[unsigned(32 * q + lane)], src[unsigned(32 * q + 32 + lane)]
                    H[unsigned(64 * q + lane)] = lo
                    H[unsigned(64 * q + 32 + lane)] = shift_right(lo, 32) | hi << 32
                    lane += 1
            for s in range(count):
                i = (indices[s] - start) & 0xFFFF
                addr[s] = ((i >> 5) * (width & 63) & -32) | i & 31
            pick(H, addr[:count], values)
            for s in range(count):
                values[s] = (
                    shift_right(values[s], ((indices[s] >> 5) & 31) * (width & 31) & 31) & mask
                ) + base
            done += count

    return half


def mkhalf32(SPAN):
    @J
    def half(data, n, width, base, idx, out, scr):
        words = borrow_as(data, np.int64)
        idx = borrow_array(idx)
        out = borrow_array(out)
        scratch = borrow_array(scr)
        done = 0
        mask = make_mask(width)
        H = scratch[:4096]
        addr = borrow_as(scratch[4096:], np.uint32)
        tmp = scratch[8192:]
        while done < len(idx):
            start = idx[done] & -2048
            count = _count_below(idx[done : done + SPAN], start + SPAN)
            src = words[start * width >> 6 :]
            indices = idx[done : done + count]
            values = out[done:]
            for q in range(width * (SPAN >> 11)):
                lane = 0
                while lane < 32:
                    lo, hi = src[unsigned(32 * q + lane)], src[unsigned(32 * q + 32 + lane)]
                    H[unsigned(64 * q + lane)] = lo
                    H[unsigned(64 * q + 32 + lane)] = shift_right(lo, 32) | hi << 32
                    lane += 1
            for s in range(count):
                i = (indices[s] - start) & 0xFFFF
                addr[s] = ((i >> 5) * (width & 63) & -32) | i & 31
            pick(H, addr[:count], tmp)
            for s in range(count):
                values[s] = (
                    shift_right(tmp[s], ((indices[s] >> 5) & 31) * (width & 31) & 31) & mask
                ) + base
            done += count

    return half


@J
def sparse(data, n, width, base, idx, out, scr):
    words = borrow_as(data, np.int64)
    idx = borrow_array(idx)
    out = borrow_array(out)
    scratch = borrow_array(scr)
    for d in range(0, len(idx), 512):
        _unpack_sparse(words, width, base, idx[d : d + 512], out[d:], scratch)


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


def mkpre(T):
    @J
    def pre(data, n, width, base, idx, out, scr, addr, bounds):
        words = borrow_as(data, np.int64)
        addr = borrow_array(addr)
        out = borrow_array(out)
        scratch = borrow_array(scr)
        mask = make_mask(width)
        tile = borrow_as(scratch, np.uint32)
        for t in range(len(bounds) - 1):
            src = words[t * 32 * width :]
            for pair in range(32):
                position, lane = 2 * width * pair, 0
                first, last = _get_lane_start(position), _get_lane_start(position + 2 * width - 1)
                while lane < 32:
                    fields = _join_words(
                        src[unsigned(first + lane)], src[unsigned(last + lane)], position & 63
                    )
                    scratch[unsigned(pair * 32 + lane)] = (
                        fields & mask | fields << (32 - width) & mask << 32
                    )
                    lane += 1
            pick(tile, addr[bounds[t] : bounds[t + 1]], out[bounds[t] :])

    return pre


pre = mkpre(0)


def al(n):
    c = np.zeros(n + 8, np.int64)
    return c[(-c.ctypes.data % 64) // 8 :][:n]


rng = np.random.default_rng(0)
n = 131072
scr = al(20000)
F = [
    ("old", old),
    ("pairs", pairs),
    ("half", mkhalf(2048)),
    ("half4k", mkhalf(4096)),
    ("halftmp", mkhalf32(2048)),
    ("sparse", sparse),
    ("sparse2", sparse2),
]
pk = J(pack_values)
for w in (5, 13, 20):
    v = rng.integers(0, 1 << w, n)
    data = al(n)[1:].view(np.uint8)
    pk(v, w, 0, 0, data)
    for sel in (0.3, 0.075):
        I = [np.flatnonzero(rng.random(n) < sel).astype(np.int32) for _ in range(4)]
        out = al(4 * len(I[0]) + 9000)
        o32 = out.view(np.int32)
        L = len(I[0]) + 1000
        A = [
            (
                (i & (2048 - 64) | (i & 31) << 1 | i >> 5 & 1).astype(np.uint16),
                np.searchsorted(i, np.arange(0, n + 1, 2048)),
            )
            for i in I
        ]
        G = [(k, lambda j, f=f: f(data, n, w, 0, I[j], out[j * L :], scr)) for k, f in F] + [
            ("pre64", lambda j: pre(data, n, w, 0, I[j], out[j * L :], scr, *A[j])),
            ("pre32", lambda j: pre(data, n, w, 0, I[j], o32[j * L :], scr, *A[j])),
        ]
        R = {}
        for k, g in G:
            out[:] = 0
            g(0)
            assert ((o32 if k == "pre32" else out)[: len(I[0])] == v[I[0]]).all(), k
        for r in range(9):
            for k, g in G:
                t = time.thread_time()
                for j in range(100):
                    g(j & 3)
                R.setdefault(k, []).append((time.thread_time() - t) * 1e7 / len(I[0]))
        print(w, sel, {k: round(float(np.median(x)), 2) for k, x in R.items()})
