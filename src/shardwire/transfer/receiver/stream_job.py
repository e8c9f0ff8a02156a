"""What pulls, copies and exchanges do about a stream's header, silence, deferral and errors."""

import logging
import time
from abc import abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Generic, TypeVar

from shardwire.errors import CorruptDataError, NodeUnreachableError
from shardwire.rpc.data_client import CallHandle
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.chunks import LEASE_SECONDS, StreamHeader
from shardwire.scan.stream_scheduler import FetchJob, Step
from shardwire.transfer.receiver.hedging import Activity, HedgePolicy
from shardwire.transfer.receiver.reception import Reception

logger = logging.getLogger(__name__)

# A request should outlast its lease, but both workers pay for each chunk that it names.
_LEASES_PER_REQUEST = 1.5


def _start_activity() -> Activity:
    return Activity(now := time.monotonic(), now)


@dataclass(eq=False, kw_only=True)
class OpenRequest:
    node: int
    handle: CallHandle
    # Its share of the stream limit, which a slow request gives up.
    weight: float = 1
    activity: Activity = field(default_factory=_start_activity)
    # The wire bytes and the stored bytes of the chunks that the job has kept.
    kept_bytes: int = 0
    stored_bytes: int = 0
    is_hedged: bool = False

    @property
    def unsealed_bytes(self) -> int:
        return self.handle.received_bytes - self.kept_bytes

    @property
    @abstractmethod
    def expects_chunks(self) -> bool: ...

    @abstractmethod
    def describe_rows(self) -> str: ...


Request = TypeVar("Request", bound=OpenRequest)


class StreamJob(FetchJob, Generic[Request]):
    """The stream scheduler's lock guards all mutable state, and is held in the abstract methods."""

    def __init__(self, reception: Reception, cluster: str) -> None:
        super().__init__(reception.stream_scheduler.get_link(cluster))
        self._reception = reception
        self._stream_scheduler = reception.stream_scheduler
        self._streams: list[Request] = []
        self._hedge_policy = HedgePolicy()
        # The stored bytes a second of the last request that ran for its whole lease.
        self._stream_rate = float("inf")

    @abstractmethod
    def _hedge_stream(self, stream: Request, now: float) -> None:
        """Let other nodes send the chunks of a request that is still open."""

    @abstractmethod
    def _defer_stream(self, stream: Request, retry_time: float) -> None:
        """The node is healthy, and gets no request until `retry_time`."""

    @abstractmethod
    def _fail_stream(self, stream: Request, error: Exception, now: float) -> bool:
        """Return whether another node that responds has the chunks."""

    @abstractmethod
    def _end_stream(self, stream: Request, now: float) -> None:
        """Make the chunks that have not arrived pending again."""

    def _is_needed(self, stream: Request) -> bool:
        """Return whether an error of the request matters."""
        return not stream.handle.is_aborted

    def _record_lag(self, stream: Request, now: float) -> None:
        self._release_stream(stream)

    def _record_response(self, stream: Request) -> None:
        self._stream_scheduler.record_response(self)

    def _record_unsealed_bytes(self) -> None:
        byte_count = sum(each.unsealed_bytes for each in self._streams)
        self._reception.record_unsealed_bytes(self, byte_count)

    def _get_request_bytes(self) -> int:
        """Return the size up to which a request names further chunks."""
        lease_bytes = self._stream_rate * LEASE_SECONDS * _LEASES_PER_REQUEST
        return int(min(self.link.plan.request_bytes, lease_bytes))

    def check_timers(self, is_queued: bool) -> None:
        now, reception, policy = time.monotonic(), self._reception, self._hedge_policy
        if is_queued:
            reception.record_wait(now)
        for stream in self._streams:
            handle, activity = stream.handle, stream.activity
            if handle.heartbeat_time > activity.arrival_time:
                activity.arrival_time = handle.heartbeat_time
                reception.record_wait(now)
                self._record_response(stream)
            if handle.received_bytes > activity.received_bytes:
                self._record_response(stream)
            policy.record_bytes(activity, handle.received_bytes, now)
        self._record_unsealed_bytes()
        for stream in (each for each in self._streams if each.expects_chunks):
            if not stream.is_hedged and policy.should_hedge(stream.activity, now):
                stream.is_hedged = True
                self._hedge_stream(stream, now)
                fault = f"{stream.describe_rows()}: node {stream.node} does not respond"
                reception.record_silence(fault, now)
                self._release_stream(stream)
            elif policy.is_lagging(stream.activity, now):
                self._record_lag(stream, now)

    def _start_stream(self, stream: Request, receive: Step) -> Step:
        self._streams.append(stream)
        self.stream_count += stream.weight
        return partial(self._run_stream, stream, receive)

    def _run_stream(self, stream: Request, receive: Callable[[], None]) -> None:
        error = None
        try:
            receive()
        except Exception as raised:
            error = raised
        with self._stream_scheduler.lock:
            now = time.monotonic()
            if error is None:
                self._record_completion(stream, now - stream.activity.start_time)
            elif self._is_needed(stream):
                self._record_error(stream, error, now)
            self._streams.remove(stream)
            self._release_stream(stream)
            self._end_stream(stream, now)

    def _record_header(self, stream: Request, header: StreamHeader) -> None:
        with self._stream_scheduler.lock:
            self._record_response(stream)
            if header.retry_seconds is not None:
                self._reception.record_deferral(time.monotonic())

    def _record_completion(self, stream: Request, seconds: float) -> None:
        self._record_response(stream)
        if stream.handle.received_bytes:
            self._hedge_policy.record_completion(stream.handle.received_bytes, seconds)
            rate = stream.stored_bytes / seconds
            self._stream_rate = rate if seconds > LEASE_SECONDS else max(rate, self._stream_rate)

    def _record_error(self, stream: Request, error: Exception, now: float) -> None:
        reception, prefix = self._reception, f"{stream.describe_rows()}: "
        if isinstance(error, SenderBusyError):
            delay_seconds = self._stream_scheduler.scale_delay(error.retry_seconds)
            self._defer_stream(stream, now + delay_seconds)
            reception.fault = reception.fault or f"{prefix}{error}"
        elif self._fail_stream(stream, error, now) and isinstance(error, NodeUnreachableError):
            # The rows wait for another holder, so this failure is no outage.
            reception.fault = f"{prefix}{error}"
        else:
            reception.record_fault(error, prefix)
        if isinstance(error, CorruptDataError):
            extra = {"transfer_id": reception.assignment.transfer_id}
            logger.warning("a chunk failed verification: %s", reception.fault, extra=extra)

    def _release_stream(self, stream: Request) -> None:
        stream.weight = 0
        self.stream_count = sum([each.weight for each in self._streams])
