"""Writes stored tables for compare.py. Arguments are NAME:EXTENT_MIB."""

# ruff: noqa
import sys, numpy as np, pickle
from benchmarks.tables import TABLES
from shardwire import encoding

for spec in sys.argv[1:]:
    name, mib = spec.split(":")
    d = TABLES[name]
    rb = d.generate_batch(0, 0, 4096).nbytes / 4096
    n = min(int((int(mib) << 20) / rb), 1 << 19)
    k = 16 if int(mib) < 20 else 4
    batches = [d.generate_batch(1, i * n, n) for i in range(k)]
    ex = list(map(encoding.encode_batch, batches))
    c = -(-(600 << 20) // sum(len(b) for e in ex for b in e))
    t = encoding.build_table(ex * c)
    t.memory.tofile(f"tables/{name}{mib}")
    pickle.dump(
        (t.entries, n, sum(b.nbytes for b in batches) / k, k), open(f"{name}{mib}.pk", "wb")
    )
    print(spec, n, len(t.entries), flush=True)
