"""CPU time and latency of each command class, by process role, net of the idle cost.

Usage: python journal/experiments/command_costs.py NODE_COUNT SECONDS [CLASS ...]
"""

import gc
import random
import statistics
import sys
import time
from collections import Counter

import shardwire
from benchmarks.processes import read_cpu_seconds
from shardwire.sample_data import generate_events

ROW_COUNT = 2_000_000
RATE = 15


def main() -> None:
    node_count, seconds = int(sys.argv[1]), float(sys.argv[2])
    with shardwire.LocalPlatform({"a": node_count}, catalog="etcd") as platform:
        client = platform.connect("a")
        client.write("events", generate_events(0, 0, ROW_COUNT))
        rows = generate_events(0, ROW_COUNT, 100)
        control, workers = zip(*(node.pids for node in platform.list_nodes("a")), strict=True)
        etcd = [member.pid for member in platform.get_catalog("a").members]
        roles = {"client": [0], "control": control, "workers": workers, "etcd": etcd}

        def select_rows(count: int) -> str:
            start = random.randrange(ROW_COUNT - count)
            return f"event_id >= {start} AND event_id < {start + count}"

        commands = {
            "idle": lambda: None,
            "list": client.list_arrays,
            "describe": lambda: client.describe("events"),
            "status": client.get_status,
            "query": lambda: client.query(
                f"SELECT count(*), sum(channel) FROM events WHERE {select_rows(1000)}"
            ),
            "append": lambda: client.write("events", rows, mode="append"),
            "update": lambda: client.update(
                "events", {"sensor_id": "sensor_id + 1"}, where=select_rows(1)
            ),
        }
        gc.freeze()
        time.sleep(2)
        idle_cores = Counter()
        for name in sys.argv[3:] or commands:
            for _ in range(20):
                commands[name]()
            print(f"{name:9}", end="", flush=True)
            before = {role: read_cpu_seconds(pids) for role, pids in roles.items()}
            latencies, start_time = [], time.monotonic()
            while (now := time.monotonic()) < start_time + seconds:
                commands[name]()
                latencies.append(time.monotonic() - now)
                time.sleep(max(0, 1 / RATE - latencies[-1]))
            elapsed = time.monotonic() - start_time
            cores = {r: (read_cpu_seconds(p) - before[r]) / elapsed for r, p in roles.items()}
            if name == "idle":
                idle_cores.update(cores)
                print("% of a core:", {role: round(100 * n, 1) for role, n in cores.items()})
                continue
            scale = 1e3 * elapsed / len(latencies)
            costs = {role: round(scale * (n - idle_cores[role]), 1) for role, n in cores.items()}
            print(f"p50 {1e3 * statistics.median(latencies):.1f} ms, CPU ms: {costs}")


if __name__ == "__main__":
    main()
