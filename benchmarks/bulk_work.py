"""The time of each kind of bulk work besides pulls, and the share that the workers do themselves.

Run with `python -m benchmarks.bulk_work`. Another process times a small query meanwhile. The rows
are checked after the restore and after the compaction.
"""

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

import shardwire
from benchmarks.digest import compute_digest
from benchmarks.tables import TABLES

BATCH_BYTES = 32e6


def measure_cpu_seconds(pids: list[int]) -> dict[int, float]:
    seconds = {}
    for pid in pids:
        with suppress(psutil.NoSuchProcess):
            seconds[pid] = sum(psutil.Process(pid).cpu_times()[:2])
    return seconds


def time_queries(profile_path: str, connection) -> None:
    """Between two messages, run a query every 20 ms. Then send the latencies."""
    with shardwire.connect(profile_path) as client:
        while connection.recv():
            latencies = []
            while not latencies or not connection.poll(0.02):
                start_time = time.perf_counter()
                client.query("SELECT max(x) FROM small WHERE x < 50")
                latencies.append(time.perf_counter() - start_time)
            connection.recv()
            connection.send(latencies)


def measure_step(nodes: list, connection, name: str, function: Callable[[], object]) -> None:
    worker_pids = [node.pids[1] for node in nodes]

    def measure_nodes() -> dict[int, float]:
        return measure_cpu_seconds(worker_pids + [pid for n in nodes for pid in n.bulk_pids])

    connection.send(True)
    before, start_time = measure_nodes(), time.perf_counter()
    function()
    seconds = time.perf_counter() - start_time
    used = {pid: total - before.get(pid, 0) for pid, total in measure_nodes().items()}
    connection.send(True)
    median, high = 1000 * np.quantile(connection.recv(), [0.5, 0.95])
    worker_seconds = sum(used.pop(pid) for pid in worker_pids)
    print(
        f"{name:8} {seconds:5.2f} s, workers {worker_seconds:5.2f} and bulk processes "
        f"{sum(used.values()):5.2f} CPU s, query p50 {median:4.1f} ms, p95 {high:4.1f} ms",
        flush=True,
    )


def compact_rows(client: shardwire.Client, names: list[str], column: str, limit: int) -> None:
    """Delete half of the rows, and wait until they have been freed."""
    sizes = [client.describe(name).stored_bytes for name in names]
    for name in names:
        client.delete(name, where=f"{column} >= {limit}")
    for name, size in zip(names, sizes, strict=True):
        while client.describe(name).stored_bytes > 0.56 * size:
            time.sleep(0.05)


def check_rows(client: shardwire.Client, name: str, table: pa.Table) -> None:
    if compute_digest(client.read(name)) != compute_digest(table.to_batches()):
        raise AssertionError(f"the rows of {name=} differ from the written rows")


def run_steps(platform: shardwire.LocalPlatform, arguments: argparse.Namespace, connection) -> None:
    definition, client = TABLES[arguments.table], platform.connect("lab")
    row_count = int(4096 * BATCH_BYTES / definition.generate_batch(0, 0, 4096).nbytes)
    batch_count = round(arguments.gigabytes * 1e9 / BATCH_BYTES / arguments.writers)
    names = [f"rows_{index}" for index in range(arguments.writers)]
    # A restore would share the blocks of equal arrays.
    starts = np.arange(len(names) * batch_count).reshape(len(names), -1) * row_count
    tables = {
        name: pa.Table.from_batches(definition.generate_batch(1, each, row_count) for each in rows)
        for name, rows in zip(names, starts.tolist(), strict=True)
    }
    measure = partial(measure_step, platform.list_nodes("lab"), connection)
    client.write("small", pa.table({"x": range(100)}))
    connection.send(True)
    connection.send(True)
    connection.recv()

    def run_for_all(function: Callable[[str], object]) -> None:
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(function, names))

    measure("write", lambda: run_for_all(lambda name: client.write(name, tables[name])))
    measure("read", lambda: run_for_all(lambda name: sum(map(len, client.read(name)))))
    measure("backup", lambda: run_for_all(client.create_backup))
    measure("verify", lambda: run_for_all(client.verify_backup))
    run_for_all(client.drop)
    while any(node.used_bytes > 1e6 for node in client.get_status().nodes):
        time.sleep(0.1)
    measure("restore", lambda: run_for_all(client.restore_backup))
    run_for_all(lambda name: check_rows(client, name, tables[name]))
    column, limit = definition.scatter_column, definition.scatter_limit // 2
    measure("compact", lambda: compact_rows(client, names, column, limit))
    is_kept = pc.field(column) < limit
    run_for_all(lambda name: check_rows(client, name, tables[name].filter(is_kept)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--table", choices=TABLES, default="events")
    parser.add_argument("--gigabytes", type=float, default=2, help="the logical size in all")
    parser.add_argument("--writers", type=int, default=2, help="the number of arrays")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--directory", help="for the backups")
    arguments = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    connection, other_end = context.Pipe()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as root,
        shardwire.LocalPlatform({"lab": arguments.nodes}, backup_directory=root) as platform,
    ):
        query_arguments = str(platform.get_profile_path("lab")), other_end
        process = context.Process(target=time_queries, args=query_arguments, daemon=True)
        process.start()
        run_steps(platform, arguments, connection)
        connection.send(False)
        process.join()


if __name__ == "__main__":
    main()
