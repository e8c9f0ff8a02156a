"""The speed of repair beside pulls, and what a pull gains from rebalancing onto new nodes."""

import argparse
import json
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import pyarrow as pa

import shardwire
from benchmarks.backup import count_batches, generate_batches, measure_call
from benchmarks.digest import compute_digest
from shardwire.sample_data import generate_events

NODE_COUNT = 4
LOAD_CLIENT_COUNT = 8
MAX_DEVIATION = 0.1


def wait_for_status(client, predicate, timeout_seconds=300):
    deadline = time.monotonic() + timeout_seconds
    while not predicate(status := client.get_status()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__name__} is false for {status}")
        time.sleep(0.02)
    return status


def is_even(status):
    sizes = [node.used_bytes for node in status.nodes]
    return max(abs(size / statistics.mean(sizes) - 1) for size in sizes) <= MAX_DEVIATION


@contextmanager
def run_slow_pull(source, lab):
    source.limit_destination("lab", node_mbit=1)
    transfer = lab.pull("source", "values")
    yield
    transfer.cancel()
    source.limit_destination("lab")


@contextmanager
def run_full_load(source, lab):
    """Each client repeats a pull or a query without pause. The queries fill the source's CPUs."""
    must_stop = threading.Event()

    def repeat_command(index):
        while not must_stop.is_set():
            if index % 4:
                source.query("SELECT sum(value * value + sensor_id % 7) FROM events")
            else:
                lab.pull("source", "events", name=f"copy{index}", replicas=1).wait()
                lab.drop(f"copy{index}")

    with ThreadPoolExecutor(LOAD_CLIENT_COUNT) as pool:
        results = pool.map(repeat_command, range(LOAD_CLIENT_COUNT))
        try:
            yield
        finally:
            must_stop.set()
        list(results)


def measure_repair(platform, repeat_count):
    """Time a node that restarts empty, from when it accepts requests until it has its copies."""
    source, lab = platform.connect("source"), platform.connect("lab")
    source.write("events", pa.concat_tables([pa.table(generate_events(0, 0, 1_000_000))] * 16))
    node = platform.get_node("source", 2)
    expected_bytes = source.get_status().nodes[2].used_bytes

    def is_repaired(status):
        # under_replicated_bytes changes only once a second.
        return status.nodes[2].used_bytes >= expected_bytes

    loads = {"idle": lambda *_: nullcontext(), "slow_pull": run_slow_pull, "full": run_full_load}
    seconds = {name: [] for name in loads}
    for name in list(loads) * repeat_count:
        with loads[name](source, lab):
            node.kill(wipe=True)
            node.start()
            seconds[name].append(measure_call(lambda: wait_for_status(source, is_repaired))[1])
    source.drop("events")
    idle_seconds = statistics.median(seconds["idle"])
    return {"bytes": expected_bytes} | {
        name: {
            "seconds": [round(value, 2) for value in values],
            "share_of_idle_speed": round(idle_seconds / statistics.median(values), 2),
        }
        for name, values in seconds.items()
    }


def measure_rebalancing(platform, node_mbit):
    source, lab = platform.connect("source"), platform.connect("lab")
    source.limit_destination("lab", node_mbit=node_mbit)

    def pull_array():
        lab.pull("source", "values", replicas=1).wait()

    _, seconds_before = measure_call(pull_array)
    lab.drop("values")
    for _ in range(NODE_COUNT // 2):
        platform.add_node("source")
    status, seconds = measure_call(lambda: wait_for_status(source, is_even))
    _, seconds_after = measure_call(pull_array)
    return {
        "seconds": round(seconds, 2),
        "used_megabytes": [node.used_bytes // 10**6 for node in status.nodes],
        "pull_seconds": [round(seconds_before, 2), round(seconds_after, 2)],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2, help="the size of one copy")
    parser.add_argument("--cores", type=int, default=4, help="for each node")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    seeds = range(count_batches(arguments.gigabytes))
    with shardwire.LocalPlatform(
        {"source": NODE_COUNT, "lab": 2},
        node_memory_bytes=int((2 * arguments.gigabytes + 4) * 1e9),
        core_count=arguments.cores,
    ) as platform:
        platform.connect("source").write("values", generate_batches(seeds))
        print(json.dumps({"repair": measure_repair(platform, arguments.repeats)}), flush=True)
        # At this cap, the pull from the original nodes takes 8 s.
        node_mbit = 1000 * arguments.gigabytes / NODE_COUNT
        print(json.dumps({"rebalancing": measure_rebalancing(platform, node_mbit)}))
        pulled = platform.connect("lab").read("values")
        if compute_digest(pulled) != compute_digest(generate_batches(seeds)):
            raise AssertionError("the pulled rows differ from the written rows")


if __name__ == "__main__":
    main()
