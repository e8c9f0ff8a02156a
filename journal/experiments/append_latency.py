"""Open-loop appends of 100 rows to one array. Usage: append_latency.py CATALOG NODES RATE...

ABLATION=group or ABLATION=route disables group commit or the routing to one commit node.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import shardwire
from shardwire.arrays import appends, mutations
from shardwire.sample_data import generate_events

DURATION_SECONDS = 5

if os.environ.get("ABLATION") == "group":
    appends._MAX_GROUP_SIZE = 1
if os.environ.get("ABLATION") == "route":
    mutations._route_mutation = lambda context, _, *rest: mutations._run_mutation(context, *rest)


def measure_appends(clients, rate):
    name, rows = f"rate_{rate}", generate_events(0, 0, 100)
    clients[0].write(name, generate_events(0, 0, 100_000), mode="replace")
    start_time = time.monotonic()

    def append_rows(index):
        due_time = start_time + index / rate
        time.sleep(max(0, due_time - time.monotonic()))
        clients[index % len(clients)].write(name, rows, mode="append")
        return time.monotonic() - due_time

    with ThreadPoolExecutor(64) as pool:
        latencies = list(pool.map(append_rows, range(rate * DURATION_SECONDS)))
    assert clients[0].read(name).read_all().num_rows == 100_000 + 100 * len(latencies)
    milliseconds = np.percentile(latencies, [50, 99, 100]) * 1000
    print(f"{rate}/s: p50, p99, max = {milliseconds.round()} ms, load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    catalog, node_count, *rates = sys.argv[1:]
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.resolve())
    options = {"catalog": catalog, "preload": [Path(__file__).stem]}
    with shardwire.LocalPlatform({"test": int(node_count)}, **options) as platform:
        clients = [platform.connect("test") for _ in range(8)]
        for rate in rates:
            measure_appends(clients, int(rate))
