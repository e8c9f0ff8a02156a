"""Time each user interface, small and large, beside the nearest pyarrow or DuckDB equivalent."""

import argparse
import json
import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import chain
from pathlib import Path
from statistics import median
from typing import NamedTuple

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import csv, flight

import shardwire
from benchmarks.dataset import create_data_directory
from benchmarks.oracle import check_equal
from benchmarks.tables import TABLES, TableDefinition

CLUSTER = "lab"
BATCH_ROW_COUNT = 131_072
QUERY = (
    "SELECT channel, count(*) AS row_count, max(value) AS peak FROM events "
    "WHERE sensor_id < 50000 GROUP BY channel ORDER BY channel"
)
DUCKDB_LOAD = (
    "import duckdb, sys; duckdb.execute('CREATE TABLE t AS FROM read_{}(?)', sys.argv[1:])"
)
PYARROW_READ = (
    "import pyarrow as pa, sys; table = pa.ipc.open_file(pa.memory_map(sys.argv[1])).read_all(); "
)


class FileFormat(NamedTuple):
    write_file: Callable[[pa.Table, Path], None]
    read_file: Callable[[Path, pa.Schema], pa.Table]
    # The programs of the peers.
    load_program: str
    export_program: str


def write_arrow(table: pa.Table, path: Path) -> None:
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table)


def read_csv(path: Path, schema: pa.Schema) -> pa.Table:
    options = csv.ConvertOptions(
        column_types=schema,
        null_values=[""],
        strings_can_be_null=True,
        quoted_strings_can_be_null=False,
    )
    return csv.read_csv(path, csv.ReadOptions(block_size=4 << 20), convert_options=options)


FORMATS = {
    "Parquet": FileFormat(
        pq.write_table,
        lambda path, schema: pq.read_table(path).cast(schema),
        DUCKDB_LOAD.format("parquet"),
        PYARROW_READ + "import pyarrow.parquet as pq; pq.write_table(table, sys.argv[2])",
    ),
    "CSV": FileFormat(
        csv.write_csv,
        read_csv,
        DUCKDB_LOAD.format("csv"),
        PYARROW_READ + "import duckdb; duckdb.from_arrow(table).write_csv(sys.argv[2])",
    ),
    "Arrow": FileFormat(
        write_arrow,
        lambda path, _: pa.ipc.open_file(pa.OSFile(str(path))).read_all(),
        PYARROW_READ + "import duckdb; duckdb.from_arrow(table).create('t')",
        PYARROW_READ + "w = pa.ipc.new_file(sys.argv[2], table.schema); w.write(table); w.close()",
    ),
}


class Comparison(NamedTuple):
    operation: str
    run_shardwire: Callable[[], object]
    peer: str
    run_peer: Callable[[], object]
    # Takes the results of run_shardwire and run_peer, and is not timed.
    check_results: Callable[[object, object], None] = check_equal


class TableServer(flight.FlightServerBase):
    """Serves `table` from memory, with one endpoint for each of `endpoint_count` row ranges."""

    def __init__(self, table: pa.Table, endpoint_count: int):
        super().__init__("grpc://127.0.0.1:0")
        self._table = table
        self._step = -(-table.num_rows // endpoint_count)

    def get_flight_info(self, context, descriptor):
        starts = range(0, self._table.num_rows, self._step)
        endpoints = [flight.FlightEndpoint(str(start), []) for start in starts]
        return flight.FlightInfo(self._table.schema, descriptor, endpoints)

    def do_get(self, context, ticket):
        return flight.RecordBatchStream(self._table.slice(int(ticket.ticket), self._step))


def read_flight(client: flight.FlightClient, token: str) -> pa.Table:
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])
    info = client.get_flight_info(flight.FlightDescriptor.for_path("events"), options)
    return pa.concat_tables(client.do_get(e.ticket, options).read_all() for e in info.endpoints)


def run_python(*arguments: str | Path) -> bytes:
    return subprocess.run([sys.executable, *arguments], check=True, stdout=subprocess.PIPE).stdout


def generate_table(definition: TableDefinition, seed: int, row_count: int) -> pa.Table:
    def generate_batch(start: int) -> pa.RecordBatch:
        return definition.generate_batch(seed, start, min(BATCH_ROW_COUNT, row_count - start))

    with ThreadPoolExecutor() as threads:
        starts = range(0, row_count, BATCH_ROW_COUNT)
        return pa.Table.from_batches(threads.map(generate_batch, starts))


def list_client_comparisons(client: shardwire.Client, table: pa.Table) -> Iterator[Comparison]:
    database = duckdb.connect()
    database.register("input", table)

    def check_rows(actual: pa.Table, expected: pa.Table) -> None:
        check_equal(actual, expected.cast(actual.schema))

    def query_duckdb(sql: str) -> pa.Table:
        return database.sql(sql).to_arrow_table()

    yield Comparison(
        "write",
        partial(client.write, "events", table, mode="replace"),
        "DuckDB, in process",
        partial(database.execute, "CREATE OR REPLACE TABLE events AS FROM input"),
        lambda *_: check_equal(client.read("events").read_all(), table),
    )
    yield Comparison(
        "read",
        lambda: client.read("events").read_all(),
        "DuckDB, in process",
        partial(query_duckdb, "FROM events"),
        check_rows,
    )
    if "sensor_id" not in table.schema.names:
        return
    yield Comparison(
        "query",
        partial(client.query, QUERY),
        "DuckDB, in process",
        partial(query_duckdb, QUERY),
        check_rows,
    )
    yield Comparison(
        "update",
        partial(client.update, "events", {"sensor_id": "sensor_id + 1"}, where="channel < 100"),
        "DuckDB, in process",
        partial(database.sql, "UPDATE events SET sensor_id = sensor_id + 1 WHERE channel < 100"),
        lambda *_: check_rows(
            client.read("events", columns=["sensor_id"]).read_all(),
            query_duckdb("SELECT sensor_id FROM events"),
        ),
    )


def list_command_comparisons(
    client: shardwire.Client, table: pa.Table, profile_path: Path, directory: Path
) -> Iterator[Comparison]:
    def run_command(*arguments: str | Path) -> bytes:
        return run_python("-m", "shardwire", *arguments, "--profile", profile_path)

    table_path = directory / "table.arrow"
    write_arrow(table, table_path)

    def compare_format(name: str, file_format: FileFormat) -> Iterator[Comparison]:
        input_path, output_path, peer_path = (
            directory / f"{stem}.{name.lower()}" for stem in ("input", "output", "peer")
        )
        file_format.write_file(table, input_path)
        client.write("events", table, mode="replace")
        yield Comparison(
            f"`shardwire export`, {name}",
            partial(run_command, "export", "events", output_path),
            f"{'DuckDB' if 'duckdb' in file_format.export_program else 'pyarrow'}, new process",
            partial(run_python, "-c", file_format.export_program, table_path, peer_path),
            lambda *_: check_equal(file_format.read_file(output_path, table.schema), table),
        )
        yield Comparison(
            f"`shardwire load`, {name}",
            partial(run_command, "load", "events", input_path, "--mode=replace"),
            "DuckDB, new process",
            partial(run_python, "-c", file_format.load_program, input_path),
            # CSV has no types, and Parquet has no timestamps in seconds.
            lambda *_: check_equal(client.read("events").read_all().cast(table.schema), table),
        )

    for name, file_format in FORMATS.items():
        yield from compare_format(name, file_format)
    yield Comparison(
        "`shardwire ls`",
        partial(run_command, "ls"),
        "`import pyarrow`",
        partial(run_python, "-c", "import pyarrow"),
        lambda output, _: check_equal(b"events" in output, True),
    )


def measure_comparison(comparison: Comparison, run_count: int) -> list[list[float]]:
    """Alternate both systems, and return the seconds of each one's runs after a warm-up."""
    durations: list[list[float]] = [[], []]
    for _ in range(1 + run_count):
        results = []
        for index, run in enumerate((comparison.run_shardwire, comparison.run_peer)):
            start_time = time.perf_counter()
            results.append(run())
            durations[index].append(time.perf_counter() - start_time)
        comparison.check_results(*results)
    return [seconds[1:] for seconds in durations]


def format_durations(seconds: list[float]) -> str:
    digit_count = int(median(seconds) < 0.01)
    values = [f"{summarize(seconds) * 1e3:.{digit_count}f}" for summarize in (median, min, max)]
    return "{} ({}-{})".format(*values)


def start_gateway(stack: ExitStack, profile_path: Path) -> flight.FlightClient:
    command = [sys.executable, "-m", "shardwire", "flight", "--port=0", "--json", "-p"]
    process = stack.enter_context(
        subprocess.Popen([*command, profile_path], stdout=subprocess.PIPE)
    )
    stack.callback(process.kill)
    return stack.enter_context(flight.connect(json.loads(process.stdout.readline())["uri"]))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.interfaces", description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000, 5_000_000])
    parser.add_argument("--table", choices=TABLES, default="events")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--catalog", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = stack.enter_context(create_data_directory())
        platform = stack.enter_context(
            shardwire.LocalPlatform({CLUSTER: arguments.nodes}, catalog=arguments.catalog)
        )
        client, profile_path = platform.connect(CLUSTER), platform.get_profile_path(CLUSTER)
        gateway, token = start_gateway(stack, profile_path), platform.get_credentials(CLUSTER).token
        print("| Operation | Rows | Shardwire ms | Peer | Peer ms | Ratio |\n" + "|---" * 6 + "|")
        for row_count in arguments.rows:
            table = generate_table(TABLES[arguments.table], arguments.seed, row_count)
            server = stack.enter_context(TableServer(table, arguments.nodes))
            peer = stack.enter_context(flight.connect(("127.0.0.1", server.port)))
            gateway_comparison = Comparison(
                "gateway",
                partial(read_flight, gateway, token),
                "Flight server, in process",
                partial(read_flight, peer, ""),
            )
            for comparison in chain(
                list_client_comparisons(client, table),
                list_command_comparisons(client, table, profile_path, directory),
                [gateway_comparison],
            ):
                seconds, peer_seconds = measure_comparison(comparison, arguments.runs)
                print(
                    f"| {comparison.operation} | {row_count:,} | {format_durations(seconds)} "
                    f"| {comparison.peer} | {format_durations(peer_seconds)} "
                    f"| {median(seconds) / median(peer_seconds):.1f} |",
                    flush=True,
                )


if __name__ == "__main__":
    main()
