"""Shares a worker's incoming streams among the jobs of each link. Steps are fibers."""

import math
import random
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Hashable
from functools import cache, partial

from shardwire.concurrency import fibers
from shardwire.concurrency.locks import create_short_lock
from shardwire.context import WorkerContext
from shardwire.scan.link import Link, compute_max_streams

_TICK_SECONDS = 0.05
_UNSCALED_JOB_COUNT = 3
_MAX_DELAY_SECONDS = 3.0
# Four intervals of a sender's heartbeats.
_MAX_SILENT_TICKS = 20

Step = Callable[[], None]


@cache
def get_stream_scheduler(context: WorkerContext) -> "StreamScheduler":
    """Pulls, their copies and exchanges, and repair share it, so each link has one budget."""
    return StreamScheduler(context.config.core_count)


class FetchJob(ABC):
    """A source of steps. The scheduler calls these methods with its lock held."""

    def __init__(self, link: Link) -> None:
        self.link = link
        # The running requests that count toward the link's stream limit.
        self.stream_count: float = 0
        # For how long the job has had steps since its last response.
        self.silent_ticks = 0
        self.is_silent = False

    @property
    def group(self) -> Hashable:
        """Its jobs share a limit on steps, so silent requests delay no job that gets answers."""
        return self.link, type(self), self.is_silent

    @abstractmethod
    def start_step(self, has_free_stream: bool) -> Step | None:
        """Return the function of a fiber, which does not raise, or None if no step is ready."""

    def check_timers(self, is_queued: bool) -> None:  # noqa: B027
        """Called periodically. `is_queued`: the job lacks a step, and its cluster answers."""


class StreamScheduler:
    """`lock` guards the scheduler and the state of its jobs."""

    def __init__(self, core_count: int) -> None:
        self.lock = create_short_lock()
        self._core_count = core_count
        # The second term is for hedged requests, which keep their connections and allocations.
        self._max_step_count = compute_max_streams(core_count) + compute_max_streams(core_count, 0)
        # In the order of their last steps.
        self._jobs: dict[FetchJob, None] = {}
        self._step_counts: Counter[Hashable] = Counter()
        self._links: dict[str, Link] = {}
        # The links of the clusters that have responded since the last tick.
        self._responsive_links: set[Link] = set()
        self._has_timers = False

    def record_response(self, job: FetchJob) -> None:
        """Record that the cluster of `job` has sent a reply, a heartbeat or bytes."""
        self._responsive_links.add(job.link)
        job.silent_ticks = 0

    def get_link(self, cluster: str) -> Link:
        return self._links.get(cluster) or self._links.setdefault(cluster, Link(self._core_count))

    def scale_delay(self, seconds: float) -> float:
        """Lengthen a job's delay at random, so that many deferred jobs do not flood a sender."""
        max_seconds = min(seconds * len(self._jobs) / _UNSCALED_JOB_COUNT, _MAX_DELAY_SECONDS)
        return max(seconds, random.uniform(0, max_seconds))

    def count_own_streams(self, job: FetchJob, sender_count: int) -> int:
        """Return the streams among which a job should divide its rows. The caller holds `lock`."""
        plan = job.link.plan
        count = min(plan.stream_count, plan.sender_stream_count * sender_count)
        if other_count := sum([bool(each.stream_count) for each in self._jobs if each is not job]):
            # Together they keep the cores busy, so further requests would only cost the workers.
            return min(count, math.ceil(plan.sender_stream_count / (other_count + 1)))
        return count

    def add_job(self, job: FetchJob) -> None:
        with self.lock:
            if all(other.link is not job.link for other in self._jobs):
                job.link.end_idle_period()
            self._jobs[job] = None
            self.start_steps()
            if not self._has_timers:
                self._has_timers = True
                fibers.start_fiber(self._run_timers)

    def remove_job(self, job: FetchJob) -> None:
        """The caller holds `lock`."""
        self._jobs.pop(job, None)

    def start_steps(self) -> None:
        """Run every step that the limits permit. The caller holds `lock`."""
        stream_counts, counts = dict.fromkeys(self._links.copy().values(), 0.0), self._step_counts
        for job in self._jobs:
            stream_counts[job.link] += job.stream_count
        jobs = list(self._jobs)
        while jobs:
            # The job that has the fewest steps goes first.
            jobs.sort(key=counts.__getitem__)
            while jobs and not self._start_step(jobs[0], stream_counts):
                del jobs[0]
            jobs = jobs[1:] + jobs[:1]

    def _run_step(self, job: FetchJob, step: Step) -> None:
        try:
            step()
        finally:
            with self.lock:
                self._add_steps(job, -1)
                self.start_steps()

    def _start_step(self, job: FetchJob, stream_counts: dict[Link, float]) -> bool:
        if self._is_full(job):
            return False
        # Every job gets one stream at once, so a small pull never waits for a bulk one.
        link, stream_count = job.link, job.stream_count
        step = job.start_step(stream_counts[link] < link.plan.stream_count or not stream_count)
        if step is None:
            return False
        stream_counts[link] += job.stream_count - stream_count
        self._jobs[job] = self._jobs.pop(job)
        self._add_steps(job, 1)
        fibers.start_fiber(partial(self._run_step, job, step))
        return True

    def _is_full(self, job: FetchJob) -> bool:
        return self._step_counts[job.group] >= self._max_step_count

    def _add_steps(self, job: FetchJob, count: int) -> None:
        for key in (job, job.group):
            self._step_counts[key] += count
            if not self._step_counts[key]:
                del self._step_counts[key]

    def _run_timers(self) -> None:
        while True:
            fibers.sleep(_TICK_SECONDS)
            with self.lock:
                if not self._jobs:
                    self._has_timers = False
                    return
                self._check_timers()
                self.start_steps()

    def _check_timers(self) -> None:
        """A wait for a step counts only up to the cluster's last response."""
        responsive_links, self._responsive_links = self._responsive_links, set()
        for job in self._jobs:
            job.silent_ticks += bool(step_count := self._step_counts[job])
            if job.is_silent != (job.silent_ticks > _MAX_SILENT_TICKS):
                self._add_steps(job, -step_count)
                job.is_silent = not job.is_silent
                self._add_steps(job, step_count)
            is_queued = self._is_full(job) and not (step_count or job.is_silent)
            job.check_timers(is_queued and job.link in responsive_links)
