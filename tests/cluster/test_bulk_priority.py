import os

from shardwire import threads
from shardwire.management.bulk_priority import compute_spare_share, set_worker_class


def test_only_idle_and_low_priority_time_is_spare():
    previous_ticks = [100] * 7

    assert compute_spare_share(previous_ticks, [150, 110, 120, 105, 105, 105, 105]) == 0.2
    assert compute_spare_share(previous_ticks, previous_ticks) == 0
    assert compute_spare_share([], []) == 0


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
