"""The driver's connections to its worker processes."""

import socket
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection, answer_challenge, deliver_challenge
from operator import attrgetter
from typing import Any

from msgspec import msgpack

from benchmarks.deployed.tasks import Task

CONNECT_TIMEOUT = 60
HEARTBEAT = b""
HEARTBEAT_INTERVAL_SECONDS = 1
HEARTBEAT_TIMEOUT = 20


class WorkerLostError(Exception):
    """A worker disconnected, or sent no heartbeat within the timeout."""


@dataclass(frozen=True)
class Worker:
    """A worker answers a task with any number of heartbeats, then with (error, result)."""

    ip_address: str
    process_index: int
    connection: Connection
    lock: threading.Lock = field(default_factory=threading.Lock)

    def run_task(self, task: Task, result_type: Any) -> Any:
        description = f"{type(task).__name__} on {self.ip_address}"
        message = HEARTBEAT
        with self.lock:
            try:
                self.connection.send_bytes(msgpack.encode(task))
                while message == HEARTBEAT:
                    if not self.connection.poll(HEARTBEAT_TIMEOUT):
                        raise TimeoutError(f"no heartbeat for {HEARTBEAT_TIMEOUT} s")
                    message = self.connection.recv_bytes()
            except (EOFError, OSError) as cause:
                self.connection.close()
                print(f"lost the worker of {description}: {cause!r}", file=sys.stderr)
                raise WorkerLostError(description) from cause
        error, result = msgpack.decode(message, type=tuple[str | None, result_type | None])
        if error is not None:
            raise RuntimeError(f"{description} failed: {error}")
        return result


def accept_workers(host: str, port: int, key: bytes, worker_count: int) -> list[Worker]:
    def authenticate_worker(stream: socket.socket, ip_address: str) -> Worker:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = Connection(stream.detach())
        deliver_challenge(connection, key)
        answer_challenge(connection, key)
        return Worker(ip_address, int(connection.recv_bytes()), connection)

    futures = []
    with (
        socket.create_server((host, port), backlog=worker_count) as listener,
        ThreadPoolExecutor(64) as pool,
    ):
        listener.settimeout(CONNECT_TIMEOUT)
        while len(futures) < worker_count:
            try:
                stream, (ip_address, _) = listener.accept()
            except TimeoutError:
                raise TimeoutError(f"{len(futures)} of {worker_count} workers connected") from None
            futures.append(pool.submit(authenticate_worker, stream, ip_address))
    return [future.result() for future in futures]


class WorkerPool:
    """The worker processes exit when the pool closes."""

    def __init__(self, workers: Sequence[Worker]):
        # Sorting by process index spreads a short task list over all machines.
        self._workers = sorted(workers, key=attrgetter("process_index"))

    def run_tasks(self, tasks: Sequence[Task], result_type: Any) -> list[Any]:
        """Return the results in order. The remaining workers repeat a lost worker's tasks."""
        results = {}

        def run_share(worker: Worker, indices: list[int]) -> None:
            with suppress(WorkerLostError):
                for index in indices:
                    results[index] = worker.run_task(tasks[index], result_type)

        while pending := [index for index in range(len(tasks)) if index not in results]:
            workers = self._list_live_workers()
            if not workers:
                raise WorkerLostError(f"no worker is left for {len(pending)} tasks")
            shares = [pending[offset :: len(workers)] for offset in range(len(workers))]
            with ThreadPoolExecutor(len(workers)) as pool:
                list(pool.map(run_share, workers, shares))
        return [results[index] for index in range(len(tasks))]

    def run_on_hosts(self, tasks: Sequence[tuple[str, Task]], result_type: Any) -> list[Any]:
        """Run each (host, task) on a worker of that host, and return the results in order."""
        turns, shares, results = Counter(), defaultdict(list), {}
        for index, (host, _) in enumerate(tasks):
            workers = self._list_host_workers(host)
            shares[workers[turns[host] % len(workers)]].append(index)
            turns[host] += 1

        def run_share(worker: Worker, indices: list[int]) -> None:
            results.update({i: worker.run_task(tasks[i][1], result_type) for i in indices})

        with ThreadPoolExecutor(len(shares) or 1) as pool:
            list(pool.map(run_share, shares, shares.values()))
        return [results[index] for index in range(len(tasks))]

    def count_processes(self, host: str) -> int:
        return len(self._list_host_workers(host))

    def close(self) -> None:
        for worker in self._workers:
            worker.connection.close()

    def _list_host_workers(self, host: str) -> list[Worker]:
        address = socket.gethostbyname(host)
        workers = [w for w in self._workers if w.ip_address == address and not w.connection.closed]
        if not workers:
            raise WorkerLostError(f"no worker runs on {host=}")
        return workers

    def _list_live_workers(self) -> list[Worker]:
        return [worker for worker in self._workers if not worker.connection.closed]
