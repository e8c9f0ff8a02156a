"""CPU time of the chunk kernels, beside the time of reading their input once.

Run with `python -m benchmarks.gather`. The first chunk is checked against Arrow's filter.
"""

import argparse
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

from benchmarks.tables import TABLES
from shardwire import encoding
from shardwire.expressions import compile_filter

DISTINCT_EXTENT_COUNT = 16


class Buffers(threading.local):
    def __init__(self) -> None:
        self.output = np.empty(128 << 20, np.uint8)


BUFFERS = Buffers()


def gather_chunk(table: encoding.BlockTable, selections: encoding.Selections) -> None:
    encoding.gather_chunk(table, selections, buffer=BUFFERS.output)


def decompress_chunk(payload: memoryview, table: encoding.BlockTable) -> None:
    encoding.decompress_chunk(payload, table._replace(memory=BUFFERS.output))


def measure_seconds(function: Callable, items: list, pool: ThreadPoolExecutor) -> float:
    start = time.process_time()
    for _ in pool.map(lambda item: function(*item), items):
        pass
    return time.process_time() - start


def benchmark_table(name: str, arguments: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    definition = TABLES[name]
    row_bytes = definition.generate_batch(0, 0, 4096).nbytes / 4096
    row_count = min(int((arguments.extent_mib << 20) / row_bytes), 1 << 19)
    starts = range(0, DISTINCT_EXTENT_COUNT * row_count, row_count)
    batches = [definition.generate_batch(1, start, row_count) for start in starts]
    extents = list(map(encoding.encode_batch, batches))
    # Copies make the source larger than the cache.
    copy_count = -(-(arguments.stored_mib << 20) // sum(len(b) for e in extents for b in e))
    table, batches = encoding.build_table(extents * copy_count), batches * copy_count
    schema, gigabytes = batches[0].schema, sum(batch.nbytes for batch in batches) / 1e9

    def measure_cost(function: Callable, items: list) -> str:
        seconds = [measure_seconds(function, items, pool) for _ in range(arguments.passes)]
        return f"{1000 * np.median(seconds) / gigabytes:.1f}"

    for selectivity in arguments.selectivities:
        limit = definition.scatter_limit * max(selectivity, 0.001)
        row_filter = compile_filter(f"{definition.scatter_column} < {round(limit)}", schema)
        columns = encoding.BlockTable(table.memory, table.entries[:, row_filter.column_indices])
        (words, offsets, row_counts), _ = row_filter.select_batch(
            columns, encoding.select_all_rows([row_count] * len(batches))
        )
        words *= np.random.default_rng(0).random(len(words)) < selectivity / 0.001
        step = max(round(arguments.chunk_mib / (arguments.extent_mib * selectivity)), 1)
        # A power of two keeps the restart of the copies' row numbers out of small chunks.
        step = 1 << step.bit_length() - 1
        inputs = [
            (
                encoding.BlockTable(table.memory, table.entries[first:][:step]),
                encoding.Selections(words, offsets[first:][:step], row_counts[first:][:step]),
            )
            for first in range(0, len(batches), step)
        ]
        chunks = [encoding.gather_chunk(*item) for item in inputs]
        check_chunk(chunks[0][0], batches, inputs[0][1])
        bound = sum(encoding.measure_selections(*i)[:, encoding.STORED_BYTES].sum() for i in inputs)
        stored_bytes = sum(len(chunk.memory) for chunk, _ in chunks)
        selected_count = sum(counts.sum() for _, counts in chunks)
        cells = {
            "read": measure_cost(
                np.max, list(zip(np.array_split(table.memory.view(np.int64), 64)))
            ),
            "size": measure_cost(encoding.measure_selections, inputs),
            "gather": measure_cost(gather_chunk, inputs),
            "validate": measure_cost(encoding.validate_chunk, chunks),
            "B/row": f"{stored_bytes / selected_count:.1f}",
            "bound": f"{bound / stored_bytes:.3f}",
            "extents/chunk": f"{sum(len(counts) for _, counts in chunks) / len(chunks):.1f}",
        }
        for effort in arguments.efforts:
            items = [(chunk, effort) for chunk, _ in chunks]
            payloads = [(encoding.compress_chunk(*item), item[0]) for item in items]
            cells[f"effort {effort}:"] = (
                f"{sum(len(payload) for payload, _ in payloads) / selected_count:.1f} B/row "
                f"{measure_cost(encoding.compress_chunk, items)}"
                f"+{measure_cost(decompress_chunk, payloads)}"
            )
        print(f"{name} {selectivity:.2%}:", *(f" {k} {v}" for k, v in cells.items()), flush=True)


def check_chunk(
    chunk: encoding.BlockTable, batches: list[pa.RecordBatch], selections: encoding.Selections
) -> None:
    schema, expected = batches[0].schema, []
    bits = np.unpackbits(selections.words.view(np.uint8), bitorder="little").view(bool)
    for batch, offset in zip(batches, selections.offsets, strict=False):
        if offset != encoding.NO_ROWS:
            expected.append(
                batch if offset < 0 else batch.filter(bits[64 * offset :][: len(batch)])
            )
    actual = [
        encoding.decode_batch(encoding.list_blocks(chunk, extent), schema)
        for extent in range(len(chunk.entries))
    ]
    if pa.Table.from_batches(actual, schema) != pa.Table.from_batches(expected, schema):
        raise RuntimeError("the gathered rows differ from Arrow's filter")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=["events"])
    parser.add_argument("--selectivities", nargs="+", type=float, default=[1e-4, 0.075, 0.3, 1])
    parser.add_argument("--efforts", nargs="*", type=int, default=[])
    parser.add_argument("--stored-mib", type=int, default=256)
    parser.add_argument("--extent-mib", type=int, default=12, help="logical size of an extent")
    parser.add_argument("--chunk-mib", type=int, default=16, help="logical size of a chunk")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--passes", type=int, default=5)
    arguments = parser.parse_args()
    print("Times are median CPU ms per logical GB of the source. gather includes size.")
    encoding.warm_up()
    with ThreadPoolExecutor(arguments.threads) as pool:
        for name in arguments.tables:
            benchmark_table(name, arguments, pool)


if __name__ == "__main__":
    main()
