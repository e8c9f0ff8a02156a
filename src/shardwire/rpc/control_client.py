"""Blocking control-port calls that fail over between the nodes of one cluster."""

import math
import os
import random
import ssl
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any

from shardwire.errors import (
    RETRYABLE_ERRORS,
    CatalogUnavailableError,
    DataUnavailableError,
    ErrorReason,
    InvalidRequestError,
    NodeUnreachableError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    ShardwireError,
    VersionMismatchError,
)
from shardwire.limits import MAX_LATE_COMMANDS_PER_PROCESS, MAX_REQUEST_BYTES, check_limit
from shardwire.model.metadata import NodeAddress, generate_id
from shardwire.rpc import protocol
from shardwire.rpc.backlog import STALE_SECONDS
from shardwire.rpc.control_connection import ControlConnection
from shardwire.rpc.control_pool import ControlPool
from shardwire.rpc.credentials import Credentials
from shardwire.rpc.endpoint import Empty, Endpoint, Request, Response
from shardwire.rpc.pool import ConnectionPool
from shardwire.rpc.shedding import ProcessCommands, commands_by_cluster
from shardwire.rpc.suspects import Suspects

# Four heartbeat intervals. It grows after each timeout, so an overloaded cluster still answers.
_INITIAL_INACTIVITY_TIMEOUT_SECONDS = 1.0
_INACTIVITY_TIMEOUT_FACTOR = 1.5
# A node on saturated cores can delay its heartbeats by this long.
_MAX_BUSY_SILENCE_SECONDS = 3.0
_INITIAL_RETRY_DELAY_SECONDS = 0.01
_MAX_RETRY_DELAY_SECONDS = 0.5
# The retry budget: all threads of a client share one delayed retry in each such interval.
_RETRY_INTERVAL_SECONDS = 0.02
# One node may be partitioned from the catalog. If this many are, the catalog has no quorum.
_MAX_CATALOG_FAILURES = 3
# A client may be unable to reach some nodes at all, and each attempt could cost a timeout.
_PREFERENCE_RETRY_SECONDS = 60.0
_DISCOVERY_INTERVAL_SECONDS = 30.0
_DISCOVERY_RETRY_DELAY_SECONDS = 1.0
_DISCOVERY_TIMEOUT_SECONDS = 0.5


@dataclass(eq=False)
class _Call:
    """The state that the attempts of one call share."""

    endpoint_name: str
    body: bytes
    deadline: float
    inactivity_timeout: float
    is_mutation: bool = False
    max_inactivity_timeout: float = math.inf
    may_have_executed: bool = False
    id: str = field(default_factory=generate_id)
    # It stays 0 until an attempt may have executed.
    attempt: int = 0
    has_tried_all_nodes: bool = False
    was_refused: bool = False
    catalog_failure_count: int = 0
    # The latest failure that was no timeout. The deadline can interrupt the last attempt.
    earlier_error: str = ""
    start_time: float = field(default_factory=time.monotonic)
    # Set if the process may give up this call.
    commands: ProcessCommands | None = None
    pool: ControlPool | None = None
    preferred_address: NodeAddress | None = None
    rebuild_body: Callable[[], bytes] | None = None
    token: str | None = field(default=None, repr=False)

    def get_shedder(self) -> ProcessCommands | None:
        """A change that may have taken effect is never shed: its caller needs the outcome."""
        return None if self.is_mutation and self.may_have_executed else self.commands

    def check_shedding(self, error: ShardwireError) -> None:
        shedder, age = self.get_shedder(), time.monotonic() - self.start_time
        if shedder is not None and shedder.is_shedding() and age >= STALE_SECONDS:
            raise OverloadedError(
                f"{self.endpoint_name} was shed after {age:.3g} s ({error}), because this process "
                f"reached {MAX_LATE_COMMANDS_PER_PROCESS} late commands: use fewer threads, or "
                "retry later"
            ) from error

    def get_timeout(self, is_queued: bool = False) -> float:
        """Return the timeout for the next socket operation."""
        remaining = self.deadline - time.monotonic()
        if remaining <= 0:
            raise TimeoutError("timed out")
        return min(
            self.inactivity_timeout + is_queued * protocol.QUEUED_INTERVAL_SECONDS, remaining
        )


class ControlClient:
    """Thread-safe. Uses one node until it fails; retries require idempotent endpoints."""

    def __init__(
        self,
        addresses: Sequence[NodeAddress],
        credentials: Credentials,
        timeout: float = 60.0,
        *,
        discovers_members: bool = False,
        suspects: Suspects | None = None,
        sheddable_names: Collection[str] = (),
    ) -> None:
        """`discovers_members` adds live members to `addresses`. Timeouts add to `suspects`.

        `sheddable_names` are the endpoints that start a command, which a refusal leaves undone.
        """
        self._sheddable_names = sheddable_names
        self.set_addresses(addresses)
        self._discovery_time = -math.inf if discovers_members else math.inf
        self._suspects = Suspects() if suspects is None else suspects
        self._address = random.choice(self._addresses)
        # The node that this client left because of its refusal, which a partition can cause.
        self._refusing_address: NodeAddress | None = None
        # When each preferred address last failed.
        self._preference_failures: dict[NodeAddress, float] = {}
        self._credentials = credentials
        self._timeout = timeout
        self._next_retry_time = 0.0
        # Of the latest heartbeat or response, in any call.
        self._answer_time = -math.inf
        self._idle = ConnectionPool[ControlConnection](ControlConnection.close)
        self._pools: dict[tuple[NodeAddress, int], ControlPool] = {}
        self._headers = {"Content-Type": "application/json", protocol.HEARTBEAT_HEADER: "1"}
        if token := credentials.get_token(self._address.cluster):
            self._headers["Authorization"] = f"Bearer {token}"

    def set_addresses(self, addresses: Sequence[NodeAddress]) -> None:
        """Replace the nodes to fail over to."""
        if not addresses:
            raise InvalidRequestError("addresses must name at least one node")
        self._seeds = self._addresses = tuple(dict.fromkeys(addresses))
        # See AddressList.failed_addresses.
        self._fallback_addresses: Sequence[NodeAddress] = ()

    def close(self) -> None:
        self._idle.close()

    def call(
        self,
        endpoint: Endpoint[Request, Response],
        request: Request,
        *,
        timeout: float | None = None,
        is_mutation: bool = False,
        start_time: float | None = None,
        max_inactivity_timeout: float = math.inf,
        preferred_address: NodeAddress | None = None,
        rebuild_request: Callable[[], Request] | None = None,
        token: str | None = None,
    ) -> Response:
        """Call `endpoint` on any node, retrying for at most `timeout` seconds.

        With is_mutation=True, raises OutcomeUnknownError if an attempt may have taken effect
        and no later attempt got an answer. `start_time` is that of the command, if this call is not
        its first. Only the first attempt goes to `preferred_address`. The later ones send the
        result of `rebuild_request`. `token` replaces that of the credentials.
        """
        body = protocol.encode_json(request)
        check_limit("request size in bytes", len(body), MAX_REQUEST_BYTES)
        deadline = time.monotonic() + (self._timeout if timeout is None else timeout)
        call = _Call(
            endpoint.name, body, deadline, _INITIAL_INACTIVITY_TIMEOUT_SECONDS, is_mutation
        )
        call.max_inactivity_timeout, call.token = max_inactivity_timeout, token
        call.start_time = start_time or call.start_time
        if preferred_address is not None and self._may_prefer(preferred_address):
            call.preferred_address = preferred_address
        elif rebuild_request is not None and self._address in self._suspects:
            # An earlier step of this change has already waited for the current node.
            call.preferred_address = next(filter(self._may_prefer, self._addresses), None)
        if rebuild_request is not None:
            call.rebuild_body = lambda: protocol.encode_json(rebuild_request())
        if endpoint.name in self._sheddable_names or start_time is not None:
            call.commands = commands_by_cluster[self._address.cluster]
            call.commands.add_command(call)
        try:
            content = self._retry_call(call)
        except (DataUnavailableError, PermissionDeniedError) as error:
            if isinstance(error.__cause__, TimeoutError) and call.earlier_error:
                error.args = (f"{error}; before that: {call.earlier_error}",)
            if is_mutation and call.may_have_executed:
                raise OutcomeUnknownError(
                    f"{endpoint.name} may or may not have taken effect: {error}"
                ) from error
            raise
        finally:
            if call.commands is not None:
                call.commands.remove_command(call)
        if time.monotonic() >= self._discovery_time:
            self._discover_members()
        return protocol.decode_json(content, endpoint.response_type)

    def _may_prefer(self, address: NodeAddress) -> bool:
        failure_time = self._preference_failures.get(address, -math.inf)
        is_retry_due = time.monotonic() > failure_time + _PREFERENCE_RETRY_SECONDS
        return is_retry_due and address not in self._suspects

    def _discover_members(self) -> None:
        """Make one short attempt on the node that has just answered."""
        endpoint, now = protocol.LIST_ADDRESSES, time.monotonic()
        self._discovery_time = now + _DISCOVERY_RETRY_DELAY_SECONDS
        body = protocol.encode_json(Empty())
        call = _Call(
            endpoint.name, body, now + _DISCOVERY_TIMEOUT_SECONDS, _DISCOVERY_TIMEOUT_SECONDS
        )
        with suppress(ShardwireError):
            content = self._attempt_call(self._address, call)
            listing = protocol.decode_json(content, endpoint.response_type)
            self._addresses = _merge_addresses(listing.addresses, self._seeds)
            self._fallback_addresses = listing.failed_addresses
            self._discovery_time = now + _DISCOVERY_INTERVAL_SECONDS

    def _retry_call(self, call: _Call) -> bytes:
        failed: set[NodeAddress] = set()
        untrusted: set[NodeAddress] = set()
        mismatched: set[NodeAddress] = set()
        retry_delay = _INITIAL_RETRY_DELAY_SECONDS
        refusal: ShardwireError | None = None
        unconfirmed_error: ShardwireError | None = None
        while True:
            address = call.preferred_address or self._address
            try:
                if call.preferred_address is not None:
                    return self._attempt_preferred(address, call)
                if failed and call.rebuild_body is not None:
                    call.body = call.rebuild_body()
                return self._attempt_call(address, call)
            except VersionMismatchError as error:
                # One node may have missed an upgrade.
                mismatched.add(address)
                if error.reason != ErrorReason.PROTOCOL_VERSION:
                    raise
                if mismatched.issuperset(self._addresses) or time.monotonic() >= call.deadline:
                    raise VersionMismatchError(
                        f"{error}, by the node at {address.host}:{address.control_port}"
                    ) from None
                self._fail_over(mismatched)
            except RETRYABLE_ERRORS as error:
                if isinstance(error.__cause__, ssl.SSLCertVerificationError):
                    untrusted.add(address)
                    if untrusted.issuperset(self._addresses):
                        raise PermissionDeniedError(str(error)) from error
                call.check_shedding(error)
                if error.reason == ErrorReason.UNCONFIRMED_CATALOG:
                    # The other nodes may still be starting, so this is no loss of quorum.
                    unconfirmed_error = error
                elif error.__cause__ is None and error.reason != ErrorReason.REQUEST_TIMEOUT:
                    unconfirmed_error = None
                if unconfirmed_error is not None and time.monotonic() >= call.deadline:
                    raise unconfirmed_error from None
                if refusal is not None and time.monotonic() >= call.deadline:
                    # The refused attempts used up the time that this one lacked.
                    raise refusal from error
                self._check_overload(call, error)
                is_refusal = isinstance(error, OverloadedError | NodeUnreachableError)
                refusal = error if is_refusal and error.__cause__ is None else None
                if isinstance(refusal, NodeUnreachableError):
                    self._record_refusal(address, call, refusal)
                failed.add(address)
                if error.__cause__ is not None and failed.issuperset(self._addresses):
                    self._addresses = _merge_addresses(self._fallback_addresses, self._addresses)
                call.has_tried_all_nodes |= failed.issuperset(self._addresses)
                if failed.issuperset(self._addresses) or isinstance(error, OverloadedError):
                    failed = {address}
                    self._wait_for_retry(retry_delay, call.deadline)
                    retry_delay = min(2 * retry_delay, _MAX_RETRY_DELAY_SECONDS)
                self._fail_over(failed)
                if error is not unconfirmed_error:
                    call.catalog_failure_count += isinstance(error, CatalogUnavailableError)
                # After an ambiguous attempt, use the whole timeout to learn the outcome.
                has_no_quorum = call.catalog_failure_count >= _MAX_CATALOG_FAILURES
                is_final = has_no_quorum and not (call.is_mutation and call.may_have_executed)
                if is_final or time.monotonic() >= call.deadline:
                    if unconfirmed_error is not None:
                        raise unconfirmed_error from None
                    raise
            except DataUnavailableError as error:
                if type(error) is DataUnavailableError and (
                    content := self._return_to_refusing_node(address, call)
                ):
                    return content
                raise

    def _attempt_preferred(self, address: NodeAddress, call: _Call) -> bytes:
        call.preferred_address = None
        try:
            return self._attempt_call(address, call)
        except (CatalogUnavailableError, NodeUnreachableError, OutcomeUnknownError):
            self._preference_failures[address] = time.monotonic()
            # The next node would otherwise forward the request to this one.
            self._suspects.add(address)
            raise

    def _record_refusal(self, address: NodeAddress, call: _Call, error: ShardwireError) -> None:
        if error.reason == ErrorReason.LOST_LINKS:
            # The next node would otherwise wait for this one.
            self._suspects.add(address)
        if not call.was_refused:
            call.was_refused, self._refusing_address = True, address
        if time.monotonic() >= self._discovery_time:
            # The refusing node may be the only one that this client knows.
            self._discover_members()

    def _return_to_refusing_node(self, failed_address: NodeAddress, call: _Call) -> bytes | None:
        """Make one attempt there: in a partition, the rows may be on the side that was left."""
        address = self._refusing_address
        if (
            address is None
            or address == failed_address
            or call.endpoint_name not in self._sheddable_names
        ):
            return None
        call.has_tried_all_nodes = True
        try:
            content = self._attempt_call(address, call)
        except ShardwireError as error:
            if error.__cause__ is not None:
                return None
            content = None
        self._address = address
        return content

    def _record_answer(self) -> None:
        self._answer_time = time.monotonic()

    def _check_overload(self, call: _Call, error: ShardwireError) -> None:
        """A cluster that answers while a command times out is overloaded, not unreachable."""
        min_answer_time = max(call.start_time, call.deadline - _MAX_BUSY_SILENCE_SECONDS)
        if (
            call.endpoint_name in self._sheddable_names
            and call.get_shedder() is not None
            and isinstance(error.__cause__, TimeoutError)
            and time.monotonic() >= call.deadline
            and self._answer_time > min_answer_time
            and not call.catalog_failure_count
        ):
            raise OverloadedError(
                f"{call.endpoint_name} exceeded its timeout, although the cluster answers: {error}"
            ) from error

    def _wait_for_retry(self, delay: float, deadline: float) -> None:
        now = time.monotonic()
        slot_time = max(now, self._next_retry_time)
        if slot_time < deadline:
            self._next_retry_time = slot_time + _RETRY_INTERVAL_SECONDS
        retry_time = max(slot_time, now + delay * random.uniform(0.5, 1.5))
        time.sleep(max(0, min(retry_time, deadline) - now))

    def _fail_over(self, failed: set[NodeAddress]) -> None:
        candidates = [address for address in self._addresses if address not in failed]
        # Another thread may already have selected a different node.
        if candidates and self._address in failed:
            responsive = [address for address in candidates if address not in self._suspects]
            self._address = random.choice(responsive or candidates)

    def _attempt_call(self, address: NodeAddress, call: _Call) -> bytes:
        try:
            status, body = self._exchange(address, call)
        except OSError as cause:
            if isinstance(cause, TimeoutError):
                call.inactivity_timeout = min(
                    call.inactivity_timeout * _INACTIVITY_TIMEOUT_FACTOR,
                    call.max_inactivity_timeout,
                )
                self._suspects.add(address)
            else:
                call.earlier_error = f"{address.host}:{address.control_port}: {cause}"
            raise protocol.build_unreachable_error(
                address, address.control_port, call.endpoint_name, cause
            ) from cause
        if status == HTTPStatus.OK:
            return body
        error = protocol.decode_json(body, protocol.ErrorMessage).to_exception()
        call.earlier_error = str(error) if isinstance(error, CatalogUnavailableError) else ""
        # A node that forwards a request reports the loss of its reply as NodeUnreachableError.
        call.may_have_executed |= isinstance(error, OutcomeUnknownError | NodeUnreachableError)
        raise error

    def _exchange(self, address: NodeAddress, call: _Call) -> tuple[int, bytes]:
        # A forked child has none of its parent's threads.
        key = address, os.getpid()
        pool = call.pool = self._pools.get(key) or self._pools.setdefault(
            key,
            ControlPool(
                address,
                self._credentials,
                self._idle,
                commands_by_cluster[address.cluster].is_shedding,
            ),
        )
        shedder = call.get_shedder()
        connection = pool.acquire(
            call.endpoint_name,
            call.start_time,
            call.deadline,
            call.inactivity_timeout,
            shedder is not None,
        )
        now = time.monotonic()
        authorization = {"Authorization": f"Bearer {call.token}"} if call.token else {}
        headers = (
            self._headers
            | authorization
            | {
                protocol.TIMEOUT_HEADER: f"{call.deadline - now:.3f}",
                protocol.AGE_HEADER: f"{now - call.start_time:.3f}",
            }
        )
        if shedder is not None:
            headers[protocol.PROCESS_HEADER] = shedder.id
            if shedder.is_shedding():
                headers[protocol.SHED_HEADER] = "1"
        if call.is_mutation:
            call.attempt += call.may_have_executed
            headers[protocol.CALL_HEADER] = f"{call.id}/{call.attempt}"
        if call.has_tried_all_nodes:
            headers[protocol.NO_FAILOVER_HEADER] = "1"
        if call.catalog_failure_count:
            headers[protocol.CATALOG_FAILURE_HEADER] = "1"
        try:
            return connection.post(
                protocol.get_endpoint_path(call.endpoint_name),
                call.body,
                headers,
                call.get_timeout,
                self._record_answer,
            )
        except BaseException:
            call.may_have_executed = True
            connection.close()
            raise
        finally:
            pool.release(call.endpoint_name, connection)


class DelegatedControlClient:
    """Makes calls with a delegated token, on the connections of `client`."""

    def __init__(self, client: ControlClient, token: str) -> None:
        self._client, self._token = client, token

    def call(
        self, endpoint: Endpoint[Request, Response], request: Request, **options: Any
    ) -> Response:
        return self._client.call(endpoint, request, token=self._token, **options)

    def close(self) -> None:
        self._client.close()


def _merge_addresses(*lists: Sequence[NodeAddress]) -> tuple[NodeAddress, ...]:
    """Of the addresses with one host and port, keep the last."""
    return tuple({(a.host, a.control_port): a for each in lists for a in each}.values())
