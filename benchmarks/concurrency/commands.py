"""The interactive commands, their skewed schedule, and the open-loop client that runs them."""

import gc
import random
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from importlib import import_module
from itertools import count
from pathlib import Path
from typing import Any

import pyarrow as pa
from msgspec import Struct

import shardwire
from benchmarks.shardwire_system import SOURCE_ARRAY, SOURCE_CLUSTER, get_worker_client
from benchmarks.slices import Interval, Predicate, format_where
from benchmarks.tables import TABLES
from shardwire.encoding import encode_batch
from shardwire.sample_data import generate_events

OPERATION_WEIGHTS = {
    "describe": 30,
    "list": 18,
    "status": 1,
    "query": 35,
    "append": 10,
    "update": 5,
    "pull": 1,
}
SOURCE_SHARE = 0.5
RECENT_ROW_SHARE = 0.1
RECENT_COMMAND_SHARE = 0.8
QUERY_ROW_COUNT = 1_000
SMALL_ROW_COUNT = 100
LIMIT_ROW_COUNT = 20
GROUP_KEYS = {"aggregate": "site", "full scan": "is_alarm"}
# Larger than any generated sensor_id, so a row shows how many updates it has received.
UPDATE_INCREMENT = 1_000_000
RESULT_PREFIX = "benchmark_result_"
PULL_TIMEOUT = 60
# Enough that a command never waits for an earlier one.
THREAD_COUNT = 256
APPENDED_ROWS = generate_events(0, 0, SMALL_ROW_COUNT)


class Command(Struct, frozen=True):
    index: int
    operation: str
    cluster: str
    array: str
    # The rows to select or to append. The first interval is on event_id.
    predicate: Predicate
    offset_seconds: float = 0.0
    # The table of the appended rows.
    table: str = "events"

    @property
    def result_name(self) -> str:
        return f"{RESULT_PREFIX}{self.index}"


class Outcome(Struct):
    """All times are from time.monotonic, which the processes of one machine share."""

    command: Command
    # The scheduled time, so a delay in the client counts as latency.
    start_time: float
    accept_time: float | None = None
    end_time: float = 0.0
    answer: Any = None
    error: str | None = None


def select_rows(start: int, stop: int) -> Predicate:
    return (Interval("event_id", start, stop),)


@cache
def _generate_small_batch(table: str) -> pa.RecordBatch:
    return TABLES[table].generate_batch(0, 0, SMALL_ROW_COUNT)


def build_appended_rows(command: Command) -> pa.RecordBatch:
    [rows] = command.predicate
    event_ids = pa.array(range(rows.start, rows.stop))
    return _generate_small_batch(command.table).set_column(0, "event_id", event_ids)


class Workload:
    """Draws commands. `row_counts` lists clusters, and their arrays, by falling popularity."""

    def __init__(self, row_counts: Mapping[str, Mapping[str, int]], rate: float, seed: int):
        self._row_counts = row_counts
        self._destinations = [name for name in row_counts if name != SOURCE_CLUSTER]
        self._rate = rate
        self._random = random.Random(seed)
        self._append_starts = count(row_counts[SOURCE_CLUSTER][SOURCE_ARRAY], SMALL_ROW_COUNT)
        self.indices = count()

    def schedule_commands(self, seconds: float) -> list[Command]:
        commands, offset = [], 0.0
        while (offset := offset + self._random.expovariate(self._rate)) < seconds:
            commands.append(self._draw_command(offset))
        return commands

    def _draw_command(self, offset_seconds: float) -> Command:
        [operation] = self._random.choices(list(OPERATION_WEIGHTS), OPERATION_WEIGHTS.values())
        is_on_source = operation != "pull" and self._random.random() < SOURCE_SHARE
        cluster = SOURCE_CLUSTER if is_on_source else self._draw_zipf(self._destinations)
        row_counts = self._row_counts[SOURCE_CLUSTER if operation == "pull" else cluster]
        array = SOURCE_ARRAY if operation == "pull" else self._draw_zipf(list(row_counts))
        row_count = {"query": QUERY_ROW_COUNT, "update": 1}.get(operation, SMALL_ROW_COUNT)
        if operation == "append":
            start = next(self._append_starts)
        else:
            share = RECENT_ROW_SHARE if self._random.random() < RECENT_COMMAND_SHARE else 1
            start = int((row_counts[array] - row_count) * (1 - share * self._random.random()))
        predicate = select_rows(start, start + row_count)
        return Command(next(self.indices), operation, cluster, array, predicate, offset_seconds)

    def _draw_zipf(self, names: Sequence[str]) -> str:
        return self._random.choices(names, [1 / (rank + 1) for rank in range(len(names))])[0]


def _call_client(client: shardwire.Client, outcome: Outcome) -> Any:
    command = outcome.command
    array, where = command.array, format_where(command.predicate)

    def select_row(columns: str, condition: str | None) -> tuple[Any, ...]:
        [row] = client.query(f"SELECT {columns} FROM {array} WHERE {condition}").to_pylist()
        return tuple(row.values())

    match command.operation:
        case "describe":
            return client.describe(array).row_count
        case "list":
            return [name for name in client.list_arrays() if not name.startswith(RESULT_PREFIX)]
        case "status":
            return len(client.get_status().nodes)
        case "query":
            return select_row("count(*), sum(channel), sum(sensor_id)", where)
        case "scan":
            return select_row("count(*), max(message)", f"{where} AND message LIKE '%e%'")
        case "limit":
            sql = f"SELECT * FROM {array} WHERE {where} LIMIT {LIMIT_ROW_COUNT}"
            return client.query(sql)["event_id"].to_pylist()
        case "aggregate" | "full scan":
            key = GROUP_KEYS[command.operation]
            columns = f"{key}, count(*), sum(channel), max(value)"
            groups = client.query(f"SELECT {columns} FROM {array} WHERE {where} GROUP BY {key}")
            return sorted(zip(*groups.to_pydict().values(), strict=True))
        case "append":
            return client.write(array, build_appended_rows(command), mode="append")
        case "update":
            assignments = {"sensor_id": f"sensor_id + {UPDATE_INCREMENT}"}
            return client.update(array, assignments, where=where)
        case "pull" | "bulk pull":
            transfer = client.pull(SOURCE_CLUSTER, array, name=command.result_name, where=where)
            outcome.accept_time = time.monotonic()
            return transfer.wait(PULL_TIMEOUT)
    raise ValueError(f"unknown operation {command.operation!r}")


def run_command(client: shardwire.Client, command: Command, start_time: float) -> Outcome:
    outcome = Outcome(command, start_time)
    try:
        outcome.answer = _call_client(client, outcome)
    except shardwire.ShardwireError as error:
        outcome.error = repr(error)
    outcome.end_time = time.monotonic()
    return outcome


def run_schedule(
    profile_paths: Mapping[str, Path],
    start_time: float,
    stop_path: Path,
    commands: Sequence[Command],
) -> list[Outcome]:
    """Start each command at its time, until `stop_path` exists."""
    clients = {cluster: get_worker_client(path) for cluster, path in profile_paths.items()}
    futures = []
    with ThreadPoolExecutor(THREAD_COUNT) as threads:
        for command in commands:
            scheduled_time = start_time + command.offset_seconds
            time.sleep(max(0.0, scheduled_time - time.monotonic()))
            if stop_path.exists():
                break
            client = clients[command.cluster]
            futures.append(threads.submit(run_command, client, command, scheduled_time))
    return [future.result() for future in futures]


def initialize_client_process(profile_paths: Mapping[str, Path]) -> None:
    """Load the modules and kernels that the client would load during its first commands."""
    for path in profile_paths.values():
        get_worker_client(path).list_arrays()
    for module in ("client.writing", "client.description", "query.fetch"):
        import_module(f"shardwire.{module}")
    encode_batch(APPENDED_ROWS)
    gc.freeze()
