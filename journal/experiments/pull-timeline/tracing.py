"""Preloaded into nodes: appends the start and the end of calls to the file $TRACE_PATH."""

import ctypes
import functools
import inspect
import os
import resource
import time
from importlib import import_module

from shardwire.bulk.pool import BulkPool
from shardwire.catalog.catalog import Catalog
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.data_client import DataClient
from shardwire.scan.engine import Scan
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.service import TransferService

# PyDLL keeps the GIL, whose handoffs would distort the timeline.
libc = ctypes.PyDLL(None)


def read_counters():
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return time.monotonic(), time.thread_time(), usage.ru_minflt


def write_span(start, label):
    now, cpu_seconds, fault_count = read_counters()
    if os.environ.get("TRACE_USAGE"):
        label += f" cpu={(cpu_seconds - start[1]) * 1e3:.1f} faults={fault_count - start[2]}"
        label += f" core={libc.sched_getcpu()}"
    line = f"{start[0]} {now} {os.getpid()} {label}\n".encode()
    descriptor = libc.open(os.environ["TRACE_PATH"].encode(), os.O_WRONLY | os.O_APPEND)
    libc.write(descriptor, line, len(line))
    libc.close(descriptor)


def trace_method(owner, name, describe=lambda *arguments: ""):
    method = getattr(owner, name)

    @functools.wraps(method)
    async def trace_coroutine(*arguments, **options):
        start = read_counters()
        try:
            return await method(*arguments, **options)
        finally:
            write_span(start, f"{name} {describe(*arguments[1:])}")

    @functools.wraps(method)
    def trace_function(*arguments, **options):
        start = read_counters()
        try:
            return method(*arguments, **options)
        finally:
            write_span(start, f"{name} {describe(*arguments[1:])}")

    setattr(owner, name, trace_coroutine if inspect.iscoroutinefunction(method) else trace_function)


def list_prefixes(keys):
    return ",".join(dict.fromkeys(key.split("/")[0] for key in keys))


def name_endpoint(address, endpoint, *arguments):
    return f"{address.cluster}:{address.node} {endpoint.name}"


trace_method(TransferService, "start_pull")
trace_method(TransferService, "get_transfer")
trace_method(Executor, "execute_command", lambda command: type(command).__name__.upper())
trace_method(Catalog, "read", lambda ranges: list_prefixes(each.start for each in ranges))
trace_method(Catalog, "commit", lambda transaction: list_prefixes(transaction.puts))
trace_method(AsyncClient, "call_control", name_endpoint)
trace_method(AsyncClient, "call_data", name_endpoint)
trace_method(DataClient, "call", name_endpoint)
trace_method(Scan, "_scan_extents", lambda batch, positions, *_: len(positions))
trace_method(BulkPool, "run", lambda function, *_: getattr(function, "func", function).__name__)
# For example shardwire.scan.count:ShardCounter.load_manifest
for target in os.environ.get("TRACE_TARGETS", "").split():
    module_name, _, path = target.partition(":")
    owner, *names = import_module(module_name), *path.split(".")
    trace_method(functools.reduce(getattr, names[:-1], owner), names[-1])
