"""Single-core CPU cost of encoding, decoding and a first scan, beside that of Arrow.

Run with `python -m benchmarks.codecs`. Every round trip is checked.
"""

import argparse
import time
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.scan import format_scan_query, is_numeric, scan_table
from benchmarks.tables import TABLES
from shardwire import encoding
from shardwire.model.schema import serialize_schema
from shardwire.query.plan import compile_query

EXTENT_ROW_COUNT = 131_072
EXTENT_BYTES = 12 << 20


def generate_extents(table: str, total_bytes: int) -> list[pa.RecordBatch]:
    row_bytes = TABLES[table].generate_batch(0, 0, 4096).nbytes / 4096
    row_count = min(EXTENT_ROW_COUNT, int(EXTENT_BYTES / row_bytes))
    starts = range(0, int(total_bytes / row_bytes), row_count)
    return [TABLES[table].generate_batch(1, start, row_count) for start in starts]


def measure_stage(function: Callable, inputs: Sequence, pass_count: int) -> tuple[list, float]:
    """Return the outputs and the median CPU seconds of a pass that discards them."""
    outputs = [function(item) for item in inputs]
    seconds = []
    for _ in range(pass_count):
        start = time.process_time()
        for item in inputs:
            function(item)
        seconds.append(time.process_time() - start)
    return outputs, float(np.median(seconds))


def write_ipc(batch: pa.RecordBatch) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression=pa.Codec("zstd", 1), use_threads=False)
    with pa.ipc.new_stream(sink, batch.schema, options=options) as writer:
        writer.write_batch(batch)
    return sink.getvalue()


def read_ipc(buffer: pa.Buffer) -> pa.Table:
    return pa.ipc.open_stream(buffer, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()


def run_query(
    sql: str, schema: pa.Schema, table: encoding.BlockTable, row_counts: list[int]
) -> pa.Table:
    plan, selections = (
        compile_query(sql, serialize_schema(schema)),
        encoding.select_all_rows(row_counts),
    )
    if plan.filter:
        columns = table._replace(entries=table.entries[:, plan.filter.column_indices])
        selections, _ = plan.filter.select_batch(columns, selections)
    columns = table._replace(entries=table.entries[:, plan.column_indices])
    states = plan.compute_states(columns, selections, np.cumsum([0, *row_counts[:-1]]))
    return plan.compute_result(pa.concat_tables(states))


def list_scans(schema: pa.Schema, key: str, median: int) -> dict[str, tuple[str, Callable]]:
    """Return each scan as SQL and as a function of a pyarrow table."""
    totals = format_scan_query("t", schema)
    numbers = [field.name for field in schema if is_numeric(field.type) and field.name != key]
    means = ", ".join(f'avg("{name}")' for name in numbers)
    return {
        "scan": (totals, scan_table),
        "scan half": (
            f"{totals} WHERE {key} <= {median}",
            lambda table: scan_table(table.filter(pc.less_equal(table[key], median))),
        ),
        "GROUP BY": (
            f"SELECT {key}, {means} FROM t GROUP BY {key}",
            lambda table: table.group_by(key, use_threads=False).aggregate(
                [(name, "mean") for name in numbers]
            ),
        ),
    }


def benchmark_table(table: str, selectivity: float, arguments: argparse.Namespace) -> None:
    measure = partial(measure_stage, pass_count=arguments.passes)
    batches = generate_extents(table, arguments.source_mib << 20)
    schema, definition = batches[0].schema, TABLES[table]
    column = schema.get_field_index(definition.scatter_column)
    limit = round(selectivity * definition.scatter_limit) - 1
    extents, encode_seconds = measure(encoding.encode_batch, batches)
    source_bytes, source_rows = sum(batch.nbytes for batch in batches), sum(map(len, batches))
    stored_bytes = sum(len(block) for blocks in extents for block in blocks)
    print(
        f"\n{table} at {selectivity:.1%}: {source_bytes / source_rows:.1f} B/row logical, "
        f"{stored_bytes / source_rows:.1f} stored, encode {encode_seconds / source_bytes * 1e9:.2f}"
        f" s/GB\n{'stage':<16}{'B/row':>8}{'sender s/GB':>14}{'receiver s/GB':>15}"
    )

    selections = [np.flatnonzero(batch[column].to_numpy() <= limit) for batch in batches]
    pieces = list(zip(extents, selections, strict=True))
    piece_count = max(round((arguments.chunk_kib << 10) / (batches[0].nbytes * selectivity)), 1)
    groups = [slice(start, start + piece_count) for start in range(0, len(pieces), piece_count)]
    selected = [batch.filter(batch[column].to_numpy() <= limit) for batch in batches]
    expected = [pa.concat_batches(selected[group]) for group in groups]
    row_count, gigabytes = sum(map(len, expected)), sum(batch.nbytes for batch in expected) / 1e9

    def report_stage(
        name: str, byte_count: int = 0, sender: float = 0, receiver: float = 0
    ) -> None:
        cells = (byte_count / row_count, sender / gigabytes, receiver / gigabytes)
        size, sender_cost, receiver_cost = (f"{cell:.2f}" if cell else "" for cell in cells)
        print(f"{name:<16}{size:>8}{sender_cost:>14}{receiver_cost:>15}".rstrip())

    chunks = [encoding.gather_blocks(pieces[group]) for group in groups]
    decoded, seconds = measure(partial(encoding.decode_batch, schema=schema), chunks)
    if decoded != expected:
        raise RuntimeError(f"{table} differs from Arrow's filter after gathering and decoding")
    report_stage("decode", receiver=seconds)
    streams, seconds = measure(write_ipc, expected)
    report_stage("IPC zstd(1)", sum(map(len, streams)), seconds, measure(read_ipc, streams)[1])

    blocks, row_counts = encoding.build_table(chunks), list(map(len, expected))
    for name, (sql, scan) in list_scans(schema, definition.scatter_column, limit // 2).items():
        report_stage(
            name, receiver=measure(partial(run_query, sql, schema, blocks), [row_counts])[1]
        )
        report_stage("  in pyarrow", receiver=measure(scan, [pa.Table.from_batches(expected)])[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=list(TABLES)[:1])
    parser.add_argument("--selectivities", nargs="+", type=float, default=[0.075, 0.3, 1.0])
    parser.add_argument("--source-mib", type=int, default=512)
    parser.add_argument("--chunk-kib", type=int, default=4096, help="logical size of a chunk")
    parser.add_argument("--passes", type=int, default=3)
    arguments = parser.parse_args()
    encoding.warm_up()
    for table in arguments.tables:
        for selectivity in arguments.selectivities:
            benchmark_table(table, selectivity, arguments)


if __name__ == "__main__":
    main()
