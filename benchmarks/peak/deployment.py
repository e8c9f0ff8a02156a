"""The clusters under test, local or deployed, and the workers on their hosts."""

import argparse
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import cycle, islice
from operator import itemgetter, methodcaller
from pathlib import Path
from statistics import mean
from typing import Any

import shardwire
from benchmarks.dataset import create_data_directory
from benchmarks.deployed.worker import DEFAULT_PORT, get_authentication_key
from benchmarks.deployed.worker_pool import WorkerLostError, WorkerPool, accept_workers
from benchmarks.peak.tasks import FetchBytes, PeakTask, ReadCpuTicks, ReadSamples, ServeBytes
from benchmarks.peers.flight_fleet import PORT, create_key_pair
from benchmarks.processes import create_process_pool, run_processes
from benchmarks.shardwire_system import SOURCE_CLUSTER, get_worker_client
from benchmarks.timeline.sampling import Sample

SOCKET_STREAM_COUNT = 8


def map_concurrently(function: Callable[..., Any], items: Sequence[Any]) -> list[Any]:
    with ThreadPoolExecutor(max(1, len(items))) as threads:
        return list(threads.map(function, items))


class Cluster:
    def __init__(self, profile: str):
        self.profile = os.path.abspath(profile)
        self.client = get_worker_client(self.profile)
        self.name = self.client.cluster
        nodes = self.client.get_status().nodes
        self.hosts = [node.address.host for node in nodes]
        self.budget_bytes = sum(node.budget_bytes for node in nodes)


class LocalWorkers:
    """Replaces WorkerPool if all hosts are this machine."""

    def __init__(self, pool: Executor):
        self._pool = pool

    def count_processes(self, host: str) -> int:
        return 2

    def run_on_hosts(self, tasks: Sequence[tuple[str, PeakTask]], _result_type: Any) -> list[Any]:
        return list(self._pool.map(methodcaller("run"), map(itemgetter(1), tasks)))


@dataclass(frozen=True)
class Deployment:
    source: Cluster
    destinations: list[Cluster]
    workers: WorkerPool | LocalWorkers
    # The same path on every host.
    data_directory: Path
    flight_tls_directory: Path | None
    # None for deployed clusters.
    platform: "shardwire.LocalPlatform | None" = None

    @cached_property
    def socket_addresses(self) -> list[tuple[str, int]]:
        hosts = self.source.hosts
        ports = self.workers.run_on_hosts([(host, ServeBytes(host)) for host in hosts], int)
        return list(zip(hosts, ports, strict=True))

    def time_sockets(self, byte_counts: dict[Cluster, int]) -> list[float]:
        """Return the seconds in which each host gets its equal share over unencrypted streams."""
        addresses, fetches = cycle(self.socket_addresses), []
        for cluster, byte_count in byte_counts.items():
            for host in cluster.hosts:
                senders = list(islice(addresses, SOCKET_STREAM_COUNT))
                fetches.append((host, FetchBytes(senders, byte_count // len(cluster.hosts))))
        return self.workers.run_on_hosts(fetches, float)

    def read_samples(self, cluster: Cluster, start_time: float) -> dict[str, list[Sample]]:
        """Return the samples of each host that answers. The first call starts the sampling."""
        samples = {}

        def read_host(host: str) -> None:
            with suppress(WorkerLostError):
                tasks = [(host, ReadSamples(host, start_time))]
                [samples[host]] = self.workers.run_on_hosts(tasks, list[Sample])

        map_concurrently(read_host, cluster.hosts)
        return samples

    @contextmanager
    def measure_cpu(self) -> Iterator[dict[str, Any]]:
        """Report the least, mean and greatest busy percentage of each side's hosts."""
        report: dict[str, Any] = {}
        hosts = [host for cluster in (self.source, *self.destinations) for host in cluster.hosts]

        def read_ticks(host: str) -> tuple[int, int] | None:
            with suppress(WorkerLostError):
                return self.workers.run_on_hosts([(host, ReadCpuTicks())], tuple[int, int])[0]
            return None

        starts = map_concurrently(read_ticks, hosts)
        yield report
        percentages = [
            stop and round(100 - 100 * (stop[0] - start[0]) / max(1, stop[1] - start[1]))
            for start, stop in zip(starts, map_concurrently(read_ticks, hosts), strict=True)
        ]
        split = len(self.source.hosts)
        for side, values in (("source", percentages[:split]), ("destination", percentages[split:])):
            values = [value for value in values if value is not None]
            report[f"{side}_cpu"] = [min(values), round(mean(values)), max(values)]


def add_deployment_arguments(
    parser: argparse.ArgumentParser, source_node_count: int, destination_node_counts: Sequence[int]
) -> None:
    add = parser.add_argument_group("local clusters").add_argument
    add("--source-nodes", type=int, default=source_node_count)
    add("--destination-nodes", type=int, nargs="+", default=destination_node_counts)
    add("--node-cores", type=int, help="the core_count of each node")
    add = parser.add_argument_group("deployed clusters").add_argument
    add("--source", help="the source's admin profile")
    add("--destinations", nargs="+", default=[], help="the admin profiles of empty clusters")
    add("--listen", metavar="HOST", help="the address that benchmarks.deployed.worker connects to")
    add("--workers", type=int, help="worker processes on all hosts together")
    add("--data-directory", type=Path, default="/dev/shm/peak-benchmark")
    add("--flight-tls-directory", type=Path)


def open_deployment(
    stack: ExitStack,
    arguments: argparse.Namespace,
    flight_process_counts: Sequence[int] = (0, 0),
    **platform_options: Any,
) -> Deployment:
    """The last two arguments apply only to local clusters."""
    if not arguments.source:
        node_counts = [arguments.source_nodes, *arguments.destination_nodes]
        platform_options["core_count"] = arguments.node_cores
        return start_local_deployment(stack, node_counts, flight_process_counts, **platform_options)
    if not (arguments.destinations and arguments.listen and arguments.workers):
        raise SystemExit("--source needs --destinations, --listen and --workers")
    source, *destinations = map(Cluster, [arguments.source, *arguments.destinations])
    key = get_authentication_key(source.client)
    workers = WorkerPool(accept_workers(arguments.listen, DEFAULT_PORT, key, arguments.workers))
    stack.enter_context(closing(workers))
    directories = (arguments.data_directory, arguments.flight_tls_directory)
    return Deployment(source, destinations, workers, *directories)


def start_local_deployment(
    stack: ExitStack,
    node_counts: Sequence[int],
    flight_process_counts: Sequence[int],
    **options: Any,
) -> Deployment:
    """Both sequences start with the source. `stack` stops all processes."""
    names = [SOURCE_CLUSTER, *(f"lab-{index}" for index in range(len(node_counts) - 1))]
    platform = stack.enter_context(
        shardwire.LocalPlatform(
            dict(zip(names, node_counts, strict=True)), catalog="etcd", **options
        )
    )
    source, *destinations = (Cluster(str(platform.get_profile_path(name))) for name in names)
    directory = stack.enter_context(create_data_directory())
    create_key_pair(directory)
    command = [sys.executable, "-m", "benchmarks.peers.flight_node"]
    command += [f"--data-directory={directory}", f"--tls-directory={directory}"]
    commands = [
        [*command, f"--listen={host}:{PORT + index}"]
        for cluster in (source, *destinations)
        for host in cluster.hosts
        for index in range(flight_process_counts[cluster is not source])
    ]
    stack.enter_context(run_processes(commands, {"GRPC_VERBOSITY": "ERROR"}))
    workers = LocalWorkers(stack.enter_context(create_process_pool()))
    return Deployment(source, destinations, workers, directory, directory, platform)
