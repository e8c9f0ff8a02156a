"""Scans the local extents of one task: at once while it is small, then at bulk priority."""

import threading
import time
from collections.abc import Callable, Iterator, MutableMapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import accumulate
from operator import length_hint

import numpy as np
from cachetools import LRUCache

from shardwire.arrays.manifests import load_manifest
from shardwire.context import WorkerContext
from shardwire.encoding import Block, Indices, Statistics, get_statistics
from shardwire.errors import DataUnavailableError, InvalidRequestError, ShardwireError
from shardwire.expressions import Filter
from shardwire.expressions.rows import GetBlock
from shardwire.model import Extent
from shardwire.query.messages import RowSpan, Task, TaskReport
from shardwire.query.statistics import merge_statistics

# CPU time that a task may use on its connection's thread, and then per turn in the bulk pool.
_TIME_SLICE_SECONDS = 0.03


@dataclass(frozen=True, slots=True)
class Match:
    """An open local extent in which at least one row matches the filter."""

    extent_index: int
    extent: Extent
    start_row: int
    get_block: GetBlock
    indices: Indices | None

    @property
    def row_count(self) -> int:
        return self.extent.row_count if self.indices is None else len(self.indices)

    def split_indices(self, max_row_count: int) -> list[Indices | None]:
        if self.row_count <= max_row_count:
            return [self.indices]
        indices = (
            np.arange(self.row_count, dtype=np.int32) if self.indices is None else self.indices
        )
        return list(np.split(indices, range(max_row_count, len(indices), max_row_count)))


class _MissingCopyError(Exception):
    """The local copy of an extent is absent or corrupt."""


def build_timeout_error(timeout: float) -> InvalidRequestError:
    return InvalidRequestError(f"the statement exceeded its time limit, timeout={timeout:.3g} s")


class TaskRunner:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._lock = threading.Lock()
        self._cancelled_scans: MutableMapping[str, bool] = LRUCache(1024)

    def cancel_scan(self, scan_id: str) -> None:
        with self._lock:
            self._cancelled_scans[scan_id] = True

    def run_task(
        self, task: Task, row_filter: Filter | None, consume_match: Callable[[Match], bool]
    ) -> TaskReport:
        """Pass the matches to `consume_match` in row order, until it returns False.

        `consume_match` must read all its blocks before it has an effect, because an extent with
        a corrupt block is reported as missing.
        """
        missing: list[RowSpan] = []
        statistics: dict[int, list[Statistics]] = {index: [] for index in task.statistics_columns}
        extents = load_manifest(self._context, task.shard)
        start_rows = list(accumulate([each.row_count for each in extents], initial=task.start_row))
        pending = iter(task.extent_indices or range(len(extents)))

        def scan_extent(index: int) -> bool:
            extent = extents[index]
            with self._open_extent(extent) as get_block:
                found = [get_statistics(get_block(column)) for column in statistics]
                indices = (
                    row_filter.select_rows(get_block, extent.row_count) if row_filter else None
                )
                match = Match(index, extent, start_rows[index], get_block, indices)
                needs_more = consume_match(match) if match.row_count else True
            for parts, part in zip(statistics.values(), found, strict=True):
                parts.append(part)
            return needs_more

        def run_time_slice() -> bool:
            stop_time = time.thread_time() + _TIME_SLICE_SECONDS
            for index in pending:
                try:
                    if not scan_extent(index):
                        break
                except _MissingCopyError:
                    extent = extents[index]
                    missing.append(
                        RowSpan(index, start_rows[index], extent.row_count, extent.holders)
                    )
                if length_hint(pending) and time.thread_time() > stop_time:
                    return False
            return True

        deadline = time.monotonic() + task.timeout
        is_complete = task.scan_id not in self._cancelled_scans and run_time_slice()
        while not is_complete:
            if task.scan_id in self._cancelled_scans:
                raise ShardwireError(f"the coordinator cancelled scan {task.scan_id}")
            if time.monotonic() > deadline:
                raise build_timeout_error(task.timeout)
            is_complete = self._context.bulk_pool.submit(run_time_slice).result()
        return TaskReport(
            missing, {index: merge_statistics(parts) for index, parts in statistics.items()}
        )

    @contextmanager
    def _open_extent(self, extent: Extent) -> Iterator[GetBlock]:
        """Separate the store's errors from those of the code that consumes the blocks."""

        def get_block(index: int) -> Block:
            try:
                return stored.get_block(index)
            except DataUnavailableError as error:
                raise _MissingCopyError from error

        with ExitStack() as resources:
            try:
                stored = resources.enter_context(self._context.store.open(extent.id))
            except DataUnavailableError as error:
                raise _MissingCopyError from error
            yield get_block
