"""Authenticates control-port requests (JSON over HTTPS) and dispatches them to coroutines."""

import asyncio
import base64
import math
import re
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec
from aiohttp import web

from shardwire import errors
from shardwire.concurrency.futures import ignore_exception
from shardwire.errors import (
    InvalidRequestError,
    NodeUnreachableError,
    OverloadedError,
    PermissionDeniedError,
)
from shardwire.limits import (
    MAX_BUFFERED_REQUEST_BYTES_PER_USER,
    MAX_REQUEST_BYTES,
    check_limit,
    suggest_name,
)
from shardwire.rpc import protocol
from shardwire.rpc.admission import CallerBudget, ConnectionTable, RateLimiter
from shardwire.rpc.command_queue import CommandQueue, Shape, Turn
from shardwire.rpc.control_listener import ControlListener, HttpConnection
from shardwire.rpc.endpoint import Access, Caller, Endpoint, Request, Response
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.sockets import create_listener

_HTTP_STATUSES = (
    (errors.InvalidRequestError | errors.VersionMismatchError, 400),
    (errors.PermissionDeniedError, 403),
    (errors.ArrayNotFoundError, 404),
    (errors.ArrayExistsError | errors.TransferConflictError, 409),
    (errors.OverloadedError, 429),
    (errors.DataUnavailableError, 503),
    (errors.InsufficientMemoryError, 507),
    (Exception, 500),
)

# For a caller that sends no timeout, and the most that one can ask for.
_MAX_TIMEOUT_SECONDS = 86_400.0


@dataclass
class ControlCall:
    start_time: float
    deadline: float
    connection: HttpConnection
    # The catalog had reached this revision before the request was sent.
    min_revision: int
    process_id: str | None = None
    id: str | None = None
    attempt: int = 0
    has_fence: bool = False
    is_queued: bool = False
    # False once every node that the client knows has failed the call.
    can_fail_over: bool = True
    # For each grant that the call has required, a function that returns the catalog keys and
    # revisions under which it lasts. Its argument says whether it may skip the catalog read.
    grant_checks: list[Callable[[bool], Awaitable[Mapping[str, int]]]] = field(default_factory=list)
    # Awaited after the handler, also if that has failed.
    wait_before_reply: Callable[[], Awaitable[None]] | None = None

    def get_remaining_seconds(self) -> float:
        return self.deadline - time.monotonic()


# The call that the running handler serves.
current_call = ContextVar[ControlCall]("current_call")


class TokenAuthenticator(Protocol):
    async def __call__(self, token: str, *, needs_catalog: bool) -> Caller: ...


class Prediction(NamedTuple):
    """The caller of a token according to a record that is too old to authenticate it."""

    caller: Caller
    # Returns whether the record, with its grants, is still the latest that the node knows.
    is_current: Callable[[], bool]


@dataclass(frozen=True)
class HttpRoute:
    name: str
    method: str
    access: Access
    needs_catalog: bool
    content_type: str
    respond: Callable[[bytes, Caller], Awaitable[bytes]]
    may_speculate: bool = False
    is_cancellable: bool = False


class ControlServer:
    def __init__(
        self,
        credentials: NodeCredentials,
        authenticate_token: TokenAuthenticator,
        check_catalog: Callable[[], None] = lambda: None,
        predict_caller: Callable[[str], Prediction | None] = lambda token: None,
        get_revision: Callable[[], int] = lambda: 0,
    ) -> None:
        # Called after each request with the endpoint name, the seconds and the error's name.
        self.observers: list[Callable[[str, float, str | None], None]] = []
        self.routes: dict[str, HttpRoute] = {}
        # Why this node serves no users or other clusters, if it does not.
        self.refusal: str | None = None
        # The names of the endpoints whose handlers check `refusal` themselves.
        self.refusal_exemptions: set[str] = set()
        # Set while the other nodes report this one as failed. It then refuses most commands.
        self.isolation_message: str | None = None
        # Set while this node alone lacks the catalog, without which it cannot check a token.
        self.catalog_loss_message: str | None = None
        # The names of the endpoints that it admits nevertheless.
        self.isolation_exemptions = {protocol.LIST_ADDRESSES.name}
        # The names of the endpoints that accept a job whose credential has expired.
        self.expiry_exemptions: set[str] = set()
        # Called with the endpoint name before a delegated token is refused there.
        self.record_denial: Callable[[Caller, str], None] = lambda caller, name: None
        self.queue = CommandQueue()
        self._credentials = credentials
        self._authenticate_token = authenticate_token
        self._check_catalog = check_catalog
        self._predict_caller = predict_caller
        self._get_revision = get_revision
        self._table = ConnectionTable()
        self._rate_limiter = RateLimiter()
        self._user_bodies = CallerBudget("request", MAX_BUFFERED_REQUEST_BYTES_PER_USER)

    def register(
        self,
        endpoint: Endpoint[Request, Response],
        handler: Callable[[Request, Caller], Awaitable[Response]],
        *,
        needs_catalog: bool = True,
        may_speculate: bool = False,
        is_cancellable: bool = False,
    ) -> None:
        """Serve `endpoint`.

        Args:
            needs_catalog: If False, a node without a catalog accepts its last known tokens.
            may_speculate: The handler changes no array, so it may start while the node reloads
                the user's record. Both then wait for the catalog at the same time. Its result is
                discarded unless the record is unchanged. This implies `is_cancellable`.
            is_cancellable: The handler is cancelled once its caller has timed out or disconnected.
        """

        async def respond(body: bytes, caller: Caller) -> bytes:
            request = protocol.decode_json(body, endpoint.request_type)
            return msgspec.json.encode(await handler(request, caller))

        route = HttpRoute(
            endpoint.name,
            "POST",
            endpoint.access,
            needs_catalog,
            "application/json",
            respond,
            may_speculate,
            is_cancellable or may_speculate,
        )
        self._add_route(protocol.get_endpoint_path(endpoint.name), route)

    def register_page(
        self, path: str, content_type: str, render: Callable[[Caller], Awaitable[bytes]]
    ) -> None:
        """Serve GET `path` to users, also while the catalog is unavailable."""
        route = HttpRoute(
            path, "GET", Access.USER, False, content_type, lambda _, caller: render(caller)
        )
        self._add_route(path, route)

    @asynccontextmanager
    async def admit_command(
        self, caller: Caller, shape: Shape, timeout: float = math.inf
    ) -> AsyncIterator[Turn]:
        """For handlers: wait in the node's queue."""
        call = current_call.get()
        timeout = min(timeout, call.get_remaining_seconds())
        call.is_queued = True
        async with self.queue.admit_command(
            caller.name, shape, call.start_time, timeout, call.process_id
        ) as turn:
            call.is_queued = False
            yield turn

    def listen(self, host: str, port: int) -> ControlListener:
        """Bind the port. The caller runs serve_forever on the result."""
        return ControlListener(
            create_listener(host, port),
            self._credentials.get_server_context,
            self._table,
            self._handle_request,
            self._get_revision,
        )

    def _add_route(self, path: str, route: HttpRoute) -> None:
        if path in self.routes:
            raise ValueError(f"control path {path!r} is already registered")
        self.routes[path] = route

    async def _handle_request(
        self, request: web.BaseRequest, connection: HttpConnection
    ) -> web.Response:
        start_time, error_name = time.monotonic(), None
        route = self.routes.get(request.path)
        try:
            call = ControlCall(
                start_time - _get_seconds(request, protocol.AGE_HEADER, "0"),
                start_time + _get_seconds(request, protocol.TIMEOUT_HEADER, "inf"),
                connection,
                connection.min_revision,
                request.headers.get(protocol.PROCESS_HEADER),
                *_get_attempt(request),
                can_fail_over=protocol.NO_FAILOVER_HEADER not in request.headers,
            )
            current_call.set(call)
            with _send_heartbeats(request, call):
                routing = self._route_request(request, connection.stream, route)
                if route is not None and route.is_cancellable:
                    routing = _cancel_if_abandoned(routing, call, not route.may_speculate)
                try:
                    response = await routing
                finally:
                    if call.wait_before_reply is not None:
                        await call.wait_before_reply()
        except Exception as error:
            if type(error) is errors.DataUnavailableError and self._is_isolated_for(route):
                # The command began before the report. This class makes the client fail over.
                error = NodeUnreachableError(f"{self.isolation_message}: {error}")
            error_name = type(error).__name__
            response = _build_error_response(request, error)
        if route is not None:
            for observe in self.observers:
                observe(route.name, time.monotonic() - start_time, error_name)
        connection.min_revision = self._get_revision()
        return response

    async def _route_request(
        self, request: web.BaseRequest, stream: socket.socket, route: HttpRoute | None
    ) -> web.Response:
        if issuer := request.headers.get(protocol.ISSUER_HEADER):
            return web.Response(status=200 if self._credentials.trusts_issuer(issuer) else 403)
        if protocol.CATALOG_FAILURE_HEADER in request.headers:
            self._check_catalog()
        prediction = self._predict_request(request, route)
        if route is None or prediction is None:
            route, caller = await self._admit_request(request, stream, route)
            size = min(request.content_length or 0, MAX_REQUEST_BYTES)
            with self._user_bodies.reserve_bytes(caller, size if caller.kind is Access.USER else 0):
                result = await route.respond(await _read_body(request), caller)
        else:
            body = await _read_body(request)
            speculation = asyncio.ensure_future(route.respond(body, prediction.caller))
            ignore_exception(speculation)
            try:
                _, caller = await self._admit_request(request, stream, route)
                result = await (
                    speculation if prediction.is_current() else route.respond(body, caller)
                )
            finally:
                speculation.cancel()
        return web.Response(body=result, headers={"Content-Type": route.content_type})

    def _predict_request(
        self, request: web.BaseRequest, route: HttpRoute | None
    ) -> Prediction | None:
        if route and route.may_speculate and request.content.is_eof() and request.content_length:
            prediction = self._predict_caller(_get_token(request))
            delegation = prediction and prediction.caller.delegation
            if not delegation or delegation.allows_endpoint(route.name):
                return prediction
        return None

    async def _admit_request(
        self, request: web.BaseRequest, stream: socket.socket, route: HttpRoute | None
    ) -> tuple[HttpRoute, Caller]:
        caller = await self._authenticate(request, route)
        self._table.assign_caller(stream, caller)
        is_exempt = route is not None and route.name in self.refusal_exemptions
        if self.refusal is not None and caller.kind is not Access.NODE and not is_exempt:
            raise NodeUnreachableError(self.refusal)
        can_fail_over = current_call.get().can_fail_over
        is_refusable = can_fail_over and not (route and route.name in self.isolation_exemptions)
        if caller.kind is not Access.NODE and is_refusable and self._is_isolated_for(route):
            raise NodeUnreachableError(self.isolation_message)
        if caller.kind is Access.USER:
            self._rate_limiter.admit_request(caller.name, time.monotonic())
        if protocol.SHED_HEADER in request.headers and (
            process_id := current_call.get().process_id
        ):
            self.queue.shed_stale_commands(caller.name, process_id)
        if route is None:
            version = request.path.removeprefix("/v").partition("/")[0]
            if version.isdecimal():
                protocol.check_version(version)
            suggestion = suggest_name(request.path, self.routes)
            raise InvalidRequestError(f"unknown path {request.path!r}{suggestion}")
        if caller.delegation and not caller.delegation.allows_endpoint(route.name):
            self.record_denial(caller, route.name)
        protocol.check_access(route.name, route.access, caller)
        if request.method != route.method:
            raise InvalidRequestError(f"{request.path} takes {route.method}, not {request.method}")
        return route, caller

    def _is_isolated_for(self, route: HttpRoute | None) -> bool:
        """An isolated node still serves metrics and recovery."""
        return self.isolation_message is not None and route is not None and route.needs_catalog

    async def _authenticate(self, request: web.BaseRequest, route: HttpRoute | None) -> Caller:
        if token := _get_token(request):
            is_exempt = route is not None and route.name in self.expiry_exemptions
            job = self._credentials.identify_job(token, may_have_expired=is_exempt)
            needs_catalog = route is None or route.needs_catalog
            if needs_catalog and self.catalog_loss_message and current_call.get().can_fail_over:
                raise NodeUnreachableError(self.catalog_loss_message)
            return job or await self._authenticate_token(token, needs_catalog=needs_catalog)
        session = request.get_extra_info("ssl_object")
        if session is not None and (certificate := session.getpeercert(binary_form=True)):
            try:
                return self._credentials.identify_node(certificate)
            except ConnectionAbortedError as error:
                if request.transport is not None:
                    request.transport.abort()
                raise PermissionDeniedError(str(error)) from None
        raise PermissionDeniedError("the request has neither a token nor a node certificate")


async def _cancel_if_abandoned(
    routing: Awaitable[web.Response], call: ControlCall, may_commit: bool
) -> web.Response:
    connection = call.connection
    timeout = asyncio.timeout(call.get_remaining_seconds() if connection.is_open else 0)
    try:
        async with timeout as connection.timeout:
            return await routing
    except TimeoutError:
        if not timeout.expired():
            raise
        # A commit that has begun continues, so this error must not promise that nothing happened.
        error_type = NodeUnreachableError if may_commit else OverloadedError
        message = "the request timed out, or its caller disconnected"
        raise error_type(message, reason=errors.ErrorReason.REQUEST_TIMEOUT) from None
    finally:
        connection.timeout = None


def _get_seconds(request: web.BaseRequest, header: str, default: str) -> float:
    text = request.headers.get(header, default)
    with suppress(ValueError):
        if not math.isnan(seconds := float(text)):
            return min(max(seconds, 0), _MAX_TIMEOUT_SECONDS)
    raise InvalidRequestError(f"{header} must be in seconds, not {text[:32]!r}")


def _get_attempt(request: web.BaseRequest) -> tuple[str | None, int]:
    if (text := request.headers.get(protocol.CALL_HEADER)) is None:
        return None, 0
    if match := re.fullmatch(r"([\w-]{1,64})/(\d{1,9})", text, re.ASCII):
        return match[1], int(match[2])
    raise InvalidRequestError(f"{protocol.CALL_HEADER} must be ID/ATTEMPT, not {text[:80]!r}")


def _get_token(request: web.BaseRequest) -> str:
    """Return the bearer token, or the Basic password that a browser sends instead."""
    scheme, _, value = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "basic":
        with suppress(ValueError):
            return base64.b64decode(value).decode().partition(":")[2]
    return value


def _build_error_response(request: web.BaseRequest, error: Exception) -> web.Response:
    status = next(code for kind, code in _HTTP_STATUSES if isinstance(error, kind))
    headers = {"Content-Type": "application/json"}
    if isinstance(error, PermissionDeniedError) and request.method == "GET":
        # Makes a browser prompt for the token.
        status, headers["WWW-Authenticate"] = 401, 'Basic realm="Shardwire"'
    body = msgspec.json.encode(protocol.describe_error(request.path, error))
    return web.Response(status=status, body=body, headers=headers)


async def _read_body(request: web.BaseRequest) -> bytes:
    if not request.body_exists:
        return b""
    size = request.content_length
    if size is None:
        raise InvalidRequestError("a request with a body needs a Content-Length header")
    check_limit("request size in bytes", size, MAX_REQUEST_BYTES)
    if request.content.is_eof() and not request.content.exception():
        return request.content.read_nowait()
    try:
        async with asyncio.timeout(protocol.SERVER_INACTIVITY_TIMEOUT_SECONDS):
            return await request.content.readexactly(size)
    except (OSError, EOFError, web.RequestPayloadError):
        raise OverloadedError(f"the request body of {size} bytes did not arrive") from None


@contextmanager
def _send_heartbeats(request: web.BaseRequest, call: ControlCall) -> Iterator[None]:
    if protocol.HEARTBEAT_HEADER not in request.headers:
        yield
        return
    loop = asyncio.get_running_loop()

    timer: asyncio.TimerHandle
    queued_time = -math.inf

    def send_heartbeat() -> None:
        nonlocal timer, queued_time
        if request.transport is None or request.transport.is_closing():
            return
        # A caller that sends no age does not know the longer interval either.
        if not (call.is_queued and protocol.AGE_HEADER in request.headers):
            request.transport.write(protocol.HEARTBEAT_RESPONSE)
        elif loop.time() - queued_time >= protocol.QUEUED_INTERVAL_SECONDS:
            # Frequent heartbeats would make a long queue cost more than the running commands.
            queued_time = loop.time()
            request.transport.write(protocol.QUEUED_RESPONSE)
        timer = loop.call_later(protocol.HEARTBEAT_INTERVAL_SECONDS, send_heartbeat)

    timer = loop.call_later(protocol.HEARTBEAT_INTERVAL_SECONDS, send_heartbeat)
    try:
        yield
    finally:
        timer.cancel()
