"""Both clusters lose one of their two racks while writers and pulls run.

Every call must work again without the rack. After its return and repair, the other rack is lost.
"""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

import shardwire
from chaos.catalog_workload import Exemptions, Writer
from shardwire.local.node import LocalNode
from shardwire.sample_data import generate_events

RACK_FAULTS = ("wipe", "kill", "pause")
_NODE_COUNTS = {"source": 6, "destination": 4}
_ROW_COUNT = 600_000
_TIMEOUT_SECONDS = 90
# Longer than the delay after which repair starts.
_OUTAGE_SECONDS = 15
_KEPT_SLICE_COUNT = 6


def run_rack_loss(seed: int, fault: str) -> list[str]:
    """Return the violations."""
    with shardwire.LocalPlatform(
        _NODE_COUNTS, catalog="etcd", node_memory_bytes=512 << 20, poll_interval_scale=1
    ) as platform:
        return _Run(platform, seed).run_fault(fault)


def _wait_until(description: str, condition: Callable[[], object]) -> None:
    start_time = time.monotonic()
    while time.monotonic() < start_time + _TIMEOUT_SECONDS:
        with suppress(shardwire.DataUnavailableError):
            if condition():
                print(f"{description} after {time.monotonic() - start_time:.1f} s", flush=True)
                return
        time.sleep(0.1)
    raise TimeoutError(f"not true after {_TIMEOUT_SECONDS} s: {description}")


class _Run:
    def __init__(self, platform: shardwire.LocalPlatform, seed: int) -> None:
        self._platform = platform
        self._random = random.Random(seed)
        self._events = pa.table(generate_events(seed, 0, _ROW_COUNT))
        self._racks: tuple[list[LocalNode], list[LocalNode]] = ([], [])
        for cluster in _NODE_COUNTS:
            for node in platform.list_nodes(cluster):
                rack = node.config.node % 2
                node.kill()
                node.config = replace(node.config, failure_domain=f"{cluster}-rack-{rack}")
                node.start()
                self._racks[rack].append(node)
        self._clients = {cluster: platform.connect(cluster) for cluster in _NODE_COUNTS}
        self._source, self._destination = self._clients.values()
        # The expected contents, by cluster and array.
        self._expected: dict[tuple[str, str], pa.Table] = {("source", "events"): self._events}
        self._violations: list[str] = []

    def run_fault(self, fault: str) -> list[str]:
        writers = {
            cluster: Writer("log", 2, self._bind_connect(cluster), Exemptions(), random.Random(1))
            for cluster in _NODE_COUNTS
        }
        self._wait_for_repair()
        self._source.write("events", self._events)
        self._destination.write("older", self._events)
        for client in self._clients.values():
            client.write("log", {"number": [-1]})
        lost_rack, other_rack = self._random.sample(self._racks, 2)
        stop_event = threading.Event()
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(writer.run_calls, stop_event) for writer in writers.values()]
            futures.append(pool.submit(self._run_pulls, stop_event))
            try:
                time.sleep(self._random.uniform(2, 5))
                self._run_outage(fault, lost_rack)
            finally:
                stop_event.set()
        for future in futures:
            future.result()
        self._wait_for_repair()
        for node in other_rack:
            node.kill(wipe=True)
        self._check_arrays()
        for cluster, writer in writers.items():
            writer.check_results(self._clients[cluster])
            print(cluster, dict(writer.outcomes))
            self._violations += writer.violations
        return self._violations

    def _bind_connect(self, cluster: str) -> Callable[[], shardwire.Client]:
        return partial(shardwire.connect, self._platform.get_profile_path(cluster))

    def _run_outage(self, fault: str, rack: list[LocalNode]) -> None:
        end_time = time.monotonic() + _OUTAGE_SECONDS
        for node in rack:
            node.pause() if fault == "pause" else node.kill(wipe=fault == "wipe")
        for cluster, client in self._clients.items():
            start_time = time.monotonic()
            client.write("newer", self._events)
            print(f"a write to {cluster} took {time.monotonic() - start_time:.1f} s", flush=True)
            self._expected[cluster, "newer"] = self._events
        self._pull_slice("during", 300)
        for name in ("older", "newer"):
            self._change_array(name)
        for cluster, client in self._clients.items():
            if not client.get_status().under_replicated_bytes:
                self._violations.append(f"{cluster} reports under_replicated_bytes=0")
        time.sleep(max(0, end_time - time.monotonic()))
        for node in rack:
            node.resume() if fault == "pause" else node.start(wait=False)
        self._wait_for_repair()

    def _change_array(self, name: str) -> None:
        client, events = self._destination, self._events
        client.write(name, events[:1000], mode="append")
        client.update(name, {"value": "0"}, where="value < 100")
        client.delete(name, where="value > 900")
        client.add_columns(name, [pa.field("added", pa.int32())])
        client.drop_columns(name, ["added"])
        table = pa.concat_tables([events, events[:1000]])
        values = pc.if_else(pc.less(table["value"], 100), 0.0, table["value"])
        table = table.set_column(table.schema.get_field_index("value"), "value", values)
        is_deleted = pc.fill_null(pc.greater(values, 900), False)
        self._expected["destination", name] = table.filter(pc.invert(is_deleted))

    def _pull_slice(self, name: str, threshold: int) -> None:
        self._destination.pull("source", "events", name=name, where=f"value > {threshold}").wait()
        self._expected["destination", name] = self._events.filter(pc.field("value") > threshold)

    def _run_pulls(self, stop_event: threading.Event) -> None:
        for index in count():
            if stop_event.is_set():
                return
            self._pull_slice(f"slice_{index}", index % 900)
            if self._expected.pop(("destination", name := f"slice_{index - _KEPT_SLICE_COUNT}"), 0):
                self._destination.drop(name)

    def _check_arrays(self) -> None:
        for (cluster, name), expected in self._expected.items():
            if not self._clients[cluster].read(name).read_all().equals(expected):
                self._violations.append(f"{name} in {cluster} has other rows")

    def _wait_for_repair(self) -> None:
        def is_repaired(client: shardwire.Client) -> bool:
            status = client.get_status()
            return all(node.is_alive for node in status.nodes) and not status.under_replicated_bytes

        for cluster, client in self._clients.items():
            _wait_until(f"{cluster} is fully replicated", partial(is_repaired, client))
