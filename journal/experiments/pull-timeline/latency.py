"""Prints the latency of small commands on the source, beside continuous pulls and full scans."""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from timeline import write_source

import shardwire


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--data", type=Path, default=Path("/dev/shm/pull-timeline/events:2"))
    parser.add_argument("--preload", nargs="*", default=[], help="modules for the nodes")
    arguments = parser.parse_args()
    with shardwire.LocalPlatform(
        {"mother": 1, "lab": 1},
        catalog="etcd",
        core_count=arguments.cores,
        node_memory_bytes=16 << 30,
        preload=arguments.preload,
    ) as platform:
        mother, lab = map(platform.connect, ("mother", "lab"))
        write_source(mother, arguments.data, 2)
        mother.write("small", {"id": range(1000), "value": range(1000)})
        measure_commands(mother, lab, time.monotonic() + arguments.seconds)


def measure_commands(mother, lab, end_time):
    def repeat_function(function, pause_seconds=0.0):
        durations = []
        for index in itertools.count():
            if (start_time := time.monotonic()) > end_time:
                return np.array(durations) * 1e3
            function(index)
            durations.append(time.monotonic() - start_time)
            time.sleep(pause_seconds)

    def pull_slice(name, index):
        where = f"channel < 75 AND '{name}{index}' <> ''"
        lab.pull("mother", "source", name=name, where=where).wait(60)
        lab.drop(name)

    loads = {
        "pull": lambda index: pull_slice("first", index),
        "pull2": lambda index: pull_slice("second", index),
        "scan": lambda _: mother.query("SELECT site, max(value * channel) FROM source GROUP BY 1"),
    }
    commands = {
        "point": lambda index: mother.query(f"SELECT * FROM source WHERE event_id = {index * 997}"),
        "append": lambda index: mother.write("small", {"id": [0], "value": [0]}, mode="append"),
        "update": lambda index: mother.update("small", {"value": "1"}, where=f"id = {index + 1}"),
    }
    with ThreadPoolExecutor(len(loads) + len(commands)) as pool:
        results = {name: pool.submit(repeat_function, each) for name, each in loads.items()}
        results |= {name: pool.submit(repeat_function, f, 0.02) for name, f in commands.items()}
    percentiles = {name: np.percentile(each.result(), [50, 99]) for name, each in results.items()}
    print("p50/p99 ms:", *(f"{name}={a:.0f}/{b:.0f}" for name, (a, b) in percentiles.items()))


if __name__ == "__main__":
    main()
