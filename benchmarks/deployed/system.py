"""Loads, pulls and checks arrays on a deployed pair of clusters."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, cycle, islice

import shardwire
from benchmarks.dataset import Dataset
from benchmarks.deployed.tasks import (
    DigestResult,
    Digests,
    DigestSlice,
    MeasureSlice,
    ReceiveStreams,
    StageShard,
)
from benchmarks.deployed.worker_pool import WorkerPool
from benchmarks.oracle import RowRange, SliceOracle
from benchmarks.shardwire_system import COLLECTION_TIMEOUT, TRANSFER_TIMEOUT, get_used_bytes
from benchmarks.slices import Predicate, format_new_where
from benchmarks.tables import TABLES
from shardwire.client.staged_write import ShardResult

USAGE_TOLERANCE_BYTES = 64 << 20


def load_dataset(source: shardwire.Client, workers: WorkerPool, dataset: Dataset) -> str:
    """Write the dataset unless an earlier run did, and return its array's name."""
    name = f"benchmark_{dataset.table}_{dataset.seed}_{dataset.row_count}_{dataset.shard_count}"
    if name not in source.list_arrays():
        schema = TABLES[dataset.table].generate_batch(dataset.seed, 0, 1).schema
        with source.begin_write(name, schema, dataset.shard_count) as write:
            tasks = [StageShard(dataset, i, write.handle) for i in range(dataset.shard_count)]
            write.commit(workers.run_tasks(tasks, ShardResult))
    return name


def create_oracle(workers: WorkerPool, dataset: Dataset, predicate: Predicate) -> SliceOracle:
    tasks = [MeasureSlice(dataset, index, predicate) for index in range(dataset.shard_count)]
    sizes = workers.run_tasks(tasks, tuple[int, int])

    def compute_digests(groups: list[list[RowRange]]) -> list[dict[RowRange, str]]:
        tasks = [DigestSlice(dataset, predicate, sizes[g[0].source][0], g) for g in groups]
        return list(map(dict, workers.run_tasks(tasks, Digests)))

    return SliceOracle(sizes, compute_digests)


def list_hosts(client: shardwire.Client) -> list[str]:
    return sorted({node.address.host for node in client.get_status().nodes if node.is_alive})


def measure_sockets(
    workers: WorkerPool, source: shardwire.Client, destination: shardwire.Client, stream_count: int
) -> dict[str, object]:
    """Run stream_count plain streams into each destination host, spread over the source hosts."""
    senders = cycle(list_hosts(source))
    tasks = [
        (host, ReceiveStreams(list(islice(senders, stream_count))))
        for host in list_hosts(destination)
    ]
    rates = [round(rate / 1e6) for rate in workers.run_on_hosts(tasks, float)]
    return {"megabytes_per_second": sum(rates), "receiver_megabytes_per_second": sorted(rates)}


class DeployedSystem:
    """Runs pull_count concurrent pulls of one slice, each from its own client."""

    def __init__(
        self,
        destination_profile: str,
        source_cluster: str,
        source_array: str,
        workers: WorkerPool,
        pull_count: int,
    ):
        self._source = (source_cluster, source_array)
        self._workers = workers
        self._destination = shardwire.connect(destination_profile)
        self._clients = {
            f"benchmark_result_{index}": shardwire.connect(destination_profile)
            for index in range(pull_count)
        }
        for name in self._clients.keys() & self._destination.list_arrays():
            self._destination.drop(name)

    def transfer_slice(self, predicate: Predicate) -> None:
        def pull_slice(name: str) -> tuple[shardwire.Transfer, float]:
            where = format_new_where(predicate)
            transfer = self._clients[name].pull(*self._source, name=name, where=where)
            transfer.wait(TRANSFER_TIMEOUT)
            return transfer, time.monotonic() - self._start_time

        self._start_time = time.monotonic()
        with ThreadPoolExecutor(len(self._clients)) as pool:
            self._pull_seconds = dict(pool.map(pull_slice, self._clients))

    def collect_details(self) -> dict[str, object]:
        statuses = [item.wait(TRANSFER_TIMEOUT, replicated=True) for item in self._pull_seconds]
        return {
            "replicated_seconds": round(time.monotonic() - self._start_time, 3),
            "fastest_pull_seconds": round(min(self._pull_seconds.values()), 3),
            "wire_bytes": sum(status.wire_bytes for status in statuses),
            "resent_bytes": sum(status.resent_bytes for status in statuses),
            "phases": {name: round(value, 3) for name, value in statuses[0].phase_seconds.items()},
        }

    def verify_result(self, oracle: SliceOracle) -> None:
        """Check every pulled array, then drop it."""
        stored_bytes = 0
        for name in self._clients:
            shards = self._destination.describe(name).shards
            tasks = [
                DigestResult(name, index, oracle.locate_rows(shard.start, shard.stop))
                for index, shard in enumerate(shards)
            ]
            oracle.check_digests(list(chain(*self._workers.run_tasks(tasks, Digests))))
            stored_bytes += sum(shard.stored_bytes for shard in shards)
        self._drop_results(stored_bytes)

    def _drop_results(self, stored_bytes: int) -> None:
        """Wait for collection to end, so that the next pull reuses the memory, as a peer does."""
        previous_bytes = get_used_bytes(self._destination)
        # Other clients may be writing, so usage need not return to an exact value.
        limit_bytes = previous_bytes - stored_bytes + USAGE_TOLERANCE_BYTES
        for name in self._clients:
            self._destination.drop(name)
        deadline = time.monotonic() + COLLECTION_TIMEOUT
        while True:
            time.sleep(0.5)
            used_bytes = get_used_bytes(self._destination)
            if previous_bytes - USAGE_TOLERANCE_BYTES <= used_bytes <= limit_bytes:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"{used_bytes=} exceeds {limit_bytes=} after the drop")
            previous_bytes = used_bytes
