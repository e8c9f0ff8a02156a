"""The order of tasks, on one thread and with a simulated CPU clock."""

import threading
from collections import Counter
from concurrent.futures import wait
from functools import partial
from types import SimpleNamespace

import pytest

from shardwire.errors import OverloadedError
from shardwire.scan import scheduler as scheduler_module
from shardwire.scan.scheduler import (
    LOCAL_TENANT,
    REPAIR_TENANT,
    JobCancelledError,
    MemoryBudget,
    Scheduler,
)


class PausedScheduler:
    def __init__(self):
        self.scheduler = Scheduler(1, 0)
        self.cpu_seconds = 0.0
        self.order, self.futures = [], []
        self._has_resumed = threading.Event()
        self.scheduler.get_job("pause", "pause").submit_task(self._has_resumed.wait)

    def submit_tasks(self, tenant, job_id, task_count, used_seconds=10.0):
        job = self.scheduler.get_job(tenant, job_id)
        job.cpu_seconds = used_seconds
        futures = [job.submit_task(partial(self._use_cpu, job_id)) for _ in range(task_count)]
        self.futures += futures
        return futures

    def run_tasks(self):
        self._has_resumed.set()
        assert not wait(self.futures, 30).not_done
        return self.order

    def _use_cpu(self, job_id):
        self.cpu_seconds += 0.01
        self.order.append(job_id)


@pytest.fixture
def paused(monkeypatch):
    paused = PausedScheduler()
    monkeypatch.setattr(scheduler_module, "time", SimpleNamespace(monotonic=lambda: 0.0))
    monkeypatch.setattr(scheduler_module, "get_thread_cpu_seconds", lambda: paused.cpu_seconds)
    return paused


def test_tenants_get_equal_shares_whatever_their_job_counts(paused):
    for index in range(10):
        paused.submit_tasks("busy", f"busy{index}", 100)
    paused.submit_tasks("lab", "lab", 100)

    assert 48 <= Counter(paused.run_tasks()[:100])["lab"] <= 52


def test_short_job_overtakes_long_jobs(paused):
    for index in range(12):
        paused.submit_tasks(f"cluster{index}", f"pull{index}", 50)
    paused.submit_tasks(LOCAL_TENANT, "scan", 50)
    paused.submit_tasks(LOCAL_TENANT, "short", 8, used_seconds=0.005)

    # With equal weights, it would end after 8 * 2 * 13 tasks.
    assert Counter(paused.run_tasks()[:36])["short"] == 8


@pytest.mark.parametrize("tenant_count", [1, 12])
def test_repair_keeps_a_third_of_the_cpu_time(paused, tenant_count):
    for index in range(tenant_count):
        paused.submit_tasks(f"cluster{index}", f"pull{index}", 300)
    paused.submit_tasks(REPAIR_TENANT, "repair", 300)

    assert 90 <= Counter(paused.run_tasks()[:300])["repair"] <= 110


def test_cancelled_and_abandoned_tasks_do_not_run(paused):
    cancelled = paused.submit_tasks("lab", "cancelled", 3)
    paused.scheduler.cancel_job("cancelled")
    job = paused.scheduler.get_job("lab", "other")
    abandoned = job.submit_task(lambda: paused.order.append("abandoned"), lambda: True)
    paused.submit_tasks("lab", "other", 1)

    assert paused.run_tasks() == ["other"]
    for future in [*cancelled, abandoned]:
        assert isinstance(future.exception(), JobCancelledError)
    with pytest.raises(JobCancelledError):
        paused.scheduler.get_job("lab", "cancelled").run_task(lambda: None)


def test_first_task_of_a_job_does_not_wait_for_the_pool(paused):
    job = paused.scheduler.get_job(LOCAL_TENANT, "query")

    assert job.run_task(threading.get_ident) == threading.get_ident()
    assert job.submit_task(lambda: 7).result(30) == 7
    paused.run_tasks()


def test_overrunning_task_does_not_block_other_jobs():
    scheduler, has_finished = Scheduler(1, 0), threading.Event()
    scheduler.get_job("lab", "slow").submit_task(has_finished.wait)

    scheduler.get_job(LOCAL_TENANT, "query").submit_task(has_finished.set).result(30)


@pytest.mark.parametrize(
    ("tenant", "used_seconds"), [(LOCAL_TENANT, 0), (LOCAL_TENANT, 1), ("lab", 0)]
)
def test_overrunning_pulls_leave_threads_for_small_jobs(tenant, used_seconds):
    scheduler, has_finished = Scheduler(1, 0), threading.Event()
    for index in range(20):
        pull = scheduler.get_job("lab", f"pull{index}")
        pull.cpu_seconds = pull.expected_task_seconds = 10
        blocked = pull.submit_task(has_finished.wait)
    # Without a reserve, the pulls take all spare threads within 0.5 s.
    wait([blocked], 1)
    job = scheduler.get_job(tenant, "small")
    job.cpu_seconds = job.expected_task_seconds = used_seconds

    job.submit_task(has_finished.set).result(10)


def test_memory_is_refused_until_it_is_released():
    budget = MemoryBudget(100)
    with (
        budget.reserve_bytes(60, 0),
        pytest.raises(OverloadedError, match="40 of 100"),
        budget.reserve_bytes(60, 0.01),
    ):
        pass
    with budget.reserve_bytes(500, 0):
        pass
