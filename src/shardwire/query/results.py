"""Accounts for the memory of query states, and holds large results until they are fetched."""

import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

import pyarrow as pa

from shardwire.concurrency.cancellation import JobCancelledError
from shardwire.config import NodeConfig
from shardwire.errors import (
    DataUnavailableError,
    InsufficientMemoryError,
    OverloadedError,
    PermissionDeniedError,
)
from shardwire.expressions.expression import limit_value_bytes
from shardwire.model.metadata import generate_id
from shardwire.model.schema import serialize_schema
from shardwire.query.messages import ResultReference
from shardwire.query.partitions import SAMPLE_STRIDE, sample_keys
from shardwire.query.plan import QueryPlan
from shardwire.rpc.endpoint import Caller
from shardwire.system.checksum import compute_checksum

_MIN_QUERY_BYTES = 16 << 20
_MAX_QUERY_BYTES = 1 << 30
_MAX_INLINE_BYTES = 256 << 10
# A smaller state is not accounted for, so large queries never cause its refusal.
_MIN_MERGE_BYTES = 4 << 20
# With fewer rows, the sample of a state says little and its merge costs little.
_MIN_SAMPLED_ROW_COUNT = 256 * SAMPLE_STRIDE
# A merge must keep less than the first share of the bytes, or near the limit the second.
_MAX_KEPT_SHARES = (0.75, 0.97)
# What Arrow's objects take for one column of one table, besides its buffers.
_COLUMN_OVERHEAD_BYTES = 1024
_WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)


class QueryMemory:
    """Limits the state of each query, and of all queries together, on one node."""

    def __init__(self, store_budget_bytes: int) -> None:
        max_bytes = max(_MAX_QUERY_BYTES, store_budget_bytes // 64)
        self.query_limit = min(max(store_budget_bytes // 4, _MIN_QUERY_BYTES), max_bytes)
        self._node_limit = 2 * self.query_limit
        # The rest of _node_limit is for results, and for the largest query and the small ones.
        self._shared_limit = _MAX_QUERY_BYTES + store_budget_bytes // 64
        self._lock = threading.Lock()
        # The query and the size of each accumulator and held result. A result is its own query.
        self._usage: dict[object, tuple[str, int]] = {}

    def set_usage(self, owner: object, query_id: str, byte_count: int) -> None:
        with self._lock:
            sizes, state_sizes = Counter[str](), Counter[str]()
            for each, (query, size) in (self._usage | {owner: (query_id, byte_count)}).items():
                sizes[query] += size
                state_sizes[query] += size * (each != query)
            if (query_bytes := sizes[query_id]) > self.query_limit:
                raise InsufficientMemoryError(
                    f"the query's intermediate result takes {query_bytes:,} bytes, above the "
                    f"memory limit of {self.query_limit:,} per query and node; add a filter or a "
                    "LIMIT, or stream the rows with read()"
                )
            if sizes.total() > self._node_limit:
                raise OverloadedError(f"other queries fill the node's {self._node_limit:,} bytes")
            must_yield = self.query_limit // 16 < state_sizes[query_id] < max(state_sizes.values())
            if must_yield and state_sizes.total() > self._shared_limit:
                raise OverloadedError(f"other queries fill the node's {self._shared_limit:,} bytes")
            self._usage[owner] = query_id, byte_count

    def release_usage(self, owner: object) -> None:
        with self._lock:
            self._usage.pop(owner, None)


class StateAccumulator:
    """Collects states. Whenever they have doubled in size, it merges them if that shrinks them."""

    def __init__(self, plan: QueryPlan, memory: QueryMemory, query_id: str) -> None:
        self.states: list[pa.Table] = []
        self.row_count = self.byte_count = 0
        self._lock = threading.RLock()
        self._plan = plan
        self._memory = memory
        # With the accumulator itself as the key, a reference cycle would keep its states.
        self._usage_key = object()
        self._query_id = query_id
        self._merge_threshold = _MIN_MERGE_BYTES
        # The merged samples of the first `_sampled_count` states.
        self._sample: list[pa.Table] = []
        self._sampled_count = self._sampled_row_count = 0
        self._is_closed = False

    def close(self) -> None:
        """Free the states, although tasks of a failed query may still refer to the accumulator."""
        self._is_closed = True
        self._memory.release_usage(self._usage_key)
        # An event loop must not wait for a merge, whose task then has the last reference.
        if self._lock.acquire(blocking=False):
            self.states, self._sample = [], []
            self._lock.release()

    def needs_merge(self, added_states: Sequence[pa.Table]) -> bool:
        return self.byte_count + sum(map(_measure_table, added_states)) > self._merge_threshold

    def add_states(self, states: Sequence[pa.Table]) -> None:
        with self._lock:
            self._require_open()
            self.states += states
            self.byte_count += sum(map(_measure_table, states))
            self.row_count += sum(state.num_rows for state in states)
            if self.byte_count > self._merge_threshold:
                self.merge_states()
            self._reserve_bytes(self.byte_count)

    def merge_states(self) -> pa.Table:
        """Return the states, of which there must be at least one, as one table."""
        with self._lock:
            self._require_open()
            table = self._prepare_merge() if len(self.states) > 1 else self.states[0]
            if len(self.states) > 1 and self._is_merge_useful():
                table = self._plan.merge_states(table)
                self.states, self.byte_count = [table], _measure_table(table)
                self.row_count, self._sample, self._sampled_count = table.num_rows, [], 0
                self._sampled_row_count = 0
            growth = min(self.byte_count, self._memory.query_limit // 8)
            self._merge_threshold = max(self.byte_count + growth, _MIN_MERGE_BYTES)
            return table

    def _is_merge_useful(self) -> bool:
        """Then all merges together take linear time, and keys that never repeat need none."""
        if not (names := self._plan.merge_key_names) or self.row_count < _MIN_SAMPLED_ROW_COUNT:
            return True
        if added := self.states[self._sampled_count :]:
            tables = [*self._sample, sample_keys(pa.concat_tables(added), names)]
            self._sample = [self._plan.merge_states(pa.concat_tables(tables))]
            self._sampled_count = len(self.states)
            self._sampled_row_count += tables[-1].num_rows
        # One large value in the sample inflates the first estimate, but not the second.
        kept_share = min(
            SAMPLE_STRIDE * self._sample[0].nbytes / self.byte_count,
            self._sample[0].num_rows / max(1, self._sampled_row_count),
        )
        is_near_limit = self.byte_count > self._memory.query_limit // 4
        return bool(kept_share < _MAX_KEPT_SHARES[is_near_limit])

    def compute_result(self) -> pa.Table:
        """Free the states, because the caller makes a further copy."""
        with self._lock, limit_value_bytes(self._memory.query_limit):
            self._require_open()
            result = self._plan.compute_result(self._prepare_merge())
            self.states, self._sample, self._is_closed = [], [], True
            return result

    def _require_open(self) -> None:
        if self._is_closed:
            raise JobCancelledError(f"query {self._query_id} has ended")

    def _prepare_merge(self) -> pa.Table:
        self._reserve_bytes(self._plan.merge_memory_factor * self.byte_count)
        if self.states:
            return pa.concat_tables(self.states)
        # Schema.empty_table fails on nested UUIDs.
        schema = self._plan.state_schema
        return pa.table([pa.nulls(0, data_type) for data_type in schema.types], schema)

    def _reserve_bytes(self, byte_count: int) -> None:
        if is_large := self.byte_count > _MIN_MERGE_BYTES:
            # Arrow's allocator would keep the freed hash tables of each thread.
            pa.default_memory_pool().release_unused()
            self._memory.set_usage(self._usage_key, self._query_id, byte_count)
        # A task of a cancelled query can outlive the accumulator.
        if self._is_closed or not is_large:
            self._memory.release_usage(self._usage_key)


@dataclass(frozen=True)
class _HeldResult:
    data: pa.Buffer
    scan_id: str | None
    reader: Caller
    array: str


class ResultStore:
    """The reader fetches large results one at a time, which bounds its memory."""

    def __init__(self, config: NodeConfig, memory: QueryMemory) -> None:
        self._address = config.address
        self._memory = memory
        self._results: dict[str, _HeldResult] = {}

    def publish_table(
        self, table: pa.Table, array: str, reader: Caller, scan_id: str | None, is_held: bool
    ) -> ResultReference:
        # A growing stream would take up to three times the result's size.
        _write_table(table, counter := pa.MockOutputStream())
        result_id = generate_id()
        if counter.size() > _MAX_INLINE_BYTES or is_held:
            self._memory.set_usage(result_id, result_id, counter.size())
        try:
            # Arrow's default allocator would keep the buffer after its fetch.
            data = pa.allocate_buffer(counter.size(), pa.system_memory_pool())
            _write_table(table, pa.FixedSizeBufferWriter(data))
        except Exception:
            self._memory.release_usage(result_id)
            raise
        if data.size <= _MAX_INLINE_BYTES and not is_held:
            return ResultReference(data.to_pybytes())
        self._results[result_id] = _HeldResult(data, scan_id, reader, array)
        checksum = compute_checksum(memoryview(data))
        schema = serialize_schema(table.schema) if is_held else b""
        return ResultReference(schema, self._address, result_id, checksum)

    def get_result(self, result_id: str, caller: Caller) -> tuple[str, memoryview]:
        """Return the name of the queried array, and the result."""
        result = self._results.get(result_id)
        if result is None:
            raise DataUnavailableError(f"query result {result_id} was already fetched or expired")
        if caller != result.reader or caller.user_id != result.reader.user_id:
            raise PermissionDeniedError(f"query result {result_id} belongs to another caller")
        return result.array, memoryview(result.data)

    @contextmanager
    def reserve_bytes(self, byte_count: int) -> Iterator[None]:
        """Account for values that are derived from a result, with the limits of a result."""
        usage_id = generate_id()
        self._memory.set_usage(usage_id, usage_id, byte_count)
        try:
            yield
        finally:
            self._memory.release_usage(usage_id)

    def discard_result(self, result_id: str) -> None:
        if self._results.pop(result_id, None):
            self._memory.release_usage(result_id)

    def discard_scan(self, scan_id: str) -> None:
        for result_id, result in self._results.copy().items():
            if result.scan_id == scan_id:
                self.discard_result(result_id)


def _write_table(table: pa.Table, sink: pa.NativeFile) -> None:
    with pa.ipc.new_stream(sink, table.schema, options=_WRITE_OPTIONS) as writer:
        writer.write_table(table)


def _measure_table(table: pa.Table) -> int:
    return int(table.get_total_buffer_size() + table.num_columns * _COLUMN_OVERHEAD_BYTES)
