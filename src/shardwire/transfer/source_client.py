"""The destination's control calls to a source cluster."""

import asyncio
import math
import random
import time
from contextlib import suppress
from functools import lru_cache

from shardwire.cluster.tasks import discard_task
from shardwire.concurrency.futures import ignore_exception
from shardwire.context import ControlContext
from shardwire.errors import (
    CatalogUnavailableError,
    ErrorReason,
    NodeUnreachableError,
    OutcomeUnknownError,
    PermissionDeniedError,
    ShardwireError,
    VersionMismatchError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.async_client import is_trust_rejection
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.rpc.suspects import Suspects
from shardwire.transfer.messages import (
    LIST_QUEUE,
    MAX_JOB_PIN_TTL_SECONDS,
    PIN_SNAPSHOT,
    PREPARE_PULL,
    UNPIN_SNAPSHOT,
    PinRequest,
    PrepareRequest,
    Snapshot,
    UnpinRequest,
)
from shardwire.transfer.relay import call_source, get_relay_context
from shardwire.transfer.shared_call import SharedCall

_NODE_ERRORS = (NodeUnreachableError, CatalogUnavailableError, OutcomeUnknownError)
# After this many consecutive failures, the fault may be in this node's own links.
_RELAY_FAILURE_COUNT = 2
_MAX_QUEUE_PAUSE_SECONDS = 0.25
_MAX_TIMEOUT_SECONDS = 3.0


class SourceClient:
    """Uses one source node for control calls until it fails. Callers retry."""

    def __init__(self, context: ControlContext, cluster: str) -> None:
        self._context = context
        self._cluster = cluster
        self._live_addresses: list[NodeAddress] = []
        self._address: NodeAddress | None = None
        self._failure_count = 0
        self._response_time = -math.inf
        self._outage_start_time = math.inf
        self._queue = SharedCall(
            lambda: self._call_control(LIST_QUEUE, Empty()), _MAX_QUEUE_PAUSE_SECONDS
        )
        self._preparation: asyncio.Task[Empty] | None = None
        self.suspects = Suspects()
        # The position at which the latest new pull entered the source's queue.
        self.queue_length = 0

    def limit_renewal_interval(self, seconds: float) -> float:
        """The source limits the time to live of a job's pins."""
        is_job = any(p.token_file for p in self._context.config.peers if p.cluster == self._cluster)
        return min(seconds, MAX_JOB_PIN_TTL_SECONDS / 2) if is_job else seconds

    def get_outage_seconds(self) -> float:
        """Return for how long the calls of all pulls have failed."""
        return max(0.0, time.monotonic() - self._outage_start_time)

    async def pin_snapshot(self, request: PinRequest) -> Snapshot:
        snapshot = await self._call_control(PIN_SNAPSHOT, request)
        if live := [item for item in snapshot.addresses if item.node not in snapshot.suspects]:
            self._live_addresses = live
        if request.version_id is None:
            self.queue_length = snapshot.queue_position
        return snapshot

    def prepare_pull(self, request: PinRequest) -> None:
        """Let the source work ahead of `request`, for one pull at a time. A failure is ignored."""
        context = self._context
        if self._failure_count or not (self._preparation is None or self._preparation.done()):
            return
        self._address = self._choose_address()
        message = PrepareRequest(request, len(context.membership.list_members()))
        call = context.rpc.call_control(self._address, PREPARE_PULL, message, timeout=1.0)
        self._preparation = asyncio.create_task(call)
        ignore_exception(self._preparation)

    def _choose_address(self) -> NodeAddress:
        return self._address or random.choice(
            self._context.config.get_peer_addresses(self._cluster)
        )

    async def fetch_queue_position(self, pin_key: str) -> int:
        """Return 0 if the pin's turn has come, or it is gone. All queued pulls share one call."""
        return (await self._queue.fetch_result()).positions.get(pin_key, 0)

    async def release_pin(self, request: UnpinRequest) -> None:
        await self._call_control(UNPIN_SNAPSHOT, request)

    async def call_any_node(
        self, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        """Make an idempotent call for a waiting user, with one retry on another node."""
        with suppress(*_NODE_ERRORS):
            return await self._call_control(endpoint, request)
        return await self._call_control(endpoint, request)

    async def _find_trusting_node(self, addresses: list[NodeAddress]) -> NodeAddress | None:
        """Return the first of `addresses` that accepts this node's certificate."""

        async def probe_node(address: NodeAddress) -> NodeAddress | None:
            try:
                # A probe is not repeated, and its failure can end the pull.
                await self._context.rpc.call_control(
                    address, LIST_QUEUE, Empty(), timeout=_MAX_TIMEOUT_SECONDS
                )
            except ShardwireError as error:
                if isinstance(error, _NODE_ERRORS) or is_trust_rejection(error):
                    return None
            return address

        tasks = [asyncio.ensure_future(probe_node(address)) for address in addresses]
        try:
            for probe in asyncio.as_completed(tasks):
                if address := await probe:
                    return address
        finally:
            for task in tasks:
                discard_task(task)
        return None

    async def _call_control(
        self,
        endpoint: Endpoint[Request, Response],
        request: Request,
        mismatched: tuple[NodeAddress, ...] = (),
    ) -> Response:
        # The peers can change while the node runs.
        seeds = self._context.config.get_peer_addresses(self._cluster)
        self._address = address = self._choose_address()
        timeout = min(1.0 + self._failure_count / 2, _MAX_TIMEOUT_SECONDS)
        start_time = time.monotonic()
        may_relay = self._failure_count >= _RELAY_FAILURE_COUNT
        try:
            response, is_relayed = await call_source(
                get_relay_context(self._context), address, endpoint, request, timeout, may_relay
            )
        except VersionMismatchError as error:
            # One node may have missed an upgrade.
            mismatched += (address,)
            others = [seed for seed in seeds if seed not in mismatched]
            if error.reason != ErrorReason.PROTOCOL_VERSION or not others:
                raise
            self._address = random.choice(others)
            return await self._call_control(endpoint, request, mismatched)
        except PermissionDeniedError as error:
            if not is_trust_rejection(error):
                raise
            # One node may have missed the reload after `shardwire trust`.
            mismatched += (address,)
            others = [seed for seed in seeds if seed not in mismatched]
            if (trusting_address := await self._find_trusting_node(others)) is None:
                raise
            self._address = trusting_address
            return await self._call_control(endpoint, request, mismatched)
        except _NODE_ERRORS:
            self._failure_count += 1
            self.suspects.add(address)
            failure_time = max(start_time, self._response_time)
            self._outage_start_time = min(self._outage_start_time, failure_time)
            failed = (address.host, address.control_port)
            others = [a for a in self._live_addresses + seeds if (a.host, a.control_port) != failed]
            # A concurrent call may already have chosen a node that answers.
            if self._address == address:
                self._address = random.choice(others or seeds)
            raise
        self._response_time, self._outage_start_time = time.monotonic(), math.inf
        if not is_relayed:
            self._failure_count = 0
        return response


@lru_cache(maxsize=1024)
def get_source_client(context: ControlContext, cluster: str) -> SourceClient:
    """Return the node's one client for `cluster`, so that all calls avoid a silent node."""
    return SourceClient(context, cluster)
