"""Long operations behind short calls: the caller repeats its request until the result is ready."""

import threading
import time
from collections.abc import Callable, Hashable
from concurrent.futures import Future, wait
from typing import Generic, TypeVar

from shardwire.errors import OverloadedError
from shardwire.maintenance.messages import JOB_POLL_SECONDS
from shardwire.threads import lower_thread_priority

Request = TypeVar("Request", bound=Hashable)
Result = TypeVar("Result")

LEASE_SECONDS = 5.0


class Lease:
    """Expires when the caller stops polling, which cancels the job."""

    def __init__(self) -> None:
        self.renew()

    def renew(self) -> None:
        self._deadline = time.monotonic() + LEASE_SECONDS

    def is_expired(self) -> bool:
        return time.monotonic() > self._deadline

    def require_valid(self) -> None:
        if self.is_expired():
            raise OverloadedError(f"the job was not polled for {LEASE_SECONDS} s; retry")


class JobTable(Generic[Request, Result]):
    """Runs one job for each distinct request. Jobs must be idempotent."""

    def __init__(self, run_job: Callable[[Request, Lease], Result]) -> None:
        self._run_job = run_job
        self._lock = threading.Lock()
        self._jobs: dict[Request, tuple[Future[Result], Lease]] = {}

    def poll_job(self, request: Request) -> Result | None:
        """Start or join the job. Return None if it is still running after JOB_POLL_SECONDS."""
        with self._lock:
            self._jobs = {key: job for key, job in self._jobs.items() if not job[1].is_expired()}
            if request not in self._jobs:
                self._jobs[request] = (Future(), Lease())
                arguments = (request, *self._jobs[request])
                threading.Thread(target=self._complete_job, args=arguments, daemon=True).start()
            future, lease = self._jobs[request]
            lease.renew()
        if not wait([future], JOB_POLL_SECONDS).done:
            return None
        with self._lock:
            self._jobs.pop(request, None)
        return future.result()

    def _complete_job(self, request: Request, future: Future[Result], lease: Lease) -> None:
        lower_thread_priority()
        try:
            future.set_result(self._run_job(request, lease))
        except Exception as error:
            future.set_exception(error)
