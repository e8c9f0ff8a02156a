"""Compare reading a shard from a node on this machine into NumPy with copying the same arrays."""

import sys
import time

import numpy as np

import shardwire
from benchmarks.processes import read_cpu_seconds

ROW_COUNT = 32_000_000


def main() -> None:
    random = np.random.default_rng(0)
    columns = {
        "time": np.arange(ROW_COUNT),
        "sensor": random.integers(0, 100_000, ROW_COUNT),
        "reading": np.round(random.normal(size=ROW_COUNT), 2),
        "noise": random.random(ROW_COUNT),
    }
    with shardwire.LocalPlatform({"lab": 1}, core_count=int(sys.argv[1])) as platform:
        lab, pids = platform.connect("lab"), platform.get_node("lab", 0).pids
        lab.write("t", columns)
        cases = {
            "copy": lambda: [values.copy() for values in columns.values()],
            "batches": lambda: [[c.to_numpy() for c in b.columns] for b in lab.read("t", shard=0)],
            "whole": lambda: [c.to_numpy() for c in lab.read("t", shard=0).read_all().columns],
        }
        for name, function in cases.items():
            results = []
            for _ in range(5):
                start_cpu, start = time.process_time() + read_cpu_seconds(pids), time.perf_counter()
                function()
                cpu_seconds = time.process_time() + read_cpu_seconds(pids) - start_cpu
                results.append(f"{time.perf_counter() - start:.3f}/{cpu_seconds:.2f}")
            print(name, "wall/CPU s:", *results)


if __name__ == "__main__":
    main()
