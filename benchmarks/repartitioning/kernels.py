"""Measure the two steps of a partitioned pull on one core, in CPU time for each row."""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa

from benchmarks.dataset import define_dataset, generate_batch
from benchmarks.tables import TABLES
from shardwire import reordering
from shardwire.encoding import build_table, encode_batch, list_blocks

SAMPLE_STRIDE = 64


def measure_call(function: Callable[[], reordering.Extents], repeat_count: int) -> tuple:
    """Return the result and the median CPU time."""
    seconds = []
    for _ in range(repeat_count):
        start_time = time.process_time()
        result = function()
        seconds.append(time.process_time() - start_time)
    return result, statistics.median(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--table", choices=TABLES, default="events")
    parser.add_argument("--gigabytes", type=float, default=0.4)
    parser.add_argument("--partition-by", nargs="*", default=["sensor_id"])
    parser.add_argument("--sort-by", nargs="*", default=["sensor_id", "event_time"])
    parser.add_argument("--partition-count", type=int, default=8)
    parser.add_argument("--stripe-rows", type=int, default=500_000, help="rows for each split")
    parser.add_argument("--bucket-rows", type=int, default=500_000, help="rows for each sort")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()

    dataset = define_dataset(arguments.table, arguments.gigabytes, 1, 0)
    starts = range(0, dataset.row_count, arguments.stripe_rows)
    batches = [generate_batch(dataset, s, min(starts.step, starts.stop - s)) for s in starts]
    schema, source = batches[0].schema, pa.Table.from_batches(batches)
    order = reordering.RowOrder(
        reordering.resolve_partition_by(schema, arguments.partition_by),
        arguments.partition_count if arguments.partition_by else 1,
        reordering.resolve_sort_by(schema, arguments.sort_by),
    )
    ranks = np.arange(0, len(source), SAMPLE_STRIDE)
    sample = source.select(order.key_indices).take(ranks)
    buckets, _ = reordering.choose_buckets(
        sample, ranks, schema, order, arguments.bucket_rows / SAMPLE_STRIDE
    )
    fragments, seconds, sizes = defaultdict(list), defaultdict(float), defaultdict(int)
    for start, batch in zip(starts, batches, strict=True):
        table = build_table([encode_batch(batch)])
        split = partial(reordering.split_rows, table, schema, order, buckets, start)
        extents, call_seconds = measure_call(split, arguments.runs)
        seconds["split"] += call_seconds
        sizes["source"] += len(table.memory)
        sizes["split"] += len(extents.table.memory)
        for index, bucket in enumerate(extents.buckets.tolist()):
            fragments[bucket].append(list_blocks(extents.table, index))
    for blocks in fragments.values():
        sort = partial(reordering.sort_rows, build_table(blocks), schema, order.sort_keys)
        extents, call_seconds = measure_call(sort, arguments.runs)
        seconds["sort"] += call_seconds
        sizes["sort"] += len(extents.table.memory)
    row_count = len(source)
    print(f"{len(buckets.partitions)} buckets, {sizes['source'] / row_count:.1f} B/row", end="")
    for step, total in seconds.items():
        print(
            f"; {step} {1e9 * total / row_count:.0f} ns/row, {1e9 * total / source.nbytes:.2f} "
            f"s/GB, {sizes[step] / row_count:.1f} B/row",
            end="",
        )
    print()


if __name__ == "__main__":
    main()
