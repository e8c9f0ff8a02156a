"""Checks a partitioned result against DuckDB, whichever hash function has partitioned it."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pyarrow as pa
from msgspec import Struct

from benchmarks.dataset import map_shard
from benchmarks.digest import compute_digest
from benchmarks.oracle import WrongResultError
from benchmarks.slices import Predicate, format_where

TIME_COLUMN, RANK_COLUMN = "event_time", "event_id"


class Receipt(Struct):
    """What one partition holds."""

    node: int
    keys: list[int | str]
    row_count: int
    byte_count: int
    digest: str


def build_receipt(node: int, table: pa.Table, key: str) -> Receipt:
    keys = sorted(table[key].unique().to_pylist())
    return Receipt(node, keys, len(table), table.nbytes, compute_digest(table.to_batches()))


def build_peer_receipt(node: int, table: pa.Table, schema: pa.Schema, key: str) -> Receipt:
    """Peers use their faster unstable sorts, so only their ties are put in source order here."""
    table = table.cast(schema)
    stable = table.sort_by([(name, "ascending") for name in (key, TIME_COLUMN, RANK_COLUMN)])
    if not table.select([key, TIME_COLUMN]).equals(stable.select([key, TIME_COLUMN])):
        raise WrongResultError(f"a partition of node {node} is not sorted")
    return build_receipt(node, stable, key)


class PartitionOracle:
    def __init__(self, directory: Path, shard_count: int, predicate: Predicate):
        source = pa.concat_tables(map_shard(directory, index) for index in range(shard_count))
        self._schema, self._database = source.schema, duckdb.connect()
        self._database.from_arrow(source).filter(format_where(predicate) or "true").create("slice")
        [(self.row_count,)] = self._database.sql("SELECT count(*) FROM slice").fetchall()
        self._digests: dict[tuple, str] = {}

    def check_receipts(self, receipts: Sequence[Receipt], key: str, is_sorted: bool) -> None:
        """Require that each partition has all rows of its keys, in order, and that none is lost."""
        keys = [value for receipt in receipts for value in receipt.keys]
        if len(set(keys)) < len(keys):
            raise WrongResultError(f"{len(keys) - len(set(keys))} keys are in several partitions")
        if (row_count := sum(receipt.row_count for receipt in receipts)) != self.row_count:
            raise WrongResultError(f"expected {self.row_count} rows, got {row_count}")
        order = f"{key}, {TIME_COLUMN}, {RANK_COLUMN}" if is_sorted else RANK_COLUMN

        def check_receipt(receipt: Receipt) -> None:
            if (identity := (order, *receipt.keys)) not in self._digests:
                cursor = self._database.cursor()
                values = pa.array(receipt.keys, self._schema.field(key).type)
                cursor.register("keys", pa.table({key: values}))
                query = f"SELECT * FROM slice SEMI JOIN keys USING ({key}) ORDER BY {order}"
                expected = cursor.sql(query).to_arrow_table().cast(self._schema)
                self._digests[identity] = compute_digest(expected.to_batches())
            if receipt.digest != self._digests[identity]:
                raise WrongResultError(f"a partition of node {receipt.node} differs from DuckDB's")

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check_receipt, receipts))


def sum_node_bytes(receipts: Sequence[Receipt], node_count: int) -> list[int]:
    return [sum(r.byte_count for r in receipts if r.node == node) for node in range(node_count)]
