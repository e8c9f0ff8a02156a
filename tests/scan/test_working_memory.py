"""AC1: the values of all tasks share one bound, and a task that waits for it delays no other."""

import threading
import time
import weakref

import numpy as np
import pytest

from shardwire.concurrency.working_memory import Reservation, WorkingMemory, reserve_working_memory
from shardwire.query.mutations import _compute_output
from shardwire.query.rewrite import RewrittenBlocks
from shardwire.scan.scheduler import JobCancelledError, Scheduler
from tests.polling import wait_until

SHARED_BYTES = WorkingMemory(0).free_bytes
TIMEOUT = 30


def reserve_all_memory():
    reserve_working_memory(SHARED_BYTES + 1)


@pytest.mark.parametrize("thread_count", [2, 64])
def test_growing_tasks_finish_within_one_bound(thread_count):
    scheduler, sizes, totals = Scheduler(thread_count, 1), [0] * 100, []

    def grow_values(index):
        for byte_count in (SHARED_BYTES // 10, SHARED_BYTES // 2, 2 * SHARED_BYTES):
            sizes[index] = 0
            reserve_working_memory(byte_count)
            sizes[index] = byte_count
            totals.append(sum(sizes.copy()))
            time.sleep(0.001)
        sizes[index] = 0

    futures = [
        scheduler.get_job("lab", str(index % 7)).submit_task(lambda i=index: grow_values(i))
        for index in range(len(sizes))
    ]
    for future in futures:
        future.result(TIMEOUT)
    assert max(totals) <= 3 * SHARED_BYTES


def test_waiting_task_frees_its_thread_and_can_be_cancelled(monkeypatch):
    monkeypatch.setattr("shardwire.scan.scheduler._SPARE_SLOT_COUNT", 0)
    scheduler = Scheduler(1, 1)
    holder, waiter, other = (scheduler.get_job("lab", name) for name in "abc")
    with holder.open_reservation():
        reserve_all_memory()
        futures = [waiter.submit_task(reserve_all_memory) for _ in range(5)]
        wait_until(lambda: waiter.suspended_count, TIMEOUT)
        other.submit_task(lambda: reserve_working_memory(SHARED_BYTES)).result(TIMEOUT)
        assert waiter.running_count == 1
        scheduler.cancel_job(waiter.id)
        for future in futures:
            assert isinstance(future.exception(TIMEOUT), JobCancelledError)


def test_error_of_a_task_does_not_retain_its_values():
    references = []

    def raise_error():
        reserve_all_memory()
        values = np.zeros(1)
        references.append(weakref.ref(values))
        raise ValueError(len(values))

    future = Scheduler(1, 1).get_job("lab", "job").submit_task(raise_error)
    assert isinstance(future.exception(TIMEOUT), ValueError)
    assert references[0]() is None


def test_update_holds_no_blocks_while_it_waits_for_output_memory():
    job, memory, references = Scheduler(1, 1).get_job("lab", "job"), WorkingMemory(0), []

    def compute_blocks():
        block = np.empty(SHARED_BYTES + 1, np.uint8)
        references.append(weakref.ref(block))
        return RewrittenBlocks({0: block}, [block])

    arguments = job, Reservation(memory, job), compute_blocks
    with Reservation(memory, job):
        reserve_all_memory()
        (thread := threading.Thread(target=_compute_output, args=arguments)).start()
        wait_until(lambda: memory.wait_start_times, TIMEOUT)
        assert references[0]() is None
    thread.join(TIMEOUT)
    assert len(references) == 2
