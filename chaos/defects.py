"""Deliberately broken builds, which prove that the checker detects a violation of each promise."""

import asyncio
import random
import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays import placement
from shardwire.model import Shard
from shardwire.scan import worker
from shardwire.transfer import control, phases
from shardwire.transfer.coordinator import Coordinator
from shardwire.transfer.source_client import SourceClient

DEFECTS_VARIABLE = "CHAOS_DEFECTS"


def wrap_attribute(owner: object, name: str) -> Callable[[Callable], None]:
    """Replace a function with the decorated one, whose first argument is the original."""
    original = getattr(owner, name)

    def install_wrapper(wrapper: Callable) -> None:
        setattr(owner, name, lambda *args, **kwargs: wrapper(original, *args, **kwargs))

    return install_wrapper


def _publish_partial_array() -> None:
    @wrap_attribute(phases, "build_publish")
    def omit_first_shard(build_publish, state, version):
        first, *others = version.shards
        return build_publish(state, replace(version, shards=(Shard(first.node), *others)))


def _pin_after_acceptance() -> None:
    @wrap_attribute(Coordinator, "_run_phases")
    async def accept_without_pin(run_phases, coordinator):
        attempt = coordinator.attempt
        if attempt.record.status.state == "accepting":
            attempt.progress.finish_phase("accept")
            record = attempt.record.update_status(state="counting", source_version="latest")
            await attempt.save_record(record)
            await asyncio.sleep(1.5)
        await run_phases(coordinator)

    @wrap_attribute(SourceClient, "pin_snapshot")
    def pin_latest_version(pin_snapshot, client, pin_key, transfer_id, spec, _, *arguments):
        return pin_snapshot(client, pin_key, transfer_id, spec, None, *arguments)


def _block_event_loop() -> None:
    @wrap_attribute(phases, "plan_transfer")
    def plan_after_blocking(plan_transfer, *arguments):
        time.sleep(3)
        return plan_transfer(*arguments)


def _leak_pins() -> None:
    wrap_attribute(SourceClient, "release_pin")(lambda *_: asyncio.sleep(0))

    @wrap_attribute(SourceClient, "pin_snapshot")
    def pin_without_expiry(pin_snapshot, *arguments):
        return pin_snapshot(*arguments[:-1], None)


def _ignore_request_conflicts() -> None:
    wrap_attribute(control, "_require_same_request")(lambda *_: None)


def _store_one_copy() -> None:
    placement.DEFAULT_REPLICAS -= 1


def _corrupt_some_chunks() -> None:
    @wrap_attribute(worker, "compute_chunk_checksum")
    def compute_wrong_checksum(compute_checksum, *arguments):
        return compute_checksum(*arguments) ^ (random.random() < 0.05)


class Defect(NamedTuple):
    promise: str
    install: Callable[[], None]


DEFECTS = {
    "partial_publish": Defect("P1", _publish_partial_array),
    "late_pin": Defect("P2", _pin_after_acceptance),
    "blocked_event_loop": Defect("P3", _block_event_loop),
    "pin_leak": Defect("P4", _leak_pins),
    "ignored_conflict": Defect("P5", _ignore_request_conflicts),
    "single_copy": Defect("P6", _store_one_copy),
    "corrupt_sender": Defect("error", _corrupt_some_chunks),
}
