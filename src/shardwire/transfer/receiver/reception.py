"""What the jobs of one attempt share on a receiver."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Hashable

from shardwire.bulk.pool import BulkProcessError
from shardwire.context import WorkerContext
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    EvaluationError,
    InsufficientMemoryError,
    ShardwireError,
)
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS
from shardwire.scan.stream_scheduler import StreamScheduler
from shardwire.transfer.arrivals import Arrivals
from shardwire.transfer.receiver.ledger import Ledger
from shardwire.transfer.receiver.messages import Assignment
from shardwire.transfer.receiver.stream_times import StreamTimes

logger = logging.getLogger(__name__)


class Reception:
    """The stream scheduler's lock guards the statistics, which outlive each job."""

    def __init__(
        self,
        context: WorkerContext,
        stream_scheduler: StreamScheduler,
        assignment: Assignment,
        report_job_end: Callable[[], None],
    ) -> None:
        self.context = context
        self.stream_scheduler = stream_scheduler
        self.assignment = assignment
        self.report_job_end = report_job_end
        self.intent_id = assignment.fence.intent_id
        self.ledger = Ledger(
            context.store, self.intent_id, context.config.node, assignment.is_plan_early
        )
        self.resent_bytes = self.peak_stream_count = 0
        self.sender_bytes: Counter[int] = Counter()
        self.times = StreamTimes(time.monotonic())
        self.serving_nodes: set[int] = set()
        # ReceiverStatus.lost_rows, by the first slice row of their source shard.
        self.lost_rows: dict[int, list[tuple[int, int]]] = {}
        self.progress_time: float | None = None
        # Whether a wait set `progress_time`, as opposed to work that a restart would repeat.
        self.is_waiting = False
        self.fault: str | None = None
        self.is_full = False
        # Every holder would raise it again, so the next poll raises it and ends the transfer.
        self.evaluation_error: EvaluationError | None = None
        # Until this time, a wait only pauses the stall timer.
        self._degraded_time = -math.inf
        # The latest outage since a sender last answered. While it is set, waits do not count.
        self._outage_time: float | None = None
        # The latest wait, unless a request has gone unanswered since.
        self._wait_time: float | None = None
        self._arrivals = Arrivals()

    def record_activity(self) -> None:
        """Record a step that a restart would repeat."""
        self.progress_time, self.is_waiting = time.monotonic(), False

    def record_seal(self) -> None:
        self.record_activity()
        self._degraded_time, self._outage_time, self.is_full = -math.inf, None, False
        self._arrivals.clear()

    def record_unsealed_bytes(self, key: Hashable, byte_count: int) -> None:
        """A slow chunk is no stall."""
        if self._arrivals.record_bytes(key, byte_count):
            self.record_activity()

    def record_wait(self, now: float) -> None:
        """A wait for a stream, a healthy sender or the operator's cap is no stall."""
        if self._outage_time is not None:
            return
        self.is_waiting = True
        if now > self._degraded_time:
            self.progress_time = now
        elif self._wait_time and self.progress_time and self._degraded_time < math.inf:
            self.progress_time = min(now, self.progress_time + now - self._wait_time)
        self._wait_time = now

    def record_deferral(self, now: float) -> None:
        """A sender that defers a request is reachable, which ends an outage."""
        if self._outage_time is not None:
            end_time = self._outage_time + FETCH_TIMEOUT_SECONDS
            self._degraded_time = max(self._degraded_time, end_time)
            self._outage_time = self._wait_time = None
        self.record_wait(now)

    def record_silence(self, fault: str, now: float) -> None:
        """On a flapping link no request may fail, but its outages add up to a stall."""
        self.fault, self._wait_time = fault, None
        self._degraded_time = max(self._degraded_time, now + FETCH_TIMEOUT_SECONDS)

    def record_fault(self, error: Exception, prefix: str = "") -> None:
        self.fault = f"{prefix}{error}"
        if isinstance(error, DataUnavailableError) and not isinstance(error, CorruptDataError):
            self._outage_time = time.monotonic()
        else:
            self._degraded_time = math.inf
        self.is_full |= isinstance(error, InsufficientMemoryError)
        if not isinstance(error, ShardwireError | BulkProcessError):
            extra = {"transfer_id": self.assignment.transfer_id}
            logger.error("receiving rows failed", exc_info=error, extra=extra)
