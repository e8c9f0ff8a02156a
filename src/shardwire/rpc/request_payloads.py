"""The payload of a request, which the server or another process on its behalf receives."""

from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from enum import Enum, auto
from typing import TypeVar

from shardwire.errors import ShardwireError
from shardwire.rpc.admission import PayloadBudget
from shardwire.rpc.buffers import allocate_view
from shardwire.rpc.endpoint import Caller
from shardwire.rpc.payload import LARGE_SEGMENT_BYTES, PayloadReader
from shardwire.rpc.streams import Stream

Result = TypeVar("Result")


@dataclass(frozen=True, slots=True)
class PayloadSource:
    stream: Stream
    size: int

    def open_reader(self) -> PayloadReader:
        socket, key, timeout = self.stream.socket, self.stream.key, self.stream.timeout
        return PayloadReader(socket, self.size, key, lambda byte_count: None, timeout)

    def receive_bytes(self, charge_bytes: Callable[[int], None]) -> memoryview:
        """Read all of the payload, even if `charge_bytes` raises a ShardwireError."""
        payload, reader = allocate_view(self.size), self.open_reader()
        try:
            # Only bytes that have arrived take memory, so only they count against other callers.
            for offset in range(0, self.size, LARGE_SEGMENT_BYTES):
                reader.read_into(payload[offset : offset + LARGE_SEGMENT_BYTES])
                charge_bytes(min(self.size - offset, LARGE_SEGMENT_BYTES))
        except ShardwireError:
            del payload
            reader.discard()
            raise
        return payload


class _State(Enum):
    UNREAD = auto()
    # The offset of the next frame is unknown.
    INTERRUPTED = auto()
    READ = auto()


class RequestPayload:
    """Charges the payload to `caller` until `resources` is closed."""

    def __init__(
        self, source: PayloadSource, budget: PayloadBudget, caller: Caller, resources: ExitStack
    ) -> None:
        self._source = source
        self._budget = budget
        self._caller = caller
        self._charges = resources.enter_context(ExitStack())
        self._state = _State.UNREAD

    def run_reader(self, read: Callable[[PayloadSource, Callable[[int], None]], Result]) -> Result:
        """The first action of `read` must be PayloadSource.receive_bytes, with its arguments."""
        self._budget.check_size(self._source.size)
        self._state = _State.INTERRUPTED
        try:
            result = read(self._source, self._charge_bytes)
        except ShardwireError:
            self._state = _State.READ
            raise
        self._state = _State.READ
        return result

    def discard_rest(self) -> None:
        """The caller reads a response only after it has sent its whole payload."""
        if self._state is _State.INTERRUPTED:
            raise ConnectionAbortedError("the reader of a payload has failed")
        if self._state is _State.UNREAD:
            self._source.open_reader().discard()

    def _charge_bytes(self, byte_count: int) -> None:
        try:
            self._budget.acquire(self._caller, byte_count)
        except ShardwireError:
            self._charges.close()
            raise
        self._charges.callback(self._budget.release, self._caller, byte_count)
