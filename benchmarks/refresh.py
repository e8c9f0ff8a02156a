"""Compares daily refreshes of a moving window with full transfers, on shaped links. Needs root."""

import argparse
import json
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from statistics import median
from sys import executable

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.dataset import Dataset, create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle, check_equal, filter_rows, filter_shard
from benchmarks.peers.fleet import PEERS, PeerSystem
from benchmarks.peers.flight_fleet import start_flight_fleet
from benchmarks.processes import create_process_pool
from benchmarks.runner import INITIAL_LINK_MBIT, time_call
from benchmarks.shardwire_system import (
    DESTINATION_CLUSTER,
    SOURCE_ARRAY,
    SOURCE_CLUSTER,
    ShardwireSystem,
    get_used_bytes,
    wait_until_empty,
)
from benchmarks.slices import Interval, Predicate, build_predicate, format_where
from benchmarks.system import Topology
from shardwire.arrays.expiry import RETIREMENT_DELAY_SECONDS
from shardwire.maintenance.compaction.control import AUDIT_INTERVAL_SECONDS
from shardwire.sample_data import generate_events

ARRAY = "window"
PEER = "flight-zstd-dict"
CHANGED_RANGE_COUNT = 3
# The shares of the window that a day appends, updates and expires.
DAYS = {"unchanged": (0, 0, 0), "new": (0.01, 0, 0.01), "new and changed": (0.005, 0.005, 0.01)}


class Window:
    """The pulled slice, and an independent model of its rows."""

    def __init__(
        self, platform: shardwire.LocalPlatform, dataset: Dataset, rows: pa.Table, terms: Predicate
    ):
        self.source = platform.connect(SOURCE_CLUSTER)
        self.destination = platform.connect(DESTINATION_CLUSTER)
        self._network, self._dataset, self._rows, self._terms = (
            platform.network,
            dataset,
            rows,
            terms,
        )
        self._start, self._stop = 0, dataset.row_count
        self._random = random.Random(dataset.seed)

    def pull_rows(self) -> dict[str, float]:
        if ARRAY in self.destination.list_arrays():
            self.destination.drop(ARRAY)
            wait_until_empty(self.destination)
        return self._measure_transfer(
            partial(self.destination.pull, SOURCE_CLUSTER, SOURCE_ARRAY, name=ARRAY)
        )

    def refresh_rows(self) -> dict[str, float]:
        return self._measure_transfer(partial(self.destination.refresh, ARRAY))

    def advance_day(self, day: str) -> None:
        new_count, changed_count, expired_count = (
            int(share * self._dataset.row_count) for share in DAYS[day]
        )
        self._start += expired_count
        rows = filter_rows(self._rows, (Interval("event_id", self._start, None),))
        if size := changed_count // CHANGED_RANGE_COUNT:
            ids, values = rows["event_id"].to_numpy(), rows["raw_signal"].to_numpy().copy()
            for start in self._random.sample(
                range(self._start, self._stop - size), CHANGED_RANGE_COUNT
            ):
                where = format_where((Interval("event_id", start, start + size),))
                self.source.update(SOURCE_ARRAY, {"raw_signal": "-raw_signal"}, where=where)
                values[slice(*np.searchsorted(ids, [start, start + size]))] *= -1
            index = rows.schema.get_field_index("raw_signal")
            rows = rows.set_column(index, "raw_signal", pa.array(values))
        if new_count:
            added = pa.table(generate_events(self._dataset.seed, self._stop, new_count))
            self.source.write(SOURCE_ARRAY, added, mode="append")
            rows = pa.concat_tables([rows, filter_rows(added, self._terms)])
        self._rows, self._stop = rows, self._stop + new_count

    def verify_rows(self) -> None:
        link_mbit = self._network.link_mbit
        self._network.set_link_rate(None)
        check_equal(self.destination.read(ARRAY).read_all().equals(self._rows), True)
        self._network.set_link_rate(link_mbit)

    def measure_balance(self) -> dict[str, float]:
        """Return the ratios of the fullest node to the emptiest."""
        shards, owned = self.destination.describe(ARRAY).shards, Counter[int]()
        for shard in shards:
            owned[shard.node] += shard.logical_bytes
        used = [node.used_bytes for node in self.destination.get_status().nodes]
        return {
            "shard_count": len(shards),
            "owned_ratio": max(owned.values()) / min(owned.values()),
            "memory_ratio": max(used) / min(used),
        }

    def _measure_transfer(
        self, start_transfer: Callable[..., shardwire.Transfer]
    ) -> dict[str, float]:
        """Bytes count until replication ends, and memory peaks then, before any is collected."""
        where = format_where((*self._terms, Interval("event_id", self._start, None)))
        used_bytes, sent_bytes = get_used_bytes(self.destination), self._count_sent_bytes()
        start_time = time.perf_counter()
        transfer = start_transfer(where=where)
        status = transfer.wait()
        seconds = time.perf_counter() - start_time
        transfer.wait(replicated=True)
        check_equal(status.row_count, len(self._rows))
        return {
            "seconds": seconds,
            "link_bytes": self._count_sent_bytes() - sent_bytes,
            "extra_bytes": get_used_bytes(self.destination) - used_bytes,
            "moved_row_count": status.row_count - status.reused_row_count,
            **{f"{phase}_seconds": value for phase, value in status.phase_seconds.items()},
        }

    def _count_sent_bytes(self) -> int:
        return sum(counters.sent_bytes for counters in self._network.get_byte_counters())


def count_received_bytes(topology: Topology) -> int:
    counters = topology.network.get_byte_counters()
    return sum(counters[host.index].received_bytes for host in topology.destinations)


def print_result(label: str, result: dict[str, float]) -> None:
    print(label, json.dumps({key: round(value, 3) for key, value in result.items()}), flush=True)


def measure_days(window: Window, label: str, run_count: int, full: dict[str, float]) -> list[str]:
    """Return a summary line for each kind of day, relative to the `full` transfers."""
    lines = []
    for day in DAYS:
        runs = []
        for _ in range(run_count):
            window.advance_day(day)
            time.sleep(2 * RETIREMENT_DELAY_SECONDS)
            runs.append(window.measure_balance() | window.refresh_rows())
            print_result(f"{label}, {day}", runs[-1])
        window.verify_rows()
        worst = {key: max(run[key] for run in runs) for key in runs[0]}
        seconds = median(run["seconds"] for run in runs)
        speedup = full["peer_seconds"] / seconds
        lines.append(
            f"{label}, {day}: median {seconds:.2f} s ({speedup:.0f}x {PEER}); "
            f"worst {worst['seconds']:.2f} s, {worst['moved_row_count']} rows moved, "
            f"{worst['link_bytes'] / full['link_bytes']:.2%} of the bytes, "
            f"{worst['extra_bytes'] / full['extra_bytes']:.2%} extra memory, "
            f"max/min {worst['owned_ratio']:.2f} owned and {worst['memory_ratio']:.2f} used, "
            f"{worst['shard_count']} shards"
        )
    return lines


def run_benchmark(stack: ExitStack, arguments: argparse.Namespace) -> list[str]:
    node_counts, runs = arguments.nodes, range(arguments.runs)
    directory = stack.enter_context(create_data_directory())
    pool = stack.enter_context(create_process_pool())
    clusters = dict(zip((SOURCE_CLUSTER, DESTINATION_CLUSTER), node_counts, strict=True))
    platform = shardwire.LocalPlatform(clusters, catalog="etcd", link_mbit=INITIAL_LINK_MBIT)
    system = ShardwireSystem(stack.enter_context(platform), pool, *node_counts)
    dataset = define_dataset("events", arguments.gigabytes, node_counts[0], arguments.seed)
    predicate = build_predicate(dataset, arguments.slice)
    write_dataset(pool, directory, dataset)
    system.load_dataset(directory, dataset, None)
    platform.network.set_link_rate(arguments.link_mbit)

    with start_flight_fleet(system.topology, directory, 1, executable, tls=True) as fleet:
        peer, peer_seconds = PeerSystem(fleet, PEERS[PEER][1]), []
        fleet.load_dataset(dataset)
        oracle = Oracle(pool, directory, node_counts[0], predicate)
        for _ in runs:
            peer_seconds.append(time_call(partial(peer.transfer_slice, predicate)))
            peer.verify_result(oracle)
    shards = (filter_shard(directory, predicate, index) for index in range(node_counts[0]))
    window = Window(platform, dataset, pa.concat_tables(shards), predicate)
    full = window.pull_rows() | {"peer_seconds": min(peer_seconds)}
    print_result("full pull", full)
    lines = [
        f"full: {PEER} {min(peer_seconds):.2f} to {max(peer_seconds):.2f} s; "
        f"pull {full['seconds']:.2f} s, {full['link_bytes'] / 1e6:.0f} MB on all links",
        *measure_days(window, "first", arguments.runs, full),
    ]

    platform.network.set_link_rate(None)
    shares, received_bytes = [], count_received_bytes(system.topology)
    for _ in range(arguments.days):
        window.advance_day("new")
        shares.append(window.refresh_rows()["moved_row_count"] / full["moved_row_count"])
    time.sleep(AUDIT_INTERVAL_SECONDS + RETIREMENT_DELAY_SECONDS)
    daily_bytes = (count_received_bytes(system.topology) - received_bytes) / arguments.days
    platform.network.set_link_rate(arguments.link_mbit)
    lines.append(
        f"{arguments.days} days: each moved at most {max(shares):.2%} of the rows; with compaction "
        f"the destination received {daily_bytes / full['link_bytes']:.2%} of the bytes a day"
    )
    return lines + measure_days(window, "afterwards", arguments.runs, full)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs=2, default=(16, 6), metavar=("M", "N"))
    parser.add_argument("--gigabytes", type=float, default=4, help="the size of the source")
    parser.add_argument("--slice", choices=["scattered-30", "all"], default="scattered-30")
    parser.add_argument("--link-mbit", type=float, default=50)
    parser.add_argument("--days", type=int, default=100, help="refreshes between the measurements")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        lines = run_benchmark(stack, arguments)
    print(f"seed {arguments.seed}", *lines, sep="\n")


if __name__ == "__main__":
    main()
