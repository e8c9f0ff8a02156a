"""The clusters under test, local or deployed, and the loading of the source array."""

import os
import sys
from collections.abc import Sequence
from concurrent.futures import Executor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import groupby
from operator import itemgetter, methodcaller
from pathlib import Path
from typing import Any

import msgspec

import shardwire
from benchmarks.concurrency.commands import APPENDED_ROWS, RESULT_PREFIX, UPDATE_INCREMENT
from benchmarks.dataset import Dataset, create_data_directory, list_files
from benchmarks.deployed.worker_pool import WorkerPool
from benchmarks.peak.tasks import (
    Expectation,
    PeakTask,
    RemoveFiles,
    StageFiles,
    WriteFiles,
    merge_expectations,
)
from benchmarks.peers.flight_fleet import PORT, create_key_pair
from benchmarks.peers.schedules import split_evenly
from benchmarks.processes import create_process_pool, run_processes
from benchmarks.shardwire_system import SOURCE_CLUSTER, get_worker_client
from benchmarks.slices import Predicate
from shardwire.client.staged_write import ShardResult

TASKS_PER_SHARD = 4


class Cluster:
    def __init__(self, profile: str):
        self.profile = os.path.abspath(profile)
        self.client = get_worker_client(self.profile)
        self.name = self.client.cluster
        self.hosts = [node.address.host for node in self.client.get_status().nodes]


class LocalWorkers:
    """Replaces WorkerPool if all hosts are this machine."""

    def __init__(self, pool: Executor):
        self._pool = pool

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

    def load_source(self, array: str, dataset: Dataset, predicates: list[Predicate]) -> Expectation:
        """Write `array`, or undo an earlier run's changes to it."""
        client, path = self.source.client, self.data_directory / f"{array}.json"
        for destination in self.destinations:
            client.grant_access("read", array, cluster=destination.name)
            for name in destination.client.list_arrays():
                if name.startswith(RESULT_PREFIX):
                    destination.client.drop(name)
        if array in client.list_arrays() and path.exists():
            client.delete(array, where=f"event_id >= {dataset.row_count}")
            assignments = {"sensor_id": f"sensor_id % {UPDATE_INCREMENT}"}
            client.update(array, assignments, where=f"sensor_id >= {UPDATE_INCREMENT}")
            return msgspec.json.decode(path.read_bytes(), type=Expectation)
        expectation = self._write_files(dataset, predicates)
        schema = APPENDED_ROWS.schema
        with client.begin_write(array, schema, dataset.shard_count, mode="replace") as write:
            tasks = [
                (
                    host,
                    StageFiles(self.source.profile, str(self.data_directory), index, write.handle),
                )
                for index, host in enumerate(self.source.hosts)
            ]
            write.commit(self.workers.run_on_hosts(tasks, ShardResult))
        self.data_directory.mkdir(exist_ok=True)
        path.write_bytes(msgspec.json.encode(expectation))
        return expectation

    def _write_files(self, dataset: Dataset, predicates: list[Predicate]) -> Expectation:
        removal = RemoveFiles(str(self.data_directory))
        self.workers.run_on_hosts([(host, removal) for host in self.source.hosts], Any)
        tasks = []
        for index, files in groupby(list_files(dataset), itemgetter(0)):
            start_rows = list(map(itemgetter(1), files))
            for start, stop in split_evenly(
                0, len(start_rows), min(TASKS_PER_SHARD, len(start_rows))
            ):
                task = WriteFiles(
                    str(self.data_directory), dataset, index, start_rows[start:stop], predicates
                )
                tasks.append((self.source.hosts[index], task))
        return merge_expectations(self.workers.run_on_hosts(tasks, Expectation))


def start_local_deployment(
    stack: ExitStack, node_counts: Sequence[int], flight_process_counts: Sequence[int]
) -> Deployment:
    """Both sequences start with the source. `stack` stops all processes."""
    names = [SOURCE_CLUSTER, *(f"lab-{index}" for index in range(len(node_counts) - 1))]
    platform = stack.enter_context(
        shardwire.LocalPlatform(dict(zip(names, node_counts, strict=True)), catalog="etcd")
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
    return Deployment(source, destinations, workers, directory, directory)
