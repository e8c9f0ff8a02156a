"""Engines on an array, against the same rows in cached Parquet files.

    python -m benchmarks.engines [--rows N] [--nodes N] [CASE ...]

Both sides run alternately on the same cores, and their answers must be equal. Every repetition has
a new filter, so that no node answers from its cache of selections.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from itertools import islice, repeat
from pathlib import Path
from typing import NamedTuple

import dask.dataframe as dd
import duckdb
import numpy as np
import polars as pl
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import shardwire
from shardwire.sample_data import MESSAGE_PREFIXES, generate_events

BATCH_ROW_COUNT = 500_000
FIRST_READ_SCRIPT = """
import sys, time, pyarrow
start_time = time.perf_counter()
import shardwire
table = shardwire.connect(sys.argv[1]).read("events", limit=int(sys.argv[2])).read_all()
print(time.perf_counter() - start_time, len(table), table["event_id"][-1].as_py())
"""


def load_events(client, directory, row_count):
    """Write one Parquet file for each partition."""
    starts = range(0, row_count, BATCH_ROW_COUNT)
    batches = [generate_events(0, each, min(BATCH_ROW_COUNT, row_count - each)) for each in starts]
    table = pa.Table.from_batches(batches)
    client.write("events", table)
    for partition in client.list_partitions("events"):
        rows = partition.rows
        pq.write_table(table[rows.start : rows.stop], directory / f"{rows.start:012}.parquet")


class Bounds(NamedTuple):
    """Selects the rows with `low <= column < high`."""

    column: str
    low: int | str
    high: int | str

    def format_sql(self):
        return f"{self.column} >= {self.low!r} AND {self.column} < {self.high!r}"


def generate_channel_bounds(percent):
    lows = np.random.default_rng().permutation(1_000 - 10 * percent).tolist()
    return (Bounds("channel", low, low + 10 * percent) for low in lows)


def generate_message_bounds():
    """A prefix that about 0.15% of the messages have."""
    numbers = np.random.default_rng().permutation([n for n in range(10, 99) if n % 10 < 9]).tolist()
    prefix = MESSAGE_PREFIXES[2]
    return (Bounds("message", f"{prefix} {each}", f"{prefix} {each + 1}") for each in numbers)


# All cases draw from these, so that no filter repeats.
FILTERS = {
    "text": generate_message_bounds(),
    **{f"{percent}%": generate_channel_bounds(percent) for percent in (1, 10, 50)},
}


def aggregate_duckdb(source, bounds):
    relation = duckdb.read_parquet(source) if isinstance(source, str) else duckdb.from_arrow(source)
    return relation.filter(bounds.format_sql()).aggregate("site, sum(value)").to_arrow_table()


def aggregate_polars(frame, bounds):
    column = pl.col(bounds.column)
    frame = frame.filter(column >= bounds.low, column < bounds.high)
    return frame.group_by("site").agg(pl.col("value").sum()).collect().to_arrow()


def aggregate_dask(frame, bounds):
    column = frame[bounds.column]
    return sum_by_site(frame[(column >= bounds.low) & (column < bounds.high)])


def aggregate_dask_where(client, bounds):
    return sum_by_site(shardwire.dask.read_array(client, "events", where=bounds.format_sql()))


def sum_by_site(frame):
    return pa.table(frame.groupby("site")["value"].sum().compute().reset_index())


def check_sums(actual, expected):
    actual, expected = (each.sort_by("site") for each in (actual, expected))
    assert actual["site"].to_pylist() == expected["site"].to_pylist()
    np.testing.assert_allclose(actual[1].fill_null(0), expected[1].fill_null(0), rtol=1e-9)


def check_tables(actual, expected):
    assert actual.equals(expected)


def list_cases(client, directory):
    """Return each case's two functions of a filter's bounds, and the check of their results."""
    pattern, shard = f"{directory}/*.parquet", client.describe("events").shards[0]
    shard_paths = [path for path in sorted(directory.iterdir()) if int(path.stem) < shard.stop]
    dask_parquet = partial(aggregate_dask, dd.read_parquet(directory))
    return {
        "duckdb": (
            partial(aggregate_duckdb, client.dataset("events")),
            partial(aggregate_duckdb, pattern),
            check_sums,
        ),
        "polars": (
            partial(aggregate_polars, shardwire.polars.scan_array(client, "events")),
            partial(aggregate_polars, pl.scan_parquet(pattern)),
            check_sums,
        ),
        "dask": (
            partial(aggregate_dask, shardwire.dask.read_array(client, "events")),
            dask_parquet,
            check_sums,
        ),
        "dask-where": (partial(aggregate_dask_where, client), dask_parquet, check_sums),
        "read": (
            lambda bounds: client.read("events", shard=0).read_all(),
            lambda bounds: pq.read_table(shard_paths),
            check_tables,
        ),
    }


def measure_cpu_seconds():
    own = psutil.Process()
    return [
        sum(sum(each.cpu_times()[:2]) for each in processes)
        for processes in ([own], own.children(recursive=True))
    ]


def compare_functions(label, case, filters, repeat_count):
    *functions, check_results = case
    samples = [[], []]
    # The first repetition warms both sides up.
    for bounds in islice(filters, repeat_count + 1):
        results = []
        for function, measurements in zip(functions, samples, strict=True):
            start_cpu_seconds, start_time = measure_cpu_seconds(), time.perf_counter()
            results.append(function(bounds))
            seconds = time.perf_counter() - start_time
            measurements.append([seconds, *np.subtract(measure_cpu_seconds(), start_cpu_seconds)])
        check_results(*results)
    assert len(samples[0]) > repeat_count, "too few distinct filters for --repeats"
    ours, theirs = (np.array(each[1:]) for each in samples)
    print(
        f"{label:18} {format_times(ours[:, 0])}  Parquet {format_times(theirs[:, 0])}  "
        f"{np.median(theirs[:, 0]) / np.median(ours[:, 0]):.2f}x  "
        f"CPU: client {ours[:, 1].mean():.3f} + nodes {ours[:, 2].mean():.3f}, "
        f"Parquet {theirs[:, 1].mean():.3f}",
        flush=True,
    )


def format_times(seconds):
    return f"{statistics.median(seconds):.3f} s ({min(seconds):.3f} to {max(seconds):.3f})"


def measure_first_read(profile_path, row_count, repeat_count):
    times = []
    for _ in range(repeat_count):
        command = [sys.executable, "-c", FIRST_READ_SCRIPT, str(profile_path), str(row_count)]
        seconds, *result = subprocess.check_output(command, text=True).split()
        assert result == [str(row_count), str(row_count - 1)]
        times.append(float(seconds))
    print(f"first read of {row_count:,} rows, after importing pyarrow: {format_times(times)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=7)
    options = parser.parse_args()
    with (
        shardwire.LocalPlatform({"lab": options.nodes}) as platform,
        tempfile.TemporaryDirectory() as directory,
    ):
        client = platform.connect("lab")
        load_events(client, Path(directory), options.rows)
        for name, case in list_cases(client, Path(directory)).items():
            if name == "read" and name in (options.cases or [name]):
                compare_functions("read of one shard", case, repeat(None), options.repeats)
            elif name in (options.cases or [name]):
                for label, filters in FILTERS.items():
                    compare_functions(f"{name} {label}", case, filters, options.repeats)
        if "first-read" in (options.cases or ["first-read"]):
            for row_count in (1_000, min(options.rows, 1_000_000)):
                measure_first_read(platform.get_profile_path("lab"), row_count, options.repeats)


if __name__ == "__main__":
    main()
