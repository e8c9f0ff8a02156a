"""The twelve pulls, and the open-loop schedule of the commands beside them."""

import random
from collections.abc import Iterator
from itertools import count

from benchmarks.concurrency.commands import SMALL_ROW_COUNT, Command, select_rows
from benchmarks.dataset import Dataset
from benchmarks.slices import Interval, Predicate, ValueList, select_sites
from shardwire.sample_data import ROW_INTERVAL_US, START_TIME_US

DESTINATION_NODE_COUNTS = (24, 24, 20, 24, 16, 16, 12, 16, 10, 12, 4, 8)
NEWEST_ROW_SHARE = 0.01
SCAN_INTERVAL_SECONDS = 3
# Mean commands a second. In a burst they arrive BURST_FACTOR times as fast as otherwise.
COMMAND_RATES = {"list": 10, "describe": 5, "limit": 5, "append": 5, "update": 2, "aggregate": 4}
# A destination gets this share of those rates, on a small array.
DESTINATION_RATE_SHARE = 0.2
BURST_FACTOR = 3
BURST_SECONDS = 1
BURST_PERIOD_SECONDS = 5


def select_newest(dataset: Dataset, share: float) -> Predicate:
    start = START_TIME_US + int(dataset.row_count * (1 - share)) * ROW_INTERVAL_US
    return (Interval("event_time", start, None, is_timestamp=True),)


def build_pull_predicates(dataset: Dataset) -> list[Predicate]:
    """Alternate overlapping recent ranges with filters on the whole table.

    Each pull moves about 0.2% of the table to each of its DESTINATION_NODE_COUNTS nodes.
    """
    is_alarm = ValueList("is_alarm", (True,))
    predicates = [
        select_newest(dataset, 0.075),
        (Interval("value", 925.5, None),),
        select_newest(dataset, 0.04),
        (select_sites(dataset, slice(3, 7)),),
        select_newest(dataset, 0.03),
        (is_alarm,),
        select_newest(dataset, 0.025),
        (Interval("value", 100.5, 145.5),),
        select_newest(dataset, 0.02),
        (is_alarm, Interval("value", 300.5, None)),
        select_newest(dataset, 0.01),
        (select_sites(dataset, slice(7, 11)), Interval("value", 400.5, None)),
    ]
    # The bound on event_id excludes the appended rows, so that the expected result is fixed.
    return [(*select_rows(0, dataset.row_count), *predicate) for predicate in predicates]


def build_query_predicates(dataset: Dataset) -> dict[str, Predicate]:
    row_count = dataset.row_count
    return {
        "aggregate": select_rows(int(row_count * (1 - NEWEST_ROW_SHARE)), row_count),
        "full scan": (*select_rows(0, row_count), Interval("value", 900.5, None)),
    }


class Workload:
    """The commands on one array. Only the source has full scans."""

    def __init__(self, dataset: Dataset, array: str, cluster: str, is_source: bool, seed: int):
        self._dataset = dataset
        self._array = array
        self._cluster = cluster
        self._rate_share = 1 if is_source else DESTINATION_RATE_SHARE
        self._query_predicates = build_query_predicates(dataset)
        self._random = random.Random(f"{dataset.seed} {seed}")
        self._append_starts = count(dataset.row_count, SMALL_ROW_COUNT)
        self._indices = count()
        self.operations = [*COMMAND_RATES, *["full scan"] * is_source]
        self.updated_ids: set[int] = set()

    def list_commands(self, seconds: int) -> list[Command]:
        arrivals = []
        if "full scan" in self.operations:
            arrivals += [(float(t), "full scan") for t in range(0, seconds, SCAN_INTERVAL_SECONDS)]
        for operation, rate in COMMAND_RATES.items():
            arrivals += [(t, operation) for t in self._draw_times(rate * self._rate_share, seconds)]
        return [self.draw_command(operation, time) for time, operation in sorted(arrivals)]

    def draw_command(self, operation: str, offset_seconds: float = 0.0) -> Command:
        row_count = self._dataset.row_count
        # Recent rows are the most popular.
        start = int((row_count - SMALL_ROW_COUNT) * (1 - self._random.random() ** 4))
        predicate = self._query_predicates.get(operation, select_rows(start, row_count))
        if operation == "append":
            start = next(self._append_starts)
            predicate = select_rows(start, start + SMALL_ROW_COUNT)
        elif operation == "update":
            predicate = select_rows(start, start + 1)
            self.updated_ids.add(start)
        target = (self._cluster, self._array, predicate)
        return Command(next(self._indices), operation, *target, offset_seconds, self._dataset.table)

    def _draw_times(self, mean_rate: float, seconds: float) -> Iterator[float]:
        burst_share = BURST_SECONDS / BURST_PERIOD_SECONDS
        burst_rate = mean_rate / (burst_share + (1 - burst_share) / BURST_FACTOR)
        time = 0.0
        while (time := time + self._random.expovariate(burst_rate)) < seconds:
            is_in_burst = time % BURST_PERIOD_SECONDS < BURST_SECONDS
            if is_in_burst or self._random.random() < 1 / BURST_FACTOR:
                yield time
