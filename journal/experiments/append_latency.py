"""Open-loop appends of 100 rows to one array. Usage: append_latency.py CATALOG NODES RATE...

ABLATION=group or ABLATION=route disables group commit or the routing to one commit node.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

import shardwire
from shardwire.arrays import appends, mutations
from shardwire.sample_data import generate_events

DURATION_SECONDS = 5
PROCESS_COUNT = 6

if os.environ.get("ABLATION") == "group":
    appends._MAX_GROUP_SIZE = 1
if os.environ.get("ABLATION") == "route":
    mutations._route_mutation = lambda context, _, *rest: mutations._run_mutation(context, *rest)


def send_appends(client, name, due_times):
    rows = generate_events(0, 0, 100)

    def append_rows(due_time):
        time.sleep(max(0, due_time - time.monotonic()))
        client.write(name, rows, mode="append")
        return time.monotonic() - due_time

    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(append_rows, due_times))


def measure_appends(client, rate):
    name = f"rate_{rate}"
    client.write(name, generate_events(0, 0, 100_000), mode="replace")
    due_times = time.monotonic() + 1 + np.arange(rate * DURATION_SECONDS) / rate
    schedules = [due_times[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        latencies = np.concatenate(list(pool.map(partial(send_appends, client, name), schedules)))
    assert client.read(name).read_all().num_rows == 100_000 + 100 * len(latencies)
    milliseconds = np.percentile(latencies, [50, 99, 100]) * 1000
    print(f"{rate}/s: p50, p99, max = {milliseconds.round()} ms, load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    catalog, node_count, *rates = sys.argv[1:]
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.resolve())
    options = {"catalog": catalog, "preload": [Path(__file__).stem]}
    with shardwire.LocalPlatform({"test": int(node_count)}, **options) as platform:
        client = platform.connect("test")
        for rate in rates:
            measure_appends(client, int(rate))
