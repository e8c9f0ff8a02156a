"""Shows where a keyed pull's time goes. It checks no rows; benchmarks.repartitioning does.

python journal/experiments/reordering/timeline/run.py NODES CORES GIGABYTES CASE...
"""

import os
import statistics
import subprocess
import sys
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from itertools import chain, pairwise
from pathlib import Path

import numpy as np

import shardwire
from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.processes import CpuMeter, create_process_pool, pin_nodes
from benchmarks.shardwire_system import ShardwireSystem
from benchmarks.slices import build_predicate

CASES = {
    "plain": {},
    "part": {"partition_by": ["sensor_id"]},
    "sort": {"partition_by": ["sensor_id"], "sort_by": ["sensor_id", "event_time"]},
    "string": {"partition_by": ["sensor_name"], "sort_by": ["sensor_name", "event_time"]},
    "global": {"sort_by": ["value"]},
}


def run_case(system, predicate, case, node_count):
    system.prepare_run()
    time.sleep(6 * ("idle" in case))
    case, *settings = case.split(",")
    system.pull_options, path = CASES[case], Path(os.environ["TIMELINE"])
    Path(f"{path}.settings").write_text(" ".join(settings))
    path.write_text("")
    pids = system.list_node_pids()
    source, destination = (
        CpuMeter([*chain(*each)]) for each in (pids[:node_count], pids[node_count:])
    )
    samples, done, start_time = [], threading.Event(), time.monotonic()

    def sample_cpu():
        while True:
            samples.append((time.monotonic(), destination.read_seconds()))
            if done.wait(0.04):
                return

    threading.Thread(target=sample_cpu).start()
    system.transfer_slice(predicate)
    seconds, cpu = (
        time.monotonic() - start_time,
        (source.read_seconds(), destination.read_seconds()),
    )
    done.set()
    calls = defaultdict(list)
    for kind, *fields in map(str.split, path.read_text().splitlines()):
        calls[kind].append(list(map(float, fields)))
    status = system.collect_details()["status"]
    system._destination.drop(system._result_name)
    lines = [
        " ".join(f"{p}={1e3 * t:.0f}" for p, t in status["phase_seconds"].items() if t > 0.004)
    ]
    lines.append(
        "busy " + " ".join(f"{(d - b) / (c - a):.0f}" for (a, b), (c, d) in pairwise(samples))
    )
    calls.pop("plan", None)
    for kind, rows in calls.items():
        nodes, starts, ends, cpus, faults = np.array(rows).T
        times = [starts.min(), *np.quantile(ends, [0.5, 0.9, 1])]
        lines.append(
            f"{kind} n={len(rows)} at {'/'.join(f'{1e3 * (t - start_time):.0f}' for t in times)} "
            f"wall={1e3 * (ends - starts).mean():.0f} cpu={cpus.sum():.2f} "
            f"pf={faults.sum() / 1e3:.0f}k"
        )
        if kind == "sort_task":
            node_ends = [round(1e3 * (ends[nodes == n].max() - start_time)) for n in {*nodes}]
            lines[-1] += f" {node_ends}"
    return seconds, *cpu, "\n".join(lines)


def main():
    node_count, core_count, gigabytes = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
    cases, run_count = sys.argv[4:], int(os.environ.get("RUNS", 3))
    os.environ["TIMELINE"] = f"/tmp/timeline-{os.getpid()}"
    os.environ["PYTHONPATH"] = (
        f"{os.environ.get('PYTHONPATH', '.')}:{Path(__file__).resolve().parent}"
    )
    with ExitStack() as stack:
        for suffix in ("", ".settings"):
            (path := Path(os.environ["TIMELINE"] + suffix)).touch()
            stack.callback(path.unlink)
        directory = stack.enter_context(create_data_directory())
        pool = stack.enter_context(create_process_pool())
        dataset = define_dataset(os.environ.get("TABLE", "named-events"), gigabytes, node_count, 1)
        write_dataset(pool, directory, dataset)
        sizes = {"mother": node_count, "lab": node_count}
        platform = shardwire.LocalPlatform(sizes, link_mbit=10_000, tls=True, core_count=core_count)
        system = ShardwireSystem(stack.enter_context(platform), pool, node_count, node_count)
        system.topology.network.set_link_rate(None)
        system.load_dataset(directory, dataset, None)
        pin_nodes(system.list_node_pids(), core_count)
        predicate, runs = (
            build_predicate(dataset, os.environ.get("SLICE", "scattered-30")),
            defaultdict(list),
        )
        for case in cases[-1:] * 2:
            run_case(system, predicate, case, node_count)
        if command := os.environ.get("PROFILE"):
            pids = ",".join(map(str, chain(*system.list_node_pids()[node_count:])))
            profiler = subprocess.Popen([*command.split(), "-p", pids])
            stack.callback(profiler.wait)
            stack.callback(profiler.send_signal, 2)
        for case in cases * run_count:
            runs[case].append(run_case(system, predicate, case, node_count))
        for seconds in (0, 31) if os.environ.get("MEMORY") else ():
            time.sleep(seconds)
            texts = (
                Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in system._nodes[-1].bulk_pids
            )
            print(
                "private MB", [int(text.split("Pss_Anon:")[1].split()[0]) >> 10 for text in texts]
            )
    for case in os.environ.get("DETAILS", cases[-1]).split():
        print(sorted(runs[case])[run_count // 2][3])
    for case, each in runs.items():
        cpu = "+".join(f"{statistics.median(run[index] for run in each):.2f}" for index in (1, 2))
        print(case, *(f"{1e3 * run[0]:.0f}" for run in each), "cpu", cpu)


if __name__ == "__main__":
    main()
