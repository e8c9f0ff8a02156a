"""Scans the local extents of one task: at once while it is small, then at bulk priority."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, MutableMapping
from concurrent.futures import wait
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
from cachetools import LRUCache

from shardwire.context import WorkerContext
from shardwire.encoding import Block, Indices, Statistics, get_statistics
from shardwire.errors import DataUnavailableError, InvalidRequestError, ShardwireError
from shardwire.expressions import Filter
from shardwire.expressions.rows import GetBlock
from shardwire.manifest.storage import load_manifest
from shardwire.model import Extent
from shardwire.query.messages import RowSpan, Task, TaskReport
from shardwire.query.statistics import merge_statistics
from shardwire.threads import create_bulk_pool

# CPU time that a task may use on its connection's thread, and then per turn in the bulk pool.
_TIME_SLICE_SECONDS = 0.03
# A short row range matches up to two extents, which predict nothing about the remaining ones.
_MIN_PROJECTED_MATCH_COUNT = 3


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
        # Separate from the transfers' pool, whose threads must not wait for an update's replicas.
        self._pool = create_bulk_pool(context.config.core_count)
        self._lock = threading.Lock()
        self._cancelled_scans: MutableMapping[str, bool] = LRUCache(1024)

    def cancel_scan(self, scan_id: str) -> None:
        with self._lock:
            self._cancelled_scans[scan_id] = True

    def run_task(
        self, task: Task, row_filter: Filter | None, consume_match: Callable[[Match], bool]
    ) -> TaskReport:
        """Pass the matches to `consume_match`, possibly from several threads.

        Extents are started in row order, and none is started after `consume_match` returns False.
        It must read all its blocks before it has an effect, because an extent with a corrupt block
        is reported as missing.
        """
        deadline = time.monotonic() + task.timeout
        scan = _LocalScan(self._context, task, row_filter, consume_match)
        scan.run_time_slice(is_interactive=True)
        self._run_bulk_slices(scan, task, deadline)
        return scan.build_report()

    def _run_bulk_slices(self, scan: "_LocalScan", task: Task, deadline: float) -> None:
        while scan.pending:
            if task.scan_id in self._cancelled_scans:
                raise ShardwireError(f"the coordinator cancelled scan {task.scan_id}")
            if time.monotonic() > deadline:
                raise build_timeout_error(task.timeout)
            thread_count = min(self._context.config.core_count, len(scan.pending))
            slices = [self._pool.submit(scan.run_time_slice) for _ in range(thread_count)]
            for finished in wait(slices).done:
                finished.result()


class _LocalScan:
    def __init__(
        self,
        context: WorkerContext,
        task: Task,
        row_filter: Filter | None,
        consume_match: Callable[[Match], bool],
    ) -> None:
        self._context = context
        self._filter = row_filter
        self._consume_match = consume_match
        self._extents = load_manifest(context, task.shard)
        row_counts = [extent.row_count for extent in self._extents]
        self._start_rows = list(accumulate(row_counts, initial=task.start_row))
        self._missing: list[RowSpan] = []
        self._statistics: dict[int, list[Statistics]] = {
            index: [] for index in task.statistics_columns
        }
        self.pending = deque(task.extent_indices or range(len(self._extents)))

    def run_time_slice(self, is_interactive: bool = False) -> None:
        """Scan pending extents. An interactive slice ends once it is unlikely to finish them."""
        start_time, scanned_count, match_count = time.thread_time(), 0, 0
        while True:
            try:
                index = self.pending.popleft()
            except IndexError:
                return
            extent_start_time = time.thread_time()
            try:
                if self._scan_extent(index):
                    match_count += 1
                    if is_interactive and match_count < _MIN_PROJECTED_MATCH_COUNT:
                        # Else a small task would wait in the bulk pool only to skip extents.
                        start_time += time.thread_time() - extent_start_time
            except _MissingCopyError:
                extent = self._extents[index]
                self._missing.append(
                    RowSpan(index, self._start_rows[index], extent.row_count, extent.holders)
                )
            scanned_count += 1
            seconds = time.thread_time() - start_time
            if is_interactive and match_count >= _MIN_PROJECTED_MATCH_COUNT:
                seconds *= 1 + len(self.pending) / scanned_count
            if seconds > _TIME_SLICE_SECONDS:
                return

    def build_report(self) -> TaskReport:
        statistics = {index: merge_statistics(parts) for index, parts in self._statistics.items()}
        return TaskReport(self._missing, dict(statistics))

    def _scan_extent(self, index: int) -> bool:
        """Return whether the extent has a matching row."""
        extent, row_filter = self._extents[index], self._filter
        with self._open_extent(extent) as get_block:
            statistics = [get_statistics(get_block(column)) for column in self._statistics]
            indices = row_filter.select_rows(get_block, extent.row_count) if row_filter else None
            match = Match(index, extent, self._start_rows[index], get_block, indices)
            if match.row_count and not self._consume_match(match):
                self.pending.clear()
        for parts, part in zip(self._statistics.values(), statistics, strict=True):
            parts.append(part)
        return match.row_count > 0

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
