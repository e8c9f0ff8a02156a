"""Mixed load on two clusters that are 95% full. Rows must be exact, and resources stay level.

One thread changes each source array, and keeps its expected rows. Appends refill the memory that
deletes return, so compaction always lacks memory.
"""

import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from statistics import median

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import shardwire
from chaos.monitor import take_sample
from shardwire.local.node import LocalNode

_BUDGET_BYTES = 256 << 20
_NODE_COUNTS = {"source": 3, "destination": 2}
_FULL_SHARE = 0.95
_EVENT_COUNT = 200_000
_SAMPLE_SECONDS = 5.0
_SETTLING_SECONDS = 60.0
# From the second quarter of the run to the last, a node's median may grow by a tenth and by this.
_MAX_GROWTH = {"megabytes": 10, "descriptors": 8, "threads": 4}


def run_full_memory(seed: int, seconds: float) -> list[str]:
    """Return the violations."""
    with shardwire.LocalPlatform(
        _NODE_COUNTS,
        catalog="etcd",
        node_memory_bytes=_BUDGET_BYTES,
        core_count=2,
        poll_interval_scale=1,
    ) as platform:
        return _Run(platform, seed).run_load(seconds)


def measure_resources(node: LocalNode) -> Counter[str]:
    """Bulk processes come and go, so they count with their mean."""
    totals, (control, *workers), bulk_pids = Counter[str](), node.pids, node.bulk_pids
    for kind, pids in (("control", [control]), ("worker", workers), ("bulk", bulk_pids)):
        for pid in pids:
            with suppress(OSError):
                lines = Path(f"/proc/{pid}/status").read_text().splitlines()
                fields = {key: values for key, *values in map(str.split, lines)}
                totals[f"{kind} megabytes"] += int(fields.get("RssAnon:", [0])[0]) // 1000
                totals[f"{kind} threads"] += int(fields["Threads:"][0])
                totals[f"{kind} descriptors"] += len(os.listdir(f"/proc/{pid}/fd"))
    bulk_count = max(1, len(bulk_pids))
    return Counter({k: v // bulk_count if "bulk" in k else v for k, v in totals.items()})


class _Array:
    """A source array and its expected rows, which change together under the lock."""

    def __init__(self, client: shardwire.Client, name: str, table: pa.Table) -> None:
        self.client, self.name, self.table, self.lock = client, name, table, threading.Lock()
        client.write(name, table)

    @contextmanager
    def pin_rows(self) -> Iterator[tuple[str, pa.Table]]:
        with ExitStack() as resources:
            with self.lock:
                description = resources.enter_context(self.client.pin_version(self.name))
                table = self.table
            yield description.version, table

    def append_rows(self, table: pa.Table) -> None:
        with self.lock:
            self.client.write(self.name, table, mode="append")
            self.table = pa.concat_tables([self.table, table])

    def delete_rows(self, where: str, is_deleted: np.ndarray) -> None:
        with self.lock:
            try:
                count = self.client.delete(self.name, where=where)
            except shardwire.InsufficientMemoryError as error:
                raise AssertionError(f"a delete from {self.name} was refused: {error}") from None
            self.table = self.table.filter(~is_deleted)
        assert count == is_deleted.sum(), f"{where} deleted {count} rows of {self.name}"


class _Run:
    def __init__(self, platform: shardwire.LocalPlatform, seed: int) -> None:
        self._platform, self._seed = platform, seed
        self._clients = {name: platform.connect(name, timeout=20) for name in _NODE_COUNTS}
        self._stop = threading.Event()
        self._counts, self._violations = Counter[str](), list[str]()
        self._samples = defaultdict[str, list[float]](list)
        self._event_count = 0
        generator, source = np.random.default_rng(seed), self._clients["source"]
        self._events = _Array(source, "events", self._generate_events(generator, _EVENT_COUNT))
        self._narrow = _Array(source, "narrow", _generate_values(generator, 40 << 20))
        self._clients["destination"].pull("source", "events").wait(replicated=True)
        self._fillers = {}
        for side, client in self._clients.items():
            size = int(0.8 * _BUDGET_BYTES * _NODE_COUNTS[side] / 2) - (40 << 20)
            filler = self._fillers[side] = _Array(
                client, "filler", _generate_values(generator, size)
            )
            while take_sample(client, side).max_node_fraction < _FULL_SHARE - 0.005:
                filler.append_rows(_generate_values(generator, 1 << 20))

    def run_load(self, seconds: float) -> list[str]:
        steps = [
            (self._change_events, 0.1),
            (self._change_narrow_rows, 3.0),
            (self._read_rows, 0.2),
            (self._read_rows, 0.2),
            (self._pull_rows, 0.5),
            (self._sample_resources, _SAMPLE_SECONDS),
        ]
        with ThreadPoolExecutor(len(steps)) as pool:
            futures = [pool.submit(self._repeat_step, i, *step) for i, step in enumerate(steps)]
            try:
                time.sleep(seconds)
            finally:
                self._stop.set()
        for future in futures:
            future.result()
        print(dict(sorted(self._counts.items())))
        self._check_levels()
        self._check_final_state()
        return self._violations

    def _repeat_step(
        self, index: int, run_step: Callable[[np.random.Generator], str], interval: float
    ) -> None:
        generator = np.random.default_rng([self._seed, index])
        while not self._stop.wait(interval):
            try:
                self._counts[run_step(generator)] += 1
            except shardwire.InsufficientMemoryError:
                self._counts[f"refused in {run_step.__name__}"] += 1
            except (AssertionError, shardwire.ShardwireError) as error:
                self._violations.append(f"{run_step.__name__}: {error!r}")

    def _generate_events(self, generator: np.random.Generator, count: int) -> pa.Table:
        ids = np.arange(self._event_count, self._event_count + count)
        self._event_count += count
        values = generator.integers(0, 1 << 20, count)
        return pa.table({"id": ids, "value": values, "label": [f"s{v % 97}" for v in values]})

    def _change_events(self, generator: np.random.Generator) -> str:
        events, remainder = self._events, int(generator.integers(199))
        ids = events.table["id"].to_numpy()
        where, is_match = f"id % 199 = {remainder}", ids % 199 == remainder
        if len(ids) > 1.05 * _EVENT_COUNT:
            events.delete_rows(f"id < {ids[-_EVENT_COUNT]}", ids < ids[-_EVENT_COUNT])
            return "range deletes"
        if (choice := generator.random()) < 0.8:
            events.append_rows(self._generate_events(generator, 500))
            return "appends"
        if choice < 0.9:
            events.delete_rows(where, is_match)
            return "scattered deletes"
        with events.lock:
            count = events.client.update("events", {"value": "value + 1"}, where=where)
            values = pc.add(events.table["value"], is_match.astype(np.int64))
            events.table = events.table.set_column(1, "value", values)
        assert count == is_match.sum(), f"{where} updated {count} rows"
        return "updates"

    def _change_narrow_rows(self, generator: np.random.Generator) -> str:
        narrow = self._narrow
        if take_sample(narrow.client, "source").max_node_fraction < _FULL_SHARE:
            narrow.append_rows(_generate_values(generator, 1 << 20))
            return "refills"
        if len(narrow.table) < 19 << 20:
            return "waits for compaction"
        remainder, values = int(generator.integers(16)), narrow.table["value"].to_numpy()
        narrow.delete_rows(f"abs(value % 16) = {remainder}", abs(np.fmod(values, 16)) == remainder)
        return "narrow deletes"

    def _read_rows(self, generator: np.random.Generator) -> str:
        array = self._narrow if generator.random() < 0.1 else self._events
        with array.pin_rows() as (version, table):
            time.sleep(generator.exponential(0.3))
            if generator.random() < 0.5:
                rows = array.client.read(array.name, version=version).read_all()
                assert rows.equals(table), f"version {version} of {array.name} has other rows"
                return "reads"
            sql = f"SELECT count(*), sum(value) FROM {array.name}"
            totals = [each[0].as_py() for each in array.client.query(sql, version=version)]
            assert totals == [len(table), pc.sum(table["value"]).as_py()], f"{sql} gave {totals}"
            return "queries"

    def _pull_rows(self, generator: np.random.Generator) -> str:
        destination, is_refresh = self._clients["destination"], generator.random() < 0.7
        name, where = ("events", None) if is_refresh else ("slice", "value < 100000")
        with self._events.pin_rows() as (version, table):
            pull = destination.pull(
                "source", "events", name=name, where=where, version=version, replace=is_refresh
            )
            pull.wait(replicated=True)
        rows = destination.read(name).read_all()
        if not is_refresh:
            destination.drop(name)
            table = table.filter(pc.field("value") < 100_000)
        assert rows.equals(table), f"the pull of version {version} into {name} has other rows"
        return "refreshes" if is_refresh else "pulls"

    def _sample_resources(self, generator: np.random.Generator) -> str:
        for side, client in self._clients.items():
            share = take_sample(client, side).max_node_fraction
            self._samples[f"{side} percent"].append(round(100 * share, 1))
            assert share <= 1, f"a node of the {side} uses {share:.4f} of its budget"
            for node in self._platform.list_nodes(side):
                for key, value in measure_resources(node).items():
                    self._samples[f"{side} {node.config.node} {key}"].append(value)
        return "samples"

    def _check_levels(self) -> None:
        print("medians of the run's quarters:")
        for key, values in sorted(self._samples.items()):
            if len(values) >= 4:
                quarters = [float(median(each)) for each in np.array_split(values, 4)]
                print(f"  {key}: {quarters}")
                if quarters[3] > 1.1 * quarters[1] + _MAX_GROWTH.get(key.split()[-1], 100):
                    self._violations.append(f"{key} grew: {quarters}")

    def _check_final_state(self) -> None:
        for array in (self._events, self._narrow, *self._fillers.values()):
            if not array.client.read(array.name).read_all().equals(array.table):
                self._violations.append(f"{array.name} has other rows at the end")
        deadline = time.monotonic() + _SETTLING_SECONDS
        for side, client in self._clients.items():
            for name in client.list_arrays():
                client.drop(name)
            while (share := take_sample(client, side).max_node_fraction) > 0:
                if time.monotonic() > deadline:
                    self._violations.append(f"the empty {side} still uses {share:.4f} of a node")
                    break
                time.sleep(1)


def _generate_values(generator: np.random.Generator, byte_count: int) -> pa.Table:
    return pa.table({"value": np.frombuffer(generator.bytes(byte_count & -2), np.int16)})
