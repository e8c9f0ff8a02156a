"""Time two aggregates on a one-core source beside 16 pulls. The argument is an idle core."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil

import shardwire
from shardwire.sample_data import generate_events

DESTINATIONS = [f"lab{index}" for index in range(4)]


def pin_process_tree(pid, core):
    for process in [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]:
        for thread in process.threads():
            with suppress(OSError):
                os.sched_setaffinity(thread.id, [core])


def time_query(source, index):
    start_time = time.monotonic()
    source.query(f"SELECT site, count(*), max(value) FROM e WHERE value > {index}e-3 GROUP BY site")
    return round(time.monotonic() - start_time, 2)


def wait_for_pulls(pulls, start_time):
    for pull in pulls:
        pull.wait()
    return round(time.monotonic() - start_time, 2)


def main():
    clusters = dict.fromkeys(["mother", *DESTINATIONS], 1)
    with shardwire.LocalPlatform(clusters, core_count=1, node_memory_bytes=6 << 30) as platform:
        source, *labs = map(platform.connect, clusters)
        source.write("e", (generate_events(1, index << 20, 1 << 20) for index in range(10)))
        for lab in labs:
            lab.pull("mother", "e", name="warm_up", where="value > 700").wait()
        for pid in platform.get_node("mother", 0).pids:
            pin_process_tree(pid, int(sys.argv[1]))
        print("alone", [time_query(source, index) for index in range(2)])
        for run in range(3):
            start_time = time.monotonic()
            pulls = [
                labs[i % 4].pull("mother", "e", name=f"s{i}", where=f"value > {500 + i + run / 10}")
                for i in range(16)
            ]
            while any(pull.get_status().state == "counting" for pull in pulls):
                time.sleep(0.1)
            with ThreadPoolExecutor(1) as pool:
                pull_seconds = pool.submit(wait_for_pulls, pulls, start_time)
                time.sleep(0.3)
                seconds = [time_query(source, 2 + run + 10 * index) for index in range(2)]
            print("queries", seconds, "pulls", pull_seconds.result())
            for index in range(16):
                labs[index % 4].drop(f"s{index}")
            time.sleep(3)


if __name__ == "__main__":
    main()
