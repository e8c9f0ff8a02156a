"""The main job at its worst: 64 -> 24 nodes onto a destination that ends 90% full.

A sender is lost at 90% progress, and a receiver between commit and replication.
"""

import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import shardwire
from chaos import model, tables
from chaos.monitor import take_sample
from chaos.node_faults import get_switches, set_switch
from chaos.runner import ERROR_MARKERS, save_node_logs

_NODE_COUNTS = {"source": 64, "destination": 24}
_NODE_MEMORY_BYTES = 32 << 20
_FILL_FRACTION = 0.9
_FILL_MARGIN = 0.002
_TRIAL_SHARD_ROW_COUNT = 400_000
_LOSS_PROGRESS = 0.9
# The pull then streams for about 10 s, so that its last tenth can meet a fault.
_SENDER_MBIT = 4
_STALL_TIMEOUT = 60.0
_STEP_TIMEOUT = _STALL_TIMEOUT + 30
_POLL_SECONDS = 0.02
_STATES = ("counting", "streaming", "committed")
_ARRAY = "events"


class ViolationError(Exception):
    """A result or a status contradicts a promise."""


def run_main_job(seed: int, resident_share: float, directory: Path) -> None:
    """An earlier array takes `resident_share` of the memory that the destination finally uses."""
    with shardwire.LocalPlatform(
        _NODE_COUNTS,
        catalog="etcd",
        node_memory_bytes=_NODE_MEMORY_BYTES,
        preload=["chaos.preload"],
    ) as platform:
        try:
            _MainJob(platform, seed, resident_share).run_steps()
        finally:
            logs = save_node_logs(platform, directory)
    for path, log in logs.items():
        _require(not any(marker in log for marker in ERROR_MARKERS), f"{path} has a traceback")


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise ViolationError(message)


class _MainJob:
    def __init__(self, platform: shardwire.LocalPlatform, seed: int, resident_share: float) -> None:
        self._platform = platform
        self._random = random.Random(seed)
        self._source, self._destination = map(platform.connect, _NODE_COUNTS)
        row_count = self._measure_shard_row_count()
        if resident_share:
            self._write_source(int(resident_share * row_count))
            self._destination.pull("source", _ARRAY, name="resident").wait(replicated=True)
            self._source.drop(_ARRAY)
        self._contents = self._write_source(int((1 - resident_share) * row_count))
        self._source.limit_destination("destination", node_mbit=_SENDER_MBIT)
        self._start_time = time.monotonic()
        self._transfer = self._destination.pull("source", _ARRAY)
        self._status = self._transfer.last_status

    def run_steps(self) -> None:
        receivers = self._platform.list_nodes("destination")
        # From here on, only the pin keeps the rows.
        self._source.drop(_ARRAY)
        with ExitStack() as delay:
            for node in receivers:
                set_switch(get_switches(node), "delays_copies", delay)
            self._wipe_sender()
            self._wait_until(lambda: self._status.state == "committed", "committed")
            receiver, other = self._random.sample(receivers, 2)
            receiver.kill(wipe=True)
            self._check_status()
            _require(not self._status.is_replicated, "is_replicated is True without copies")
            self._print_event(f"lost receiver {receiver.config.node}")
        self._wait_until(self._verify_array, "readable and exact")
        self._wait_until(lambda: self._status.is_replicated or self._status.error, "has an outcome")
        if not self._status.is_replicated:
            # The copies need not fit on the 23 remaining nodes.
            _require("does not fit" in self._status.error, f"replication failed: {self._status}")
            self._print_event(self._status.error)
            _require(self._verify_array(), "the array is unreadable while replication waits")
            receiver.start()
        self._wait_until(lambda: self._status.is_replicated, "replicated")
        self._wait_until(lambda: not self._source.get_status().pin_count, "pin released")
        fraction = take_sample(self._destination, "destination").used_fraction
        _require(fraction >= _FILL_FRACTION, f"the destination is only {fraction:.1%} full")
        other.kill(wipe=True)
        _require(self._verify_array(), "the replicated array did not survive another loss")
        self._print_event(
            f"{self._status.row_count:,} rows exact after the loss of receiver "
            f"{other.config.node} too; the live nodes were {fraction:.1%} full"
        )

    def _measure_shard_row_count(self) -> int:
        """Pull a smaller array, and scale its size by the memory that it takes."""
        self._write_source(_TRIAL_SHARD_ROW_COUNT)
        self._destination.pull("source", _ARRAY).wait(_STEP_TIMEOUT, replicated=True)
        fraction = take_sample(self._destination, "destination").used_fraction
        for side, client in zip(_NODE_COUNTS, (self._source, self._destination), strict=True):
            client.drop(_ARRAY)
            deadline = time.monotonic() + _STEP_TIMEOUT
            while take_sample(client, side).used_fraction:
                _require(time.monotonic() < deadline, f"the {side} keeps a dropped array")
                time.sleep(_POLL_SECONDS)
        return int(_TRIAL_SHARD_ROW_COUNT * (_FILL_FRACTION + _FILL_MARGIN) / fraction)

    def _write_source(self, shard_row_count: int) -> model.Contents:
        nodes = range(_NODE_COUNTS["source"])
        contents = tuple(model.generate_batch(self._random, shard_row_count) for _ in nodes)
        self._source.write_shards(_ARRAY, [tables.build_table((batch,)) for batch in contents])
        return contents

    def _wipe_sender(self) -> None:
        """Choose the sender that has delivered least, and so has most left to send."""
        self._wait_until(lambda: self._status.progress >= 0.8 * _LOSS_PROGRESS, "streaming")
        while (status := self._transfer.get_status()).progress < _LOSS_PROGRESS:
            _require(status.state == "streaming", f"unexpected state: {status}")
            time.sleep(_POLL_SECONDS)
        sender = min(
            self._platform.list_nodes("source"),
            key=lambda n: sum(f.wire_bytes for f in status.flows if f.sender == n.config.node),
        )
        sender.kill(wipe=True)
        _require(self._transfer.get_status().state == "streaming", "the sender was lost too late")
        self._print_event(f"lost sender {sender.config.node} at {status.progress:.0%}")

    def _wait_until(self, condition: Callable[[], object], event: str) -> None:
        deadline = time.monotonic() + _STEP_TIMEOUT
        while not condition():
            _require(time.monotonic() < deadline, f"timeout before {event!r}: {self._status}")
            time.sleep(_POLL_SECONDS)
            self._check_status()
        self._print_event(event)

    def _check_status(self) -> None:
        """Compare the transfer's status with what both clusters report before and after it."""
        was_pinned = self._source.get_status().pin_count > 0
        was_visible = _ARRAY in self._destination.list_arrays()
        previous, status = self._status, self._transfer.get_status()
        is_visible = _ARRAY in self._destination.list_arrays()
        cluster = self._destination.get_status()
        self._status, is_committed = status, status.state == "committed"
        has_copies = is_committed and not cluster.under_replicated_bytes
        conditions = {
            "state": status.state in _STATES[_STATES.index(previous.state) :],
            "visibility": was_visible <= is_committed <= is_visible,
            "source_version": status.source_version == previous.source_version,
            "progress": float(is_committed) <= status.progress <= 1,
            "row_count": status.state == "counting"
            or status.row_count == model.count_rows(self._contents),
            "error": status.error is None or (is_committed and not status.is_replicated),
            "is_replicated": previous.is_replicated <= status.is_replicated <= has_copies,
            "pin_count": was_pinned or has_copies,
            "lost_row_count": cluster.lost_row_count == 0,
        }
        for name, is_true in conditions.items():
            if not is_true:
                raise ViolationError(
                    f"wrong {name}: {status}, {was_pinned=}, {cluster.under_replicated_bytes=}"
                )

    def _verify_array(self) -> bool:
        """Return False if some rows are unavailable."""
        try:
            table = self._destination.read(_ARRAY).read_all()
        except shardwire.DataUnavailableError:
            return False
        _require(tables.summarize_table(table) == self._contents, "the array has other rows")
        return True

    def _print_event(self, event: str) -> None:
        print(f"{time.monotonic() - self._start_time:5.1f} s: {event}", flush=True)
