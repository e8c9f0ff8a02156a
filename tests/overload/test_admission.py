"""Gates, deadlines and a client's connections, against a server with no services."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from shardwire.errors import NodeUnreachableError, OverloadedError
from shardwire.rpc import control_client, control_pool
from shardwire.rpc.backlog import LATE_SECONDS, Backlog
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.control_connection import ControlConnection
from shardwire.rpc.gates import get_statement_shape
from shardwire.rpc.protocol import TIMEOUT_HEADER, get_endpoint_path
from shardwire.security.credentials import ClusterAuthority
from tests.rpc.servers import ECHO, TIMEOUT, Servers, Text, declare_endpoint, wait_until

GATED = declare_endpoint("gated")
LIMIT = 2


class GatedServers(Servers):
    """A request's text is its class. Those of the class "slow" run until `may_finish` is set."""

    def __init__(self, authority):
        super().__init__(authority)
        self.user_credentials = authority.get_admin_credentials()
        self.may_finish = threading.Event()
        self.arrival_count = self.running_count = self.max_running_count = 0
        self.control.register(GATED, self.run_command, is_cancellable=True)

    async def run_command(self, request, caller):
        self.arrival_count += 1
        async with self.control.admit_command(caller, request.text, LIMIT):
            if request.text == "slow":
                self.running_count += 1
                self.max_running_count = max(self.max_running_count, self.running_count)
                try:
                    await asyncio.sleep(0.11)
                    while not self.may_finish.is_set():
                        await asyncio.sleep(0.01)
                finally:
                    self.running_count -= 1
        return request


@pytest.fixture
def servers(tmp_path):
    with closing(GatedServers(ClusterAuthority.create("lab", tmp_path))) as servers:
        yield servers


@pytest.fixture
def client(servers):
    arguments = [servers.address], servers.user_credentials, TIMEOUT
    with closing(ControlClient(*arguments, sheddable_names=[GATED.name])) as client:
        yield client


@pytest.fixture
def start_slow_calls(servers, client):
    def start_calls(count):
        calls = [pool.submit(client.call, GATED, Text("slow")) for _ in range(count)]
        wait_until(lambda: servers.arrival_count >= count)
        return calls

    with ThreadPoolExecutor(16) as pool:
        yield start_calls
        servers.may_finish.set()


def test_excess_commands_wait_and_delay_no_other_class(servers, client, start_slow_calls):
    calls = start_slow_calls(8)
    assert client.call(GATED, Text("fast")) == Text("fast")

    servers.may_finish.set()
    assert [call.result() for call in calls] == [Text("slow")] * 8
    assert servers.max_running_count == LIMIT


def test_command_that_is_not_admitted_in_time_reports_overload(client, start_slow_calls):
    start_slow_calls(LIMIT)
    with pytest.raises(OverloadedError, match="not admitted"):
        client.call(GATED, Text("slow"), timeout=3)


def test_process_with_a_late_backlog_refuses_only_new_commands(
    servers, client, start_slow_calls, monkeypatch
):
    monkeypatch.setattr(control_client, "MAX_LATE_COMMANDS_PER_PROCESS", 4)
    calls = start_slow_calls(4)
    monkeypatch.setattr(control_client, "LATE_SECONDS", 0)
    with pytest.raises(OverloadedError, match="4 commands of this process"):
        client.call(GATED, Text("fast"))
    assert client.call(ECHO, Text()) == Text()

    servers.may_finish.set()
    assert all(call.result() for call in calls)
    assert client.call(GATED, Text("fast")) == Text("fast")


def test_command_stops_when_its_caller_disconnects_or_times_out(servers):
    connection = ControlConnection(servers.address, servers.user_credentials, TIMEOUT)
    headers = {"Authorization": f"Bearer {servers.user_credentials.token}"}
    request = get_endpoint_path(GATED.name), b'{"text": "slow"}'

    _, body = connection.post(*request, headers | {TIMEOUT_HEADER: "0.2"}, lambda _: TIMEOUT)
    assert b"timed out" in body
    assert servers.running_count == 0

    with closing(connection), pytest.raises(TimeoutError):
        connection.post(*request, headers, lambda _: 0.2)
    wait_until(lambda: servers.arrival_count == 2 and not servers.running_count)


def test_calls_that_time_out_on_a_stalled_node_share_one_handshake(servers, client, monkeypatch):
    connections, is_stalled, is_resumed = [], threading.Event(), threading.Event()

    class CountedConnection(ControlConnection):
        def __init__(self, *arguments):
            connections.append(self)
            super().__init__(*arguments)

    monkeypatch.setattr(control_pool, "ControlConnection", CountedConnection)
    monkeypatch.setattr(control_pool, "CONNECT_TIMEOUT_SECONDS", TIMEOUT)
    servers.loop.call_soon_threadsafe(lambda: (is_stalled.set(), is_resumed.wait()))
    is_stalled.wait()
    with ThreadPoolExecutor(20) as pool:
        calls = [pool.submit(client.call, ECHO, Text(), timeout=1.5) for _ in range(20)]
    is_resumed.set()

    assert {type(call.exception()) for call in calls} == {NodeUnreachableError}
    assert client.call(ECHO, Text()) == Text()
    assert len(connections) == 1


@pytest.mark.parametrize(
    ("now", "expected"),
    [(LATE_SECONDS / 2, "abcd"), (LATE_SECONDS + 1, "dcba"), (6, "dacb")],
    ids=["on time", "late", "near the deadline"],
)
def test_backlog_order(now, expected):
    backlog = Backlog()
    for item in "bdac":
        backlog.add(item, start_time="abcd".index(item) / 1000, deadline=10)
    assert "".join(backlog.pop_next(now) for _ in expected) == expected


def test_statement_shape_omits_only_literals():
    shape = get_statement_shape("SELECT a FROM t1 WHERE b IN (1, 2.5) AND c = 'x'")
    assert shape == get_statement_shape("SELECT a FROM t1 WHERE b IN (-7) AND c = 'y z'")
    assert shape != get_statement_shape("SELECT a FROM t2 WHERE b IN (1, 2.5) AND c = 'x'")
