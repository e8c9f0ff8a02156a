"""Shares a bounded number of threads and streams among clusters, then among their jobs."""

import random
import threading
import time
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from shardwire.concurrency.locks import create_short_lock
from shardwire.scan.link import Link, compute_max_streams

_TICK_SECONDS = 0.05
# Starting a thread takes as long as starting a stream.
_IDLE_SECONDS = 30.0
_UNSCALED_JOB_COUNT = 3
_MAX_DELAY_SECONDS = 3.0

Step = Callable[[], None]


class FetchJob(ABC):
    """A source of steps. The scheduler calls these methods with its lock held."""

    def __init__(self, link: Link) -> None:
        self.link = link
        # The running requests that count toward the link's stream limit.
        self.stream_count: float = 0

    @abstractmethod
    def start_step(self, has_free_stream: bool) -> Step | None:
        """Return a function that blocks and does not raise, or None if no step is ready."""

    def check_timers(self, is_queued: bool) -> None:  # noqa: B027
        """Called periodically. `is_queued`: the job lacks a thread, and its cluster answers."""


class StreamScheduler:
    """`lock` guards the scheduler and the state of its jobs."""

    def __init__(self, core_count: int) -> None:
        self.lock = create_short_lock()
        self._core_count = core_count
        # The second term is for hedged requests, which keep their threads and allocations.
        self._thread_count = compute_max_streams(core_count) + compute_max_streams(core_count, 0)
        self._executor = ThreadPoolExecutor(self._thread_count, "fetch")
        # In the order of their last steps.
        self._jobs: dict[FetchJob, None] = {}
        self._step_counts: Counter[FetchJob | Link] = Counter()
        self._running_count = 0
        self._links: dict[str, Link] = {}
        # The links of the clusters that have responded since the last tick.
        self._responsive_links: set[Link] = set()
        self._has_timer_thread = False
        self._has_jobs = threading.Event()

    def record_response(self, job: FetchJob) -> None:
        """Record that the cluster of `job` has sent a reply, a heartbeat or bytes."""
        self._responsive_links.add(job.link)

    def get_link(self, cluster: str) -> Link:
        return self._links.get(cluster) or self._links.setdefault(cluster, Link(self._core_count))

    def scale_delay(self, seconds: float) -> float:
        """Lengthen a job's delay at random, so that many deferred jobs do not flood a sender."""
        max_seconds = min(seconds * len(self._jobs) / _UNSCALED_JOB_COUNT, _MAX_DELAY_SECONDS)
        return max(seconds, random.uniform(0, max_seconds))

    def add_job(self, job: FetchJob) -> None:
        with self.lock:
            if all(other.link is not job.link for other in self._jobs):
                job.link.end_idle_period()
            self._jobs[job] = None
            self.start_steps()
            self._has_jobs.set()
            if not self._has_timer_thread:
                self._has_timer_thread = True
                threading.Thread(target=self._run_timers, name="fetch-timers", daemon=True).start()

    def remove_job(self, job: FetchJob) -> None:
        """The caller holds `lock`."""
        self._jobs.pop(job, None)

    def start_steps(self) -> None:
        """Run every step that the limits permit. The caller holds `lock`."""
        while started := self._start_step():
            self._executor.submit(self._run_steps, started)

    def _run_steps(self, started: tuple[FetchJob, Step] | None) -> None:
        """Continue with the next step on the same thread, which saves a handoff."""
        while started:
            job, step = started
            step()
            with self.lock:
                self._add_steps(job, -1)
                if started := self._start_step():
                    self.start_steps()

    def _start_step(self) -> tuple[FetchJob, Step] | None:
        """Give a thread to the cluster, and then the job, that has the fewest."""
        if self._running_count >= self._thread_count:
            return None
        counts, stream_counts = self._step_counts, dict.fromkeys(self._links.copy().values(), 0.0)
        for job in self._jobs:
            stream_counts[job.link] += job.stream_count
        for job in sorted(self._jobs, key=lambda job: (counts[job.link], counts[job])):
            # Every job gets one stream at once, so a small pull never waits for a bulk one.
            has_free_stream = stream_counts[job.link] < job.link.plan.stream_count
            if step := job.start_step(has_free_stream or not job.stream_count):
                self._jobs[job] = self._jobs.pop(job)
                self._add_steps(job, 1)
                return job, step
        return None

    def _add_steps(self, job: FetchJob, count: int) -> None:
        self._running_count += count
        for key in (job, job.link):
            self._step_counts[key] += count
            if not self._step_counts[key]:
                del self._step_counts[key]

    def _run_timers(self) -> None:
        while True:
            time.sleep(_TICK_SECONDS)
            with self.lock:
                if self._jobs:
                    self._check_timers()
                    self.start_steps()
                    continue
                self._has_jobs.clear()
            if self._has_jobs.wait(_IDLE_SECONDS):
                continue
            with self.lock:
                if not self._jobs:
                    # An idle node keeps no threads.
                    self._executor.shutdown(wait=False)
                    self._executor = ThreadPoolExecutor(self._thread_count, "fetch")
                    self._has_timer_thread = False
                    return

    def _check_timers(self) -> None:
        """A wait for a thread counts only up to the cluster's last response, if it has requests."""
        is_full, counts = self._running_count >= self._thread_count, self._step_counts
        responsive_links, self._responsive_links = self._responsive_links, set()
        for job in self._jobs:
            is_responsive = job.link in responsive_links or not counts[job.link]
            job.check_timers(is_full and not counts[job] and is_responsive)
