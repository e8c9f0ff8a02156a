"""A node's staged rows. A batch of received extents is replaced, in the ledger, by its fragments.

They are one stored object, whose entry has the batch's rows. So the ledger resumes, discards and
frees them like any extent.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import CHECKSUM, SIZE, BlockTable
from shardwire.encoding.jit import Words, Words2D, Words3D
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import DataUnavailableError
from shardwire.model.metadata import Extent, generate_id
from shardwire.model.schema import deserialize_schema
from shardwire.reordering import split_rows
from shardwire.store import BlockStore
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.transfer.receiver.ledger import Ledger, LedgerEntry
from shardwire.transfer.receiver.messages import ShuffleTasks
from shardwire.transfer.shuffle.messages import BucketSizes, BucketSizesRequest, FragmentRequest

_BATCH_PREFIX = "fragments-"


class Fragments(NamedTuple):
    # For each extent of `table`: its bucket, and the first slice rank of its batch.
    buckets: list[int]
    first_ranks: list[int]
    table: BlockTable


def is_split(extent: Extent) -> bool:
    return extent.id.startswith(_BATCH_PREFIX)


def _list_fragments(batch: Extent) -> Words2D:
    """Return the fragments' buckets, row counts and stored bytes. A batch needs no bounds."""
    return np.frombuffer(batch.bounds, np.int64).reshape(3, -1)


def group_extents(
    start: int, extents: Iterable[Extent], max_row_count: int, is_taken: Callable[[int], bool]
) -> Iterator[tuple[int, list[Extent]]]:
    """Yield the first row and the extents of each batch that no missing rows could join.

    `extents` are those of a stripe, with its gaps. `is_taken` gets the first row of one.
    """
    group, first_row, follows_gap = list[Extent](), start, False
    for extent in extents:
        is_gap = not extent.holders
        is_free = not (is_gap or is_split(extent) or is_taken(start))
        is_full = start - first_row + (1 if is_gap else extent.row_count) > max_row_count
        if group and (is_full or not is_free):
            if (is_full and (is_free or is_gap)) or not (is_gap or follows_gap):
                yield first_row, group
            group, follows_gap = [], False
        if is_free:
            first_row = first_row if group else start
            group.append(extent)
        else:
            follows_gap = is_gap
        start += extent.row_count
    if group and (start - first_row >= max_row_count or not follows_gap):
        yield first_row, group


def _split_batch(
    table: BlockTable, tasks: ShuffleTasks, first_rank: int, allocate: Callable[[Words], BlockTable]
) -> tuple[Words, Words2D]:
    """Runs in a bulk process. Returns the blocks' checksums, and what _list_fragments does."""
    schema, plan = deserialize_schema(tasks.schema), tasks.plan
    arguments = (schema, plan.order, plan.buckets, first_rank)
    extents = split_rows(table, *arguments, lambda sizes: allocate(sizes.ravel()).memory)
    sizes = extents.table.entries[..., SIZE].sum(axis=1)
    fragments = np.array([extents.buckets, extents.row_counts, sizes], np.int64)
    return extents.table.entries[..., CHECKSUM].ravel(), fragments


def split_extents(
    context: WorkerContext,
    tasks: ShuffleTasks,
    start: int,
    extents: Sequence[Extent],
    target: LazyAllocation,
) -> LedgerEntry:
    """Write the fragments of `extents`, whose first row is slice row `start`, to `target`."""
    store, ids = context.store, [extent.id for extent in extents]
    with store.open_table(ids, range(store.count_blocks(ids[:1])[0])) as table:
        allocate = Callback(target.allocate_table)
        checksums, fragments = context.bulk.run(_split_batch, table, tasks, start, allocate)
    target.allocation.table.entries[0, :, CHECKSUM] = checksums
    _, row_count, stored_bytes = fragments.sum(axis=1).tolist()
    sizes = (sum(extent.logical_bytes for extent in extents), stored_bytes, 0)
    batch_id = _BATCH_PREFIX + generate_id()
    return LedgerEntry("", start, start + row_count, batch_id, *sizes, fragments.tobytes())


def _list_batches(ledger: Ledger, starts: Iterable[int]) -> Iterator[tuple[int, Extent]]:
    """Yield the first row and the entry of each batch of these stripes."""
    for start in starts:
        digest = ledger.get_digest(start)
        if not (digest and all(map(is_split, batches := ledger.list_extents(start, digest)))):
            raise DataUnavailableError(f"the stripe at slice row {start} is not staged")
        first_rows = accumulate((batch.row_count for batch in batches), initial=start)
        yield from zip(first_rows, batches, strict=False)


def measure_buckets(ledger: Ledger, request: BucketSizesRequest) -> BucketSizes:
    sizes = np.zeros((request.bucket_count, 2), np.int64)
    for _, batch in _list_batches(ledger, request.starts):
        fragments = _list_fragments(batch)
        np.add.at(sizes, fragments[0], fragments[1:].T)
    return BucketSizes(*sizes.T.tolist())


def open_fragments(
    store: BlockStore, ledger: Ledger, request: FragmentRequest, resources: ExitStack
) -> tuple[Fragments, list[str]]:
    """Return the fragments, which are valid until `resources` closes, and their objects."""
    buckets, first_ranks, object_ids, tables = [], [], [], list[Words3D]()
    is_requested = np.bincount(request.buckets, minlength=request.bucket_count) > 0
    for start, batch in _list_batches(ledger, request.starts):
        all_buckets = _list_fragments(batch)[0]
        if len(indices := is_requested[all_buckets].nonzero()[0]):
            record = resources.enter_context(store.open(batch.id)).record
            entries = np.frombuffer(record.block_table, np.int64)
            tables.append(entries.reshape(len(all_buckets), -1, ENTRY_WORDS)[indices])
            buckets += all_buckets[indices].tolist()
            first_ranks += [start] * len(indices)
            object_ids.append(batch.id)
    entries = np.concatenate(tables or [np.zeros((0, 0, ENTRY_WORDS), np.int64)])
    return Fragments(buckets, first_ranks, BlockTable(store.memory, entries)), object_ids
