"""The processes that generate, load and check shards for one run of benchmarks.deployed."""

import argparse
import multiprocessing
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Client, Connection, Listener
from operator import itemgetter
from typing import Any

import pyarrow as pa
from msgspec import msgpack

import shardwire
from benchmarks.deployed.tasks import Task, run_task

CONNECT_TIMEOUT = 60


def add_shared_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--source", required=True, help="the source's admin profile")
    parser.add_argument("--destination", required=True, help="the destination's admin profile")
    parser.add_argument("--port", type=int, default=8816, help="the driver's port")


def get_authentication_key(source: shardwire.Client) -> bytes:
    return source.profile.credentials.token.encode()


class WorkerPool:
    """The driver's connections to the worker processes, which exit when these close."""

    def __init__(self, host: str, port: int, key: bytes, worker_count: int):
        with Listener((host, port), backlog=worker_count, authkey=key) as listener:
            connections = [listener.accept() for _ in range(worker_count)]
        # Sorting by process index spreads a short task list over all machines.
        indexed = [(int(connection.recv_bytes()), connection) for connection in connections]
        self._connections = [connection for _, connection in sorted(indexed, key=itemgetter(0))]

    def run_tasks(self, tasks: Sequence[Task], result_type: Any) -> list[Any]:
        results = [None] * len(tasks)
        worker_count = len(self._connections)

        def run_share(worker_index: int) -> None:
            connection = self._connections[worker_index]
            for index in range(worker_index, len(tasks), worker_count):
                connection.send_bytes(msgpack.encode(tasks[index]))
                try:
                    results[index] = msgpack.decode(connection.recv_bytes(), type=result_type)
                except EOFError:
                    name = type(tasks[index]).__name__
                    raise RuntimeError(f"{name} {index} failed; see its worker's output") from None

        with ThreadPoolExecutor(worker_count) as pool:
            list(pool.map(run_share, range(min(worker_count, len(tasks)))))
        return results

    def close(self) -> None:
        for connection in self._connections:
            connection.close()


def connect_driver(host: str, port: int, key: bytes) -> Connection:
    deadline = time.monotonic() + CONNECT_TIMEOUT
    while True:
        try:
            return Client((host, port), authkey=key)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)


def serve_tasks(arguments: argparse.Namespace, process_index: int) -> None:
    pa.set_cpu_count(1)
    source, destination = map(shardwire.connect, (arguments.source, arguments.destination))
    key = get_authentication_key(source)
    with connect_driver(arguments.driver, arguments.port, key) as connection, suppress(EOFError):
        connection.send_bytes(str(process_index).encode())
        while True:
            task = msgpack.decode(connection.recv_bytes(), type=Task)
            connection.send_bytes(msgpack.encode(run_task(task, source, destination)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_shared_arguments(parser)
    parser.add_argument("--driver", required=True, help="the driver's host")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    processes = [
        multiprocessing.Process(target=serve_tasks, args=(arguments, index), daemon=True)
        for index in range(arguments.processes)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return int(any(process.exitcode for process in processes))


if __name__ == "__main__":
    raise SystemExit(main())
