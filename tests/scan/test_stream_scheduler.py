import threading
from unittest.mock import Mock

import pytest

from shardwire.concurrency import fibers
from shardwire.scan.stream_scheduler import FetchJob, StreamScheduler
from tests.polling import wait_until


class WaitingJob(FetchJob):
    """Each stream waits for the job's end."""

    def __init__(self, scheduler, cluster):
        super().__init__(scheduler.get_link(cluster))
        self.link.record_probe(1e9)
        self.thread_ids, self.end = [], fibers.Event()

    def start_step(self, has_free_stream):
        if self.end.is_set() or not has_free_stream:
            return None
        self.stream_count += 1
        return lambda: self.thread_ids.append(threading.get_ident()) or self.end.wait()


@pytest.fixture
def start_job():
    scheduler, jobs = StreamScheduler(core_count=8), []
    fibers.start_loop()

    def add_job(job_type=WaitingJob, cluster="mother"):
        jobs.append(job := job_type(scheduler, cluster))
        scheduler.add_job(job)
        return scheduler, job

    yield add_job
    for job in jobs:
        job.end.set()
        with scheduler.lock:
            scheduler.remove_job(job)


def test_streams_start_no_thread(monkeypatch, start_job):
    error = RuntimeError("can't start new thread")
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=error))
    _, job = start_job()
    wait_until(lambda: len(job.thread_ids) == job.link.plan.stream_count == 20)
    assert len(set(job.thread_ids)) == 1


def test_jobs_divide_the_streams_of_their_link(start_job):
    for _ in range(4):
        scheduler, job = start_job()
    with scheduler.lock:
        assert job.stream_count == 1
        assert scheduler.count_own_streams(job, sender_count=2) == 3


class HedgingJob(WaitingJob):
    """Its requests are silent, so they give up their streams but keep their steps."""

    def start_step(self, has_free_stream):
        step, self.stream_count = super().start_step(has_free_stream), 0
        return step


@pytest.mark.parametrize(
    ("job_type", "cluster"), [(HedgingJob, "lab"), (WaitingJob, "mother")], ids=["link", "kind"]
)
def test_silent_requests_delay_no_other_link_or_kind_of_job(start_job, job_type, cluster):
    scheduler, silent = start_job(HedgingJob)
    wait_until(lambda: len(silent.thread_ids) == scheduler._max_step_count)
    _, job = start_job(job_type, cluster)
    wait_until(lambda: len(job.thread_ids) >= job.link.plan.stream_count, 10)


def test_silent_jobs_delay_no_other_job_of_their_kind(start_job):
    """HT2: as do pulls that wait for one paused node of a source."""
    scheduler, silent = start_job(HedgingJob)
    wait_until(lambda: len(silent.thread_ids) == scheduler._max_step_count)
    _, job = start_job(HedgingJob)
    wait_until(lambda: job.thread_ids, 10)
    assert len(silent.thread_ids) == scheduler._max_step_count
