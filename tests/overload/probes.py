"""Platforms under load, and the small commands that measure their latency."""

import multiprocessing
import os
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import psutil
import pyarrow as pa

from tests.support.platforms import MAX_LATENCY_SECONDS, capture_error, start_shaped_platform

SMALL_TABLE = pa.table({"x": np.arange(1000)})
COMMAND_KINDS = ("query", "append", "update", "read", "describe")


def start_platform(source_node_count, destination_node_count, **options):
    clusters = {"mother": source_node_count, "lab": destination_node_count}
    options = {"node_memory_bytes": 4 << 30, "core_count": 2} | options
    return start_shaped_platform({name: n for name, n in clusters.items() if n}, **options)


def connect_to_node(platform, cluster, index, **options):
    """Return a client that uses node `index` until that fails."""
    return platform.connect(cluster, addresses=[platform.get_addresses(cluster)[index]], **options)


def prepare_clients(platform, **arrays):
    """Write `arrays` and "tiny" on the source, and return clients of node 0 of both clusters."""
    mother, lab = (connect_to_node(platform, cluster, 0) for cluster in ("mother", "lab"))
    for name, table in (arrays | {"tiny": SMALL_TABLE}).items():
        mother.write(name, table)
    lab.pull("mother", "tiny", name="warm_up").wait(replicated=True)
    return mother, lab


def generate_text_table(row_count):
    values = np.random.default_rng(0).integers(0, 2**62, row_count)
    return pa.table({"message": pa.array(values).cast(pa.string())})


def build_keyword_filter(term_count):
    return " OR ".join(f"message ILIKE '%{100 + index}_x%'" for index in range(term_count))


def build_small_command(client, kind):
    name = f"small_{kind}"
    client.write(name, SMALL_TABLE, mode="replace")
    command = {
        "query": lambda: client.query(f"SELECT sum(x) FROM {name} WHERE x % 3 = 1"),
        "append": lambda: client.write(name, {"x": [1]}, mode="append"),
        "update": lambda: client.update(name, {"x": "x + 1"}),
        "read": lambda: client.read(name).read_all(),
        "describe": lambda: client.describe(name),
    }[kind]
    command()
    return command


def run_probes(clients, kinds, interval, pipe):
    commands = {
        f"{cluster} {kind}": build_small_command(client, kind)
        for cluster, client in clients.items()
        for kind in kinds
    }
    samples = []

    def record_call(label, command):
        start_time = time.monotonic()
        error = capture_error(command)
        samples.append((label, start_time, time.monotonic() - start_time, error and repr(error)))

    pipe.send(None)
    with ThreadPoolExecutor(300) as pool:
        while not pipe.poll(interval):
            for label, command in commands.items():
                pool.submit(record_call, label, command)
    pipe.send(samples)


@contextmanager
def probe_latency(clients, kinds=COMMAND_KINDS, interval=0.5):
    """Send small commands from another process. The yielded list is filled when the block ends."""
    context = multiprocessing.get_context("spawn")
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_probes, args=(clients, kinds, interval, child_pipe))
    process.start()
    child_pipe.close()
    pipe.recv()
    samples = []
    psutil.cpu_percent(percpu=True)
    try:
        yield samples
    finally:
        percentages = psutil.cpu_percent(percpu=True)
        print(f"\nCPU: {np.mean([percentages[core] for core in os.sched_getaffinity(0)]):.0f}%")
        pipe.send(None)
        samples += pipe.recv()
        process.join()


def assert_prompt(samples, start_time=0):
    """Require that 99% of the samples from `start_time` on succeeded within 2 s."""
    samples = [sample for sample in samples if sample[1] >= start_time]
    max_seconds = defaultdict(float)
    for label, _, seconds, _ in samples:
        max_seconds[label] = max(max_seconds[label], round(seconds, 1))
    late_count = sum(seconds > MAX_LATENCY_SECONDS or bool(error) for *_, seconds, error in samples)
    errors = list({error[:150] for *_, error in samples if error})[:2]
    summary = f"{late_count} of {len(samples)} late: max_seconds={dict(max_seconds)}, {errors=}"
    print(summary)
    assert samples, f"no sample started after {start_time=}"
    late_share = late_count / len(samples)
    assert late_share <= 0.01, summary
