"""Time to count the sensor events that match a filter, beside DuckDB on the same cores.

Run with `python -m benchmarks.filters`. Every count is checked. Each run has new constants or
keys, so no cache of compiled filters or selections answers it.
"""

import argparse
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from statistics import median

import duckdb
import numpy as np
import pyarrow as pa

import shardwire
from shardwire.sample_data import SENSOR_COUNT, generate_events

BATCH_ROW_COUNT = 1 << 19
FILTERS: dict[str, Callable[[int], str]] = {
    "one integer": lambda run: f"channel < {300 + run}",
    "one scaled float": lambda run: f"value > {900 + run}",
    "one raw float": lambda run: f"raw_signal > 0.5{run}",
    "two comparisons": lambda run: f"channel < {300 + run} AND value > 500",
    "boolean and float": lambda run: f"is_alarm AND value > {900 + run}",
    "IN, 3 integers": lambda run: f"channel IN ({run}, 50, 700)",
    "IN, 3 strings": lambda run: f"site IN ('lab/rack-2', 'lab/rack-8', 'north/rack-{6 * run}')",
    "LIKE, substring": lambda run: f"message LIKE '%{120 + run} %'",
    "IN, 25,000 integers": lambda run: f"sensor_id IN {tuple(range(run, run + 75_000, 3))}",
}


def generate_batches(byte_count: float) -> Iterator[pa.RecordBatch]:
    row_count = 0
    while byte_count > 0:
        yield (batch := generate_events(0, row_count, BATCH_ROW_COUNT))
        row_count, byte_count = row_count + len(batch), byte_count - batch.nbytes


def print_row(label: str, runs: list[list[Callable[[], int]]]) -> None:
    """Print the median and the range of each count function. The first run is a warm-up."""
    durations: list[list[float]] = [[] for _ in runs[0]]
    for functions in runs:
        counts = set()
        for count_rows, milliseconds in zip(functions, durations, strict=True):
            start_time = time.perf_counter()
            counts.add(count_rows())
            milliseconds.append(1000 * (time.perf_counter() - start_time))
        if len(counts) > 1:
            raise AssertionError(f"the counts of {label!r} differ: {counts}")
    cells = (f"{median(ms):.0f} ({min(ms):.0f} to {max(ms):.0f})" for _, *ms in durations)
    print(f"{label:<40}" + "".join(f"{cell:>24}" for cell in cells), flush=True)


def compare_counts(
    client: shardwire.Client, database: duckdb.DuckDBPyConnection, run_count: int
) -> None:
    def count_in_duckdb(clause: str, keys: pa.Table | None = None) -> int:
        if keys is not None:
            database.register("selected_keys", keys)
        return int(database.execute(f"SELECT count(*) FROM events {clause}").fetchall()[0][0])

    def count_in_plan(where: str | None, keys: pa.Table | None = None) -> int:
        return client.plan_pull("source", "events", name="slice", where=where, keys=keys).row_count

    def count_in_query(clause: str) -> int:
        return int(client.query(f"SELECT count(*) FROM events {clause}")[0][0].as_py())

    def list_functions(where: str) -> list[Callable[[], int]]:
        clause = f"WHERE {where}"
        return [
            partial(count_in_duckdb, clause),
            partial(count_in_plan, where),
            partial(count_in_query, clause),
        ]

    def list_key_functions(keys: pa.Table) -> list[Callable[[], int]]:
        clause = f"SEMI JOIN selected_keys USING ({', '.join(keys.column_names)})"
        return [partial(count_in_duckdb, clause, keys), partial(count_in_plan, None, keys)]

    def list_pair_functions(keys: pa.Table) -> list[Callable[[], int]]:
        """DuckDB gets the pairs as a join, because it evaluates an OR term by term."""
        terms = (
            "(sensor_id = {sensor_id} AND channel = {channel})".format(**row)
            for row in keys.to_pylist()
        )
        return [list_key_functions(keys)[0], *list_functions(" OR ".join(terms))[1:]]

    def generate_keys(key_count: int, *columns: str) -> list[pa.Table]:
        return [
            pa.table({name: rng.integers(limits[name], size=key_count) for name in columns})
            for _ in runs
        ]

    rng, runs = np.random.default_rng(0), range(run_count + 1)
    row_count = client.describe("events").row_count
    limits = {"event_id": row_count, "sensor_id": 3 * SENSOR_COUNT, "channel": 1000}
    print(f"{'Milliseconds':<40}{'DuckDB':>24}{'plan_pull':>24}{'query':>24}")
    for label, build_filter in FILTERS.items():
        print_row(label, [list_functions(build_filter(run)) for run in runs])
    pairs = generate_keys(5000, "sensor_id", "channel")
    print_row("OR, 5,000 pairs", list(map(list_pair_functions, pairs)))
    for key_count, columns in [
        (100_000, ["sensor_id"]),
        (100_000, ["event_id"]),
        (100_000, ["sensor_id", "channel"]),
        (10_000_000, ["event_id"]),
    ]:
        tables = generate_keys(key_count, *columns)
        print_row(
            f"{key_count:,} keys: {', '.join(columns)}", list(map(list_key_functions, tables))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=6)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    # The node's processes inherit the affinity.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    table = pa.Table.from_batches(generate_batches(arguments.gigabytes * 1e9))
    with (
        duckdb.connect(config={"threads": arguments.cores}) as database,
        shardwire.LocalPlatform(
            {"source": 1}, node_memory_bytes=2 * table.nbytes, core_count=arguments.cores
        ) as platform,
    ):
        database.from_arrow(table).create("events")
        client = platform.connect("source")
        client.write("events", table)
        del table
        compare_counts(client, database, arguments.runs)


if __name__ == "__main__":
    main()
