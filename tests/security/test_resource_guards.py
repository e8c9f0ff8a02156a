"""Authorization, audit and resource limits. Each test asserts the documented behaviour."""

import dataclasses
import http.client
import json
import os
import socket
import ssl
import struct
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pytest

import shardwire
from shardwire.system.processes import FORK_SERVER_NAME
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_latencies,
    requires_etcd,
    wait_until,
)

pytestmark = requires_etcd

CLUSTER = "lab"
NODE_MEMORY_BYTES = 256 << 20
# deployment.md#memory: what a node needs beyond its budget.
MAX_NODE_OVERHEAD_BYTES = 2 * 10**9
# Above this total, MemoryMonitor kills the platform's processes.
MAX_PLATFORM_BYTES = 3_500_000_000
FRAME_PREFIX = struct.Struct("<4sHBBIQ")


class MemoryMonitor:
    """Records the peak anonymous memory of each node, and of all etcd members together."""

    def __init__(self, platform):
        self.peak_node_bytes = self.peak_etcd_bytes = 0
        self.has_killed_platform = False
        self.stop_event = threading.Event()
        self._nodes = [
            [psutil.Process(pid) for pid in node.pids] for node in platform.list_nodes(CLUSTER)
        ]
        self._fork_servers = [
            [each for each in worker.children() if each.name() == FORK_SERVER_NAME]
            for _, worker in self._nodes
        ]
        self._etcd = [psutil.Process(each.pid) for each in platform.get_catalog(CLUSTER).members]

    def monitor_processes(self):
        while not self.stop_event.wait(0.02):
            node_bytes = [
                measure_anonymous_bytes(processes) + measure_bulk_bytes(fork_server)
                for processes, [fork_server] in zip(self._nodes, self._fork_servers, strict=True)
            ]
            etcd_bytes = measure_anonymous_bytes(self._etcd)
            self.peak_node_bytes = max(self.peak_node_bytes, *node_bytes)
            self.peak_etcd_bytes = max(self.peak_etcd_bytes, etcd_bytes)
            if sum(node_bytes) + etcd_bytes > MAX_PLATFORM_BYTES:
                self.has_killed_platform = True
                for processes in (*self._nodes, self._etcd):
                    for process in processes:
                        with suppress(psutil.Error):
                            process.kill()

    def assert_node_memory(self):
        assert self.peak_node_bytes <= MAX_NODE_OVERHEAD_BYTES, (
            f"a node used {self.peak_node_bytes:,} bytes outside its block store"
        )
        assert not self.has_killed_platform, f"the platform exceeded {MAX_PLATFORM_BYTES=}"


def measure_anonymous_bytes(processes):
    byte_count = 0
    for process in processes:
        with suppress(psutil.Error):
            memory = process.memory_info()
            byte_count += memory.rss - memory.shared
    return byte_count


def measure_bulk_bytes(fork_server):
    """Return the private memory of a node's bulk processes. The worker shares the rest."""
    byte_count, pids = 0, []
    with suppress(OSError):
        pids = Path(f"/proc/{fork_server.pid}/task/{fork_server.pid}/children").read_text().split()
    for pid in pids:
        with suppress(psutil.Error):
            byte_count += psutil.Process(int(pid)).memory_full_info().uss
    return byte_count


@contextmanager
def start_monitored_platform(node_count):
    """Yield a platform that has the array "small", and its MemoryMonitor."""
    with shardwire.LocalPlatform(
        {CLUSTER: node_count}, catalog="etcd", node_memory_bytes=NODE_MEMORY_BYTES
    ) as platform:
        platform.connect(CLUSTER).write("small", {"x": range(100)})
        monitor = MemoryMonitor(platform)
        threading.Thread(target=monitor.monitor_processes, daemon=True).start()
        try:
            yield platform, monitor
        finally:
            platform.close()
            monitor.stop_event.set()


def create_user_client(platform, user, *grants, timeout=10):
    """Create user with grants, which are pairs of a permission and a pattern."""
    admin = platform.connect(CLUSTER)
    token = admin.create_user(user)
    for permission, pattern in grants:
        admin.grant_access(permission, pattern, user=user)
    credentials = dataclasses.replace(platform.get_credentials(CLUSTER), token=token)
    addresses = platform.get_addresses(CLUSTER)
    return shardwire.connect(addresses=addresses, credentials=credentials, timeout=timeout)


def open_tls_stream(client, host, port):
    context = ssl.create_default_context(cadata=client.profile.credentials.ca_certificate)
    stream = socket.create_connection((host, port), timeout=30)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return context.wrap_socket(stream, server_hostname="node.shardwire.internal")


def call_control_port(node, client, path, body=None, headers=None):
    """Send POST, or GET if body is None, with the token of client. Return the status and JSON."""
    headers = {"Authorization": f"Bearer {client.profile.credentials.token}", **(headers or {})}
    with closing(http.client.HTTPConnection(node.config.host)) as connection:
        connection.sock = open_tls_stream(client, node.config.host, node.config.control_port)
        if body is None:
            connection.request("GET", path, headers=headers)
        else:
            connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def encode_frame(name, message, *, message_size=None, payload_size=0):
    """Return a frame without its payload. message_size overrides the declared size."""
    content, key = msgspec.msgpack.encode(message), os.urandom(32 if payload_size else 0)
    sizes = len(name), message_size or len(content), payload_size
    return FRAME_PREFIX.pack(b"SHWR", 5, bool(key), *sizes) + name.encode() + key + content


def call_data_port(stream, name, message):
    """Return the response's name, "ok" or "error", and its payload size."""
    stream.sendall(encode_frame(name, message))
    response = stream.recv(16384)
    *_, name_size, _, payload_size = FRAME_PREFIX.unpack_from(response)
    return response[FRAME_PREFIX.size :][:name_size].decode(), payload_size


def open_data_stream(node, client):
    stream = open_tls_stream(client, node.config.host, node.config.data_port)
    message = {"token": client.profile.credentials.token}
    assert call_data_port(stream, "authenticate", message) == ("ok", 0)
    return stream


def collect_query_latencies(platform):
    admin = platform.connect(CLUSTER, timeout=10)
    return collect_latencies(lambda: capture_error(lambda: admin.query("SELECT max(x) FROM small")))


def build_concatenation_query(alias_count):
    aliases = (f"a{index} || a{index} AS a{index + 1}" for index in range(alias_count))
    return f"SELECT label AS a0, {', '.join(aliases)} FROM events"


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(build_concatenation_query(12), id="aliases"),
        pytest.param(build_concatenation_query(3), id="aliases_control"),
        pytest.param(f"SELECT {', '.join(['x'] * 320)} FROM events", id="repeated_column"),
        pytest.param("SELECT x, x FROM events", id="repeated_column_control"),
    ],
)
@pytest.mark.idle_cores
def test_query_of_a_reader_stays_within_node_memory(sql):
    """L8, L10: the limit per query and node is 64 MiB here."""
    with start_monitored_platform(1) as (platform, monitor):
        labels = [f"sensor-label-{index}" for index in range(1_000_000)]
        platform.connect(CLUSTER).write("events", {"x": np.arange(len(labels)), "label": labels})
        reader = create_user_client(platform, "reader", ("read", "events"), timeout=20)
        error = capture_error(lambda: reader.query(sql))
        monitor.assert_node_memory()
        assert error is None or isinstance(error, shardwire.InsufficientMemoryError)


@pytest.mark.parametrize("message_size", [64 << 20, 1024], ids=["64_mib", "control"])
def test_declared_message_sizes_do_not_exhaust_node_memory(message_size):
    """L2, L10: each connection of a user without grants sends 33 bytes of one frame."""
    with start_monitored_platform(1) as (platform, monitor), ExitStack() as streams:
        guest = create_user_client(platform, "guest")
        for _ in range(36):
            stream = streams.enter_context(open_data_stream(platform.get_node(CLUSTER, 0), guest))
            stream.sendall(encode_frame("authenticate", {}, message_size=message_size))
        wait_until(lambda: monitor.peak_node_bytes > MAX_NODE_OVERHEAD_BYTES, 4)
        monitor.assert_node_memory()


@pytest.mark.parametrize("payload_size", [2 << 30, 1024], ids=["2_gib", "control"])
def test_declared_payloads_of_a_user_without_grants_do_not_block_writes(payload_size):
    """S2, P3: two frames for each node declare a payload, and send none of it."""
    with start_monitored_platform(2) as (platform, _), ExitStack() as streams:
        guest = create_user_client(platform, "guest")
        for node in 2 * platform.list_nodes(CLUSTER):
            stream = streams.enter_context(open_data_stream(node, guest))
            stream.sendall(encode_frame("authenticate", {"token": ""}, payload_size=payload_size))
        time.sleep(0.5)
        platform.connect(CLUSTER).write("other", {"x": range(100)})


@pytest.mark.parametrize("term_count", [65_000, 10], ids=["260_kb", "control"])
@pytest.mark.idle_cores
def test_denied_queries_do_not_delay_other_users(term_count):
    """L6: a user without grants sends 12 queries at once, each within the length limit."""
    with start_monitored_platform(2) as (platform, _):
        guest = create_user_client(platform, "guest", timeout=20)
        sql = f"SELECT {','.join(['1+1'] * term_count)} FROM small"
        with collect_query_latencies(platform) as latencies, ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda _: capture_error(lambda: guest.query(sql)), range(12)))
        assert max(latencies) < MAX_LATENCY_SECONDS


@pytest.mark.parametrize("spelling", ["senser", "sensor"], ids=["misspelled", "control"])
@pytest.mark.idle_cores
def test_misspelled_column_does_not_delay_other_users(spelling):
    """L6: one read names an unknown column of an array with 10,000 columns."""
    template = (
        "site=north_plant/building=turbine_hall/line=assembly_7/device=vibration_{}_{:05d}"
        "/metric=acceleration_rms/window=rolling_mean_15min/unit=metres_per_second_squared"
    )
    with start_monitored_platform(2) as (platform, _):
        table = pa.table({template.format("sensor", index): [1] for index in range(10_000)})
        platform.connect(CLUSTER).write("wide", table)
        reader = create_user_client(platform, "reader", ("read", "wide"), timeout=40)
        columns = [template.format(spelling, 17)]
        with collect_query_latencies(platform) as latencies:
            capture_error(lambda: reader.read("wide", columns=columns).read_all())
        assert max(latencies) < MAX_LATENCY_SECONDS


@pytest.mark.parametrize("schema_count", [60, 1], ids=["distinct", "control"])
def test_schemas_of_replaced_arrays_do_not_exhaust_node_memory(schema_count):
    """L10: 60 writes replace a one-row array. Each schema compresses to under 1 kB."""
    with start_monitored_platform(1) as (platform, monitor):
        writer = create_user_client(platform, "writer", ("write", "notes"))
        for index in range(60):
            metadata = {"text": str(index % schema_count) + "x" * 15_000_000}
            writer.write("notes", pa.table({"x": [1]}, metadata=metadata), mode="replace")
            monitor.assert_node_memory()


@pytest.mark.parametrize("has_short_timeout", [True, False], ids=["short_timeout", "control"])
def test_every_committed_update_is_audited(has_short_timeout):
    """S12: the caller's timeout ends while the commit runs. No process crashes."""
    with start_monitored_platform(2) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        writer = create_user_client(platform, "writer", ("write", "small"))
        mutation = {"mutation": {"where": None, "assignments": [["x", "x + 1"]]}}
        for index in range(120):
            timeout = 0.002 * 1.03**index if has_short_timeout else 10
            intent = call_control_port(node, writer, "/v2/arrays.open_intent", {"array": "small"})
            headers = {"Shardwire-Timeout": str(timeout)}
            call_control_port(node, writer, "/v2/query.update", intent[1] | mutation, headers)
            time.sleep(0.03)
        time.sleep(1)
        commit_count = admin.query("SELECT min(x) FROM small")[0][0].as_py()
        events = admin.read_audit_log(array="small", limit=1000).events
        assert sum(event.action == "update" for event in events) >= commit_count > 0


@pytest.mark.parametrize("operation", ["cancel", "drop"], ids=["cancel", "control"])
def test_missing_grant_is_audited(operation):
    """S12: cancelling another user's transfer needs the admin grant on its array."""
    with start_monitored_platform(1) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        admin.pull(CLUSTER, "small", name="copy", transfer_id="nightly").wait(20)
        guest = create_user_client(platform, "guest")
        if operation == "cancel":
            body = {"transfer_id": "nightly"}
            assert call_control_port(node, guest, "/v2/cancel_transfer", body)[0] == 403
        else:
            with pytest.raises(shardwire.PermissionDeniedError):
                guest.drop("copy")
        assert "denied" in [event.action for event in admin.read_audit_log(name="guest").events]


@pytest.mark.parametrize("change", ["revoke_grant", "recreate_user", "drop_user_control"])
def test_query_result_is_refused_after_revocation(change):
    """S4, S6, S7: the rows of a result above 256 KiB are fetched in a second request."""
    with start_monitored_platform(1) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        admin.write("secret", {"x": np.arange(100_000)})
        reader = create_user_client(platform, "reader", ("read", "secret"))
        query = {"sql": "SELECT * FROM secret"}
        _, reference = call_control_port(node, reader, "/v2/query.select", query)
        stream = open_data_stream(node, reader)
        if change == "revoke_grant":
            admin.revoke_access("read", "secret", user="reader")
        else:
            admin.drop_user("reader")
        if change == "recreate_user":
            stream.close()
            stream = open_data_stream(node, create_user_client(platform, "reader"))
        with stream:
            request = {"result_id": reference["result_id"]}
            assert call_data_port(stream, "query.fetch_result", request) == ("error", 0)


@pytest.mark.parametrize("handle_count", [16_384, 100], ids=["at_limit", "control"])
def test_pin_above_the_handle_limit_is_refused_without_effect(handle_count):
    """L3, A10: the user holds handle_count handles, and requests one more."""
    with start_monitored_platform(1) as (platform, _), ExitStack() as resources:
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        reader = create_user_client(platform, "reader", ("read", "small"))
        version = resources.enter_context(reader.pin_version("small")).version
        # The lease of another process of the same user.
        pins = [
            {"array": "small", "version_id": version, "read_id": uuid.uuid4().hex}
            for _ in range(handle_count - 1)
        ]
        connection = resources.enter_context(closing(http.client.HTTPConnection(node.config.host)))
        connection.sock = open_tls_stream(reader, node.config.host, node.config.control_port)
        connection.request(
            "POST",
            "/v2/arrays.renew_lease",
            json.dumps({"lease_id": uuid.uuid4().hex, "intents": [], "pins": pins}),
            {"Authorization": f"Bearer {reader.profile.credentials.token}"},
        )
        assert connection.getresponse().status == 200
        with suppress(shardwire.OverloadedError):
            resources.enter_context(reader.pin_version("small"))
        admin.write("small", {"x": [0]}, mode="replace")
        time.sleep(32)
        assert reader.read("small", version=version).read_all().num_rows == 100


@pytest.mark.parametrize("name_length", [1_300_000, 1], ids=["1300_kb", "control"])
def test_pins_of_a_reader_do_not_exhaust_the_catalog(name_length):
    """L1: a column name has at most 1,024 bytes. Every node reads all pins repeatedly."""
    with start_monitored_platform(2) as (platform, monitor):
        node = platform.get_node(CLUSTER, 1)
        reader = create_user_client(platform, "reader", ("read", "small"))
        pin = {
            "array": "small",
            "version_id": reader.describe("small").version,
            "keys": {"digest": "0" * 64, "columns": ["x" * name_length]},
        }
        with suppress(OSError, http.client.HTTPException):
            for _ in range(60):
                body = pin | {"read_id": uuid.uuid4().hex}
                call_control_port(node, reader, "/v2/arrays.pin_read", body)
        assert monitor.peak_etcd_bytes < 10**9


@pytest.mark.parametrize("value_count", [23_000, 10], ids=["253_kb", "control"])
def test_finished_pulls_with_long_filters_do_not_exhaust_the_catalog(value_count):
    """L1, O14: 100 pulls have an IN list within the length limit. A guest then opens the page."""
    with start_monitored_platform(2) as (platform, monitor):
        analyst = create_user_client(platform, "analyst", ("read", "small"), ("write", "slice*"))
        where = f"x IN ({','.join(str(10**9 + index) for index in range(value_count))})"
        for index in range(100):
            analyst.pull(CLUSTER, "small", name=f"slice{index}", where=where).wait(20)
        guest, statuses = create_user_client(platform, "guest"), []
        initial_bytes = monitor.peak_etcd_bytes
        with suppress(OSError, http.client.HTTPException):
            for node in 5 * platform.list_nodes(CLUSTER):
                statuses.append(call_control_port(node, guest, "/overview.json")[0])
                time.sleep(1)
        assert monitor.peak_etcd_bytes < 10**9, f"{initial_bytes=}, {statuses=}"
        assert statuses == [200] * 10
