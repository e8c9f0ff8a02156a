"""Logs every outgoing call of this process, and of the nodes that preload this module."""

import asyncio
import mmap
import os
import re
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from shardwire.catalog.etcd_gateway import EtcdGateway
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient

DELAY_SECONDS = 0.02
_DIRECTORY_VARIABLE = "SHARDWIRE_BENCHMARK_TRACE_DIRECTORY"


def start_tracing(directory):
    """Return a shared byte. While it is 1, every call is delayed by DELAY_SECONDS."""
    (directory / "calls").touch()
    (directory / "is_delayed").write_bytes(b"\0")
    os.environ[_DIRECTORY_VARIABLE] = str(directory)
    return _install_tracing(directory)


def _install_tracing(directory):
    descriptor = os.open(directory / "calls", os.O_WRONLY | os.O_APPEND)
    with open(directory / "is_delayed", "r+b") as file:
        is_delayed = mmap.mmap(file.fileno(), 1)
    post, call_port = EtcdGateway.post, AsyncClient._call_port

    def log_call(kind, name, byte_count=0):
        os.write(descriptor, f"{kind} {name} {byte_count}\n".encode())

    async def trace_post(self, endpoint, path, body, *arguments, **options):
        if is_delayed[0]:
            await asyncio.sleep(DELAY_SECONDS)
        response = await post(self, endpoint, path, body, *arguments, **options)
        log_call("etcd_writes" if b'"compare"' in body[:12] else "etcd_reads", path, len(response))
        return response

    async def trace_call_port(self, address, port, endpoint_name, *arguments, **options):
        log_call("rpcs", endpoint_name)
        if is_delayed[0]:
            await asyncio.sleep(DELAY_SECONDS)
        return await call_port(self, address, port, endpoint_name, *arguments, **options)

    def trace_blocking_call(function, endpoint_index):
        def call_function(*arguments, **options):
            log_call("rpcs", arguments[endpoint_index].name)
            if is_delayed[0]:
                time.sleep(DELAY_SECONDS)
            return function(*arguments, **options)

        return call_function

    EtcdGateway.post, AsyncClient._call_port = trace_post, trace_call_port
    DataClient.open_call = trace_blocking_call(DataClient.open_call, 2)
    ControlClient.call = trace_blocking_call(ControlClient.call, 1)
    return is_delayed


def _read_cpu_seconds(pid):
    """A process's CPU clock has nanosecond resolution, unlike /proc/PID/stat."""
    try:
        return time.clock_gettime((~pid << 3) | 2)
    except OSError:
        return 0.0


class CostMeter:
    def __init__(self, platform, clusters):
        self._platform, self._clusters = platform, clusters
        self._calls_path = Path(os.environ[_DIRECTORY_VARIABLE], "calls")

    def _map_roles(self):
        roles = {os.getpid(): "client"}
        for cluster in self._clusters:
            roles |= {member.pid: "etcd" for member in self._platform.get_catalog(cluster).members}
            for node in self._platform.list_nodes(cluster):
                if node.is_running:
                    roles |= dict.fromkeys(node.all_pids, "worker") | {node.pids[0]: "control"}
        return roles

    @contextmanager
    def measure_costs(self):
        """Yield a Counter that has the totals on exit."""
        costs, offset = Counter(), self._calls_path.stat().st_size
        start_seconds = {pid: _read_cpu_seconds(pid) for pid in self._map_roles()}
        start_time = time.monotonic()
        yield costs
        costs["seconds"] = time.monotonic() - start_time
        for pid, role in self._map_roles().items():
            milliseconds = 1000 * max(0, _read_cpu_seconds(pid) - start_seconds.get(pid, 0))
            costs.update({f"{role}_ms": milliseconds, "cpu_ms": milliseconds})
        with open(self._calls_path) as file:
            file.seek(offset)
            # The first and the last line can be parts of concurrent writes.
            for kind, name, size in re.findall(r"(?m)^(rpcs|etcd_\w+) (\S+) (\d+)$", file.read()):
                costs.update({kind: 1, "etcd_kb": int(size) / 1e3, f"{kind}:{name}": 1})


if _DIRECTORY_VARIABLE in os.environ:
    _install_tracing(Path(os.environ[_DIRECTORY_VARIABLE]))
