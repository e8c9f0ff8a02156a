"""P4 for every kind of pull, phase and fault. Without --full-scale, only a sample runs."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until
from tests.support.platforms import FAST_LINK_MBIT, requires_etcd, start_shaped_platform

pytestmark = [pytest.mark.requires_root, requires_etcd, pytest.mark.idle_cores]

STALL_TIMEOUT = 6
REPORT_SECONDS = 2
LINK_MBIT, SLOW_LINK_MBIT = 40, 3
# A link has less than this in 0.25 s while it carries only calls.
MIN_PROGRESS_BYTES = 100_000
ROW_COUNT = 60_000
# A sorted or partitioned pull stages its rows in the phase "stream".
PHASES = {
    "filtered": ["accept", "count", "stream", "commit", "replication"],
    "keyed": ["upload", "accept", "count", "stream", "commit", "replication"],
    "sorted": ["accept", "count", "sample", "stream", "sort", "commit", "replication"],
    "partitioned": ["accept", "count", "sample", "stream", "sort", "commit", "replication"],
    "refresh": ["accept", "count", "locate", "stream", "commit", "replication"],
}
# The fault begins once the destination has received this many bytes of the phase.
PHASE_BYTES = dict.fromkeys(["upload", "sample", "stream", "sort", "replication"], 1_000_000)


class Faults:
    """Each method begins a fault. One that does not last yields, and then ends it."""

    def __init__(self, platform, coordinator):
        self._network = platform.network
        self._sources, self._receivers = map(platform.list_nodes, ["source", "lab"])
        self._receiver = self._receivers[coordinator - 1]

    def _cut(self, first_nodes, second_nodes):
        self._network.cut(*([n.host.index for n in each] for each in (first_nodes, second_nodes)))

    def cut_source(self):
        self._cut(self._sources, self._receivers)

    def cut_receiver_from_source(self):
        self._cut(self._sources, [self._receiver])

    def cut_all_briefly(self):
        self.cut_source()
        for first, second in combinations(self._receivers, 2):
            self._cut([first], [second])
        yield
        time.sleep(STALL_TIMEOUT / 3)
        self._network.heal()

    def reset_connections(self):
        for node in self._sources + self._receivers:
            node.reset_connections()

    def pause_source_briefly(self):
        for node in self._sources:
            node.pause()
        yield
        time.sleep(STALL_TIMEOUT / 2)
        for node in self._sources:
            node.resume()

    def pause_sender(self):
        self._sources[0].pause()

    def pause_receiver(self):
        self._receiver.pause()

    def slow_links(self):
        self._network.set_link_rate(SLOW_LINK_MBIT, queue_bytes=100_000)
        yield
        time.sleep(2 * STALL_TIMEOUT)
        self._network.set_link_rate(LINK_MBIT)


FAULTS = [name for name in vars(Faults) if not name.startswith("_")]
SAMPLE = {
    ("keyed", "upload", "cut_source"),
    ("sorted", "sample", "reset_connections"),
    ("partitioned", "sort", "cut_all_briefly"),
    ("refresh", "locate", "pause_receiver"),
    ("filtered", "commit", "cut_source"),
    ("filtered", "replication", "slow_links"),
}


def pytest_generate_tests(metafunc):
    cases = [(kind, phase, fault) for kind in PHASES for phase in PHASES[kind] for fault in FAULTS]
    if not metafunc.config.getoption("full_scale"):
        cases = [case for case in cases if case in SAMPLE]
    metafunc.parametrize(("kind", "phase", "fault"), cases)


def build_documents():
    """Return 12 MB of incompressible rows. A sample of the column `text` has about 6 MB."""
    generator = np.random.default_rng(1)
    texts = [generator.bytes(200) for _ in range(ROW_COUNT)]
    return pa.table({"id": generator.integers(0, 1 << 62, ROW_COUNT), "text": texts})


def prepare_pull(source, lab, kind):
    """Return a function that starts the pull, and the expected rows."""
    rows = build_documents()
    source.write("rows", rows.slice(0, ROW_COUNT // 3) if kind == "refresh" else rows)
    options = {"stall_timeout": STALL_TIMEOUT, "transfer_id": "tested"}
    if kind == "refresh":
        lab.pull("source", "rows").wait(30, replicated=True)
        source.write("rows", rows.slice(ROW_COUNT // 3), mode="append")
        return lambda: lab.refresh("rows", **options), rows
    if kind == "keyed":
        absent_keys = np.random.default_rng(2).integers(0, 1 << 62, 400_000)
        rows = rows.slice(100)
        options["keys"] = {"id": np.concatenate([absent_keys, rows["id"].to_numpy()])}
    elif kind == "filtered":
        options["where"] = "id % 10 > 0"
        rows = rows.filter(rows["id"].to_numpy() % 10 > 0)
    else:
        options["sort_by" if kind == "sorted" else "partition_by"] = ["text"]
        rows = rows.sort_by("text")
    return lambda: lab.pull("source", "rows", **options), rows


def count_received_bytes(platform):
    counters = platform.network.get_byte_counters()
    return sum(counters[node.host.index].received_bytes for node in platform.list_nodes("lab"))


def measure_last_progress(platform, future):
    """Return when the destination's links last had rows, once `future` is done."""
    progress_time, byte_count = time.monotonic(), count_received_bytes(platform)
    while not future.done():
        time.sleep(0.25)
        last_count, byte_count = byte_count, count_received_bytes(platform)
        if byte_count - last_count > MIN_PROGRESS_BYTES:
            progress_time = time.monotonic()
    return progress_time


def test_pull_completes_or_fails_on_time(kind, phase, fault):
    with (
        ThreadPoolExecutor(2) as executor,
        start_shaped_platform(
            {"source": 3, "lab": 3},
            node_memory_bytes=300 << 20,
            core_count=2,
            poll_interval_scale=1,
            preload=["tests.transfer.phase_gates"],
        ) as platform,
    ):
        source, lab = platform.connect("source"), platform.connect("lab")
        start_pull, expected = prepare_pull(source, lab, kind)
        directory = Path(platform.get_node("lab", 0).config.state_directory).parent.parent
        (gate := directory / f"gate-{phase}").touch()
        platform.network.set_link_rate(LINK_MBIT)

        def run_pull():
            try:
                start_pull().wait(90, replicated=True)
            except shardwire.TransferFailedError as error:
                return error, time.monotonic()
            return None, time.monotonic()

        future, coordinator = executor.submit(run_pull), 0
        if phase != "upload":
            wait_until((directory / "reached").exists, 30, interval=0.005)
            coordinator = lab.get_transfer("tested").last_status.coordinator
        if phase in PHASE_BYTES:
            min_bytes = count_received_bytes(platform) + PHASE_BYTES[phase]
            gate.unlink()
            wait_until(lambda: count_received_bytes(platform) > min_bytes, 30, interval=0.005)
        steps = getattr(Faults(platform, coordinator), fault)() or iter(())
        next(steps, None)
        gate.unlink(missing_ok=True)
        assert not future.done(), "the fault began after the pull"
        ending = executor.submit(list, steps)

        progress_time = measure_last_progress(platform, future)
        error, end_time = future.result()

        ending.result()
        platform.network.heal()
        platform.network.set_link_rate(FAST_LINK_MBIT)
        for node in platform.list_nodes("source") + platform.list_nodes("lab"):
            node.resume()
        if fault == "cut_source" and phase != "replication":
            assert end_time - progress_time <= STALL_TIMEOUT + REPORT_SECONDS
            assert error and lab.get_transfer("tested").last_status.state == "failed"
            assert ("rows" in lab.list_arrays()) == (kind == "refresh")
        else:
            assert error is None
            rows = lab.read("rows").read_all()
            assert (rows.sort_by("text") if kind == "partitioned" else rows).equals(expected)
