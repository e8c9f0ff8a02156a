"""Slow and lost receivers in virtual time: what they cost, and what stays as planned."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from shardwire.model.metadata import NodeAddress
from shardwire.transfer.assignment import list_stripes
from tests.transfer.simulation import faults
from tests.transfer.simulation.model import ROW_BYTES, Catalog, Source
from tests.transfer.simulation.platform import Platform
from tests.transfer.simulation.receivers import Worker
from tests.transfer.simulation.schedule import Schedule

SOURCE_NODE_COUNT, NODE_COUNT, SHARD_ROW_COUNT = 16, 8, 100_000
STREAM_SECONDS = 12.0
PART_ROW_COUNT = SOURCE_NODE_COUNT * SHARD_ROW_COUNT // NODE_COUNT


class AddressedSource(Source):
    def pin_snapshot(self, request, now):
        addresses = [NodeAddress("mother", n, "host", 1, 2) for n in range(SOURCE_NODE_COUNT)]
        return replace(super().pin_snapshot(request, now), addresses=tuple(addresses))


@pytest.fixture
def platform():
    record = replace(Schedule(0).record, replicas=2, stall_timeout=60.0, deadline=None)
    record = record.update_status(request=replace(record.status.request, partition="rows"))
    platform = Platform(
        Random(0),
        Catalog(record, NODE_COUNT),
        AddressedSource([SHARD_ROW_COUNT] * SOURCE_NODE_COUNT, admission_time=0.0),
        [Worker(1 << 40) for _ in range(NODE_COUNT)],
        rows_per_second=PART_ROW_COUNT / STREAM_SECONDS,
    )
    platform.trace, platform.count_seconds, platform.assembly_seconds = [], 0.01, 0.0
    platform.start_coordinator(0)
    return platform


def run_until_replicated(platform):
    platform.run_until(600, lambda: platform.catalog.record.status.is_replicated)
    assert platform.catalog.record.status.is_replicated
    assert all(platform.receivers.count_copies(shard) == 2 for shard in platform.catalog.shards)


def list_source_accesses(platform):
    requests = (
        getattr(getattr(event, "command", None), "request", None) for *_, event in platform.trace
    )
    return [request.source for request in requests if getattr(request, "source", None)]


def test_equal_receivers_move_no_stripe_and_replicate_in_twice_the_time(platform):
    run_until_replicated(platform)

    assert [access.is_sender_bound for access in list_source_accesses(platform)] == [False] * 8
    assert platform.receivers.discarded_row_count == 0
    assert platform.commit_time < 1.03 * STREAM_SECONDS
    assert platform.now < 2.05 * platform.commit_time


@pytest.mark.parametrize(("speed", "max_factor"), [(0.6, 1.12), (0.25, 1.2), (0.05, 1.2)])
def test_slow_receiver_delays_only_the_replication(platform, speed, max_factor):
    platform.workers[3].speed = speed
    run_until_replicated(platform)

    assert platform.commit_time < max_factor * STREAM_SECONDS
    assert [shard.node for shard in platform.catalog.shards] == list(range(NODE_COUNT))
    held_sizes = [worker.held_bytes for worker in platform.workers]
    assert held_sizes == pytest.approx([2 * PART_ROW_COUNT * ROW_BYTES] * NODE_COUNT, rel=0.01)
    # The helpers share the two source nodes that own the slow receiver's rows.
    assert all(access.is_sender_bound for access in list_source_accesses(platform)[-3:-1])


def test_slow_receiver_that_starts_all_its_stripes_at_once_is_relieved_early(platform, monkeypatch):
    receivers, pull_rows = platform.receivers, platform.receivers._pull_rows
    tick_row_count = PART_ROW_COUNT / STREAM_SECONDS * receivers.tick_seconds

    def pull_equal_share(worker, stripe, max_count):
        share = tick_row_count * worker.speed / len(receivers._list_work(worker)[0])
        return pull_rows(worker, stripe, min(max_count, math.ceil(share)))

    monkeypatch.setattr(receivers, "_pull_rows", pull_equal_share)
    platform.workers[3].speed = 0.25
    platform.run_until(600, lambda: platform.catalog.shards)

    wire_bytes = sum(worker.wire_bytes for worker in platform.workers)
    assert platform.commit_time < 1.2 * STREAM_SECONDS
    assert wire_bytes < 1.02 * NODE_COUNT * PART_ROW_COUNT * ROW_BYTES


@pytest.mark.parametrize("fault", [faults.wipe_node, faults.pause_node])
def test_receiver_lost_at_90_percent_costs_two_seconds_and_the_survivors_links(platform, fault):
    platform.run_until(0.9 * STREAM_SECONDS, lambda: False)
    next(steps := fault(platform, 3))
    run_until_replicated(platform)

    assert platform.commit_time < STREAM_SECONDS * NODE_COUNT / (NODE_COUNT - 1) + 2
    assert all(3 not in shard.extent_holders for shard in platform.catalog.shards)
    steps.close()


@pytest.mark.parametrize(("fraction", "state"), [(0.9, "streaming"), (1.1, "committed")])
def test_only_successors_of_an_even_plan_are_sender_bound(platform, fraction, state):
    platform.run_until(fraction * STREAM_SECONDS, lambda: False)
    assert platform.catalog.record.status.state == state
    assert {access.is_sender_bound for access in list_source_accesses(platform)} == {False}
    platform.trace.clear()
    next(steps := faults.wipe_node(platform, 3))
    run_until_replicated(platform)

    assert {access.is_sender_bound for access in list_source_accesses(platform)} == {True}
    steps.close()


def test_lost_receiver_discards_no_copy_between_other_nodes(platform):
    platform.run_until(1.6 * STREAM_SECONDS, lambda: False)
    stripes = list_stripes(platform.catalog.record.parts)
    kept_starts = {stripe.start for stripe in stripes if 3 not in stripe.holders}
    before = [{s: list(w.extents.get(s, ())) for s in kept_starts} for w in platform.workers]
    next(steps := faults.pause_node(platform, 3))
    run_until_replicated(platform)

    for worker, extents_by_start in zip(platform.workers, before, strict=True):
        for start, extents in extents_by_start.items():
            assert worker.extents.get(start, [])[: len(extents)] == extents
    assert sum(len(extents) for each in before for extents in each.values()) > 1000
    steps.close()


def test_receiver_that_serves_copies_is_not_replaced(platform, monkeypatch):
    for worker in platform.workers:
        worker.speed = 0.25
    platform.run_until(600, lambda: platform.commit_time + 1 < platform.now)
    parts, send_command = platform.catalog.record.parts, platform._send_command

    def send_unless_cut(coordinator, command):
        is_cut = getattr(command, "node", None) == 3
        platform.faults["paused", 3] += is_cut
        send_command(coordinator, command)
        platform.faults["paused", 3] -= is_cut

    monkeypatch.setattr(platform, "_send_command", send_unless_cut)
    platform.run_until(platform.now + 14, lambda: False)

    assert platform.catalog.record.parts == parts
    assert platform.receivers.discarded_row_count == 0
