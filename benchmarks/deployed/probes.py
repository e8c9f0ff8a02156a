"""Measures command latency from a separate process, which shares no GIL with the driver."""

import math
import multiprocessing
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Event

import numpy as np

import shardwire
from shardwire.sample_data import generate_events

READ_ARRAY = "benchmark_probe_read"
APPEND_ARRAY = "benchmark_probe_append"
ROW_COUNT = 1_000
INTERVAL_SECONDS = 0.05

# Maps a command to its (start time, seconds) pairs. A failed command takes infinitely long.
Samples = dict[str, list[tuple[float, float]]]


def repeat_command(command: Callable[[], object], stop_event: Event) -> list[tuple[float, float]]:
    samples = []
    while not stop_event.wait(INTERVAL_SECONDS):
        start_time = time.monotonic()
        try:
            command()
            samples.append((start_time, time.monotonic() - start_time))
        except shardwire.ShardwireError:
            samples.append((start_time, math.inf))
    return samples


def run_probes(profile: str, stop_event: Event, connection: Connection) -> None:
    client = shardwire.connect(profile)
    batch = generate_events(0, 0, ROW_COUNT)
    for name in (READ_ARRAY, APPEND_ARRAY):
        with client.begin_write(name, batch.schema, 1, mode="replace") as write:
            write.commit([client.stage_shard(write.handle, 0, batch)])
    commands = {
        "list": client.list_arrays,
        "describe": lambda: client.describe(READ_ARRAY),
        "read": lambda: client.read(READ_ARRAY).read_all(),
        "query": lambda: client.query(f"SELECT avg(value) FROM {READ_ARRAY}"),
        "append": lambda: client.write(APPEND_ARRAY, batch, mode="append"),
        "status": client.get_status,
    }
    for command in commands.values():
        command()
    connection.send(None)
    with ThreadPoolExecutor(len(commands)) as pool:
        samples = pool.map(lambda command: repeat_command(command, stop_event), commands.values())
        results = dict(zip(commands, samples, strict=True))
    for name in (READ_ARRAY, APPEND_ARRAY):
        client.drop(name)
    connection.send(results)


class LatencyProbe:
    """Runs each command in its own closed loop against one cluster."""

    def __init__(self, profile: str):
        context = multiprocessing.get_context("spawn")
        self._stop_event = context.Event()
        self._connection, child_connection = context.Pipe()
        arguments = (profile, self._stop_event, child_connection)
        context.Process(target=run_probes, args=arguments, daemon=True).start()
        child_connection.close()
        self._connection.recv()

    def collect_samples(self) -> Samples:
        self._stop_event.set()
        return self._connection.recv()


def summarize_latency(samples: Samples, intervals: Sequence[tuple[float, float]]) -> dict:
    """Return [count, p50, p99, maximum], in ms, of each command's calls that overlap intervals."""
    summary = {}
    for name, calls in samples.items():
        milliseconds = [
            1000 * seconds
            for call_time, seconds in calls
            if any(call_time < stop and start < call_time + seconds for start, stop in intervals)
        ]
        if milliseconds:
            percentiles = np.percentile(milliseconds, [50, 99, 100], method="higher")
            summary[name] = [len(milliseconds), *percentiles.round().tolist()]
    return summary
