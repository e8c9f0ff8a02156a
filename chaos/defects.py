"""Deliberately broken builds, which prove that the checker detects a violation of each promise."""

import asyncio
import random
import sys
import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays import placement
from shardwire.maintenance.restoration import Restorer
from shardwire.management import status
from shardwire.model.metadata import Shard
from shardwire.node import main
from shardwire.query import scatter
from shardwire.query.mutation_queue import MutationQueue
from shardwire.scan import chunk_writer
from shardwire.store import BlockStore
from shardwire.transfer import service
from shardwire.transfer.coordinator import executor, pinning, planning, reporting
from shardwire.transfer.coordinator import state as coordinator_state
from shardwire.transfer.coordinator.events import RECORD_KEY
from shardwire.transfer.source_client import SourceClient

DEFECTS_VARIABLE = "CHAOS_DEFECTS"


def wrap_attribute(owner: object, name: str) -> Callable[[Callable], None]:
    """Replace a function with the decorated one, whose first argument is the original."""
    original = getattr(owner, name)

    def install_wrapper(wrapper: Callable) -> None:
        setattr(owner, name, lambda *args, **kwargs: wrapper(original, *args, **kwargs))

    return install_wrapper


def _publish_partial_array() -> None:
    @wrap_attribute(executor, "build_publish")
    def omit_first_shard(build_publish, state, version):
        first, *others = version.shards
        return build_publish(state, replace(version, shards=(Shard(first.node), *others)))


def _pin_after_acceptance() -> None:
    @wrap_attribute(pinning, "accept_transfer")
    def accept_without_pin(accept_transfer, attempt):
        if attempt.has_passed(attempt.timers.start_time + 1.5):
            accept_transfer(attempt)
        elif attempt.record.status.state == "accepting" and attempt.can_issue(RECORD_KEY):
            attempt.finish_phase("accept")
            record = attempt.record.update_status(state="counting", source_version="latest")
            reporting.save_record(attempt, record)

    @wrap_attribute(SourceClient, "pin_snapshot")
    def pin_latest_version(pin_snapshot, client, request):
        return pin_snapshot(client, replace(request, version_id=None))


def _block_event_loop() -> None:
    @wrap_attribute(planning, "plan_parts")
    def plan_after_blocking(plan_parts, *arguments):
        time.sleep(3)
        return plan_parts(*arguments)


def _leak_pins() -> None:
    wrap_attribute(SourceClient, "release_pin")(lambda *_: asyncio.sleep(0))

    @wrap_attribute(SourceClient, "pin_snapshot")
    def pin_without_expiry(pin_snapshot, client, request):
        return pin_snapshot(client, replace(request, ttl=pinning.SECOND_COPY_TTL_SECONDS))


def _leak_reservations() -> None:
    """Only node 0 of the destination leaks, and only until it restarts."""

    def release_all_but_one_byte(release_reservation, store, intent_id):
        release_reservation(store, intent_id)
        store._budget.reserve(f"leaked/{intent_id}", 1, sys.maxsize, uses_headroom=False)

    @wrap_attribute(main, "run_node")
    def run_with_leak(run_node, config, **options):
        if (config.cluster, config.node) == ("destination", 0):
            wrap_attribute(BlockStore, "release_reservation")(release_all_but_one_byte)
        run_node(config, **options)


def _ignore_request_conflicts() -> None:
    wrap_attribute(service, "_require_same_request")(lambda *_: None)


def _store_one_copy() -> None:
    placement.DEFAULT_REPLICAS -= 1


def _omit_failover() -> None:
    def call_first_holder(call_holders, holders, *arguments):
        return call_holders(list(holders)[:1], *arguments)

    wrap_attribute(scatter, "call_any_holder")(call_first_holder)


def _hide_missing_copies() -> None:
    """A node that restarts empty restores nothing, and reports that it lacks nothing."""
    wrap_attribute(Restorer, "set_missing_copies")(lambda *_, **__: None)
    wrap_attribute(status, "measure_under_replicated_bytes")(lambda *_: 0)


def _delay_mutations() -> None:
    @wrap_attribute(MutationQueue, "enter")
    async def enter_after_delay(enter, *arguments):
        await asyncio.sleep(2.5)
        return await enter(*arguments)


def _ignore_stalls() -> None:
    wrap_attribute(coordinator_state, "_check_timeouts")(lambda *_: None)


def _corrupt_some_chunks() -> None:
    @wrap_attribute(chunk_writer, "compute_chunk_checksum")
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
    "slow_mutations": Defect("P3", _delay_mutations),
    "reservation_leak": Defect("P4", _leak_reservations),
    "ignored_stall": Defect("P4", _ignore_stalls),
    "hidden_loss": Defect("P6", _hide_missing_copies),
    "no_failover": Defect("failover", _omit_failover),
    "corrupt_sender": Defect("error", _corrupt_some_chunks),
}
