"""Data with skewed keys, and an oracle for pulls that partition or sort."""

from functools import cache

import duckdb
import numpy as np
import pyarrow as pa

from shardwire.expressions.hashing import hash_columns
from tests.transfer.support import assert_array_equal


@cache
def build_readings(row_count, seed=0):
    """`sensor` and `site` are Zipf keys with nulls, `kind` has three values, and `level` one."""
    random = np.random.default_rng(seed)
    sensors = np.minimum(random.zipf(1.2, row_count), 1 << 40)
    values = random.choice([np.nan, -np.nan, 0.0, -0.0, np.inf, *range(-50, 50)], row_count)
    sites = pa.array([f"site-{index**3}" for index in range(500)])
    return pa.table(
        {
            "id": np.arange(row_count),
            "sensor": pa.array(sensors, mask=random.random(row_count) < 0.05),
            "site": sites.take(pa.array(sensors % 500, mask=random.random(row_count) < 0.2)),
            "kind": random.choice(np.int8([1, 2, 3]), row_count, p=[0.9, 0.07, 0.03]),
            "level": np.zeros(row_count, np.int32),
            "value": pa.array(values, mask=random.random(row_count) < 0.05),
            "noise": random.integers(0, 1 << 62, row_count),
        }
    )


def compute_partitions(table, partition_by, partition_count):
    if not partition_by or not len(table):
        return np.zeros(len(table), np.int64)
    columns = [table[name].combine_chunks() for name in partition_by]
    return (hash_columns(columns, len(table)).to_numpy() % partition_count).astype(np.int64)


def order_rows(table, partitions, sort_by):
    keys = [(key, "ascending") if isinstance(key, str) else key for key in sort_by or ()]
    terms = []
    for name, direction in keys:
        # Unlike DuckDB, ORDER BY puts NaNs between the numbers and the nulls in both directions.
        terms += [f'isnan("{name}") NULLS LAST'] * pa.types.is_floating(table[name].type)
        terms.append(f'"{name}" {direction.removesuffix("ending")} NULLS LAST')
    rows = table.select([name for name, _ in keys])
    rows = pa.table(
        [*rows.columns, partitions, np.arange(len(table))], [*rows.column_names, "_part", "_rank"]
    )
    query = f"SELECT _rank FROM rows ORDER BY {', '.join(['_part', *terms, '_rank'])}"
    with duckdb.connect() as connection:
        return table.take(connection.execute(query).fetchnumpy()["_rank"])


def assert_order(client, name, table, partition_by=None, partition_count=12, sort_by=None, **_):
    """`table` has the slice in source order."""
    partitions = compute_partitions(table, partition_by, partition_count)
    assert_array_equal(client, name, order_rows(table, partitions, sort_by))
