"""Overload as a fault: processes with many closed-loop callers on an array of their own."""

import random
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import numpy as np

import shardwire
from chaos.history import Side, Violation, append_record
from chaos.latency_checks import LATENCY_LIMIT

_ARRAY = "overload"
_ROW_COUNT = 2_000_000
_PROCESS_COUNT = 3
_THREAD_COUNT = 160
_QUERIES = (
    "SELECT channel, sum(value), stddev(value) FROM overload GROUP BY channel",
    "SELECT * FROM overload WHERE id >= {row} LIMIT 20",
    "SELECT id FROM overload WHERE id >= {row} ORDER BY value LIMIT 5",
)


class Overload:
    """Its processes are ready once the constructor returns."""

    def __init__(
        self, platform: shardwire.LocalPlatform, side: Side, directory: Path, resources: ExitStack
    ) -> None:
        self._directory = directory
        self._client = resources.enter_context(platform.connect(side))
        ids = np.arange(_ROW_COUNT)
        values = np.random.default_rng(0).random(_ROW_COUNT)
        self._client.write(
            _ARRAY, {"id": ids, "channel": ids % 1000, "value": values, "counter": 0 * ids}
        )
        resources.callback(self._client.drop, _ARRAY)
        command = [sys.executable, "-m", __name__, str(platform.get_profile_path(side))]
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._processes = [
            resources.enter_context(
                subprocess.Popen(command, cwd=Path(__file__).parents[1], bufsize=0, **options)
            )
            for _ in range(_PROCESS_COUNT)
        ]
        for process in self._processes:
            process.stdout.readline()

    def start_callers(self, undo: ExitStack) -> None:
        """The calls that are open at the end continue, as part of the recovery."""
        for process in self._processes:
            process.stdin.write(b"\n")
            undo.callback(process.stdin.close)

    def check_results(self) -> bool:
        """Return whether the load exceeded the cluster's capacity."""
        counts = Counter()
        for process in self._processes:
            counts.update(msgspec.json.decode(process.stdout.read()))
        [[total]] = self._client.query(f"SELECT sum(counter) FROM {_ARRAY}").to_pydict().values()
        if not 0 <= total - counts["updated"] <= counts["unknown"]:
            message = f"the overload's updates added {total}, but its callers counted {counts}"
            append_record(self._directory, "runner", Violation("P1", message))
        return counts["late"] > 0


def run_callers(client: shardwire.Client) -> Counter:
    stop = threading.Event()

    def run_caller(index: int) -> Counter:
        counts = Counter()
        while not stop.is_set():
            row, start_time = random.randrange(_ROW_COUNT), time.monotonic()
            try:
                if index % 4:
                    client.query(_QUERIES[index % 4 - 1].format(row=row))
                else:
                    assignments = {"counter": "counter + 1"}
                    counts["updated"] += client.update(_ARRAY, assignments, where=f"id = {row}")
            except shardwire.OutcomeUnknownError:
                counts["unknown"] += 1
            except shardwire.DataUnavailableError:
                counts["late"] += 1
            counts["late"] += time.monotonic() - start_time > LATENCY_LIMIT
        return counts

    print("ready", flush=True)
    sys.stdin.readline()
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        results = pool.map(run_caller, range(_THREAD_COUNT))
        sys.stdin.read()
        stop.set()
        return sum(results, Counter())


if __name__ == "__main__":
    with shardwire.connect(sys.argv[1]) as connected:
        sys.stdout.buffer.write(msgspec.json.encode(dict(run_callers(connected))))
