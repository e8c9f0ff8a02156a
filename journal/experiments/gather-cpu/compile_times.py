"""Prints each function's share of a kernel's compilation."""

# ruff: noqa
import sys, time, collections, os, tempfile

os.environ["NUMBA_CACHE_DIR"] = os.environ.get("KEEP") or tempfile.mkdtemp()
sys.path.insert(0, "old")
import importlib, numba, gc
from numba.core import event, codegen

e = importlib.import_module(sys.argv[1] + ".encoding")
gc.set_threshold(100000)
own = collections.Counter()
fin = collections.Counter()
cnt = collections.Counter()
stack = []


class L(event.Listener):
    def on_start(s, ev):
        stack.append([ev.data["dispatcher"].py_func.__qualname__, time.process_time(), 0])

    def on_end(s, ev):
        n, t, c = stack.pop()
        d = time.process_time() - t
        own[n] += d - c
        cnt[n] += 1
        if stack:
            stack[-1][2] += d


event.register("numba:compile", L())
P = collections.Counter()
for m in ("_optimize_final_module", "_finalize_specific", "_optimize_functions"):

    def w(m):
        cls = codegen.JITCodeLibrary
        o = getattr(cls, m)

        def f(s, *a):
            t = time.process_time()
            o(s, *a)
            d = time.process_time() - t
            P[m] += d
            if stack:
                fin[stack[-1][0]] += d

        setattr(cls, m, f)

    w(m)
for k in reversed(e.jit._KERNELS):
    if k.__name__ in sys.argv[2:] or sys.argv[2] == "all":
        t = time.process_time()
        k.load(2)
        print(k.__name__, round(time.process_time() - t, 1), flush=True)
print(P)
print("; ".join(f"{n} x{cnt[n]} {t:.1f} (llvm {fin[n]:.1f})" for n, t in own.most_common(40)))
