"""A table of a given size, split into one shard of Arrow files per source node."""

import contextlib
import mmap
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
# Smaller batches of a wide table would multiply the peers' cost for each column.
MIN_BATCH_ROW_COUNT = 32_768
FILE_BATCH_COUNT = 8
MADV_COLLAPSE = 25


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
    return Dataset(
        table, seed, row_count, shard_count, max(MIN_BATCH_ROW_COUNT, int(BATCH_BYTES / row_bytes))
    )


def list_batch_starts(dataset: Dataset, shard_index: int) -> range:
    start = dataset.row_count * shard_index // dataset.shard_count
    stop = dataset.row_count * (shard_index + 1) // dataset.shard_count
    return range(start, stop, dataset.batch_row_count)


def generate_shard(dataset: Dataset, shard_index: int) -> Iterator[pa.RecordBatch]:
    return generate_batches(dataset, list_batch_starts(dataset, shard_index))


def list_batches(dataset: Dataset) -> list[tuple[int, int]]:
    """Return the first row and the row count of each batch of all shards."""
    return [
        (start, min(starts.step, starts.stop - start))
        for starts in map(partial(list_batch_starts, dataset), range(dataset.shard_count))
        for start in starts
    ]


def generate_batch(dataset: Dataset, start_row: int, row_count: int) -> pa.RecordBatch:
    return TABLES[dataset.table].generate_batch(dataset.seed, start_row, row_count)


def generate_compact_batch(dataset: Dataset, start_row: int, row_count: int) -> pa.RecordBatch:
    """Drop the bytes behind null strings, which a peer's zero-copy slice would send."""
    return generate_batch(dataset, start_row, row_count).take(np.arange(row_count))


def generate_batches(dataset: Dataset, batch_starts: range) -> Iterator[pa.RecordBatch]:
    for start_row in batch_starts:
        row_count = min(dataset.batch_row_count, batch_starts.stop - start_row)
        yield generate_compact_batch(dataset, start_row, row_count)


@contextlib.contextmanager
def create_data_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="transfer-benchmark-", dir="/dev/shm") as directory:
        yield Path(directory)


def list_files(dataset: Dataset) -> list[tuple[int, int]]:
    """Return the shard index and the first row of each file."""
    return [
        (shard_index, start_row)
        for shard_index in range(dataset.shard_count)
        for start_row in list_batch_starts(dataset, shard_index)[::FILE_BATCH_COUNT]
    ]


def write_file(directory: Path, dataset: Dataset, shard_index: int, start_row: int) -> Path:
    path = directory / f"shard-{shard_index}-{start_row:015}.arrow"
    starts = list_batch_starts(dataset, shard_index)
    stop_row = min(starts.stop, start_row + FILE_BATCH_COUNT * starts.step)
    batches = list(generate_batches(dataset, range(start_row, stop_row, starts.step)))
    with pa.ipc.new_file(str(path), batches[0].schema) as writer:
        for batch in batches:
            writer.write_batch(batch)
    # The peers read huge pages, as Shardwire does, if the kernel provides them.
    with (
        path.open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        contextlib.suppress(OSError),
    ):
        mapping.madvise(MADV_COLLAPSE, 0, len(mapping) >> 21 << 21)
    return path


def remove_dataset(directory: Path) -> None:
    # Other processes may still map the previous table's files, so they must not be truncated.
    for path in directory.glob("shard-*.arrow"):
        path.unlink(missing_ok=True)


def write_dataset(pool: Executor, directory: Path, dataset: Dataset) -> None:
    remove_dataset(directory)
    list(pool.map(partial(write_file, directory, dataset), *zip(*list_files(dataset), strict=True)))


def map_file(path: Path) -> pa.Table:
    return pa.ipc.open_file(pa.memory_map(str(path))).read_all()


def map_shard(directory: Path, shard_index: int) -> pa.Table:
    """Return a shard without copying it, so that all systems share one copy of the input."""
    return pa.concat_tables(map(map_file, sorted(directory.glob(f"shard-{shard_index}-*.arrow"))))
