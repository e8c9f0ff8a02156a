"""Alternates two copies of the package chunk by chunk. The old one is renamed to old/oldwire."""

# ruff: noqa
import sys, os, time, pickle, mmap, argparse, importlib, subprocess, glob, numpy as np

sys.path.insert(0, "old")
p = argparse.ArgumentParser()
p.add_argument("cases", nargs="+")
p.add_argument("-v", default="oldwire,shardwire")
p.add_argument("-o", default="gather")
p.add_argument("-n", type=int, default=3)
p.add_argument("--perf", action="store_true")
p.add_argument("--chunk", type=float, default=16)
p.add_argument("--hot", action="store_true")
a = p.parse_args()
import shardwire.encoding, numba
from numba.core.registry import cpu_target

cg = cpu_target.target_context.codegen()
F = cg._tm_features
if "oldwire" in a.v and not os.environ.get("NUMBA_CPU_NAME"):
    numba.config.CPU_FEATURES = None
    cg._tm_features = F.replace(",-prefer-256-bit", "")
    import oldwire.encoding as e

    for k in (e.gather._gather_pieces, e.measure._measure_pieces, e.validation._find_first_defect):
        assert k.list_cache_files()
        k.load(2)
    cg._tm_features = F
mods = [importlib.import_module(v + ".encoding") for v in a.v.split(",")]


def perfmap(m):
    from numba.core.registry import cpu_target

    eng = cpu_target.target_context.codegen()._engine
    import re

    with open(f"/tmp/perf-{os.getpid()}.map", "w") as out:
        for k in m.jit._KERNELS:
            if k._entry_point is None:
                continue
            for f in k.list_cache_files():
                if f.suffix != ".nbc":
                    continue
                o = f"{k.__name__}.o"
                open(o, "wb").write(pickle.load(open(f, "rb"))[0][2][0])
                for l in subprocess.check_output(["nm", "-S", o], text=True).splitlines():
                    w = l.split()
                    if len(w) == 4 and w[2] in "TW":
                        ad = eng.get_function_address(w[3])
                        n = re.sub(r"B\d+v\d+.*|B\dv\d.*", "", w[3]).split("encoding")[-1]
                        out.write(f"{ad:x} {w[1]} {n}@{k.__name__}:{w[0].lstrip('0') or 0}\n")


buf = np.zeros(128 << 20, np.uint8)
for case in a.cases:
    name, sel = case.split(":")
    cl = sel.endswith("c")
    sel = float(sel.rstrip("c"))
    ent, n, lb, k = pickle.load(open(f"{name}.pk", "rb"))
    f = open(f"tables/{name}", "rb")
    mem = np.frombuffer(
        mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE),
        np.uint8,
    )
    rng = np.random.default_rng(0)
    W = (n + 63) // 64
    bits = np.zeros((k, W * 64), bool)
    bits[:, :n] = (
        np.repeat(rng.random((k, n // 500 + 1)) < sel, 500, 1)[:, :n]
        if cl
        else rng.random((k, n)) < sel
    )
    words = np.packbits(bits, bitorder="little").view(np.int64)
    E = len(ent)
    step = max(round(a.chunk * 2**20 / (lb * sel)), 1)
    step = min(1 << step.bit_length() - 1, k)
    items = []
    for m in mods:
        L = []
        for i in range(0, E, step):
            j = 0 if a.hot else i
            t = m.BlockTable(mem, ent[j : j + step])
            s = m.Selections(words, (np.arange(j, j + step) % k) * W, np.full(step, n))
            sz = m.measure_selections(t, s) if i < k else None
            mb = (
                (sz[:, 2] + m.measure.compute_merge_allowance(sz))
                if i < k
                else L[(i % k) // step][2]
            )
            L.append((t, s, mb))
        items.append(L)
    outs = [m.gather_chunk(L[0][0], L[0][1], max_bytes=L[0][2]) for m, L in zip(mods, items)]
    same = all(
        np.array_equal(o[0].memory, outs[0][0].memory)
        and np.array_equal(o[0].entries, outs[0][0].entries)
        for o in outs
    ) and all(np.array_equal(L[0][2], items[0][0][2]) for L in items)
    fn = {
        "gather": lambda m, it: m.gather_chunk(it[0], it[1], None, buf, it[2]),
        "size": lambda m, it: m.measure_selections(it[0], it[1]),
        "validate": lambda m, it: m.validate_chunk(*outs[mods.index(m)]),
        "verify": lambda m, it: m.verify_blocks(it[0]),
        "read": lambda m, it: (
            mem[it[0].entries[0, 0, 0] : it[0].entries[-1, -1, :2].sum()].view(np.int64).max()
        ),
    }
    line = f"{case:22} same={same} bytes={[len(o[0].memory) for o in outs]} ext={len(outs[-1][1])}"
    for op in a.o.split(","):
        for m, L in zip(mods, items):
            fn[op](m, L[0])
        if a.perf:
            perfmap(mods[0])
            pr = subprocess.Popen(
                [
                    "perf",
                    "record",
                    "-q",
                    "-e",
                    "cpu-clock",
                    "-F",
                    "10000",
                    "-o",
                    "perf.data",
                    "-p",
                    str(os.getpid()),
                ]
            )
            time.sleep(0.5)
        T = np.zeros((a.n, len(mods)))
        C = len(items[0])
        for r in range(a.n):
            for i in range(C):
                for j, m in enumerate(mods):
                    it = items[j][(i + j * (C // len(mods))) % C]
                    t0 = time.thread_time()
                    fn[op](m, it)
                    T[r, j] += time.thread_time() - t0
        T *= 1000 / (E * lb / 1e9)
        med = np.median(T, 0)
        line += (
            f" | {op} "
            + " ".join(f"{x:.1f}" for x in med)
            + (
                f" x{med[0] / med[-1]:.2f} (min x{(T[:, 0] / T[:, -1]).min():.2f})"
                if len(mods) > 1
                else ""
            )
        )
        if a.perf:
            pr.send_signal(2)
            pr.wait()
            os.system(
                "perf report -i perf.data --stdio --sort sym 2>/dev/null | grep -v '^#' | head -${H:-18} | cut -c1-100"
            )
    print(line, flush=True)
