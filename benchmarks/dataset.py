"""A table of a given size, split into one Arrow file per source node."""

import contextlib
import tempfile
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import Struct

from benchmarks.tables import TABLES

SAMPLE_ROW_COUNT = 50_000
BATCH_BYTES = 16 << 20


class Dataset(Struct, frozen=True):
    """Everything that a process needs to generate any shard by itself."""

    table: str
    seed: int
    row_count: int
    shard_count: int
    batch_row_count: int


def define_dataset(table: str, gigabytes: float, shard_count: int, seed: int) -> Dataset:
    row_bytes = TABLES[table].generate_batch(seed, 0, SAMPLE_ROW_COUNT).nbytes / SAMPLE_ROW_COUNT
    row_count = max(shard_count, int(gigabytes * 1e9 / row_bytes))
    return Dataset(table, seed, row_count, shard_count, int(BATCH_BYTES / row_bytes))


def generate_shard(dataset: Dataset, shard_index: int) -> Iterator[pa.RecordBatch]:
    start = dataset.row_count * shard_index // dataset.shard_count
    stop = dataset.row_count * (shard_index + 1) // dataset.shard_count
    for start_row in range(start, stop, dataset.batch_row_count):
        row_count = min(dataset.batch_row_count, stop - start_row)
        batch = TABLES[dataset.table].generate_batch(dataset.seed, start_row, row_count)
        # The copy drops the bytes behind null strings, which a peer's zero-copy slice would send.
        yield batch.take(np.arange(row_count))


@contextlib.contextmanager
def create_data_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="transfer-benchmark-", dir="/dev/shm") as directory:
        yield Path(directory)


def get_shard_path(directory: Path, shard_index: int) -> Path:
    return directory / f"shard-{shard_index}.arrow"


def write_shard(directory: Path, dataset: Dataset, shard_index: int) -> None:
    path = get_shard_path(directory, shard_index)
    # Other processes may still map the previous table's file, so it must not be truncated.
    path.unlink(missing_ok=True)
    batches = generate_shard(dataset, shard_index)
    first_batch = next(batches)
    with pa.ipc.new_file(str(path), first_batch.schema) as writer:
        writer.write_batch(first_batch)
        for batch in batches:
            writer.write_batch(batch)


def write_dataset(pool: Executor, directory: Path, dataset: Dataset) -> None:
    list(pool.map(partial(write_shard, directory, dataset), range(dataset.shard_count)))


def map_shard(directory: Path, shard_index: int) -> pa.Table:
    """Return a shard without copying it, so that all systems share one copy of the input."""
    return pa.ipc.open_file(pa.memory_map(str(get_shard_path(directory, shard_index)))).read_all()
