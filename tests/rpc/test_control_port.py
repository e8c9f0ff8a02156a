import asyncio
import gc
import threading
from contextlib import asynccontextmanager, suppress

import pytest

from shardwire.errors import (
    ArrayExistsError,
    CatalogUnavailableError,
    DataUnavailableError,
    ErrorReason,
    NodeUnreachableError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
)
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.control_connection import ControlConnection
from shardwire.rpc.control_server import Prediction, current_call
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.protocol import HEARTBEAT_HEADER
from tests.rpc.servers import ECHO, TIMEOUT, Servers, Text, declare_endpoint

CUSTOM = declare_endpoint("custom")


@pytest.fixture
def pause_control(servers):
    resumed = threading.Event()
    yield lambda: servers.loop.call_soon_threadsafe(resumed.wait)
    resumed.set()


@asynccontextmanager
async def open_async_client(servers):
    client = AsyncClient(servers.credentials)
    yield client
    await client.close()


def register_failures(servers, errors):
    async def raise_next_error(request, caller):
        if errors:
            raise errors.pop(0)("injected")
        return request

    servers.control.register(CUSTOM, raise_next_error)


@pytest.mark.parametrize("fault", ["stop", "pause"])
def test_client_fails_over(
    authority, servers, control_client, close_after_test, pause_control, fault
):
    other = close_after_test(Servers(authority, node=1))
    control_client.call(ECHO, Text())
    control_client.set_addresses([servers.address, other.address])
    {"stop": servers.stop, "pause": pause_control}[fault]()
    assert control_client.call(ECHO, Text("text")) == Text("text")


def test_unavailable_rows_return_client_to_refusing_node(authority, servers, close_after_test):
    """ZC1: an earlier command has moved the client to the node that lacks the rows."""
    other = close_after_test(Servers(authority, node=1))

    async def refuse_unless_last_node(request, caller):
        if current_call.get().can_fail_over:
            raise NodeUnreachableError("injected")
        return request

    servers.control.register(CUSTOM, refuse_unless_last_node)
    errors, credentials = [], authority.get_admin_credentials()
    register_failures(other, errors)
    client = close_after_test(
        ControlClient([servers.address], credentials, TIMEOUT, sheddable_names=[CUSTOM.name])
    )
    client.set_addresses([servers.address, other.address])
    client.call(CUSTOM, Text())
    errors.append(DataUnavailableError)
    assert client.call(CUSTOM, Text("text")) == Text("text")
    assert not errors


def test_slow_request_receives_heartbeats(servers, close_after_test):
    timeouts = []

    async def wait_for_heartbeats(request, caller):
        while len(timeouts) < 3:
            await asyncio.sleep(0.01)
        return request

    def get_timeout(is_queued):
        timeouts.append(TIMEOUT)
        return TIMEOUT

    servers.control.register(CUSTOM, wait_for_heartbeats)
    connection = close_after_test(ControlConnection(servers.address, servers.credentials, TIMEOUT))
    result = connection.post("/v4/custom", b"{}", {HEARTBEAT_HEADER: "1"}, get_timeout)
    assert result == (200, b'{"text":""}')


def test_heartbeats_do_not_extend_the_deadline(servers, control_client):
    servers.control.register(CUSTOM, lambda request, caller: asyncio.Event().wait())
    with pytest.raises(NodeUnreachableError, match="timed out"):
        control_client.call(CUSTOM, Text(), timeout=0.6)


def test_retryable_errors_are_retried(servers, control_client):
    register_failures(servers, [OverloadedError, OutcomeUnknownError, CatalogUnavailableError])
    assert control_client.call(CUSTOM, Text("text"), is_mutation=True) == Text("text")


@pytest.mark.parametrize(("error", "count"), [(ArrayExistsError, 1), (CatalogUnavailableError, 3)])
def test_definite_failure_is_reported_as_such(servers, control_client, error, count):
    register_failures(servers, [error] * count)
    with pytest.raises(error, match="injected"):
        control_client.call(CUSTOM, Text(), is_mutation=True)


def test_timeout_of_the_last_attempt_does_not_hide_an_unconfirmed_catalog(servers, control_client):
    errors = [CatalogUnavailableError("unconfirmed", reason=ErrorReason.UNCONFIRMED_CATALOG)]

    async def raise_next_error(request, caller):
        raise errors.pop() if errors else OverloadedError("", reason=ErrorReason.REQUEST_TIMEOUT)

    servers.control.register(CUSTOM, raise_next_error)
    control_client.call(ECHO, Text())
    with pytest.raises(CatalogUnavailableError, match="unconfirmed"):
        control_client.call(CUSTOM, Text(), timeout=3)


def test_unanswered_mutation_has_an_unknown_outcome(control_client, pause_control):
    control_client.call(ECHO, Text())
    pause_control()
    with pytest.raises(OutcomeUnknownError):
        control_client.call(ECHO, Text(), timeout=0.3, is_mutation=True)


def test_unsent_mutation_has_a_known_outcome(servers, control_client):
    control_client.call(ECHO, Text())
    servers.stop()
    with pytest.raises(NodeUnreachableError, match="refused"):
        control_client.call(ECHO, Text(), timeout=0.3, is_mutation=True)


@pytest.mark.parametrize("method", ["call_control", "call_data"], ids=["control_port", "data_port"])
def test_async_client_reconnects_after_a_restart(servers, method):
    async def run_calls():
        async with open_async_client(servers) as client:
            call = getattr(client, method)
            for text in map(Text, "abc"):
                assert await call(servers.address, ECHO, text, timeout=TIMEOUT) == text
                servers.stop()
                servers.start()

    asyncio.run(run_calls())


def test_late_response_does_not_reach_the_next_async_call(servers):
    resumed = threading.Event()
    servers.data.register(CUSTOM, lambda request, call: resumed.wait() and Text("late"))

    async def run_calls():
        async with open_async_client(servers) as client:
            with pytest.raises(NodeUnreachableError):
                await client.call_data(servers.address, CUSTOM, Text(), timeout=0.2)
            resumed.set()
            return await client.call_data(servers.address, ECHO, Text("next"), timeout=TIMEOUT)

    assert asyncio.run(run_calls()) == Text("next")


def test_discarded_speculation_that_fails_logs_nothing(servers, control_client, caplog):
    has_started = asyncio.Event()

    async def fail_on_cancellation(request, caller):
        has_started.set()
        with suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        raise CatalogUnavailableError("the speculation failed")

    async def refuse_request(*_):
        await has_started.wait()
        raise PermissionDeniedError("the token is revoked")

    servers.control.register(CUSTOM, fail_on_cancellation, may_speculate=True)
    servers.control._predict_caller = lambda _: Prediction(Caller(Access.USER, "a"), lambda: True)
    servers.control._admit_request = refuse_request

    # The second call proves that the first one's speculation has ended.
    for _ in range(2):
        with pytest.raises(PermissionDeniedError):
            control_client.call(CUSTOM, Text())
    gc.collect()
    assert "the speculation failed" not in caplog.text


def test_speculative_result_needs_a_valid_token_and_an_unchanged_record(servers, control_client):
    async def get_caller_name(request, caller):
        return Text(caller.name)

    servers.control.register(CUSTOM, get_caller_name, may_speculate=True)
    prediction = Prediction(Caller(Access.USER, "predicted"), lambda: is_current)
    servers.control._predict_caller = lambda token: prediction

    is_current = False
    assert control_client.call(CUSTOM, Text()) == Text("admin")
    is_current = True
    assert control_client.call(CUSTOM, Text()) == Text("predicted")
    servers.valid_tokens.clear()
    with pytest.raises(PermissionDeniedError):
        control_client.call(CUSTOM, Text())
