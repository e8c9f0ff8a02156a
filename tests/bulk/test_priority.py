"""A busy bulk process is in the idle class, except while that starves it."""

import os
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

import shardwire
from shardwire.bulk import priority
from shardwire.system.processes import read_cpu_seconds
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal, build_noise, throttle_transfers

requires_privilege = pytest.mark.skipif(
    not priority.can_leave_idle_class(), reason="needs CAP_SYS_NICE or RLIMIT_NICE"
)


def run_intervals(monkeypatch, core_shares, is_runnable=True):
    """Return, for each interval of 0.25 s, whether it ends in the idle class."""
    state, policies = SimpleNamespace(now=0.0, cpu_seconds=0.0), [os.SCHED_BATCH]
    monkeypatch.setattr(priority, "time", SimpleNamespace(monotonic=lambda: state.now))
    monkeypatch.setattr(priority, "read_cpu_seconds", lambda pid: state.cpu_seconds)
    monkeypatch.setattr(priority, "is_runnable", lambda pid: is_runnable)
    process, results = priority.ProcessPriority(0), []
    process._replace_policy = lambda old_policy, new_policy: policies.append(new_policy)
    for share in core_shares:
        state.now += 0.25
        state.cpu_seconds += 0.25 * share
        process.update_class(state.now, True)
        results.append(policies[-1] == os.SCHED_IDLE)
    return results


def test_process_that_runs_or_waits_for_its_link_stays_in_the_idle_class(monkeypatch):
    assert all(run_intervals(monkeypatch, [0.2] * 20))
    assert all(run_intervals(monkeypatch, [0.01] * 20, is_runnable=False))


def test_starved_process_leaves_the_idle_class_for_ever_longer_times(monkeypatch):
    results = run_intervals(monkeypatch, [0.003] * 2000)
    assert results[:2] == [True, False]
    assert not any(map(min, results, results[1:]))
    assert 0 < sum(results[-1000:]) < 10


def test_process_returns_to_the_idle_class_after_the_starvation(monkeypatch):
    assert all(run_intervals(monkeypatch, [0.003] * 1000 + [1.0] * 200)[-50:])


def test_cpu_time_of_another_process():
    code = "import time\nwhile time.process_time() < 0.1: pass\nprint(flush=True); input()"
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], **options) as process:
        process.stdout.readline()
        assert read_cpu_seconds(process.pid) >= 0.1
        process.communicate(b"\n")
    assert read_cpu_seconds(process.pid) == 0


@requires_privilege
def test_threads_are_in_the_idle_class_only_during_a_pull():
    table = build_noise(4_000_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, core_count=1) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("noise", table)

        def list_policies():
            pids = platform.get_node("lab", 0).bulk_pids
            threads = (thread for pid in pids for thread in psutil.Process(pid).threads())
            return {os.sched_getscheduler(thread.id) for thread in threads}

        # No call waits for a process to start.
        while not list_policies():
            lab.pull("mother", "noise").wait(60)
            lab.drop("noise")
        with throttle_transfers(mother, node_mbit=1):
            transfer = lab.pull("mother", "noise")
            wait_until(lambda: list_policies() == {os.SCHED_OTHER, os.SCHED_IDLE})
        transfer.wait(60)
        assert_array_equal(lab, "noise", table)
        wait_until(lambda: list_policies() == {os.SCHED_OTHER, os.SCHED_BATCH})
