"""The expected rows of an array with nested columns, and of its slices, computed with pyarrow."""

from dataclasses import dataclass
from decimal import Decimal
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

KEY = "id"
PARTITION_COLUMNS = ("site", "level", KEY)
SORT_COLUMNS = ("site", "level", "value", "time")
# Each filter in SQL and in Arrow. The last one selects scattered rows.
FILTERS = {
    "TRUE": pc.scalar(True),
    "level >= 20": pc.field("level") >= 20,
    "site <> 'site-3' AND value > 0": (pc.field("site") != "site-3") & (pc.field("value") > 0),
    "level < 25 OR is_alarm": (pc.field("level") < 25) | pc.field("is_alarm"),
}
_NULL_WORD = 0x243F6A8885A308D3
_POOL_SIZE = 257


def generate_rows(generator: np.random.Generator, keys: np.ndarray) -> pa.Table:
    def choose_values(values: list, data_type: pa.DataType) -> pa.Array:
        pool = pa.array([*values, *[None] * (len(values) // 20 + 1)], data_type)
        return pool.take(generator.integers(len(pool), size=len(keys)))

    numbers = generator.integers(-(10**6), 10**6, _POOL_SIZE).tolist()
    floats = [*generator.normal(size=_POOL_SIZE), np.nan, np.inf, -0.0, 0.0]
    point_type = pa.struct([("x", pa.int32()), ("label", pa.string())])
    columns = {
        "site": ([f"site-{index}" for index in range(40)], pa.string()),
        "level": (list(range(100)), pa.int16()),
        "value": (floats, pa.float64()),
        "time": (numbers, pa.timestamp("ms", "UTC")),
        "is_alarm": ([False, False, False, True], pa.bool_()),
        "price": ([Decimal(n).scaleb(-2) for n in numbers], pa.decimal128(12, 2)),
        "payload": ([generator.bytes(n % 40) for n in numbers], pa.binary()),
        "vector": ([[n, 0.5, -n] for n in numbers], pa.list_(pa.float32(), 3)),
        "samples": ([[n, None, 1][: n % 4] for n in numbers], pa.list_(pa.int32())),
        "point": ([{"x": n, "label": str(n) if n % 5 else None} for n in numbers], point_type),
        "labels": ([[(str(n), n)] * (n % 2) for n in numbers], pa.map_(pa.string(), pa.int64())),
    }
    return pa.table({KEY: keys} | {name: choose_values(*each) for name, each in columns.items()})


def append_rows(table: pa.Table, rows: pa.Table) -> pa.Table:
    return pa.concat_tables([table, rows], promote_options="default").combine_chunks()


def upsert_rows(table: pa.Table, rows: pa.Table) -> pa.Table:
    matches = pc.index_in(table[KEY], rows[KEY])
    indices = pc.coalesce(pc.add(matches, len(table)), pa.array(np.arange(len(table))))
    new_rows = rows.filter(pc.invert(pc.is_in(rows[KEY], table[KEY])))
    for name in rows.column_names:
        column = pa.chunked_array([*table[name].chunks, *rows[name].chunks]).take(indices)
        table = table.set_column(table.column_names.index(name), name, column)
    return append_rows(table, new_rows)


def find_difference(actual: pa.Table, expected: pa.Table) -> str | None:
    """Compare names, types, order, nulls and float bits."""
    if not actual.schema.equals(expected.schema):
        return f"the schema is {list(actual.schema)}, expected {list(expected.schema)}"
    if len(actual) != len(expected):
        return f"the row count is {len(actual)}, expected {len(expected)}"
    for name in expected.column_names:
        columns = [table[name].combine_chunks() for table in (actual, expected)]
        if columns[0].type == pa.float64():
            columns = [column.view(pa.uint64()) for column in columns]
        if not columns[0].equals(columns[1]):
            return f"the column {name!r} differs"
    return None


@dataclass(frozen=True)
class Slice:
    where: str = "TRUE"
    columns: tuple[str, ...] | None = None
    keys: range | None = None
    partition_by: tuple[str, ...] = ()
    partition_count: int = 1
    colocate_with: str | None = None
    sort_by: tuple[tuple[str, str], ...] = ()

    def build_arguments(self) -> dict:
        return {
            "where": None if self.where == "TRUE" else self.where,
            "columns": self.columns and list(self.columns),
            "keys": self.keys and {KEY: np.array(self.keys)},
            "partition_by": list(self.partition_by) or None,
            "partition_count": self.partition_count if self.partition_by else None,
            "colocate_with": self.colocate_with,
            "sort_by": list(self.sort_by) or None,
        }

    def select_rows(self, table: pa.Table) -> pa.Table:
        table = table.filter(FILTERS[self.where])
        if self.keys:
            table = table.filter(pc.is_in(table[KEY], pa.array(self.keys)))
        if self.sort_by:
            table = table.sort_by(list(self.sort_by))
        table = table.take(np.argsort(self.compute_partitions(table), kind="stable"))
        return table.select(self.columns or table.column_names)

    def compute_partitions(self, table: pa.Table) -> np.ndarray:
        """The hash is the one that docs/sql.md defines."""
        words = (_compute_words(table[name]) for name in self.partition_by)
        hashes = reduce(_mix_word, words, np.zeros(len(table), np.uint64))
        return (hashes % np.uint64(self.partition_count)).astype(np.int64)


def _compute_words(column: pa.ChunkedArray) -> np.ndarray:
    if column.type == pa.string():
        encoded = column.combine_chunks().dictionary_encode()
        texts = encoded.dictionary.to_pylist()
        hashes = [xxhash.xxh3_64_intdigest(text.encode()) for text in texts]
        column = pa.array(hashes, pa.uint64()).take(encoded.indices)
    return column.cast(pa.uint64()).fill_null(_NULL_WORD).to_numpy()


def _mix_word(hashes: np.ndarray, words: np.ndarray) -> np.ndarray:
    hashes = hashes + words + np.uint64(0x9E3779B97F4A7C15)
    hashes = (hashes ^ hashes >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    hashes = (hashes ^ hashes >> 27) * np.uint64(0x94D049BB133111EB)
    return hashes ^ hashes >> 31
