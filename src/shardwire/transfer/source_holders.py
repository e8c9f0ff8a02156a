"""Calls the holders of a source's shards, to count, sample or locate their rows."""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Hashable, Iterable
from functools import partial
from typing import Protocol, TypeVar

from msgspec.structs import replace

from shardwire.cluster.holder_errors import combine_holder_errors
from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Endpoint
from shardwire.rpc.inactivity import InactivityTimer
from shardwire.scan.fetch import get_count_timeout
from shardwire.scan.locating_messages import (
    LOCATE_SPANS,
    LOCATE_TIMEOUT_SECONDS,
    LocateRequest,
    LocateResponse,
    Location,
)
from shardwire.scan.messages import CountRequest, CountResponse, SignedShard
from shardwire.scan.sampling import SampleRequest, SampleResponse
from shardwire.transfer.arrivals import Arrivals
from shardwire.transfer.relay import RelayContext, call_source

Request = TypeVar("Request", CountRequest, SampleRequest, LocateRequest)
Response = TypeVar("Response", CountResponse, SampleResponse, LocateResponse)
Result = TypeVar("Result")


class SourceNodes(Protocol):
    @property
    def addresses(self) -> Iterable[NodeAddress]: ...

    @property
    def suspects(self) -> Collection[int]: ...


class SourceHolders:
    """Serves one pull on one event loop. A timeout limits silence, not the size of a reply."""

    def __init__(self, context: RelayContext, record_progress: Callable[[], None]) -> None:
        self.failure_counts: Counter[int] = Counter()
        self._context = context
        self._record_progress = record_progress
        # All replies share this node's link.
        self._timer = InactivityTimer()
        self._arrivals = Arrivals()
        self._has_direct_reply = False

    async def try_holders(
        self,
        source: SourceNodes,
        shard: SignedShard,
        call_holder: Callable[[NodeAddress], Awaitable[Result]],
        subject: str = "",
        round_count: int = 1,
    ) -> Result:
        """Call the holders of the shard's manifest, one after another, until one succeeds."""
        addresses = {address.node: address for address in source.addresses}
        holders = [node for node in shard.shard.manifest_holders if node in addresses]
        holders.sort(key=lambda node: (node in source.suspects, self.failure_counts[node]))
        errors: dict[int, Exception] = {}
        for node in holders * round_count:
            try:
                return await call_holder(addresses[node])
            except DataUnavailableError as error:
                errors[node] = error.with_traceback(None)
                if isinstance(error, NodeUnreachableError):
                    self.failure_counts[node] += 1
        raise combine_holder_errors(errors, subject)

    async def poll_holder(
        self,
        source: SourceNodes,
        endpoint: Endpoint[Request, Response],
        request: Request,
        address: NodeAddress,
    ) -> Response:
        """Repeat the request until its response is complete. That is for the caller to record."""
        request = replace(request, suspects=(*source.suspects, *self.failure_counts))
        failure_count = self.failure_counts[address.node]
        timeout = get_count_timeout(failure_count)
        if isinstance(request, LocateRequest):
            timeout = max(timeout, LOCATE_TIMEOUT_SECONDS)
        # If no node has answered, the fault may be in this node's own links.
        may_relay = failure_count > 0 or bool(self.failure_counts and not self._has_direct_reply)
        key = _get_reply_key(request)

        def record_bytes(byte_count: int) -> None:
            self._timer.record_activity()
            if self._arrivals.record_bytes(key, byte_count):
                self._record_progress()

        while True:
            response, is_relayed = await call_source(
                self._context,
                *(address, endpoint, request, timeout, may_relay),
                inactivity_timer=self._timer,
                record_bytes=record_bytes,
            )
            self._has_direct_reply |= not is_relayed
            if response.is_complete:
                return response
            if response.is_progressing:
                self._record_progress()

    async def locate_spans(
        self, source: SourceNodes, request: LocateRequest
    ) -> list[Location | None]:
        """Return the locations of the request's first spans.

        No caller repeats this, so a second round gives each holder a turn through a relay.
        """
        poll_holder = partial(self.poll_holder, source, LOCATE_SPANS, request)
        response = await self.try_holders(source, request.shard, poll_holder, round_count=2)
        self._record_progress()
        return response.locations


def _get_reply_key(request: Request) -> Hashable:
    if isinstance(request, LocateRequest):
        return request.shard, request.spans[0], request.is_probe
    return replace(request, ticket=b"", suspects=())
