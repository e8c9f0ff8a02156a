"""Starts the clusters, loads their arrays and starts the client processes."""

import logging
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import shardwire
from benchmarks.concurrency.commands import initialize_client_process
from benchmarks.dataset import Dataset, create_data_directory, map_shard, write_dataset
from benchmarks.processes import create_process_pool, read_cpu_seconds
from benchmarks.shardwire_system import SOURCE_ARRAY, SOURCE_CLUSTER, get_worker_client, stage_shard

logger = logging.getLogger(__name__)

# It has four senders, which makes them the bottleneck of any two pulls.
UNREPLICATED_ARRAY = "unreplicated"
UNREPLICATED_SHARD_COUNT = 4
LOCAL_ARRAYS = ("local_0", "local_1", "local_2")
LOCAL_ROW_COUNT = 200_000
CLIENT_PROCESS_COUNT = 8


def write_local_arrays(directory: Path, profile_path: Path) -> None:
    for name in LOCAL_ARRAYS:
        get_worker_client(profile_path).write(name, map_shard(directory, 0)[:LOCAL_ROW_COUNT])


class Deployment:
    """Every array starts as a prefix of the dataset. `stack` stops all processes."""

    def __init__(
        self, stack: ExitStack, dataset: Dataset, node_counts: Sequence[int], link_mbit: float
    ):
        self.dataset = dataset
        self.directory = stack.enter_context(create_data_directory())
        self.pool = stack.enter_context(create_process_pool())
        self.destinations = [f"lab-{index}" for index in range(len(node_counts))]
        clusters = {SOURCE_CLUSTER: dataset.shard_count}
        clusters.update(zip(self.destinations, node_counts, strict=True))
        with ThreadPoolExecutor(1) as thread:
            generation = thread.submit(write_dataset, self.pool, self.directory, dataset)
            self.platform = stack.enter_context(
                shardwire.LocalPlatform(clusters, catalog="etcd", link_mbit=link_mbit)
            )
            generation.result()
        logger.info("started %d nodes", sum(clusters.values()))
        self.platform.network.set_link_rate(None)
        self.clients = {name: self.platform.connect(name) for name in clusters}
        self.profile_paths = {name: self.platform.get_profile_path(name) for name in clusters}
        self.client_processes = [
            stack.enter_context(create_process_pool(1)) for _ in range(CLIENT_PROCESS_COUNT)
        ]
        initializations = [
            process.submit(initialize_client_process, self.profile_paths)
            for process in self.client_processes
        ]
        # Like programs in separate terminals, the clients do not share a session.
        for process in self.client_processes:
            process.submit(os.setsid).result()
        self.row_counts = self._load_arrays()
        for initialization in initializations:
            initialization.result()
        self.find_processes()
        logger.info("loaded %s", dataset)

    def find_processes(self) -> None:
        """Record the role and ID of each running process."""
        self._processes = [("clients", p.submit(os.getpid).result()) for p in self.client_processes]
        for name in self.clients:
            for node in self.platform.list_nodes(name):
                self._processes += zip(("control", "workers"), node.pids, strict=False)
            self._processes += [("etcd", m.pid) for m in self.platform.get_catalog(name).members]

    def measure_cpu_seconds(self) -> dict[tuple[str, int], float]:
        """Return the CPU time by role and process ID. Killed processes are omitted."""
        seconds = {}
        for role, pid in self._processes:
            with suppress(OSError):
                seconds[role, pid] = read_cpu_seconds([pid])
        return seconds

    def _load_arrays(self) -> dict[str, dict[str, int]]:
        """Return the row count of each array that takes commands, by cluster."""
        rows = map_shard(self.directory, 0)[:LOCAL_ROW_COUNT]
        source, profile_path = self.clients[SOURCE_CLUSTER], self.profile_paths[SOURCE_CLUSTER]
        for name, shard_count, replicas in (
            (SOURCE_ARRAY, self.dataset.shard_count, None),
            (UNREPLICATED_ARRAY, UNREPLICATED_SHARD_COUNT, 1),
        ):
            with source.begin_write(name, rows.schema, shard_count, replicas=replicas) as write:
                stage = partial(stage_shard, profile_path, write.handle, self.directory, None)
                write.commit(list(self.pool.map(stage, range(shard_count))))
        row_counts = {cluster: {} for cluster in self.clients}
        row_counts[SOURCE_CLUSTER][SOURCE_ARRAY] = self.dataset.row_count
        for counts in row_counts.values():
            counts.update(dict.fromkeys(LOCAL_ARRAYS, rows.num_rows))
        list(
            self.pool.map(partial(write_local_arrays, self.directory), self.profile_paths.values())
        )
        return row_counts
