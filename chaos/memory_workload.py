"""Requests that touch far more bytes than they select or store, and queries that are refused."""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import shardwire

_RETRY_TIMEOUT_SECONDS, _RETRY_DELAY_SECONDS = 180.0, 0.2
_BATCH_ROW_COUNT = 100_000
# Every hundredth row of the sparse table has a value of this size.
_LARGE_ROW_STRIDE, _LARGE_VALUE_BYTES = 100, 20_000
_VECTOR_TYPE = pa.list_(pa.float32(), 4096)
_STORED_COLUMN_COUNT, _ADDED_COLUMN_COUNT = 200, 800


def _generate_sparse_batches(row_count: int) -> Iterator[pa.Table]:
    generator = np.random.default_rng(0)
    for start in range(0, row_count, _BATCH_ROW_COUNT):
        ids = np.arange(start, min(start + _BATCH_ROW_COUNT, row_count))
        sizes = np.where(ids % _LARGE_ROW_STRIDE, 0, _LARGE_VALUE_BYTES)
        offsets = np.append(0, sizes.cumsum()).astype(np.int32)
        buffers = [None, pa.py_buffer(offsets), pa.py_buffer(generator.bytes(offsets[-1]))]
        yield pa.table({"id": ids, "text": pa.Array.from_buffers(pa.binary(), len(ids), buffers)})


def _require_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{actual=}, but {expected=}")


class MemoryWorkload:
    """Each step is idempotent, and raises AssertionError for a wrong answer."""

    def __init__(self, platform: shardwire.LocalPlatform, row_count: int) -> None:
        """`row_count` is that of the sparse table, and a multiple of 100,000."""
        self._source = platform.connect("source", timeout=120)
        self._destination = platform.connect("destination", timeout=120)
        self._sparse_count = row_count
        self._null_count, self._wide_count = row_count // 20, row_count // 50
        self._steps: list[Callable[[str], None]] = [
            *(self._pull_sparse_slice, self._read_sparse_slice, self._count_distinct_values),
            *(self._filter_null_vectors, self._pull_null_vectors, self._update_null_vectors),
            *(self._read_wide_table, self._partition_wide_table),
            *(self._refuse_rows, self._refuse_groups, self._refuse_null_vectors),
        ]

    def write_arrays(self) -> None:
        source, ids = self._source, np.arange(self._wide_count)
        source.write("sparse", _generate_sparse_batches(self._sparse_count))
        source.write("nulls", {"id": np.arange(self._null_count)})
        source.add_columns("nulls", pa.schema({"v": _VECTOR_TYPE, "l": pa.list_(_VECTOR_TYPE)}))
        columns = {f"c{i}": (ids * (i + 1) % 1000) for i in range(_STORED_COLUMN_COUNT)}
        source.write("wide", {"id": ids, **columns})
        source.add_columns("wide", [pa.field(f"n{i}", "int64") for i in range(_ADDED_COLUMN_COUNT)])

    def run_rounds(self, name: str, seed: int, is_stopped: Callable[[], bool]) -> int:
        """Return the number of rounds, at least one. `name` is that of this thread's pulls."""
        generator, round_count = random.Random(f"{seed}/{name}"), 0
        while not (round_count and is_stopped()):
            for step in generator.sample(self._steps, len(self._steps)):
                self._run_step(step, name)
            round_count += 1
        return round_count

    def _run_step(self, step: Callable[[str], None], name: str) -> None:
        deadline = time.monotonic() + _RETRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(shardwire.DataUnavailableError, shardwire.OutcomeUnknownError):
                return step(name)
            time.sleep(_RETRY_DELAY_SECONDS)
        step(name)

    def _pull_slice(self, array: str, name: str, totals: str, **options) -> list:
        """Return the values of the SQL aggregates `totals` on the result."""
        transfer = self._destination.pull("source", array, name=name, replace=True, **options)
        transfer.wait(_RETRY_TIMEOUT_SECONDS, replicated=True)
        return _query_row(self._destination, f"SELECT {totals} FROM {name}")

    def _require_refusal(self, sql: str) -> None:
        with suppress(shardwire.InsufficientMemoryError):
            raise AssertionError(f"{sql!r} returned {len(self._source.query(sql))} rows")

    def _pull_sparse_slice(self, name: str) -> None:
        options = {"where": "id % 1000 = 1 OR id % 50000 = 0", "sort_by": [("id", "descending")]}
        large_count = self._sparse_count // 50_000
        expected = [self._sparse_count // 1000 + large_count, large_count * _LARGE_VALUE_BYTES]
        totals = "count(*), sum(length(text))"
        _require_equal(self._pull_slice("sparse", name, totals, **options), expected)

    def _read_sparse_slice(self, name: str) -> None:
        table = self._source.read("sparse", where="id % 1000 = 1").read_all()
        _require_equal(table["id"].to_pylist(), list(range(1, self._sparse_count, 1000)))
        _require_equal(pc.sum(pc.binary_length(table["text"])).as_py(), 0)

    def _count_distinct_values(self, name: str) -> None:
        row = _query_row(self._source, "SELECT count(DISTINCT id) FROM sparse")
        _require_equal(row, [self._sparse_count])

    def _filter_null_vectors(self, name: str) -> None:
        row = _query_row(self._source, "SELECT count(*) FROM nulls WHERE coalesce(l[1], v) IS NULL")
        _require_equal(row, [self._null_count])

    def _pull_null_vectors(self, name: str) -> None:
        row = self._pull_slice("nulls", name, "count(*), count(e)", columns={"e": "l[1]"})
        _require_equal(row, [self._null_count, 0])

    def _update_null_vectors(self, name: str) -> None:
        row_count = self._source.update("nulls", {"v": "l[2]"}, where="id % 2 = 0")
        _require_equal(row_count, self._null_count // 2)

    def _read_wide_table(self, name: str) -> None:
        total = sum(pc.sum(batch["id"]).as_py() for batch in self._source.read("wide"))
        _require_equal(total, sum(range(self._wide_count)))

    def _partition_wide_table(self, name: str) -> None:
        options = {"partition_by": ["id"], "partition_count": self._wide_count // 1400 + 1}
        row = self._pull_slice("wide", name, "count(*), sum(id), count(n0)", **options)
        _require_equal(row, [self._wide_count, sum(range(self._wide_count)), 0])

    def _refuse_rows(self, name: str) -> None:
        self._require_refusal("SELECT * FROM sparse")

    def _refuse_groups(self, name: str) -> None:
        self._require_refusal("SELECT id, max(text) FROM sparse GROUP BY id")

    def _refuse_null_vectors(self, name: str) -> None:
        self._require_refusal("SELECT v, l[1] FROM nulls")


def _query_row(client: shardwire.Client, sql: str) -> list:
    return [column[0].as_py() for column in client.query(sql).columns]
