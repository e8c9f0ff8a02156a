import asyncio
import queue
import threading

import pytest

from shardwire.errors import OverloadedError
from shardwire.maintenance import jobs


@pytest.fixture
def runner():
    with asyncio.Runner() as runner:
        yield runner


def test_polls_join_one_run_of_a_long_job(monkeypatch, runner):
    requests, may_finish = [], threading.Event()

    def run_job(request, lease):
        requests.append(request)
        may_finish.wait()
        return request.upper()

    table = jobs.JobTable(run_job)
    monkeypatch.setattr(jobs, "JOB_POLL_SECONDS", 0)
    assert [runner.run(table.poll_job("copy")).result for _ in range(3)] == [None] * 3
    may_finish.set()
    monkeypatch.setattr(jobs, "JOB_POLL_SECONDS", 30)
    assert (runner.run(table.poll_job("copy")).result, requests) == ("COPY", ["copy"])


def test_job_that_is_not_polled_loses_its_lease(monkeypatch, runner):
    monkeypatch.setattr(jobs, "LEASE_SECONDS", -1)
    leases = queue.Queue()
    runner.run(jobs.JobTable(lambda request, lease: leases.put(lease)).poll_job("copy"))
    with pytest.raises(OverloadedError, match="not polled"):
        leases.get().require_valid()
