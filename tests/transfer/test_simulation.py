"""Seeded fault schedules find no violation, and do find each defect that is put back."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from shardwire.arrays.pins import Pin
from shardwire.errors import OutcomeUnknownError
from shardwire.transfer.coordinator import (
    assembling,
    attempt,
    balancing,
    delivery,
    events,
    holdings,
    replication,
    reservations,
    state,
)
from shardwire.transfer.records import TransferRecord
from tests.transfer.simulation import platform
from tests.transfer.simulation.model import count_runs
from tests.transfer.simulation.schedule import Schedule, run_schedule

SEEDS = range(3000)


@pytest.mark.parametrize("batch_index", range(3))
def test_schedules_have_no_violation(batch_index):
    outcomes = Counter(map(run_schedule, SEEDS[batch_index::3]))
    assert outcomes["replicated"] > outcomes["failed"] > outcomes["cancelled"] > 0


def test_refresh_schedules_have_no_violation():
    outcomes = Counter(run_schedule(seed, is_refresh=True) for seed in SEEDS[:1000])
    assert outcomes["replicated"] > outcomes["failed"] > outcomes["cancelled"] > 0


@pytest.mark.parametrize("is_refresh", [False, True])
def test_schedules_whose_pin_is_no_copy_have_no_violation(is_refresh):
    outcomes = Counter(run_schedule(seed, is_refresh, shares_domains=True) for seed in SEEDS[:400])
    assert outcomes["replicated"] > outcomes["failed"] > 0


@pytest.mark.parametrize("shares_domains", [False, True])
def test_schedules_that_partition_or_sort_have_no_violation(shares_domains):
    options = {"shares_domains": shares_domains, "is_shuffle": True}
    outcomes = Counter(run_schedule(seed, **options) for seed in SEEDS[:300])
    assert outcomes["replicated"] > outcomes["failed"] > 0


def test_lost_partitions_are_rebuilt_within_the_reservation():
    assert run_schedule(141, is_shuffle=True) == "replicated"


@pytest.mark.parametrize("seed", [3869, 4336, 7873, 8697, 10009])
def test_surplus_staged_rows_make_room_for_copies(seed):
    assert run_schedule(seed, is_shuffle=True) == "replicated"


def test_slow_node_does_not_delay_a_partitioned_pull():
    assert run_schedule(7835, is_shuffle=True) == "replicated"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="KP1: helpers need free memory")
def test_slow_node_does_not_delay_a_partitioned_pull_onto_full_nodes():
    assert run_schedule(12321, is_shuffle=True) == "replicated"


def test_node_that_leaves_an_unrecorded_plan_frees_its_rows(monkeypatch):
    # This seed draws no fault, and leaves three nodes enough memory for all rows.
    simulated = Schedule(289).platform
    send_command, omitted_node = simulated._send_command, len(simulated.workers) - 1

    def lose_early_plan(coordinator, command):
        if not (isinstance(command, events.SaveRecord) and command.record.is_plan_early):
            return send_command(coordinator, command)
        simulated.catalog.update_member(omitted_node, is_draining=True)
        error = OutcomeUnknownError("the call timed out")
        simulated.schedule_call(1.0, simulated._send_reply, coordinator, command, error)

    monkeypatch.setattr(simulated, "_send_command", lose_early_plan)
    simulated.start_coordinator(0)
    simulated.run_until(60.0, lambda: False)

    holders = {node for shard in simulated.catalog.shards for node in shard.extent_holders}
    if omitted_node in holders or not simulated.catalog.record.status.is_replicated:
        pytest.fail(f"the transfer did not finish without node {omitted_node}")
    assert simulated.workers[omitted_node].held_bytes == 0


def test_early_plan_that_is_recorded_late_leaves_no_reservation(monkeypatch):
    simulated = Schedule(289).platform
    send_command, added_node = simulated._send_command, len(simulated.workers) - 1
    simulated.catalog.update_member(added_node, is_draining=True)
    early_commands, reserved_sizes = [], []

    def delay_early_plan(coordinator, command):
        is_save = isinstance(command, events.SaveRecord)
        if is_save and command.record.is_plan_early and not early_commands:
            early_commands.append(command)
            simulated.catalog.update_member(added_node, is_draining=False)
            error = OutcomeUnknownError("the call timed out")
            return simulated.schedule_call(1.0, simulated._send_reply, coordinator, command, error)
        if is_save and early_commands and command.record.parts and not reserved_sizes:
            reserved_sizes.append(simulated.workers[added_node].reserved_bytes)
            # Without its conditions, as if the node had only been unreachable.
            early = early_commands[0]
            simulated.catalog.save_record(early.record, early.checkpoint, simulated.now)
        return send_command(coordinator, command)

    monkeypatch.setattr(simulated, "_send_command", delay_early_plan)
    simulated.start_coordinator(0)
    simulated.run_until(60.0, lambda: False)

    assert simulated.catalog.record.status.is_replicated and simulated.catalog.record.is_plan_early
    assert reserved_sizes[0] > simulated.workers[added_node].reserved_bytes == 0


def test_schedules_with_a_loose_bound_have_no_violation(monkeypatch):
    def count_loose_runs(snapshot):
        return [
            [replace(run, stored_bytes=2 * run.stored_bytes) for run in runs]
            for runs in count_runs(snapshot)
        ]

    monkeypatch.setattr(platform, "count_runs", count_loose_runs)
    outcomes = Counter(map(run_schedule, SEEDS[:600]))
    assert outcomes["replicated"] > outcomes["failed"] > outcomes["cancelled"] > 0


def test_simulation_detects_an_ignored_loss_of_linked_rows(monkeypatch):
    monkeypatch.setattr(holdings, "list_lost_link_holders", lambda *_: set())
    for seed in SEEDS:
        try:
            run_schedule(seed, is_refresh=True)
        except AssertionError as error:
            # The defect also keeps some transfers from ending.
            if "rows without a holder" in str(error):
                return
    pytest.fail("no schedule lost rows")


@pytest.mark.parametrize("seed", [4409, 4935, 19284, 22178, 27518, 43594, 52771, 65884])
def test_schedule_that_once_left_replication_stuck(seed):
    assert run_schedule(seed) == "replicated"


@pytest.mark.parametrize("seed", [1196, 3600, 4078, 4264, 7371])
def test_tiny_pull_that_receives_nothing_leaves_no_long_pin(seed):
    assert run_schedule(seed) in ("failed", "cancelled")


def test_seed_replays_exactly():
    def record_trace(seed):
        schedule = Schedule(seed)
        schedule.platform.trace = []
        schedule.run()
        return repr(schedule.platform.trace)

    assert all(record_trace(seed) == record_trace(seed) for seed in SEEDS[:20])


def test_transition_leaves_its_argument_unchanged(monkeypatch):
    def apply_and_compare(previous, batch, now):
        expected = repr(previous)
        result = state.apply_events(previous, batch, now)
        assert repr(previous) == expected
        return result

    monkeypatch.setattr(platform, "apply_events", apply_and_compare)
    for seed in SEEDS[:20]:
        run_schedule(seed)


def omit_timeout_after_commit(monkeypatch):
    monkeypatch.setattr(replication, "_report_stall", lambda *_: None)


def count_resent_rows_as_progress(monkeypatch):
    monkeypatch.setattr(attempt, "MAX_REPEAT_COUNT", math.inf)


def keep_manifests_of_lost_holders(monkeypatch):
    monkeypatch.setattr(assembling, "_is_valid", lambda *_: True)


def never_move_stripes(monkeypatch):
    monkeypatch.setattr(balancing, "_move_stripes", lambda *_: None)
    monkeypatch.setattr(reservations, "list_silent_nodes", lambda _: (frozenset(), frozenset()))


def extend_pin_when_streaming_starts(monkeypatch):
    monkeypatch.setattr(delivery, "_is_nearly_delivered", lambda attempt: True)


def release_second_copy_without_force(monkeypatch):
    monkeypatch.setattr(Pin, "is_second_copy", False)


def drain_without_waiting_for_pulls(monkeypatch):
    monkeypatch.setattr(TransferRecord, "writes_to", lambda record, node: False)


def commit_without_comparing_grants(monkeypatch):
    record_grants = delivery.record_grants
    monkeypatch.setitem(
        state._RESULT_HANDLERS,
        state.events.AuthorizeOwner,
        lambda attempt, command, conditions: record_grants(attempt, command, type(conditions)()),
    )


def test_simulation_detects_a_published_manifest_with_a_lost_holder(monkeypatch):
    keep_manifests_of_lost_holders(monkeypatch)
    undetected = {"a lost copy was confirmed", "rows without a holder were published"}
    for seed in SEEDS:
        try:
            run_schedule(seed)
        except AssertionError as error:
            undetected = {violation for violation in undetected if violation not in str(error)}
        if not undetected:
            break
    assert undetected == set()


@pytest.mark.parametrize(
    ("install_defect", "violation"),
    [
        (omit_timeout_after_commit, "has no outcome"),
        (count_resent_rows_as_progress, "has no outcome"),
        (keep_manifests_of_lost_holders, "is active after the last fault"),
        (never_move_stripes, "rows stay unreadable"),
        (extend_pin_when_streaming_starts, "keeps its pin"),
        (release_second_copy_without_force, "lost their pin"),
        (drain_without_waiting_for_pulls, "drained node holds rows"),
        (commit_without_comparing_grants, "dropped user's pull committed"),
    ],
)
def test_simulation_detects_a_defect(monkeypatch, install_defect, violation):
    install_defect(monkeypatch)
    with pytest.raises(AssertionError, match=violation):
        for seed in SEEDS:
            run_schedule(seed)
