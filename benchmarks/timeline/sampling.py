"""Samples a host's cores, network interface and data sockets."""

import threading
import time
from collections import deque
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.processes import read_cpu_seconds
from shardwire.system.processes import BULK_PROCESS_NAME, FORK_SERVER_NAME

INTERVAL_SECONDS = 0.1
MAX_SAMPLE_COUNT = 6000


class Sample(NamedTuple):
    """The seconds are core-seconds. They and the transferred bytes are cumulative."""

    unix_time: float
    bulk_seconds: float
    worker_seconds: float
    control_seconds: float
    idle_seconds: float
    disk_seconds: float
    steal_seconds: float
    total_seconds: float
    sent_bytes: int
    received_bytes: int
    retransmission_count: int
    # In the queues of all TCP sockets.
    unacknowledged_bytes: int
    unread_bytes: int


def find_process_roles() -> dict[int, str]:
    roles = {}
    for process in psutil.process_iter(["name"]):
        with suppress(psutil.Error):
            if process.info["name"] == BULK_PROCESS_NAME:
                roles[process.pid] = "bulk"
            elif process.info["name"] == FORK_SERVER_NAME and (worker := process.parent()):
                roles |= {worker.pid: "worker", worker.ppid(): "control"}
    return roles


def read_socket_queues() -> list[int]:
    lines = Path("/proc/net/tcp").read_text().splitlines()[1:]
    queues = [line.split(None, 5)[4].split(":") for line in lines]
    return [sum(int(sizes[index], 16) for sizes in queues) for index in (0, 1)]


def read_retransmission_count() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("RetransSegs")])


def find_interface(ip_address: str) -> str:
    """Return the interface that has ip_address. Other loopback addresses belong to lo."""
    for name, addresses in psutil.net_if_addrs().items():
        if any(each.address == ip_address for each in addresses):
            return name
    return "lo"


def record_samples(interface: str, samples: deque[Sample]) -> None:
    roles: dict[int, str] = {}
    # A process that has exited keeps its last value.
    process_seconds: dict[int, float] = {}
    while True:
        roles |= find_process_roles()
        for pid in roles:
            with suppress(OSError):
                process_seconds[pid] = read_cpu_seconds([pid])
        role_seconds = [
            sum(seconds for pid, seconds in process_seconds.items() if roles[pid] == role)
            for role in ("bulk", "worker", "control")
        ]
        cpu, traffic = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
        host_seconds = (cpu.idle, cpu.iowait, cpu.steal, sum(cpu))
        counts = (traffic.bytes_sent, traffic.bytes_recv, read_retransmission_count())
        queues = read_socket_queues()
        samples.append(Sample(time.time(), *role_seconds, *host_seconds, *counts, *queues))
        time.sleep(INTERVAL_SECONDS)


@cache
def start_sampling(ip_address: str) -> deque[Sample]:
    """Return this process's recent samples. The first call starts recording them."""
    samples: deque[Sample] = deque(maxlen=MAX_SAMPLE_COUNT)
    arguments = (find_interface(ip_address), samples)
    threading.Thread(target=record_samples, args=arguments, daemon=True).start()
    return samples
