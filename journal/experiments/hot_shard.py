"""Aggregates one shard, and prints the CPU time of a query on the busiest worker and on all."""

import sys
import time

import pyarrow as pa

import shardwire
from benchmarks.dataset import define_dataset, generate_batch, list_batches
from benchmarks.processes import read_cpu_seconds

QUERY_COUNT = 32


def main():
    dataset = define_dataset("meters", float(sys.argv[2]), 1, 0)
    with shardwire.LocalPlatform(
        {"mother": int(sys.argv[1])}, core_count=2, node_memory_bytes=2 << 30
    ) as platform:
        client, nodes = platform.connect("mother"), platform.list_nodes("mother")
        batches = (generate_batch(dataset, *bounds) for bounds in list_batches(dataset))
        reader = pa.RecordBatchReader.from_batches(generate_batch(dataset, 0, 1).schema, batches)
        client.write_shards("hot", [reader.schema.empty_table()] * (len(nodes) - 1) + [reader])

        def run_queries(count):
            for index in range(count):
                columns = "site, count(*) AS n, sum(channel), max(value)"
                groups = client.query(
                    f"SELECT {columns} FROM hot WHERE event_id >= {index} GROUP BY 1"
                )
                assert sum(groups["n"].to_pylist()) == dataset.row_count - index

        def read_seconds():
            return [read_cpu_seconds([n.pids[1]]) for n in nodes], time.monotonic()

        run_queries(4)
        for _ in range(3):
            before, start_time = read_seconds()
            run_queries(QUERY_COUNT)
            after, stop_time = read_seconds()
            times = [(b - a) * 1e3 / QUERY_COUNT for a, b in zip(before, after, strict=True)]
            wall_ms = (stop_time - start_time) * 1e3 / QUERY_COUNT
            print(
                f"busiest={max(times):.0f} all workers={sum(times):.0f} wall={wall_ms:.0f} ms",
                [round(t) for t in times],
            )


if __name__ == "__main__":
    main()
