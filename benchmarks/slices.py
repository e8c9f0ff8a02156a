"""The slices that the benchmark transfers, as conjunctions of intervals and value lists."""

import random
from datetime import datetime, timedelta

import pyarrow.compute as pc
from msgspec import Struct

from benchmarks.dataset import Dataset
from benchmarks.tables import EVENT_TABLES, TABLES
from shardwire.sample_data import ROW_INTERVAL_US, START_TIME_US

EVENT_SLICES = ("strings", "floats", "two-columns")
SLICES = (
    "range",
    "range-scattered",
    "scattered-0.1",
    "scattered-2",
    "scattered-7.5",
    "scattered-30",
    "all",
    "100-rows",
    *EVENT_SLICES,
)
# With 64 shards, the range covers shards 16.1 to 20.9, so it has five owners.
RANGE_START = 0.2516
RANGE_SHARE = 0.075


class Interval(Struct, frozen=True, tag=True):
    """The predicate start <= column < stop on physical values. None is unbounded."""

    column: str
    start: int | float | None
    stop: int | float | None
    is_timestamp: bool = False


class ValueList(Struct, frozen=True, tag=True):
    """The predicate column IN values."""

    column: str
    values: tuple[str | bool, ...]


Predicate = tuple[Interval | ValueList, ...]


def select_sites(dataset: Dataset, ranks: slice) -> ValueList:
    """Select rows by site. Rank 0 is the most frequent site."""
    counts = pc.value_counts(TABLES[dataset.table].generate_batch(dataset.seed, 0, 200_000)["site"])
    return ValueList(
        "site", tuple(counts.sort("descending", by="counts").field(0)[ranks].to_pylist())
    )


def build_predicate(dataset: Dataset, slice_name: str) -> Predicate:
    table = TABLES[dataset.table]

    def select_share(share: float) -> Interval:
        return Interval(table.scatter_column, None, round(share * table.scatter_limit))

    if slice_name == "all":
        return ()
    if slice_name.startswith("scattered-"):
        return (select_share(float(slice_name.removeprefix("scattered-")) / 100),)
    if slice_name in EVENT_SLICES:
        if dataset.table not in EVENT_TABLES:
            raise ValueError(
                f"slice {slice_name!r} needs one of {EVENT_TABLES}, not {dataset.table!r}"
            )
        # Each selects 20 to 30% of the rows.
        return {
            "strings": (select_sites(dataset, slice(12)),),
            "floats": (Interval("value", 680.5, None),),
            "two-columns": (Interval("value", 450.5, None), select_share(0.6)),
        }[slice_name]
    if table.index_column is None:
        raise ValueError(
            f"slice {slice_name!r} needs an ordered column; {dataset.table!r} has none"
        )

    start = int(dataset.row_count * RANGE_START)
    if slice_name == "100-rows":
        return (Interval(table.index_column, start, start + 100),)
    stop = start + int(dataset.row_count * RANGE_SHARE)
    if dataset.table in EVENT_TABLES:
        start, stop = (START_TIME_US + row * ROW_INTERVAL_US for row in (start, stop))
        interval = Interval("event_time", start, stop, is_timestamp=True)
    else:
        interval = Interval(table.index_column, start, stop)
    return (interval,) if slice_name == "range" else (interval, select_share(0.3))


def format_literal(value: float, is_timestamp: bool) -> str:
    if not is_timestamp:
        return str(value)
    return f"TIMESTAMP '{datetime(1970, 1, 1) + timedelta(microseconds=value)}'"


def format_term(term: Interval | ValueList) -> str:
    if isinstance(term, ValueList):
        return f"{term.column} IN ({', '.join(map(repr, term.values))})"
    return " AND ".join(
        f"{term.column} {operator} {format_literal(value, term.is_timestamp)}"
        for operator, value in ((">=", term.start), ("<", term.stop))
        if value is not None
    )


def format_where(predicate: Predicate) -> str | None:
    return " AND ".join(map(format_term, predicate)) or None


def format_new_where(predicate: Predicate) -> str | None:
    """Select the same rows with a new text, so that no cache has the filter or its bitmaps."""
    nonce = random.SystemRandom().randrange(10**9)
    return f"{format_where(predicate)} AND {nonce} = {nonce}" if predicate else None
