"""Runs the jobs that one attempt's latest Assignment calls for on this node."""

import asyncio
import time
from collections import Counter
from concurrent.futures import Future
from itertools import chain

from msgspec.structs import replace

from shardwire.context import WorkerContext
from shardwire.scan.stream_scheduler import StreamScheduler
from shardwire.transfer.receiver.copy_job import CopyJob
from shardwire.transfer.receiver.messages import Assignment, ReceiverStatus, SourceAccess
from shardwire.transfer.receiver.pull_job import PullJob
from shardwire.transfer.receiver.reception import Reception

# A restart discards the chunks in flight, so only a job that is idle this long gets new holders.
_IDLE_SECONDS = 1.0


class AssignedWork:
    def __init__(
        self, context: WorkerContext, stream_scheduler: StreamScheduler, assignment: Assignment
    ) -> None:
        self.reception = Reception(context, stream_scheduler, assignment, self._report_job_end)
        self.ledger = self.reception.ledger
        self.poll_time = time.monotonic()
        self._pull_jobs: list[PullJob] = []
        self._copy_job = CopyJob(self.reception)
        self._job_end: Future[None] = Future()

    def update_jobs(self, assignment: Assignment) -> None:
        """Stop the work that `assignment` omits, and start or resume the rest."""
        ledger, source = self.ledger, assignment.source
        with ledger.lock:
            self.reception.assignment, self.poll_time = assignment, time.monotonic()
            ledger.load_stripes(assignment.stripes)
            ledger.discard_corrupt_extents()
            pulls = self._list_source_starts()
            has_lost_links = not assignment.lost_holders.isdisjoint(ledger.link_incarnations)
            if has_lost_links:
                ledger.remove_links()
            for job in self._pull_jobs:
                if source is None or has_lost_links or self._needs_restart(job, source):
                    job.stop()
                    continue
                job.retain_stripes(pulls)
                if job.source.ticket != source.ticket:
                    # The ticket carries the source's rate limit. Its ID and tags are unchanged.
                    job.source = replace(job.source, ticket=source.ticket)
            jobs = [job for job in self._pull_jobs if job.is_running]
            self._copy_job.set_stripes(assignment.copies)
            starts = pulls - {stripe.start for job in jobs for stripe in job.stripes}
            added = [
                s
                for s in assignment.stripes
                if s.start in starts and not ledger.get_digest(s.start)
            ]
            with self.reception.stream_scheduler.lock:
                self._job_end = Future()
            for is_grouped in (False, True):
                if source and (stripes := [s for s in added if s.is_grouped == is_grouped]):
                    jobs.append(PullJob(self.reception, source, stripes))
            self._pull_jobs = jobs

    def stop(self) -> None:
        for job in self._pull_jobs:
            job.stop()
        self._copy_job.set_stripes(())

    async def wait_for_status(self, timeout: float) -> ReceiverStatus:
        """Return once a job ends, or after `timeout`."""
        if self._copy_job.is_running or any(job.is_running for job in self._pull_jobs):
            await asyncio.wait([asyncio.wrap_future(self._job_end)], timeout=max(0.0, timeout))
        if self.reception.evaluation_error is not None:
            raise self.reception.evaluation_error
        return self._get_status()

    def _list_source_starts(self) -> frozenset[int]:
        return self.reception.assignment.pulls

    def _report_job_end(self) -> None:
        if not self._job_end.done():
            self._job_end.set_result(None)

    def _needs_restart(self, job: PullJob, source: SourceAccess) -> bool:
        """Return whether an idle job lacks the source's current holders or losses."""
        progress_time = self.reception.progress_time
        if job.source is source or time.monotonic() - (progress_time or 0.0) < _IDLE_SECONDS:
            return False
        addresses = {address.node: address for address in source.addresses}
        return any(addresses.get(old.node, old) != old for old in job.source.addresses) or any(
            old.start < new.stop
            and new.start < old.stop
            and (old.shard, old.lost_row_count) != (new.shard, new.lost_row_count)
            for old in job.source.sources
            for new in source.sources
        )

    def _get_status(self) -> ReceiverStatus:
        reception, ledger = self.reception, self.ledger
        stripes, arriving_row_counts = ledger.statuses.copy(), Counter[int]()
        resent_bytes = reception.resent_bytes + ledger.discarded_wire_bytes
        wire_bytes = resent_bytes + sum([status.wire_bytes for status in stripes.values()])
        for source in reception.assignment.copies:
            # These extents are about to be discarded, so they must not be published.
            status = stripes.get(source.stripe.start)
            if status and status.digest not in (0, source.digest):
                stripes[source.stripe.start] = replace(status, row_count=0, digest=0)
        access, missing_rows = reception.assignment.source, {}
        if access and any(each.lost_row_count for each in access.sources):
            missing_rows = {start: ledger.list_missing_rows([start]) for start in stripes}
        with reception.stream_scheduler.lock:
            # Arriving bytes delay the stall timeout, so the status must show them.
            for job in filter(lambda job: job.is_running, self._pull_jobs):
                for row, row_count, byte_count in job.list_arrivals():
                    arriving_row_counts[ledger.find_stripe(row)] += row_count
                    wire_bytes += byte_count
            serving_nodes, reception.serving_nodes = reception.serving_nodes, set()
            return ReceiverStatus(
                incarnation=reception.context.store.incarnation,
                stripes=stripes,
                arriving_row_counts=dict(arriving_row_counts),
                wire_bytes=wire_bytes,
                resent_bytes=resent_bytes,
                peak_stream_count=reception.peak_stream_count,
                sender_bytes=dict(reception.sender_bytes),
                limit_seconds=dict(reception.times.limit_seconds),
                slow_sender=reception.times.find_slow_sender(),
                idle_seconds=reception.progress_time and time.monotonic() - reception.progress_time,
                is_waiting=reception.is_waiting,
                fault=reception.fault,
                is_full=reception.is_full,
                link_incarnations=ledger.link_incarnations,
                serving_nodes=frozenset(serving_nodes),
                missing_rows=missing_rows,
                lost_rows=tuple(chain.from_iterable(reception.lost_rows.values())),
                is_plan_early=reception.assignment.is_plan_early,
            )
