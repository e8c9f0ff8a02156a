"""Compares the memory that plan_pull requires with the memory that the pull finally uses.

Each slice is pulled into ample memory, and then into memory of which that result would fill 90%.
"""

import argparse
import time
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

import shardwire
from benchmarks.tables import CHANNEL_COUNT, TABLES, TableDefinition

BATCH_BYTES = 64 << 20
NODE_MEMORY_BYTES = 3 << 30
ROWS_PER_DEVICE = 1_000_000


def generate_devices(seed: int, start_row: int, row_count: int) -> pa.RecordBatch:
    """Three columns are constant for each device, so merged pieces need wider fields."""
    rng = np.random.default_rng([seed, start_row])
    devices = np.arange(start_row, start_row + row_count) // ROWS_PER_DEVICE
    columns = {
        "channel": rng.integers(0, CHANNEL_COUNT, row_count, dtype=np.int32),
        "reading": rng.integers(0, 4096, row_count, dtype=np.int32),
        "serial": devices * 0x1E3779B97F4A7C15,
        "latitude": np.sin(devices),
        "longitude": np.cos(devices),
    }
    return pa.record_batch(columns)


def generate_batches(table: TableDefinition, byte_count: float) -> Iterator[pa.RecordBatch]:
    row_count = BATCH_BYTES * 1000 // table.generate_batch(0, 0, 1000).nbytes
    for index in range(max(1, round(byte_count / BATCH_BYTES))):
        yield table.generate_batch(0, index * row_count, row_count)


def set_memory(platform: shardwire.LocalPlatform, memory_bytes: int) -> shardwire.Client:
    """Restart the destination empty, and connect to it."""
    for node in platform.list_nodes("lab"):
        node.kill(wipe=True)
    for node in platform.list_nodes("lab"):
        node.config = replace(node.config, memory_bytes=memory_bytes)
        node.start()
    return platform.connect("lab")


def measure_pull(client: shardwire.Client, array: str, where: str) -> tuple[int, str]:
    """Return the bytes that the fullest node uses, and a description of the plan."""
    plan = client.plan_pull("source", array, where=where)
    if not plan.fits:
        return 0, "refused"
    start_time = time.monotonic()
    client.pull("source", array, where=where).wait(replicated=True)
    seconds = time.monotonic() - start_time
    used_bytes = max(node.used_bytes for node in client.get_status().nodes)
    client.drop(array)
    ratio = max(receiver.required_bytes for receiver in plan.receivers) / used_bytes
    return used_bytes, f"requires {ratio:.3f} x {used_bytes / 1e6:.2f} MB, {seconds:.2f} s"


def main() -> None:
    tables = TABLES | {"devices": TableDefinition(generate_devices, None)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", choices=tables)
    parser.add_argument("--gigabytes", type=float, default=0.2)
    parser.add_argument("--shares", type=float, nargs="+", default=[0.01, 0.075, 0.3, 1])
    options = parser.parse_args()
    sizes = {"source": 2, "lab": 2}
    with shardwire.LocalPlatform(sizes, node_memory_bytes=NODE_MEMORY_BYTES) as platform:
        source = platform.connect("source")
        for name in options.tables:
            table = tables[name]
            batches = generate_batches(table, options.gigabytes * 1e9)
            source.write(name, pa.Table.from_batches(batches), replicas=1)
            for share in options.shares:
                where = f"{table.scatter_column} < {table.scatter_limit * share:.0f}"
                size, ample = measure_pull(set_memory(platform, NODE_MEMORY_BYTES), name, where)
                _, full = measure_pull(set_memory(platform, int(size / 0.9)), name, where)
                print(f"{name} {share:.1%} | ample: {ample} | 90% full: {full}", flush=True)
            source.drop(name)


if __name__ == "__main__":
    main()
