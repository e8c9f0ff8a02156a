"""Preloaded into nodes: logs each call and catalog request to the platform's file "calls"."""

import os
from pathlib import Path

from shardwire.catalog.sqlite import SqliteBackend
from shardwire.node import supervisor
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient

descriptors = []
initialize_supervisor = supervisor.WorkerSupervisor.__init__


def open_log(self, config):
    path = Path(config.state_directory).parent.parent / "calls"
    descriptors.append(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT))
    initialize_supervisor(self, config)


def log_calls(owner, method_name, describe_call):
    method = getattr(owner, method_name)

    def call_and_log(self, *arguments, **options):
        os.write(descriptors[0], f"{describe_call(*arguments)}\n".encode())
        return method(self, *arguments, **options)

    setattr(owner, method_name, call_and_log)


def describe_write(transaction):
    prefixes = sorted({key.partition("/")[0] for key in transaction.puts})
    return f"write {','.join(prefixes)}"


supervisor.WorkerSupervisor.__init__ = open_log
log_calls(AsyncClient, "_call_port", lambda address, port, name, *_: f"call {name}")
log_calls(DataClient, "open_call", lambda address, endpoint, *_: f"call {endpoint.name}")
log_calls(ControlClient, "call", lambda endpoint, *_: f"call {endpoint.name}")
log_calls(SqliteBackend, "read", lambda ranges: "read")
log_calls(SqliteBackend, "commit", describe_write)
