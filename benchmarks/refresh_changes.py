"""Measures the bytes on all links of a refresh after scattered changes. Needs root."""

import argparse
import random
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.oracle import check_equal
from benchmarks.runner import INITIAL_LINK_MBIT
from shardwire.sample_data import generate_events
from shardwire.transfer.messages import TransferStatus

COLUMNS = ["event_id", "event_time", "sensor_id", "value", "site", "message"]
BATCH_ROW_COUNT = 500_000
# Compaction starts about a second after a change, and its traffic is not the refresh's.
SETTLE_SECONDS = 1.5
MAX_IDLE_BYTES = 200_000


def list_changes(
    source: shardwire.Client, row_count: int, rng: np.random.Generator
) -> dict[str, Callable[[], object]]:
    def choose_ids(count: int) -> np.ndarray:
        return rng.choice(row_count, count, replace=False)

    def update_rows(assignments: dict[str, str]) -> None:
        ids = ", ".join(map(str, choose_ids(1000)))
        source.update("events", assignments, where=f"event_id IN ({ids})")

    return {
        "delete 0.2%": lambda: source.delete(
            "events", keys={"event_id": choose_ids(row_count // 500)}
        ),
        "update another column": lambda: source.update("events", {"raw_signal": "-raw_signal"}),
        "update 1,000 rows": partial(update_rows, {"value": "value + 1"}),
        "update the filter column of 1,000": partial(update_rows, {"channel": "999 - channel"}),
    }


def count_sent_bytes(platform: shardwire.LocalPlatform) -> int:
    return sum(counters.sent_bytes for counters in platform.network.get_byte_counters())


def wait_until_idle(platform: shardwire.LocalPlatform) -> None:
    sent_bytes = -MAX_IDLE_BYTES
    while (current := count_sent_bytes(platform)) - sent_bytes > MAX_IDLE_BYTES:
        sent_bytes = current
        time.sleep(SETTLE_SECONDS)


def measure_transfer(
    platform: shardwire.LocalPlatform, start_transfer: Callable[[], shardwire.Transfer]
) -> tuple[int, float, TransferStatus]:
    """Return the bytes and the seconds until the result is replicated."""
    wait_until_idle(platform)
    sent_bytes, start_time = count_sent_bytes(platform), time.perf_counter()
    status = start_transfer().wait(replicated=True)
    return count_sent_bytes(platform) - sent_bytes, time.perf_counter() - start_time, status


def measure_slice(
    platform: shardwire.LocalPlatform, where: str, arguments: argparse.Namespace
) -> None:
    source, destination = platform.connect("mother"), platform.connect("lab")
    options = {"name": "slice", "columns": COLUMNS, "where": where}
    full_bytes, seconds, _ = measure_transfer(
        platform, partial(destination.pull, "mother", "events", **options)
    )
    print(f"{where}: a full pull sends {full_bytes / 1e6:.1f} MB in {seconds:.2f} s", flush=True)
    changes = list_changes(source, arguments.rows, np.random.default_rng(random.getrandbits(32)))
    for label, apply_change in changes.items():
        results = []
        for _ in range(arguments.runs):
            apply_change()
            link_bytes, seconds, status = measure_transfer(
                platform, partial(destination.refresh, "slice")
            )
            moved_count = status.row_count - status.reused_row_count
            results.append(f"{link_bytes / full_bytes:.2%} ({seconds:.2f} s, {moved_count} rows)")
            expected = source.read("events", columns=COLUMNS, where=where).read_all()
            check_equal(destination.read("slice").read_all().equals(expected), True)
        print(f"  {label}: {', '.join(results)}", flush=True)
    destination.drop("slice")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs=2, default=(4, 3), metavar=("M", "N"))
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--where", nargs="+", default=["channel < 300", "channel < 30"])
    parser.add_argument("--link-mbit", type=float, default=INITIAL_LINK_MBIT)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    print(f"seed {arguments.seed}")
    clusters = dict(zip(("mother", "lab"), arguments.nodes, strict=True))
    with shardwire.LocalPlatform(clusters, link_mbit=INITIAL_LINK_MBIT) as platform:
        starts = range(0, arguments.rows, BATCH_ROW_COUNT)
        batches = [
            generate_events(arguments.seed, start, min(BATCH_ROW_COUNT, arguments.rows - start))
            for start in starts
        ]
        platform.connect("mother").write("events", pa.Table.from_batches(batches))
        del batches
        platform.network.set_link_rate(arguments.link_mbit)
        for where in arguments.where:
            measure_slice(platform, where, arguments)


if __name__ == "__main__":
    main()
