"""Latencies of small commands on both sides, beside pulls that saturate the cores.

Commands arrive on a Poisson schedule, whatever the earlier ones take. Each round has three phases:
commands alone, pulls alone, and both. Every answer is checked.
"""

import itertools
import os
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import partial

import numpy as np
import psutil
import pyarrow.compute as pc

import shardwire
from benchmarks.processes import occupy_cores, pin_nodes
from shardwire.sample_data import generate_events

_BATCH_ROW_COUNT = 250_000
_SMALL_ROW_COUNT = 1000
_MIN_VALUE = 700.5


class _Commands:
    def __init__(self, client):
        self._client = client
        self._update_counter, self._append_counter = itertools.count(), itertools.count()
        ids = np.arange(_SMALL_ROW_COUNT)
        client.write("small", {"id": ids, "value": 0 * ids})
        client.write("log", {"id": [0]})

    def run_query(self):
        row = random.randrange(_SMALL_ROW_COUNT)
        result = self._client.query(f"SELECT count(*) AS n FROM small WHERE id < {row}")
        assert result["n"].to_pylist() == [row]

    def run_append(self):
        self._client.write("log", {"id": [1]}, mode="append")
        next(self._append_counter)

    def run_update(self):
        where = f"id = {random.randrange(_SMALL_ROW_COUNT)}"
        assert self._client.update("small", {"value": "value + 1"}, where=where) == 1
        next(self._update_counter)

    def check_totals(self):
        for sql, counter in (
            ("SELECT sum(value) AS n FROM small", self._update_counter),
            ("SELECT sum(id) AS n FROM log", self._append_counter),
        ):
            assert self._client.query(sql)["n"].to_pylist() == [next(counter)]


def _run_commands(sides, rate, seconds, latencies):
    def run_command(key, start_time):
        getattr(sides[key[0]], f"run_{key[1]}")()
        latencies[key].append(1000 * (time.monotonic() - start_time))

    keys = list(itertools.product(sides, ("query", "append", "update")))
    futures, start_time = [], time.monotonic()
    stop_time = start_time + seconds
    with ThreadPoolExecutor(64) as pool:
        while (start_time := start_time + random.expovariate(rate)) < stop_time:
            time.sleep(max(0, start_time - time.monotonic()))
            futures.append(pool.submit(run_command, random.choice(keys), start_time))
    for future in futures:
        future.result()


@contextmanager
def _run_pulls(client, pull_count, expected_row_count):
    """Yield a function that counts the pulls in a period, with parts of those that overlap it."""
    stop, intervals = threading.Event(), []

    def repeat_pull(name):
        while not stop.is_set():
            start_time = time.monotonic()
            where = f"value > {_MIN_VALUE}"
            client.pull("source", "events", name=name, where=where).wait()
            intervals.append((start_time, time.monotonic()))
            assert client.describe(name).row_count == expected_row_count
            client.drop(name)

    def count_pulls(start_time, stop_time):
        return sum(
            max(0, min(stop_time, end) - max(start_time, start)) / (end - start)
            for start, end in intervals
        )

    with ThreadPoolExecutor(pull_count) as pool:
        futures = [pool.submit(repeat_pull, f"copy{index}") for index in range(pull_count)]
        try:
            while len(intervals) < pull_count and not any(each.done() for each in futures):
                time.sleep(0.1)
            yield count_pulls
        finally:
            stop.set()
    for future in futures:
        future.result()


def _measure_phase(run_phase):
    """Return the start time, the stop time and the busy share of this process's cores."""
    psutil.cpu_percent(percpu=True)
    start_time = time.monotonic()
    run_phase()
    percentages = psutil.cpu_percent(percpu=True)
    return start_time, time.monotonic(), np.mean([percentages[i] for i in os.sched_getaffinity(0)])


def _write_events(client, row_count):
    """Return the number of rows that a pull selects."""
    batch = generate_events(0, 0, _BATCH_ROW_COUNT)
    batch_count = row_count // _BATCH_ROW_COUNT
    client.write("events", itertools.repeat(batch, batch_count))
    return batch_count * pc.sum(pc.greater(batch["value"], _MIN_VALUE)).as_py()


def print_latencies(node_count, options):
    with shardwire.LocalPlatform(
        {"source": node_count, "destination": node_count},
        catalog="etcd",
        core_count=options.node_cores or max(1, len(os.sched_getaffinity(0)) // node_count),
        poll_interval_scale=1,
        node_memory_bytes=int(options.node_gigabytes * 1e9),
    ) as platform:
        if options.node_cores:
            nodes = platform.list_nodes("source") + platform.list_nodes("destination")
            pin_nodes([node.all_pids for node in nodes], options.node_cores)
        sides = {side: _Commands(platform.connect(side)) for side in ("source", "destination")}
        expected_row_count = _write_events(platform.connect("source"), options.rows)
        run_commands = partial(_run_commands, sides, options.rate)
        run_commands(3, defaultdict(list))
        alone, beside, phases = defaultdict(list), defaultdict(list), []
        run_commands(options.seconds / 2, alone)
        client = platform.connect("destination")
        with (
            _run_pulls(client, options.pulls, expected_row_count) as count_pulls,
            occupy_cores() if options.busy_host else nullcontext(),
        ):
            for _ in range(options.rounds):
                phases.append(_measure_phase(partial(time.sleep, options.seconds / 2)))
                phases.append(_measure_phase(partial(run_commands, options.seconds, beside)))
        for commands in sides.values():
            commands.check_totals()
    print("| Command | Count | Alone, p50 / p99 ms | Beside pulls, p50 / p90 / p99 ms |")
    print("|---|---|---|---|")
    for latencies in (alone, beside):
        latencies["all", "commands"] = list(itertools.chain(*latencies.values()))
    for key in sorted(beside):
        cells = (
            " / ".join(f"{value:.0f}" for value in np.percentile(values or [np.nan], percents))
            for values, percents in ((alone[key], [50, 99]), (beside[key], [50, 90, 99]))
        )
        print(f"| {' '.join(key)} | {len(beside[key])} | {' | '.join(cells)} |")
    rates = [count_pulls(start, stop) / (stop - start) for start, stop, _ in phases]
    print(
        f"pulls a second: {np.mean(rates[::2]):.2f} alone, {np.mean(rates[1::2]):.2f} beside "
        f"commands ({np.mean(rates[1::2]) / np.mean(rates[::2]):.0%}); "
        f"cores {np.mean([busy for _, _, busy in phases[1::2]]):.0f}% busy"
    )
