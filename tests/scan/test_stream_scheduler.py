import threading
from unittest.mock import Mock

import pytest

from shardwire.scan.stream_scheduler import FetchJob, StreamScheduler


class EmptyJob(FetchJob):
    def start_step(self, has_free_stream):
        return None


@pytest.mark.xfail(raises=RuntimeError, strict=True, reason="SX11: the error reaches the pull")
def test_job_waits_if_no_thread_can_start(monkeypatch):
    scheduler = StreamScheduler(core_count=1)
    job, error = EmptyJob(scheduler.get_link("mother")), RuntimeError("can't start new thread")
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=error))
    scheduler.add_job(job)
    assert job in scheduler._jobs
