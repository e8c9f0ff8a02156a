"""Measures arrays that were built by many appends, have many extents or fill their cluster.

Run `python -m benchmarks.aging SCENARIO --help`. Each scenario checks its results and prints JSON.
"""

import argparse
import json
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.processes import create_process_pool, read_cpu_seconds
from shardwire.arrays.layout import MAX_EXTENT_ROWS
from shardwire.sample_data import generate_events

Result = dict[str, Any]
# Longer than a round of compaction and the collection of its garbage.
SETTLED_SECONDS = 12


class Deployment:
    """The clusters of two profiles, or a local platform. Only the latter reports CPU time."""

    def __init__(self, stack: ExitStack, options: argparse.Namespace) -> None:
        self._stack = stack
        self._pids: list[int] = []
        self._etcd_directory = None
        profiles = options.profiles
        if profiles is None:
            clusters = {"source": options.nodes, "lab": options.destination_nodes}
            platform = stack.enter_context(
                shardwire.LocalPlatform(
                    clusters, catalog="etcd", node_memory_bytes=options.node_memory_bytes
                )
            )
            profiles = list(map(platform.get_profile_path, clusters))
            self._pids = [pid for node in platform.list_nodes("source") for pid in node.pids]
            self._etcd_directory = platform.get_catalog("source").members[0].data_directory
        self.source_profile = profiles[0]
        self.source, self.destination = map(shardwire.connect, profiles)

    def reserve_name(self, suffix: str) -> str:
        """Return a new array name, which is dropped from both clusters at the end."""
        name = f"aging_{suffix}_{time.time_ns()}"
        for client in (self.source, self.destination):
            self._stack.callback(drop_if_present, client, name)
        return name

    def measure_catalog_bytes(self) -> int | None:
        if self._etcd_directory is None:
            return None
        return sum(path.stat().st_size for path in self._etcd_directory.rglob("db"))

    def pull_slice(self, name: str, where: str) -> Result:
        status = self.destination.pull(self.source.cluster, name, where=where).wait(replicated=True)
        self.destination.drop(name)
        return {"row_count": status.row_count, "wire_bytes": status.wire_bytes}

    def compare_costs(self, names: list[str], run: Callable[[str], Result], count: int) -> Result:
        """Run alternately on two arrays. Return both medians of each measure, and their ratio."""
        samples: dict[str, list[Result]] = {name: [] for name in names}
        for name in names * (count + 1):
            start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(self._pids)
            sample = run(name) | {"seconds": time.monotonic() - start_time}
            if self._pids:
                sample["source_cpu_seconds"] = read_cpu_seconds(self._pids) - start_cpu_seconds
            samples[name].append(sample)
        row_counts = {sample["row_count"] for each in samples.values() for sample in each}
        assert len(row_counts) == 1, row_counts
        result = {}
        for key in sample:
            first, second = (statistics.median(s[key] for s in samples[n][1:]) for n in names)
            result[key] = [round(first, 4), round(second, 4), round(second / (first or 1), 3)]
        return result

    def list_memory_shares(self) -> list[float]:
        return [node.used_bytes / node.budget_bytes for node in self.source.get_status().nodes]

    def wait_until_settled(self) -> float:
        """Return the seconds until the source's memory use stopped changing."""
        start_time = change_time = time.monotonic()
        shares = None
        while time.monotonic() - change_time < SETTLED_SECONDS:
            if shares != (shares := self.list_memory_shares()):
                change_time = time.monotonic()
            time.sleep(0.5)
        return round(change_time - start_time, 1)


def drop_if_present(client: shardwire.Client, name: str) -> None:
    with suppress(shardwire.ArrayNotFoundError):
        client.drop(name)


def measure_aged_array(deployment: Deployment, options: argparse.Namespace) -> Iterator[Result]:
    """Compare a bulk-loaded array with the same rows after appends and a rolling window."""
    source, names = deployment.source, list(map(deployment.reserve_name, ["bulk", "aged"]))
    bulk, aged = names
    window_rows = options.appends * options.rows * 2 // 3
    source.write(aged, generate_events(0, 0, 0))
    for index in range(options.appends):
        source.write(aged, generate_events(0, index * options.rows, options.rows), mode="append")
        if (index + 1) % max(1, options.appends // 30) == 0:
            source.delete(aged, where=f"event_id < {(index + 1) * options.rows - window_rows}")
    yield {"settle_seconds": deployment.wait_until_settled()}
    batches = [generate_events(0, i * options.rows, options.rows) for i in range(options.appends)]
    expected = pa.Table.from_batches(batches)[-window_rows:].combine_chunks()
    assert source.read(aged).read_all().equals(expected)
    source.write(bulk, expected)

    def scan_array(name: str) -> Result:
        sql = f"SELECT count(*) AS row_count, max(value) FROM {name} WHERE channel < 300"
        return {"row_count": source.query(sql)["row_count"][0].as_py()}

    cases = {
        "pull_30_percent": partial(deployment.pull_slice, where="channel < 300"),
        "pull_0.01_percent": partial(deployment.pull_slice, where="channel < 3 AND is_alarm"),
        "scan": scan_array,
    }
    yield {"stored_bytes": [source.describe(name).stored_bytes for name in names]}
    for case, run in cases.items():
        yield {"case": case} | deployment.compare_costs(names, run, options.repeats)


def measure_point_commands(deployment: Deployment, options: argparse.Namespace) -> Iterator[Result]:
    """Compare one-row commands on two sizes of a shard. Its blocks compress to almost nothing."""
    source, names = deployment.source, list(map(deployment.reserve_name, ["few", "many"]))
    extent_counts = dict(zip(names, options.extents, strict=True))
    generator, node_count = np.random.default_rng(0), len(source.get_status().nodes)

    def build_batch(index: int) -> pa.RecordBatch:
        ids = np.arange(index * MAX_EXTENT_ROWS, (index + 1) * MAX_EXTENT_ROWS)
        return pa.record_batch({"id": ids, "value": np.zeros(len(ids), np.int8)})

    for name, count in extent_counts.items():
        empty_shards = [build_batch(0)[:0]] * (node_count - 1)
        source.write_shards(name, [map(build_batch, range(count)), *empty_shards])

    def choose_row(name: str) -> str:
        return f"id = {generator.integers(extent_counts[name] * MAX_EXTENT_ROWS)}"

    def query_row(name: str) -> Result:
        return {"row_count": len(source.query(f"SELECT * FROM {name} WHERE {choose_row(name)}"))}

    def update_row(name: str) -> Result:
        return {"row_count": source.update(name, {"value": "1"}, where=choose_row(name))}

    for run in (query_row, update_row):
        yield {"case": run.__name__} | deployment.compare_costs(names, run, options.repeats)


def append_on_schedule(
    profile: Path, name: str, row_count: int, schedule: list[tuple[int, float]]
) -> list[tuple[float, float]]:
    """Append at each (index, time). Return the times with the latencies, which include queueing."""
    client = shardwire.connect(profile)

    def append_rows(index: int, due_time: float) -> tuple[float, float]:
        batch = generate_events(0, index * row_count, row_count)
        time.sleep(max(0, due_time - time.monotonic()))
        client.write(name, batch, mode="append")
        return due_time, time.monotonic() - due_time

    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(append_rows, *zip(*schedule, strict=True)))


def measure_steady_appends(deployment: Deployment, options: argparse.Namespace) -> Iterator[Result]:
    """Append at a fixed rate beside pulls of recent rows, and report ten intervals."""
    source, name = deployment.source, deployment.reserve_name("steady")
    source.write(name, generate_events(0, 0, 0))
    start_time, count = time.monotonic() + 10, options.rate * options.seconds
    schedule = [(index, start_time + index / options.rate) for index in range(count)]
    append = partial(append_on_schedule, deployment.source_profile, name, options.rows)
    samples = []
    with create_process_pool(options.clients) as pool:
        futures = [
            pool.submit(append, schedule[i :: options.clients]) for i in range(options.clients)
        ]
        while not all(future.done() for future in futures):
            first_row = int((time.monotonic() - start_time - 30) * options.rate * options.rows)
            deployment.pull_slice(name, f"event_id >= {first_row}")
            samples.append((time.monotonic(), deployment.measure_catalog_bytes() or 0))
            time.sleep(1)
        latencies = sorted(sample for future in futures for sample in future.result())
    row_count = count * options.rows
    (totals,) = source.query(f"SELECT count(*), sum(event_id) FROM {name}").to_pylist()
    assert list(totals.values()) == [row_count, row_count * (row_count - 1) // 2], totals
    for interval in np.array_split(np.array(latencies), 10):
        stop_time = interval[-1, 0]
        sizes = [size for sample_time, size in samples if sample_time <= stop_time]
        yield {
            "until_seconds": round(stop_time - start_time),
            "p50_p99_max_ms": (1000 * np.percentile(interval[:, 1], [50, 99, 100]))
            .round()
            .tolist(),
            "pull_count": len(sizes),
            "peak_etcd_bytes": max(sizes, default=0) or None,
        }


def measure_full_cluster(deployment: Deployment, options: argparse.Namespace) -> Iterator[Result]:
    """Fill the fullest node to 95% before each delete. This takes all of the cluster's memory."""
    source, name = deployment.source, deployment.reserve_name("full")
    generator, stop = np.random.default_rng(0), 0
    # Two copies of 8 stored bytes a row, so an append adds at most 0.5% to one node.
    step = min(node.budget_bytes for node in source.get_status().nodes) // 1600
    step = min(step, 16 * MAX_EXTENT_ROWS)
    source.write(name, {"id": np.arange(0), "payload": np.arange(0)})
    for where in ("id < {third}", "payload % 10000 = 5", "payload % 3 = 0"):
        while max(deployment.list_memory_shares()) < 0.95:
            payloads = generator.integers(0, 2**63, step)
            rows = {"id": np.arange(stop, stop + step), "payload": payloads}
            source.write(name, rows, mode="append")
            stop += step
            if max(deployment.list_memory_shares()) >= 0.95:
                deployment.wait_until_settled()
        before, row_count = deployment.list_memory_shares(), source.describe(name).row_count
        condition, start_time = where.format(third=stop // 3), time.monotonic()
        deleted_count = source.delete(name, where=condition)
        seconds = time.monotonic() - start_time
        assert not source.read(name, where=condition).read_all()
        assert source.describe(name).row_count == row_count - deleted_count
        yield {
            "where": condition,
            "deleted_share": round(deleted_count / row_count, 4),
            "seconds": round(seconds, 3),
            "settle_seconds": deployment.wait_until_settled(),
            "memory_shares": np.round([before, deployment.list_memory_shares()], 3).tolist(),
        }


def measure_compaction(deployment: Deployment, options: argparse.Namespace) -> Iterator[Result]:
    """Time the rewrite of an array after a delete of 2% of the rows of every extent."""
    source, name = deployment.source, deployment.reserve_name("compacted")
    payloads = np.random.default_rng(0).integers(0, 2**63, options.rows)
    source.write(name, {"payload": payloads})
    stored_bytes = source.describe(name).stored_bytes
    deleted_count = source.delete(name, where="payload % 50 = 0")
    change_time = start_time = time.monotonic()
    size = source.describe(name).stored_bytes
    while time.monotonic() - change_time < SETTLED_SECONDS:
        if size != (size := source.describe(name).stored_bytes):
            change_time = time.monotonic()
        time.sleep(0.1)
    assert deleted_count == np.count_nonzero(payloads % 50 == 0)
    assert size < 0.985 * stored_bytes, (size, stored_bytes)
    yield {"stored_bytes": stored_bytes, "seconds": round(change_time - start_time, 1)}


def main(argv: list[str] | None = None) -> None:
    scenarios = {
        "aged": (measure_aged_array, {"appends": 30_000, "rows": 200, "repeats": 9}),
        "points": (measure_point_commands, {"extents": [130, 13_000], "repeats": 50}),
        "appends": (
            measure_steady_appends,
            {"rate": 200, "seconds": 1800, "rows": 100, "clients": 4},
        ),
        "compaction": (measure_compaction, {"rows": 200_000_000}),
        "full": (measure_full_cluster, {"node-memory-bytes": 200_000_000}),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, (measure, defaults) in scenarios.items():
        command = commands.add_parser(name, help=measure.__doc__.replace("%", "%%"))
        command.set_defaults(measure=measure)
        command.add_argument("--profiles", nargs=2, metavar=("SOURCE", "DESTINATION"))
        shared = {"nodes": 4, "destination-nodes": 2, "node-memory-bytes": None}
        for option, default in (shared | defaults).items():
            count = len(default) if isinstance(default, list) else None
            command.add_argument(
                f"--{option}", type=int, nargs=count, default=default, help=f"default: {default}"
            )
    options = parser.parse_args(argv)
    with ExitStack() as stack:
        for result in options.measure(Deployment(stack, options), options):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
