import asyncio
import queue
import threading
from types import SimpleNamespace

import pytest

from shardwire.errors import ConflictError
from shardwire.maintenance import jobs
from shardwire.maintenance.messages import CopyRequest


@pytest.fixture
def runner():
    with asyncio.Runner() as runner:
        yield runner


def register_job(run_job):
    """Return the function that polls the job."""
    handlers = {}
    server = SimpleNamespace(register_async=handlers.__setitem__)
    jobs.register_job(SimpleNamespace(server=server), "endpoint", run_job)
    return lambda request: handlers["endpoint"](request, None)


def test_polls_join_one_run_of_a_long_job(monkeypatch, runner):
    requests, may_finish = [], threading.Event()

    def run_job(request, lease):
        requests.append(request)
        may_finish.wait()
        return request.upper()

    monkeypatch.setattr(jobs, "JOB_POLL_SECONDS", 0.01)
    poll_job = register_job(run_job)
    assert [runner.run(poll_job("copy")).result for _ in range(3)] == [None] * 3
    may_finish.set()
    while (result := runner.run(poll_job("copy")).result) is None:
        pass
    assert (result, requests) == ("COPY", ["copy"])


def test_job_that_is_not_polled_loses_its_lease(monkeypatch, runner):
    monkeypatch.setattr(jobs, "LEASE_SECONDS", 0.2)
    leases, may_finish = queue.Queue(), threading.Event()
    poll_job = register_job(lambda request, lease: (leases.put(lease), may_finish.wait()))
    assert runner.run(poll_job("copy")).result is None
    may_finish.set()
    with pytest.raises(ConflictError, match="not polled"):
        leases.get().require_valid()


def test_later_attempt_does_not_take_the_result_of_an_abandoned_one(monkeypatch, runner):
    monkeypatch.setattr(jobs, "JOB_POLL_SECONDS", 0.01)
    requests, may_finish = [], threading.Event()
    poll_job = register_job(lambda request, lease: (requests.append(request), may_finish.wait()))
    first, second = (CopyRequest("repair/events", (), True) for _ in range(2))
    assert runner.run(poll_job(first)).result is None
    may_finish.set()

    while runner.run(poll_job(second)).result is None:
        pass

    assert len(requests) == 2
