"""Goodput under overload, and recovery from it, of one cluster with etcd.

Nodes, etcd and the load generators get separate cores. Goodput counts the commands that are
answered correctly within 2 s. The exit code is 1 if a target is missed.
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np

import shardwire
from benchmarks.overload import load
from benchmarks.overload.load import ARRAY, COMMAND_WEIGHTS, SHARD_ROW_COUNT
from shardwire.system.checksum import compute_checksum

PROMISE_SECONDS = 2.0
DISTURBANCE_SECONDS = RECOVERY_SECONDS = 10
DISTURBANCES = ("burst", "hogs", "slow-etcd", "paused-commit-node")
SCENARIOS = ("loaders", "goodput", *DISTURBANCES, "appends")


def set_affinity(pid, cores):
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(path.name), cores)


def get_cpu_seconds(pids):
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def compute_p99(samples):
    return float(np.percentile([sample.seconds for sample in samples], 99))


def compute_goodput(samples, seconds):
    return sum(not s.error and s.seconds <= PROMISE_SECONDS for s in samples) / seconds


def select_samples(samples, start_time, seconds):
    return [sample for sample in samples if start_time <= sample.due_time < start_time + seconds]


def print_outcomes(samples):
    start_time = min(sample.due_time for sample in samples)
    counts = defaultdict(Counter)
    for sample in samples:
        outcome = "late" if sample.seconds > PROMISE_SECONDS else "in time"
        end_second = int(sample.due_time + sample.seconds - start_time)
        counts["failed" if sample.error else outcome][end_second] += 1
    for outcome, each in sorted(counts.items()):
        print(f"    {outcome}, by second of the answer: {[each[t] for t in range(max(each) + 1)]}")


class Experiment:
    def __init__(self, resources, arguments):
        self.arguments, self.missed_count, self._capacity = arguments, 0, None
        cores = sorted(os.sched_getaffinity(0))
        count = arguments.node_cores or max(1, len(cores) - 4)
        self.node_cores, others = cores[:count], cores[count:] or cores
        etcd_count = min(3, max(1, len(others) // 2))
        etcd_cores, self.client_cores = others[:etcd_count], others[etcd_count:] or others
        self.platform = resources.enter_context(
            shardwire.LocalPlatform({"source": arguments.nodes}, catalog="etcd", core_count=2)
        )
        self.nodes = self.platform.list_nodes("source")
        self.etcd_members = self.platform.get_catalog("source").members
        self.client = self.platform.connect("source")
        self.row_count = arguments.nodes * SHARD_ROW_COUNT
        starts = range(0, self.row_count, SHARD_ROW_COUNT)
        self.client.write_shards(ARRAY, [load.generate_table(s, SHARD_ROW_COUNT) for s in starts])
        for pid in (pid for node in self.nodes for pid in node.pids):
            set_affinity(pid, self.node_cores)
        for member in self.etcd_members:
            set_affinity(member.pid, etcd_cores)
        addresses = self.platform.get_addresses("source")
        clients = [self.platform.connect("source", addresses=[each]) for each in addresses]
        self.process_count = min(len(self.client_cores), 8)
        self.pools = [
            resources.enter_context(self.create_pool(clients)) for _ in range(self.process_count)
        ]
        self.generator_pids = [pool.submit(os.getpid).result() for pool in self.pools]
        self.collect_samples(self.start_closed_loops(4 * self.process_count, 5)[1])

    def create_pool(self, clients):
        context = multiprocessing.get_context("spawn")
        pool = ProcessPoolExecutor(
            1, context, load.initialize_process, (self.client_cores, clients)
        )
        pool.submit(os.getpid).result()
        return pool

    def start_generators(self, function, *arguments):
        start_time = time.monotonic() + 0.5
        arguments = (start_time, *arguments, self.row_count)
        return start_time, [pool.submit(function, *arguments) for pool in self.pools]

    def start_open_loop(self, phases, weights=COMMAND_WEIGHTS):
        phases = [(rate / self.process_count, seconds) for rate, seconds in phases]
        return self.start_generators(load.run_open_loop, phases, weights)

    def start_closed_loops(self, caller_count, seconds):
        count = -(-caller_count // self.process_count)
        return self.start_generators(load.run_closed_loops, count, seconds, COMMAND_WEIGHTS)

    def collect_samples(self, futures):
        pids = {
            "control": [node.pids[0] for node in self.nodes],
            "workers": [node.pids[-1] for node in self.nodes],
            "etcd": [member.pid for member in self.etcd_members],
            "generators": self.generator_pids,
        }
        before = {name: get_cpu_seconds(each) for name, each in pids.items()}
        samples = [sample for future in futures for sample in future.result()]
        if self.arguments.verbose:
            for name, each in pids.items():
                milliseconds = 1000 * (get_cpu_seconds(each) - before[name]) / len(samples)
                print(f"    {name}: {milliseconds:.2f} CPU ms a command")
            for command in sorted({sample.command for sample in samples}):
                seconds = [sample.seconds for sample in samples if sample.command == command]
                print(
                    f"    {command}: p50, p90, p99 {np.percentile(seconds, [50, 90, 99]).round(3)}"
                )
        for error, count in Counter(s.error[:150] for s in samples if s.error).most_common(3):
            print(f"    {count} x {error}")
        return samples

    def report(self, is_met, text):
        self.missed_count += not is_met
        print(f"{'ok  ' if is_met else 'MISS'} {text}", flush=True)

    def get_capacity(self):
        """Return the highest goodput of a few closed-loop callers."""
        if self._capacity is None:
            self._capacity = max(
                compute_goodput(self.collect_samples(self.start_closed_loops(count, 4)[1]), 4)
                for count in (8, 32)
            )
            print(f"     capacity: {self._capacity:.0f} commands a second", flush=True)
        return self._capacity

    def measure_goodput(self):
        capacity, seconds = self.get_capacity(), 10
        for name, start_load in {
            "three times capacity": lambda: self.start_open_loop([(3 * capacity, seconds)]),
            "500 closed-loop callers": lambda: self.start_closed_loops(500, seconds),
        }.items():
            samples = self.collect_samples(start_load()[1])
            share = compute_goodput(samples, seconds) / capacity
            if self.arguments.verbose:
                print_outcomes(samples)
            error_count = sum(bool(sample.error) for sample in samples)
            self.report(
                share >= 0.9, f"{name}: goodput {share:.0%} of capacity, {error_count} errors"
            )

    def measure_recovery(self, name):
        rate = self.get_capacity() / 2
        disturbed_rate = 5 * rate if name == "burst" else rate
        phases = [(rate, 5), (disturbed_rate, DISTURBANCE_SECONDS), (rate, RECOVERY_SECONDS + 5)]
        start_time, futures = self.start_open_loop(phases)
        time.sleep(start_time + 5 - time.monotonic())
        self.run_disturbance(name)
        samples = self.collect_samples(futures)
        if self.arguments.verbose:
            print_outcomes(samples)
            for command in COMMAND_WEIGHTS:
                matches = [sample for sample in samples if sample.command == command]
                windows = [select_samples(matches, start_time + t, 5) for t in range(0, 30, 5)]
                p99s = [round(compute_p99(window), 2) for window in windows if window]
                print(f"    {command}: p99 of each 5 s {p99s}")
        before, during, after = (
            compute_p99(select_samples(samples, start_time + offset, seconds))
            for offset, seconds in ((0, 4), (5, DISTURBANCE_SECONDS), (25, 5))
        )
        self.report(
            after <= max(2 * before, 0.5),
            f"{name}: p99 {before:.2f} s before, {during:.2f} during, {after:.2f} from "
            f"{RECOVERY_SECONDS} s after; {sum(bool(sample.error) for sample in samples)} errors",
        )

    def run_disturbance(self, name):
        end_time = time.monotonic() + DISTURBANCE_SECONDS
        if name == "hogs":
            script = f"import time\nwhile time.monotonic() < {end_time}: pass"
            hogs = [subprocess.Popen([sys.executable, "-c", script]) for _ in 8 * self.node_cores]
            for hog in hogs:
                set_affinity(hog.pid, self.node_cores)
            for hog in hogs:
                hog.wait()
        elif name == "slow-etcd":
            while time.monotonic() < end_time:
                pause_processes(self.etcd_members, 0.18)
                time.sleep(0.02)
        elif name == "paused-commit-node":
            node = max(
                self.nodes, key=lambda n: compute_checksum(f"{ARRAY}/{n.config.node}".encode())
            )
            pause_processes([node], DISTURBANCE_SECONDS)

    def measure_appends(self):
        seconds, initial_count = (
            self.arguments.append_seconds,
            self.client.describe(ARRAY).row_count,
        )
        start_time, futures = self.start_open_loop([(200, seconds)], {"append": 1})
        samples = self.collect_samples(futures)
        p99s = [
            compute_p99(select_samples(samples, start_time + index * seconds / 5, seconds / 5))
            for index in range(5)
        ]
        is_exact = self.client.describe(ARRAY).row_count == initial_count + len(samples)
        self.report(
            is_exact and max(p99s) <= 0.5,
            f"200 appends a second for {seconds} s: p99s {np.round(p99s, 2)} s, {is_exact=}",
        )

    def measure_loaders(self):
        count, shard_row_count = self.arguments.loaders, 2000
        self.client.write("settings", load.generate_table(0, 100), mode="replace")
        schema = load.generate_table(0, 1).schema
        with ExitStack() as resources:
            pools = [
                resources.enter_context(self.create_pool([]))
                for _ in range(2 * len(self.client_cores))
            ]
            write = resources.enter_context(self.client.begin_write("loaded", schema, count))
            start_time, futures = self.start_open_loop([(40, 40)])
            arguments = (start_time + 2, self.client.profile, write.handle)
            loaders = [
                pool.submit(
                    load.run_loaders, *arguments, range(i, count, len(pools)), shard_row_count
                )
                for i, pool in enumerate(pools)
            ]
            samples = [sample for future in loaders for sample in future.result()[0]]
            results = [result for future in loaders for result in future.result()[1]]
            seconds = max(sample.seconds for sample in samples)
            p99 = compute_p99(
                select_samples(self.collect_samples(futures), start_time + 2, seconds)
            )
            for error, number in Counter(s.error[:250] for s in samples if s.error).most_common(3):
                print(f"    {number} x {error}")
            if len(results) == count:
                write.commit(results)
                ids = self.client.read("loaded").read_all()["id"].to_numpy()
                assert np.array_equal(ids, np.arange(count * shard_row_count))
                self.client.drop("loaded")
        self.report(
            len(results) == count and p99 <= PROMISE_SECONDS,
            f"{len(results)} of {count} loaders in {seconds:.1f} s; p99 of others {p99:.2f} s",
        )


def pause_processes(targets, seconds):
    for target in targets:
        target.pause()
    time.sleep(seconds)
    for target in targets:
        target.resume()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--node-cores", type=int, help="default: all but four")
    parser.add_argument("--loaders", type=int, default=1000)
    parser.add_argument("--append-seconds", type=int, default=60)
    parser.add_argument("--verbose", action="store_true", help="print CPU times and latencies")
    arguments = parser.parse_args()
    with ExitStack() as resources:
        experiment = Experiment(resources, arguments)
        for name in arguments.scenarios:
            if name in DISTURBANCES:
                experiment.measure_recovery(name)
            else:
                getattr(experiment, f"measure_{name}")()
    return int(experiment.missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
