"""Query times against DuckDB on the same cores, and a node's health in a burst of pulls.

python -m benchmarks.queries
"""

import argparse
import math
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import duckdb
import pyarrow as pa

import shardwire
from shardwire.sample_data import generate_events

AGGREGATES = "count(*), sum(channel), max(value)"
QUERIES = [
    "count(*) FROM events WHERE sensor_id < 30000",
    "count(*) FROM events WHERE sensor_id < 30000 AND value > 100.5",
    "count(*) FROM events WHERE channel IN (1, 5, 7)",
    f"{AGGREGATES} FROM events WHERE sensor_id < 30000",
    f"site, {AGGREGATES} FROM events GROUP BY 1 ORDER BY 1",
    f"is_alarm, {AGGREGATES} FROM events WHERE value > 900.5 GROUP BY 1 ORDER BY 1",
    "sensor_id, avg(value) FROM events GROUP BY 1 ORDER BY 1",
    "count(DISTINCT sensor_id) FROM events",
    "stddev(value) FROM events",
    "value FROM events ORDER BY value DESC LIMIT 20",
]
BATCH_ROW_COUNT = 500_000
DISTINCT_BATCH_COUNT = 8


def measure_call(function):
    start_time = time.perf_counter()
    result = function()
    return time.perf_counter() - start_time, result


def check_result(actual: pa.Table, expected: pa.Table) -> None:
    for columns in zip(actual.columns, expected.columns, strict=True):
        for left, right in zip(*(column.to_pylist() for column in columns), strict=True):
            assert math.isclose(left, right) if isinstance(left, float) else left == right


def compare_queries(gigabytes: float, core_count: int) -> None:
    starts = range(0, DISTINCT_BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT)
    table = pa.Table.from_batches([generate_events(0, start, BATCH_ROW_COUNT) for start in starts])
    table = pa.concat_tables([table] * math.ceil(gigabytes * 1e9 / table.nbytes))
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:core_count])
    database = duckdb.connect(config={"threads": core_count})
    database.from_arrow(table.drop_columns("message")).create("events")
    with shardwire.LocalPlatform(
        {"lab": 1}, node_memory_bytes=table.nbytes, core_count=core_count
    ) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        print(f"{table.num_rows:,} rows, {core_count} cores; median ms of Shardwire and DuckDB")
        for clauses in QUERIES:
            sql = f"SELECT {clauses}"
            calls = partial(client.query, sql), lambda sql=sql: pa.table(database.sql(sql))
            rounds = [list(map(measure_call, calls)) for _ in range(5)]
            check_result(*(result for _, result in rounds[0]))
            for runs in zip(*rounds, strict=True):
                print(f"{1e3 * statistics.median(seconds for seconds, _ in runs):6.0f}", end=" ")
            print(clauses)
    os.sched_setaffinity(0, cores)


def run_burst(pull_count: int) -> None:
    clusters, table = {"source": 3, "lab": 2}, pa.table(generate_events(0, 0, 200_000))
    with shardwire.LocalPlatform(clusters, catalog="etcd", core_count=2) as platform:
        clients = source, lab = list(map(platform.connect, clusters))
        source.write("events", table[:0])
        for batch in table.to_batches(5000):
            source.write("events", pa.table(batch), mode="append")
        for client in clients:
            client.write("small", table[:100])
        pids = [pid for name in clusters for node in platform.list_nodes(name) for pid in node.pids]

        def pull_slice(index: int) -> int:
            name, where = f"slice{index}", f"event_id % {pull_count} = {index}"
            lab.pull("source", "events", name=name, where=where).wait(300, replicated=True)
            return lab.describe(name).row_count

        start_time, latencies, thread_counts = time.perf_counter(), [], []
        with ThreadPoolExecutor(pull_count) as pool:
            pulls = [pool.submit(pull_slice, index) for index in range(pull_count)]
            while not all(pull.done() for pull in pulls):
                for client in clients:
                    query = partial(client.query, "SELECT sum(channel) FROM small")
                    latencies.append(measure_call(query)[0])
                    thread_counts += [len(os.listdir(f"/proc/{pid}/task")) for pid in pids]
                time.sleep(0.05)
        assert sum(pull.result() for pull in pulls) == table.num_rows
        print(
            f"{pull_count} pulls replicated in {time.perf_counter() - start_time:.1f} s; at most "
            f"{max(thread_counts)} threads in a process; slowest query {max(latencies):.2f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=6)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--pulls", type=int, help="run a burst of this many pulls instead")
    arguments = parser.parse_args()
    if arguments.pulls:
        run_burst(arguments.pulls)
    else:
        compare_queries(arguments.gigabytes, arguments.cores)


if __name__ == "__main__":
    main()
