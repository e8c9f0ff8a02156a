"""A node's staged rows, as fragments. Each batch of a staged stripe is one stored object."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from typing import NamedTuple

import msgspec
import numpy as np

from shardwire.bulk.channel import Callback
from shardwire.context import WorkerContext
from shardwire.encoding import CHECKSUM, SIZE, BlockTable
from shardwire.encoding.jit import Words, Words2D, Words3D
from shardwire.encoding.tables import ENTRY_WORDS
from shardwire.errors import DataUnavailableError
from shardwire.model import Extent
from shardwire.reordering import split_rows
from shardwire.schema import deserialize_schema
from shardwire.store import BlockStore
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.transfer.receiver.messages import ShuffleTasks, StripeStatus
from shardwire.transfer.shuffle.messages import BucketSizes, FragmentRequest


class Batch(msgspec.Struct, frozen=True):
    """Slice rows [start, stop). Stored as the metadata of the object that has their fragments."""

    object_id: str
    stripe_start: int
    stripe_stop: int
    start: int
    stop: int
    # Those of the whole stripe, as it was received.
    digest: int
    wire_bytes: int
    # An int64 for each fragment: its bucket index, its row count and its stored bytes.
    fragments: bytes = b""

    def list_fragments(self) -> Words2D:
        return np.frombuffer(self.fragments, np.int64).reshape(3, -1)


class Fragments(NamedTuple):
    # For each extent of `table`: the first rank of its batch, and the object that has it.
    first_ranks: list[int]
    object_ids: list[str]
    table: BlockTable


def group_extents(extents: Sequence[Extent], max_row_count: int) -> list[list[Extent]]:
    groups, row_count = list[list[Extent]](), max_row_count
    for extent in extents:
        if row_count + extent.row_count > max_row_count:
            groups.append([])
            row_count = 0
        groups[-1].append(extent)
        row_count += extent.row_count
    return groups


def _split_batch(
    table: BlockTable, tasks: ShuffleTasks, first_rank: int, allocate: Callable[[Words], BlockTable]
) -> tuple[Words, bytes]:
    """Runs in a bulk process. Returns the blocks' checksums, and Batch.fragments."""
    schema, plan = deserialize_schema(tasks.schema), tasks.plan
    arguments = (schema, plan.order, plan.buckets, first_rank)
    extents = split_rows(table, *arguments, lambda sizes: allocate(sizes.ravel()).memory)
    sizes = extents.table.entries[..., SIZE].sum(axis=1)
    fragments = np.array([extents.buckets, extents.row_counts, sizes], np.int64)
    return extents.table.entries[..., CHECKSUM].ravel(), fragments.tobytes()


def split_extents(
    context: WorkerContext, intent_id: str, tasks: ShuffleTasks, batch: Batch, ids: Sequence[str]
) -> Batch:
    """Store the fragments of the extents `ids`, which are the rows of `batch`."""
    store, [column_count] = context.store, context.store.count_blocks(ids[:1])
    with (
        store.open_table(ids, range(column_count)) as table,
        LazyAllocation(store, intent_id) as target,
    ):
        allocate = Callback(target.allocate_table)
        checksums, fragments = context.bulk.run(_split_batch, table, tasks, batch.start, allocate)
        batch = msgspec.structs.replace(batch, fragments=fragments)
        target.allocation.table.entries[0, :, CHECKSUM] = checksums
        store.seal_extents(target.allocation, {batch.object_id: msgspec.msgpack.encode(batch)})
    return batch


class StagedRows:
    """Changes must be serialized. Readers need no lock, because `stripes` is replaced."""

    def __init__(self, store: BlockStore, intent_id: str) -> None:
        """Keep the stripes that an earlier process has split completely."""
        # By start, the batches of each complete stripe.
        self.stripes: dict[int, list[Batch]] = {}
        self._store, self._intent_id = store, intent_id
        self._partial = defaultdict[int, list[Batch]](list)
        batches = []
        for stored in store.list_objects(intent_id):
            with suppress(msgspec.DecodeError):
                batches.append(msgspec.msgpack.decode(stored.metadata, type=Batch))
        for batch in batches:
            self.add_batch(batch)
        self.discard_stripes(list(self._partial))

    def add_batch(self, batch: Batch) -> bool:
        """Return whether its stripe is now complete."""
        if batch.stripe_start in self.stripes or self.has_batch(
            batch.stripe_start, batch.digest, batch.start
        ):
            self._store.free([batch.object_id], self._intent_id)
            return False
        if any(each.digest != batch.digest for each in self._partial[batch.stripe_start]):
            # The stripe has been received again, and its extents may end at other rows.
            self.discard_stripes([batch.stripe_start])
        (batches := self._partial[batch.stripe_start]).append(batch)
        if sum(b.stop - b.start for b in batches) < batch.stripe_stop - batch.stripe_start:
            return False
        self.stripes = {**self.stripes, batch.stripe_start: self._partial.pop(batch.stripe_start)}
        return True

    def has_batch(self, stripe_start: int, digest: int, start: int) -> bool:
        batches = self._partial.get(stripe_start, ())
        return any((batch.digest, batch.start) == (digest, start) for batch in batches)

    def discard_stripes(self, starts: Iterable[int]) -> None:
        stripes, batches = self.stripes.copy(), list[Batch]()
        for start in starts:
            batches += stripes.pop(start, []) + self._partial.pop(start, [])
        self.stripes = stripes
        if batches:
            self._store.free([batch.object_id for batch in batches], self._intent_id)

    def discard_corrupt_stripes(self) -> None:
        batches = (batch for each in self.stripes.values() for batch in each)
        is_intact = self._store.contains
        self.discard_stripes(
            {each.stripe_start for each in batches if not is_intact(each.object_id)}
        )

    def get_statuses(self) -> dict[int, StripeStatus]:
        """Every holder's fragments have the same rows, so all have the same digest."""
        return {
            start: StripeStatus(
                row_count=batches[0].stripe_stop - start,
                digest=1,
                stored_bytes=sum(int(batch.list_fragments()[2].sum()) for batch in batches),
                wire_bytes=batches[0].wire_bytes,
            )
            for start, batches in self.stripes.items()
        }

    def measure_buckets(self, starts: Iterable[int], bucket_count: int) -> BucketSizes:
        sizes = np.zeros((bucket_count, 2), np.int64)
        for batch in self._list_batches(starts):
            fragments = batch.list_fragments()
            np.add.at(sizes, fragments[0], fragments[1:].T)
        return BucketSizes(*sizes.T.tolist())

    def open_fragments(self, request: FragmentRequest, resources: ExitStack) -> Fragments:
        """Return the bucket's fragments, which are valid until `resources` closes."""
        first_ranks, object_ids, tables = [], [], list[Words3D]()
        for batch in self._list_batches(request.starts):
            buckets = batch.list_fragments()[0]
            first, last = buckets.searchsorted([request.bucket, request.bucket + 1]).tolist()
            if first < last:
                record = resources.enter_context(self._store.open(batch.object_id)).record
                entries = np.frombuffer(record.block_table, np.int64)
                tables.append(entries.reshape(len(buckets), -1, ENTRY_WORDS)[first:last])
                first_ranks += [batch.start] * (last - first)
                object_ids += [batch.object_id] * (last - first)
        entries = np.concatenate(tables or [np.zeros((0, 0, ENTRY_WORDS), np.int64)])
        return Fragments(first_ranks, object_ids, BlockTable(self._store.memory, entries))

    def _list_batches(self, starts: Iterable[int]) -> list[Batch]:
        stripes = self.stripes
        try:
            return [batch for start in starts for batch in stripes[start]]
        except KeyError as error:
            raise DataUnavailableError(f"the stripe at slice row {error} is not staged") from None
