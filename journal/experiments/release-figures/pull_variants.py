"""Alternates variants of a scattered 30% pull from one node to one node. Every run is verified.

A case is LINK_MBIT/VARIANT/VARIANT..., and 0 is unshaped. A variant is "default", a fixed effort,
or "busy-source", "busy-destination" or "busy-both" for one CPU-bound job on each of those cores.
"""

import argparse
import os
import sys
import time
from statistics import median

import shardwire
from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.processes import CpuMeter, create_process_pool, pin_nodes, run_processes
from benchmarks.runner import measure_run
from benchmarks.shardwire_system import ShardwireSystem
from benchmarks.slices import build_predicate

WARMUP_COUNT = 6


def list_job_commands(variant, core_count):
    cores = sorted(os.sched_getaffinity(0))
    source, destination = cores[:core_count], cores[core_count : 2 * core_count]
    busy = {
        "busy-source": source,
        "busy-destination": destination,
        "busy-both": source + destination,
    }
    job = [sys.executable, "-S", "-c", "while True: pass"]
    return [["taskset", "-c", str(core), *job] for core in busy.get(variant, [])]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--gigabytes", type=float, default=6)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    options = {"link_mbit": 10_000, "core_count": arguments.cores, "preload": ["fixed_effort"]}
    with create_data_directory() as directory, create_process_pool() as pool:
        os.environ["EFFORT_PATH"] = str(effort_path := directory / "effort")
        dataset = define_dataset("events", arguments.gigabytes, 1, int(time.time()))
        write_dataset(pool, directory, dataset)
        predicate = build_predicate(dataset, "scattered-30")
        oracle = Oracle(pool, directory, 1, predicate)
        with shardwire.LocalPlatform(
            {"mother": 1, "lab": 1}, catalog="etcd", **options
        ) as platform:
            system = ShardwireSystem(platform, pool, 1, 1)
            system.max_dropped_bytes = oracle.logical_bytes
            pin_nodes(system.list_node_pids(), arguments.cores)
            platform.network.set_link_rate(None)
            system.load_dataset(directory, dataset, None)

            transfer_slice, worker_seconds = system.transfer_slice, []

            def transfer_with_meter(predicate):
                meter = CpuMeter([platform.get_node("lab", 0).pids[1]])
                transfer_slice(predicate)
                worker_seconds.append(meter.read_seconds())

            system.transfer_slice = transfer_with_meter

            def run_variant(variant):
                effort_path.write_text(variant if variant.isdigit() else "")
                with run_processes(list_job_commands(variant, arguments.cores), {}):
                    time.sleep(0.2)
                    return measure_run(system, system.topology, predicate, oracle, "alone", False)

            for _ in range(WARMUP_COUNT):
                run_variant("default")
            cost = median(worker_seconds) * 1e9 / oracle.logical_bytes
            print(f"The destination's worker uses {cost:.3f} CPU s for each GB")
            for case in arguments.cases:
                link_mbit, *variants = case.split("/")
                platform.network.set_link_rate(int(link_mbit) or None)
                run_variant("default")
                rounds = [list(map(run_variant, variants)) for _ in range(arguments.runs)]
                for variant, runs in zip(variants, zip(*rounds, strict=True), strict=True):
                    print(
                        f"{link_mbit} Mbit/s, {variant}:",
                        *(f"{1e3 * run.seconds:.0f}" for run in runs),
                        f"ms, {median(run.wire_bytes for run in runs) / 1e6:.0f} MB,",
                        f"{median(run.link_bound_share or 0 for run in runs):.0%} of the link",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
