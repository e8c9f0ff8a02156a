"""The slices that the benchmark transfers, as conjunctions of integer intervals."""

from datetime import datetime, timedelta

from msgspec import Struct

from benchmarks.dataset import Dataset
from benchmarks.tables import TABLES
from shardwire.sample_data import ROW_INTERVAL_US, START_TIME_US

SLICES = ("range", "range-scattered", "scattered-7.5", "scattered-30", "all", "100-rows")
# With 64 shards, the range covers shards 16.1 to 20.9, so it has five owners.
RANGE_START = 0.2516
RANGE_SHARE = 0.075


class Interval(Struct, frozen=True):
    """The predicate start <= column < stop on physical values. start=None has no lower bound."""

    column: str
    start: int | None
    stop: int
    is_timestamp: bool = False


Predicate = tuple[Interval, ...]


def build_predicate(dataset: Dataset, slice_name: str) -> Predicate:
    table = TABLES[dataset.table]

    def select_share(share: float) -> Interval:
        return Interval(table.scatter_column, None, round(share * table.scatter_limit))

    if slice_name == "all":
        return ()
    if slice_name.startswith("scattered-"):
        return (select_share(float(slice_name.removeprefix("scattered-")) / 100),)
    if table.index_column is None:
        raise ValueError(
            f"slice {slice_name!r} needs an ordered column; {dataset.table!r} has none"
        )

    start = int(dataset.row_count * RANGE_START)
    if slice_name == "100-rows":
        return (Interval(table.index_column, start, start + 100),)
    stop = start + int(dataset.row_count * RANGE_SHARE)
    if dataset.table == "events":
        start, stop = (START_TIME_US + row * ROW_INTERVAL_US for row in (start, stop))
        interval = Interval("event_time", start, stop, is_timestamp=True)
    else:
        interval = Interval(table.index_column, start, stop)
    return (interval,) if slice_name == "range" else (interval, select_share(0.3))


def format_literal(value: int, is_timestamp: bool) -> str:
    if not is_timestamp:
        return str(value)
    return f"TIMESTAMP '{datetime(1970, 1, 1) + timedelta(microseconds=value)}'"


def format_where(predicate: Predicate) -> str | None:
    comparisons = [
        f"{interval.column} {operator} {format_literal(value, interval.is_timestamp)}"
        for interval in predicate
        for operator, value in ((">=", interval.start), ("<", interval.stop))
        if value is not None
    ]
    return " AND ".join(comparisons) or None
