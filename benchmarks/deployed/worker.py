"""The processes that generate, load and check shards for one run of benchmarks.deployed."""

import argparse
import multiprocessing
import os
import time
import traceback
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from multiprocessing.connection import Client, Connection

import pyarrow as pa
from msgspec import msgpack

import shardwire
from benchmarks.deployed.tasks import Task, run_task
from benchmarks.deployed.worker_pool import CONNECT_TIMEOUT, HEARTBEAT, HEARTBEAT_INTERVAL_SECONDS

DEFAULT_PORT = 8816


def add_shared_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--source", required=True, help="the source's admin profile")
    parser.add_argument("--destination", required=True, help="the destination's admin profile")
    parser.add_argument("--port", type=int, default=DEFAULT_PORT, help="the driver's port")


def get_authentication_key(source: shardwire.Client) -> bytes:
    return source.profile.credentials.token.encode()


def connect_driver(host: str, port: int, key: bytes) -> Connection:
    deadline = time.monotonic() + CONNECT_TIMEOUT
    while True:
        try:
            return Client((host, port), authkey=key)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)


def send_outcome(connection: Connection, future: Future) -> None:
    while not wait([future], HEARTBEAT_INTERVAL_SECONDS).done:
        connection.send_bytes(HEARTBEAT)
    if error := future.exception():
        outcome = ("".join(traceback.format_exception(error)), None)
    else:
        outcome = (None, future.result())
    connection.send_bytes(msgpack.encode(outcome))


def serve_tasks(arguments: argparse.Namespace, process_index: int) -> None:
    pa.set_cpu_count(1)
    source, destination = map(shardwire.connect, (arguments.source, arguments.destination))
    key = get_authentication_key(source)
    connection = connect_driver(arguments.driver, arguments.port, key)
    with connection, ThreadPoolExecutor(1) as pool, suppress(EOFError):
        connection.send_bytes(str(process_index).encode())
        while True:
            task = msgpack.decode(connection.recv_bytes(), type=Task)
            send_outcome(connection, pool.submit(run_task, task, source, destination))
            # The host's memory is for the systems under test.
            pa.default_memory_pool().release_unused()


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
