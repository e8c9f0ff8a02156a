import os
import threading

import pytest

from shardwire import threads
from shardwire.management.bulk_priority import ClassPolicy, Sample, set_worker_class


@pytest.mark.parametrize(
    ("has_commands", "user", "nice", "idle", "expected"),
    [
        pytest.param(True, 40, 50, 10, True, id="contended"),
        pytest.param(True, 20, 0, 80, True, id="no bulk work"),
        pytest.param(False, 40, 50, 10, False, id="no commands"),
        pytest.param(True, 10, 20, 70, False, id="free cores"),
        pytest.param(True, 95, 3, 2, False, id="starvation"),
        pytest.param(True, 0, 0, 0, False, id="no statistics"),
    ],
)
def test_idle_class_needs_commands_that_compete_with_bulk_work(
    has_commands, user, nice, idle, expected
):
    def build_sample(second):
        ticks = [second * count for count in (user, nice, 0, idle, 0, 0, 0)]
        return Sample(second, ticks, second, second * has_commands)

    policy = ClassPolicy(build_sample(0))
    choices = [policy.choose_idle_class(build_sample(second)) for second in range(1, 5)]

    assert choices == [False, False, expected, expected]


def test_idle_class_reaches_running_and_later_bulk_threads_only(tmp_path, monkeypatch):
    marker = threads.get_idle_marker_path(str(tmp_path))
    monkeypatch.setattr(threads, "_idle_marker", marker)
    with threads.create_bulk_pool(1) as running, threads.create_bulk_pool(1) as later:
        assert running.submit(os.sched_getscheduler, 0).result() == os.SCHED_OTHER

        set_worker_class(os.getpid(), marker, is_idle_class=True)
        policies = [pool.submit(os.sched_getscheduler, 0).result() for pool in (running, later)]
        set_worker_class(os.getpid(), marker, is_idle_class=False)

    assert policies == [os.SCHED_IDLE] * 2
    assert os.sched_getscheduler(0) == os.SCHED_OTHER
    assert not marker.exists()


def test_bulk_threads_leave_the_idle_class_during_a_local_command(tmp_path, monkeypatch):
    marker = threads.get_idle_marker_path(str(tmp_path))
    monkeypatch.setattr(threads, "_idle_marker", marker)
    classes = {}
    # Leaving the idle class needs a right that the test's user may lack.
    monkeypatch.setattr(threads, "set_idle_class", classes.__setitem__)
    marker.touch()
    with threads.create_bulk_pool(1) as pool:
        thread_id = pool.submit(threading.get_native_id).result()
        assert classes[thread_id]
        with threads.track_command():
            with threads.track_command():
                assert not classes[thread_id]
            assert not classes[thread_id]
            with threads.suspend_command_tracking():
                assert classes[thread_id]
            assert not classes[thread_id]
        assert classes[thread_id]
