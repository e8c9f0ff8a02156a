"""Loading and checking, one shard at a time. Shards are regenerated, so no machine holds one."""

from collections.abc import Iterator
from itertools import pairwise

import pyarrow as pa
from msgspec import Struct

import shardwire
from benchmarks.dataset import Dataset, generate_shard
from benchmarks.deployed.sockets import measure_rate
from benchmarks.oracle import RowRange, compute_stream_digests, filter_rows
from benchmarks.peak.tasks import PeakTask
from benchmarks.slices import Predicate
from shardwire.client.staged_write import WriteHandle

Digests = list[tuple[RowRange, str]]


class StageShard(Struct, tag=True):
    dataset: Dataset
    index: int
    handle: WriteHandle


class MeasureSlice(Struct, tag=True):
    """Return the row count and the Arrow bytes that predicate selects from shard `index`."""

    dataset: Dataset
    index: int
    predicate: Predicate


class DigestSlice(Struct, tag=True):
    """Return expected digests for ranges among the row_count selected rows of one shard."""

    dataset: Dataset
    predicate: Predicate
    row_count: int
    ranges: list[RowRange]


class DigestResult(Struct, tag=True):
    """Return the digests of the ranges that shard `index` of a pulled array must consist of."""

    array: str
    index: int
    ranges: list[RowRange]


class ReceiveStreams(Struct, tag=True):
    """Return the bytes per second of one plain TCP stream from each entry of `hosts`, together."""

    hosts: list[str]


Task = StageShard | MeasureSlice | DigestSlice | DigestResult | ReceiveStreams | PeakTask


def generate_slice(dataset: Dataset, index: int, predicate: Predicate) -> Iterator[pa.RecordBatch]:
    for batch in generate_shard(dataset, index):
        yield from filter(len, filter_rows(pa.table(batch), predicate).to_batches())


def run_task(task: Task, source: shardwire.Client, destination: shardwire.Client) -> object:
    match task:
        case StageShard(dataset, index, handle):
            return source.stage_shard(handle, index, generate_shard(dataset, index))
        case MeasureSlice(dataset, index, predicate):
            sizes = [(len(b), b.nbytes) for b in generate_slice(dataset, index, predicate)]
            return [sum(column) for column in zip((0, 0), *sizes, strict=True)]
        case DigestSlice(dataset, predicate, row_count, ranges):
            index = ranges[0].source
            offsets = {0, row_count}.union(*((rows.start, rows.stop) for rows in ranges))
            partition = [RowRange(index, *bounds) for bounds in pairwise(sorted(offsets))]
            return compute_stream_digests(generate_slice(dataset, index, predicate), partition)
        case DigestResult(array, index, ranges):
            return compute_stream_digests(destination.read(array, shard=index), ranges)
        case ReceiveStreams(hosts):
            return measure_rate(hosts)
    return task.run()
