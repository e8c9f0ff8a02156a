"""Accounts for the memory of query states, and holds large results until they are fetched."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import pyarrow as pa

from shardwire.checksum import compute_checksum
from shardwire.config import NodeConfig
from shardwire.errors import (
    DataUnavailableError,
    InsufficientMemoryError,
    OverloadedError,
    PermissionDeniedError,
)
from shardwire.model import generate_id
from shardwire.query.messages import ResultReference
from shardwire.query.plan import QueryPlan
from shardwire.rpc.endpoint import Caller

_MIN_QUERY_BYTES = 16 << 20
_MAX_QUERY_BYTES = 1 << 30
_MAX_INLINE_BYTES = 256 << 10
# A smaller state is not accounted for, so large queries never cause its refusal.
_MIN_MERGE_BYTES = 4 << 20
# What Arrow's objects take for one column of one table, besides its buffers.
_COLUMN_OVERHEAD_BYTES = 1024
_WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)


class QueryMemory:
    """Limits the state of each query, and of all queries together, on one node."""

    def __init__(self, store_budget_bytes: int) -> None:
        self.query_limit = min(max(store_budget_bytes // 4, _MIN_QUERY_BYTES), _MAX_QUERY_BYTES)
        self._node_limit = 2 * self.query_limit
        self._lock = threading.Lock()
        self._usage: dict[object, int] = {}

    def set_usage(self, owner: object, byte_count: int) -> None:
        if byte_count > self.query_limit:
            raise InsufficientMemoryError(
                f"the query's intermediate result takes {byte_count:,} bytes, above the memory "
                f"limit of {self.query_limit:,} per query and node; add a filter or a LIMIT, "
                "or stream the rows with read()"
            )
        with self._lock:
            if (
                sum(self._usage.values()) - self._usage.get(owner, 0) + byte_count
                > self._node_limit
            ):
                raise OverloadedError(f"other queries fill the node's {self._node_limit:,} bytes")
            self._usage[owner] = byte_count

    def release_usage(self, owner: object) -> None:
        with self._lock:
            self._usage.pop(owner, None)


class StateAccumulator:
    """Collects states, and merges them whenever they have doubled in size."""

    def __init__(self, plan: QueryPlan, memory: QueryMemory) -> None:
        self.row_count = 0
        self._lock = threading.Lock()
        self._plan = plan
        self._memory = memory
        self._states: list[pa.Table] = []
        self._byte_count = 0
        self._merge_threshold = _MIN_MERGE_BYTES

    def needs_merge(self, added_bytes: int) -> bool:
        overhead_bytes = len(self._plan.state_schema) * _COLUMN_OVERHEAD_BYTES
        return self._byte_count + added_bytes + overhead_bytes > self._merge_threshold

    def add_state(self, state: pa.Table) -> None:
        """Thread-safe, unlike the other methods."""
        with self._lock:
            self._states.append(state)
            self._byte_count += _measure_table(state)
            self.row_count += state.num_rows
            if self._byte_count > self._merge_threshold:
                self._compact_states()

    def _compact_states(self) -> None:
        merged = self.merge_states()
        self._states, self._byte_count = [merged], _measure_table(merged)
        self.row_count = merged.num_rows
        growth = min(self._byte_count, self._memory.query_limit // 4)
        self._merge_threshold = max(self._byte_count + growth, _MIN_MERGE_BYTES)
        self._memory.set_usage(self, self._byte_count)

    def merge_states(self) -> pa.Table:
        if len(self._states) == 1:
            return self._states[0]
        return self._plan.merge_states(self.concatenate_states())

    def concatenate_states(self) -> pa.Table:
        return pa.concat_tables(self._states or [self._plan.state_schema.empty_table()])


@contextmanager
def open_accumulator(plan: QueryPlan, memory: QueryMemory) -> Iterator[StateAccumulator]:
    accumulator = StateAccumulator(plan, memory)
    try:
        yield accumulator
    finally:
        memory.release_usage(accumulator)


@dataclass(frozen=True)
class _HeldResult:
    data: pa.Buffer
    scan_id: str | None
    reader: Caller
    expiry: threading.Timer


class ResultStore:
    """The reader fetches large results one at a time, which bounds its memory."""

    def __init__(self, config: NodeConfig, memory: QueryMemory) -> None:
        self._address = config.address
        self._memory = memory
        self._results: dict[str, _HeldResult] = {}

    def publish_table(
        self, table: pa.Table, reader: Caller, ttl: float, scan_id: str | None = None
    ) -> ResultReference:
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema, options=_WRITE_OPTIONS) as writer:
            writer.write_table(table)
        data = sink.getvalue()
        if data.size <= _MAX_INLINE_BYTES:
            return ResultReference(data.to_pybytes())
        result_id = generate_id()
        self._memory.set_usage(result_id, data.size)
        expiry = threading.Timer(ttl, self.discard_result, [result_id])
        self._results[result_id] = _HeldResult(data, scan_id, reader, expiry)
        expiry.daemon = True
        expiry.start()
        checksum = compute_checksum(memoryview(data))
        return ResultReference(holder=self._address, result_id=result_id, checksum=checksum)

    def get_result(self, result_id: str, caller: Caller) -> memoryview:
        result = self._results.get(result_id)
        if result is None:
            raise DataUnavailableError(f"query result {result_id} was already fetched or expired")
        if caller != result.reader:
            raise PermissionDeniedError(f"query result {result_id} belongs to another caller")
        return memoryview(result.data)

    def discard_result(self, result_id: str) -> None:
        if result := self._results.pop(result_id, None):
            result.expiry.cancel()
            self._memory.release_usage(result_id)

    def discard_scan(self, scan_id: str) -> None:
        for result_id, result in self._results.copy().items():
            if result.scan_id == scan_id:
                self.discard_result(result_id)


def _measure_table(table: pa.Table) -> int:
    return int(table.get_total_buffer_size() + table.num_columns * _COLUMN_OVERHEAD_BYTES)
