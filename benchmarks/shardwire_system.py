"""Drives Shardwire through its public client, with default transfer settings."""

import time
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import cache, partial
from itertools import chain, count
from pathlib import Path

import msgspec

import shardwire
from benchmarks.dataset import Dataset, map_shard
from benchmarks.oracle import Oracle, RowRange, check_equal, compute_stream_digests
from benchmarks.peers.schedules import split_evenly
from benchmarks.processes import MAX_POOL_SIZE
from benchmarks.results import LoadResult
from benchmarks.scan import format_scan_query
from benchmarks.slices import Predicate, format_new_where
from benchmarks.system import Topology
from shardwire.client.staged_write import ShardResult, WriteHandle

SOURCE_CLUSTER = "mother"
DESTINATION_CLUSTER = "lab"
SOURCE_ARRAY = "source"
WARMUP_ROW_COUNT = 1_000
TRANSFER_TIMEOUT = 600
COLLECTION_TIMEOUT = 120


def get_used_bytes(client: shardwire.Client) -> int:
    return sum(node.used_bytes for node in client.get_status().nodes)


def wait_until_empty(client: shardwire.Client, max_used_bytes: int = 0) -> None:
    deadline = time.monotonic() + COLLECTION_TIMEOUT
    while (used_bytes := get_used_bytes(client)) > max_used_bytes:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{used_bytes=} remain {COLLECTION_TIMEOUT} s after the drop")
        time.sleep(0.1)


@cache
def get_worker_client(profile_path: Path) -> shardwire.Client:
    return shardwire.connect(str(profile_path))


def stage_shard(
    profile_path: Path, handle: WriteHandle, directory: Path, row_limit: int | None, index: int
) -> ShardResult:
    table = map_shard(directory, index)[:row_limit]
    return get_worker_client(profile_path).stage_shard(handle, index, table)


def compute_range_digests(
    profile_path: Path, array_name: str, rows: range, ranges: list[RowRange]
) -> list[tuple[RowRange, str]]:
    batches = get_worker_client(profile_path).read(array_name, rows=rows)
    return compute_stream_digests(batches, ranges)


class ShardwireSystem:
    """Implements benchmarks.system.System."""

    def __init__(
        self,
        platform: "shardwire.LocalPlatform",
        pool: Executor,
        source_count: int,
        destination_count: int,
    ):
        self._nodes = [platform.get_node(SOURCE_CLUSTER, i) for i in range(source_count)]
        self._nodes += [platform.get_node(DESTINATION_CLUSTER, i) for i in range(destination_count)]
        hosts_by_namespace = {host.namespace: host for host in platform.network.hosts}
        hosts = [hosts_by_namespace[node.namespace] for node in self._nodes]
        self.topology = Topology(platform.network, hosts[:source_count], hosts[source_count:])
        self._platform = platform
        self._pool = pool
        self._source = platform.connect(SOURCE_CLUSTER)
        self._destination = platform.connect(DESTINATION_CLUSTER)
        self._result_names = (f"result_{index}" for index in count())
        self.pull_options: dict[str, object] = {}
        self.max_dropped_bytes = 0
        self._replication_pool = ThreadPoolExecutor(1)

    def load_dataset(self, directory: Path, dataset: Dataset, replicas: int | None) -> LoadResult:
        if SOURCE_ARRAY in self._source.list_arrays():
            self._source.drop(SOURCE_ARRAY)
            wait_until_empty(self._source)
        shards = [map_shard(directory, index) for index in range(dataset.shard_count)]
        self._schema = shards[0].schema
        profile_path = self._platform.get_profile_path(SOURCE_CLUSTER)
        begin_write = partial(
            self._source.begin_write, SOURCE_ARRAY, self._schema, len(shards), replicas=replicas
        )

        def stage_shards(handle: WriteHandle, row_limit: int | None) -> list[ShardResult]:
            stage = partial(stage_shard, profile_path, handle, directory, row_limit)
            return list(self._pool.map(stage, range(len(shards))))

        # This write is aborted. It keeps the pool's imports and connections out of the timing.
        with begin_write() as write:
            stage_shards(write.handle, WARMUP_ROW_COUNT)
        start_time = time.perf_counter()
        with begin_write() as write:
            write.commit(stage_shards(write.handle, None))
        seconds = time.perf_counter() - start_time
        logical_bytes = sum(shard.nbytes for shard in shards)
        return LoadResult(seconds, logical_bytes, get_used_bytes(self._source))

    def list_node_pids(self) -> list[list[int]]:
        return [node.all_pids for node in self._nodes]

    def prepare_run(self) -> None:
        # Like the peers, Shardwire receives into the memory that the previous result occupied.
        wait_until_empty(self._destination, self.max_dropped_bytes)

    def transfer_slice(self, predicate: Predicate) -> None:
        self._result_name = next(self._result_names)
        start_time = time.perf_counter()
        transfer = self._destination.pull(
            SOURCE_CLUSTER,
            SOURCE_ARRAY,
            name=self._result_name,
            where=format_new_where(predicate),
            **self.pull_options,
        )
        accepted_seconds = time.perf_counter() - start_time
        transfer.wait(TRANSFER_TIMEOUT)

        def wait_until_replicated() -> dict[str, object]:
            status = transfer.wait(TRANSFER_TIMEOUT, replicated=True)
            if not status.is_replicated:
                raise shardwire.TransferFailedError(f"replication failed: {status.error}")
            return {
                "accepted_seconds": accepted_seconds,
                "replicated_seconds": time.perf_counter() - start_time,
                "status": msgspec.to_builtins(status),
            }

        # The first scan runs during replication, as a user's would.
        self._details = self._replication_pool.submit(wait_until_replicated)

    def scan_result(self) -> None:
        self._destination.query(format_scan_query(self._result_name, self._schema))

    def collect_details(self) -> dict[str, object]:
        return self._details.result()

    def verify_result(self, oracle: Oracle) -> list[int]:
        return self.verify_array(self._result_name, oracle)

    def verify_array(self, name: str, oracle: Oracle) -> list[int]:
        network = self.topology.network
        link_mbit = network.link_mbit
        network.set_link_rate(None)
        shards = self._destination.describe(name).shards
        profile_path = self._platform.get_profile_path(DESTINATION_CLUSTER)
        check_equal(shards[-1].stop, oracle.row_count)
        parts = [range(*bounds) for bounds in split_evenly(0, oracle.row_count, MAX_POOL_SIZE)]
        digests = self._pool.map(
            partial(compute_range_digests, profile_path, name),
            parts,
            [oracle.locate_rows(rows.start, rows.stop) for rows in parts],
        )
        oracle.check_digests(list(chain(*digests)))
        self._destination.drop(name)
        network.set_link_rate(link_mbit)
        return [shard.logical_bytes for shard in shards]
