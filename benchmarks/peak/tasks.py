"""The work that the hosts do for the driver: loading, checking and plain TCP streams."""

import socket
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import Struct

from benchmarks.concurrency.checker import revert_updates
from benchmarks.concurrency.commands import GROUP_KEYS
from benchmarks.dataset import Dataset, generate_batch, remove_dataset, write_file
from benchmarks.deployed.sockets import create_server, fetch_bytes, serve_streams
from benchmarks.oracle import compute_mask, filter_rows
from benchmarks.peak.workload import build_query_predicates
from benchmarks.processes import read_cpu_ticks
from benchmarks.row_summary import (
    RowSummary,
    combine_summaries,
    combine_unordered_summaries,
    hash_rows,
    summarize_batch,
    summarize_masks,
)
from benchmarks.shardwire_system import get_worker_client
from benchmarks.slices import Predicate
from benchmarks.timeline.sampling import Sample, start_sampling
from shardwire.client.staged_write import ShardResult, WriteHandle

SORT_KEYS = ("sensor_id", "event_id")
EVENT_ID_BITS = 40

# The key, count(*), sum(channel) and max(value).
Group = tuple[str | bool, int, int, float | None]
# The rows without their updates, and the update count of each watched row that is present.
PulledRows = tuple[RowSummary, dict[int, int]]


class Expectation(Struct):
    pulls: list[RowSummary]
    groups: dict[str, list[Group]]


def aggregate_rows(table: pa.Table, key: str) -> list[Group]:
    aggregates = [([], "count_all"), ("channel", "sum"), ("value", "max")]
    return list(zip(*table.group_by(key).aggregate(aggregates).to_pydict().values(), strict=True))


def merge_groups(groups: list[Group]) -> list[Group]:
    merged: dict[str | bool, Group] = {}
    for key, row_count, total, maximum in groups:
        _, other_count, other_total, other_maximum = merged.get(key, (key, 0, 0, None))
        maxima = [value for value in (maximum, other_maximum) if value is not None]
        merged[key] = (key, row_count + other_count, total + other_total, max(maxima, default=None))
    return sorted(merged.values())


def merge_expectations(parts: list[Expectation]) -> Expectation:
    return Expectation(
        list(map(combine_summaries, zip(*(part.pulls for part in parts), strict=True))),
        {
            name: merge_groups([group for part in parts for group in part.groups[name]])
            for name in GROUP_KEYS
        },
    )


class StageRows(Struct, tag=True):
    """Generate and stage a shard, and return its share of every expected answer."""

    profile: str
    handle: WriteHandle
    shard_index: int
    dataset: Dataset
    # The first row and the row count of each batch.
    batches: list[tuple[int, int]]
    predicates: list[Predicate]
    # Otherwise the client gets one table, and so knows the shard's size.
    is_streamed: bool

    def run(self) -> tuple[ShardResult, Expectation]:
        parts: list[Expectation] = []

        def generate_batches() -> Iterator[pa.RecordBatch]:
            for start_row, row_count in self.batches:
                batch = generate_batch(self.dataset, start_row, row_count)
                parts.append(self._compute_expectation(batch))
                yield batch

        data = generate_batches() if self.is_streamed else pa.Table.from_batches(generate_batches())
        result = get_worker_client(self.profile).stage_shard(self.handle, self.shard_index, data)
        return result, merge_expectations(parts)

    def _compute_expectation(self, batch: pa.RecordBatch) -> Expectation:
        table = pa.table(batch)
        masks = [compute_mask(table, predicate).to_numpy() for predicate in self.predicates]
        return Expectation(
            summarize_masks(batch, masks),
            {
                name: aggregate_rows(filter_rows(table, predicate), GROUP_KEYS[name])
                for name, predicate in build_query_predicates(self.dataset).items()
            },
        )


class SummarizeRows(Struct, tag=True):
    """Read rows [start, stop) of a pulled array. `watched_ids` are sorted."""

    profile: str
    array: str
    start: int
    stop: int
    watched_ids: list[int]

    def run(self) -> PulledRows:
        summaries, update_counts = [], Counter[int]()
        watched_ids = np.array(self.watched_ids, np.int64)
        rows = range(self.start, self.stop)
        for batch in filter(len, get_worker_client(self.profile).read(self.array, rows=rows)):
            summaries.append(summarize_batch(revert_updates(batch, update_counts)))
            ids = batch["event_id"].to_numpy()
            is_present = ids.take(ids.searchsorted(watched_ids), mode="clip") == watched_ids
            update_counts.update(dict.fromkeys(watched_ids[is_present].tolist(), 0))
        return combine_summaries(summaries), dict(update_counts)


class SummarizeSortedRows(Struct, tag=True):
    """Read rows [start, stop), and count those that precede their predecessor in SORT_KEYS."""

    profile: str
    array: str
    start: int
    stop: int

    def run(self) -> tuple[RowSummary, int]:
        summaries, descent_count, last_key = [], 0, np.zeros(1, np.int64)
        rows = range(self.start, self.stop)
        for batch in filter(len, get_worker_client(self.profile).read(self.array, rows=rows)):
            sensor_ids, ids = (batch[name].to_numpy().astype(np.int64) for name in SORT_KEYS)
            keys = sensor_ids << EVENT_ID_BITS | ids
            descent_count += int((np.diff(keys, prepend=last_key) < 0).sum())
            last_key, hash_sum = keys[-1:], int(hash_rows(batch).sum())
            summaries.append(RowSummary(len(ids), hash_sum, int(ids.min()), int(ids.max())))
        return combine_unordered_summaries(summaries), descent_count


class RemoveFiles(Struct, tag=True):
    directory: str

    def run(self) -> None:
        remove_dataset(Path(self.directory))


class WriteFile(Struct, tag=True):
    """Write part of a shard for the Flight processes of the contiguous layout."""

    directory: str
    dataset: Dataset
    shard_index: int
    start_row: int

    def run(self) -> None:
        Path(self.directory).mkdir(exist_ok=True)
        write_file(Path(self.directory), self.dataset, self.shard_index, self.start_row)


class ServeBytes(Struct, tag=True):
    """Start a server for FetchBytes that lasts as long as the worker, and return its port."""

    host: str

    def run(self) -> int:
        server = create_server(self.host, 0)
        threading.Thread(target=serve_streams, args=(server,), daemon=True).start()
        return server.getsockname()[1]


class FetchBytes(Struct, tag=True):
    """Return the seconds in which a stream from each address brings its share of the bytes."""

    addresses: list[tuple[str, int]]
    byte_count: int

    def run(self) -> float:
        start_time, stream_count = time.monotonic(), len(self.addresses)
        with ThreadPoolExecutor(stream_count) as pool:
            byte_counts = [self.byte_count // stream_count] * stream_count
            list(pool.map(fetch_bytes, self.addresses, byte_counts))
        return time.monotonic() - start_time


class ReadCpuTicks(Struct, tag=True):
    def run(self) -> tuple[int, int]:
        return read_cpu_ticks()


class ReadSamples(Struct, tag=True):
    """Return the samples since start_time. The worker starts sampling at its first such task."""

    host: str
    start_time: float

    def run(self) -> list[Sample]:
        samples = start_sampling(socket.gethostbyname(self.host)).copy()
        return [sample for sample in samples if sample.unix_time >= self.start_time]


PeakTask = (
    StageRows
    | SummarizeRows
    | SummarizeSortedRows
    | ReadSamples
    | RemoveFiles
    | WriteFile
    | ServeBytes
    | FetchBytes
    | ReadCpuTicks
)
