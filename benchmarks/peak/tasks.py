"""Loading and checking. Each source host keeps its shard in files, which Flight also serves."""

from collections import Counter
from pathlib import Path

import pyarrow as pa
from msgspec import Struct

from benchmarks.concurrency.checker import revert_updates
from benchmarks.concurrency.commands import GROUP_KEYS
from benchmarks.dataset import Dataset, map_file, map_shard, remove_dataset, write_file
from benchmarks.oracle import filter_rows
from benchmarks.peak.workload import build_query_predicates
from benchmarks.processes import read_cpu_ticks
from benchmarks.row_summary import RowSummary, combine_summaries, summarize_batch
from benchmarks.shardwire_system import get_worker_client
from benchmarks.slices import Predicate
from shardwire.client.staged_write import ShardResult, WriteHandle

# The key, count(*), sum(channel) and max(value).
Group = tuple[str | bool, int, int, float | None]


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


class RemoveFiles(Struct, tag=True):
    directory: str

    def run(self) -> None:
        remove_dataset(Path(self.directory))


class WriteFiles(Struct, tag=True):
    """Generate consecutive files of a shard, and return their share of every expected answer."""

    directory: str
    dataset: Dataset
    shard_index: int
    start_rows: list[int]
    predicates: list[Predicate]

    def run(self) -> Expectation:
        return merge_expectations(list(map(self._write_file, self.start_rows)))

    def _write_file(self, start_row: int) -> Expectation:
        Path(self.directory).mkdir(exist_ok=True)
        table = map_file(
            write_file(Path(self.directory), self.dataset, self.shard_index, start_row)
        )
        slices = [filter_rows(table, predicate).to_batches() for predicate in self.predicates]
        return Expectation(
            [combine_summaries(map(summarize_batch, batches)) for batches in slices],
            {
                name: aggregate_rows(filter_rows(table, predicate), GROUP_KEYS[name])
                for name, predicate in build_query_predicates(self.dataset).items()
            },
        )


class StageFiles(Struct, tag=True):
    profile: str
    directory: str
    shard_index: int
    handle: WriteHandle

    def run(self) -> ShardResult:
        table = map_shard(Path(self.directory), self.shard_index)
        return get_worker_client(self.profile).stage_shard(self.handle, self.shard_index, table)


class SummarizeShard(Struct, tag=True):
    """Return the summary of a pulled shard without its updates, and their counts by event_id."""

    profile: str
    array: str
    shard_index: int

    def run(self) -> tuple[RowSummary, dict[int, int]]:
        update_counts: Counter[int] = Counter()
        batches = get_worker_client(self.profile).read(self.array, shard=self.shard_index)
        summaries = [summarize_batch(revert_updates(batch, update_counts)) for batch in batches]
        return combine_summaries(summaries), dict(update_counts)


class ReadCpuTicks(Struct, tag=True):
    def run(self) -> tuple[int, int]:
        return read_cpu_ticks()


PeakTask = RemoveFiles | WriteFiles | StageFiles | SummarizeShard | ReadCpuTicks
