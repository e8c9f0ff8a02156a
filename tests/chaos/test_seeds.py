"""Short runs against real processes and etcd. Latency is checked only by the command line."""

from dataclasses import replace
from itertools import islice

import pytest

from chaos.checker import check_history
from chaos.defects import DEFECTS
from chaos.history import load_history
from chaos.profiles import PROFILES, Profile, WorkloadOptions
from chaos.runner import run_local_seed
from chaos.schedule import FAULT_KINDS, generate_sequences
from shardwire.local.etcd import find_etcd

requires_etcd = pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
SMALL_WORKLOAD = {"client_count": 2, "thread_count": 2, "max_row_count": 20_000}


def list_violations(history):
    return [violation for violation in check_history(history) if violation.promise != "P3"]


def test_schedule_depends_only_on_seed_and_covers_every_kind():
    def list_faults(seed):
        sequences = (s for profile in PROFILES.values() for s in generate_sequences(seed, profile))
        return [fault for sequence in sequences for fault in islice(sequence, 60)]

    assert list_faults(1) == list_faults(1) != list_faults(2)
    assert {fault.kind for fault in list_faults(1)} == set(FAULT_KINDS)


@pytest.mark.parametrize("name", PROFILES)
def test_profile_schedules_each_of_its_kinds(name):
    sequences = generate_sequences(1, PROFILES[name])
    kinds = {fault.kind for sequence in sequences for fault in islice(sequence, 60)}
    assert kinds == set(PROFILES[name].kinds)


def test_suite_has_1000_faults():
    assert sum(profile.fault_count for profile in PROFILES.values()) >= 1000


@pytest.mark.exclusive
@requires_etcd
def test_seed_has_no_violation(tmp_path):
    workload = WorkloadOptions(**SMALL_WORKLOAD)
    run_local_seed(1, tmp_path, replace(PROFILES["standard"], fault_count=16, workload=workload))

    history = load_history(tmp_path)
    assert list_violations(history) == []
    assert sum(fault.is_triggered for fault in history.faults) >= 16
    kinds = {operation.request.kind for operation in history.operations if operation.is_successful}
    assert kinds >= {"pull", "create", "read", "query", "drop"}


@pytest.mark.exclusive
@requires_etcd
def test_broken_build_is_detected(tmp_path):
    messages = {
        "partial_publish": "partial or corrupt result",
        "pin_leak": "the source keeps pin_count",
        "ignored_conflict": "a different request was not rejected",
        "single_copy": "unreadable after the last fault",
    }
    profile = Profile(
        source_node_count=2,
        destination_node_count=2,
        fault_count=8,
        kinds=("wipe", "skew_clock"),
        defects=tuple(messages),
        workload=WorkloadOptions(**SMALL_WORKLOAD, stall_timeout=3, cleanup_timeout=2),
    )
    run_local_seed(2, tmp_path, profile)
    violations = list_violations(load_history(tmp_path))
    for name, text in messages.items():
        assert any(v.promise == DEFECTS[name].promise and text in v.message for v in violations), (
            name
        )
