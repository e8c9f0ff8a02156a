"""Load generators. They run in their own processes, and check every answer."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import pyarrow as pa

import shardwire

ARRAY = "events"
SHARD_ROW_COUNT = 600_000
# The proportions of benchmarks.peak.
COMMAND_WEIGHTS = {"list": 20, "limit": 10, "aggregate": 4, "append": 4, "update": 1, "count": 0.3}
_MAX_THREAD_COUNT = 800
_clients = []


class Sample(NamedTuple):
    command: str
    # On the monotonic clock, which all processes of a host share.
    due_time: float
    seconds: float
    error: str | None


def generate_table(start_row, row_count):
    ids = np.arange(start_row, start_row + row_count)
    values = np.random.default_rng(start_row).random(row_count)
    return pa.table({"id": ids, "channel": (ids % 1000).astype(np.int32), "value": values})


def run_command(client, command, row_count):
    start = random.randrange(row_count - 20_000)
    if command == "list":
        assert ARRAY in client.list_arrays()
    elif command == "limit":
        table = client.query(f"SELECT * FROM {ARRAY} WHERE id >= {start} LIMIT 20")
        assert table["id"].to_pylist() == list(range(start, start + 20))
    elif command == "aggregate":
        start = row_count - 1000 * random.randrange(1, max(2, row_count // 100_000))
        sql = f"SELECT sum(channel) FROM {ARRAY} WHERE id >= {start} AND id < {row_count}"
        assert client.query(sql)[0][0].as_py() == (row_count - start) // 1000 * 499_500
    elif command == "count":
        sql = f"SELECT count(*) FROM {ARRAY} WHERE channel = {start % 1000} AND id < {row_count}"
        assert client.query(sql)[0][0].as_py() == row_count // 1000
    elif command == "append":
        client.write(ARRAY, generate_table(row_count + start, 1), mode="append")
    else:
        assert client.update(ARRAY, {"value": "value + 1"}, where=f"id = {start}") == 1


def measure_call(name, operation, due_time):
    error = None
    try:
        operation()
    except shardwire.ShardwireError as caught:
        error = f"{type(caught).__name__}: {caught}"
    return Sample(name, due_time, time.monotonic() - due_time, error)


def initialize_process(cores, clients):
    os.sched_setaffinity(0, cores)
    _clients.extend(clients)
    for client in clients:
        client.query(f"SELECT count(*) FROM {ARRAY}")


def _measure_command(weights, row_count, due_time):
    (command,) = random.choices(list(weights), list(weights.values()))
    client = random.choice(_clients)
    return measure_call(command, lambda: run_command(client, command, row_count), due_time)


def run_open_loop(start_time, phases, weights, row_count):
    """`phases` lists pairs of commands per second and seconds."""
    futures, due_time = [], start_time
    with ThreadPoolExecutor(_MAX_THREAD_COUNT) as pool:
        for rate, seconds in phases:
            start_time += seconds
            while (due_time := due_time + random.expovariate(rate)) < start_time:
                time.sleep(max(0.0, due_time - time.monotonic()))
                futures.append(pool.submit(_measure_command, weights, row_count, due_time))
            due_time = start_time
    return [future.result() for future in futures]


def run_closed_loops(start_time, caller_count, seconds, weights, row_count):
    def run_caller(_):
        samples = []
        time.sleep(max(0.0, start_time - time.monotonic()))
        while (now := time.monotonic()) < start_time + seconds:
            samples.append(_measure_command(weights, row_count, now))
        return samples

    with ThreadPoolExecutor(caller_count) as pool:
        return [sample for each in pool.map(run_caller, range(caller_count)) for sample in each]


def run_loaders(start_time, profile, handle, indices, shard_row_count):
    """Each loader connects, reads a small array and stages a shard. Also return the results."""
    results, barrier = [], threading.Barrier(len(indices))

    def load_shard(index):
        with shardwire.Client(profile) as client:
            assert client.read("settings").read_all().num_rows == 100
            table = generate_table(index * shard_row_count, shard_row_count)
            results.append(client.stage_shard(handle, index, table))

    def run_loader(index):
        barrier.wait()
        time.sleep(max(0.0, start_time - time.monotonic()))
        return measure_call("load", lambda: load_shard(index), start_time)

    with ThreadPoolExecutor(len(indices)) as pool:
        return list(pool.map(run_loader, indices)), results
