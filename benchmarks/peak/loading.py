"""Loads an array from generated rows, in bulk or by appends, and computes the expected answers."""

from contextlib import ExitStack
from dataclasses import dataclass

import msgspec

from benchmarks.concurrency.commands import UPDATE_INCREMENT
from benchmarks.dataset import Dataset, generate_batch, list_batches
from benchmarks.peak.deployment import Cluster, Deployment
from benchmarks.peak.tasks import Expectation, StageRows, merge_expectations
from benchmarks.peers.schedules import split_evenly
from benchmarks.slices import Predicate
from shardwire.client.staged_write import ShardResult
from shardwire.system.checksum import compute_checksum

# One append gives each node this many batches, or about 256 MB.
APPENDED_BATCH_COUNT = 16

Batches = list[tuple[int, int]]


@dataclass(frozen=True)
class LoadedArray:
    cluster: Cluster
    name: str
    dataset: Dataset
    expectation: Expectation


def split_batches(batches: Batches, part_count: int) -> list[Batches]:
    bounds = split_evenly(0, len(batches), min(part_count, len(batches)))
    return [batches[start:stop] for start, stop in bounds]


def load_array(
    deployment: Deployment,
    cluster: Cluster,
    dataset: Dataset,
    predicates: list[Predicate],
    is_appended: bool = False,
) -> LoadedArray:
    """Write the array, or undo an earlier run's changes to it."""
    identity = compute_checksum(msgspec.json.encode((dataset, predicates, is_appended)))
    client, name = cluster.client, f"peak_{identity:016x}"
    path = deployment.data_directory / f"{cluster.name}-{name}.json"
    if name in client.list_arrays() and path.exists():
        client.delete(name, where=f"event_id >= {dataset.row_count}")
        assignments = {"sensor_id": f"sensor_id % {UPDATE_INCREMENT}"}
        client.update(name, assignments, where=f"sensor_id >= {UPDATE_INCREMENT}")
        expectation = msgspec.json.decode(path.read_bytes(), type=Expectation)
        return LoadedArray(cluster, name, dataset, expectation)

    empty_batch, parts = generate_batch(dataset, 0, 1)[:0], []

    def stage_writes(writes: list[list[Batches]], mode: str) -> None:
        """Stage the shards of all writes at once, each on its owner's host. Commit in order."""
        with ExitStack() as stack:
            opened, tasks = [], []
            for shards in writes:
                write = client.begin_write(name, empty_batch.schema, len(shards), mode=mode)
                opened.append(stack.enter_context(write))
                owners = write.handle.plan.owners
                for index, batches in enumerate(shards):
                    arguments = (write.handle, index, dataset, batches, predicates, not is_appended)
                    host = cluster.hosts[owners[index * len(owners) // len(shards)]]
                    tasks.append((host, StageRows(cluster.profile, *arguments)))
            results = deployment.workers.run_on_hosts(tasks, tuple[ShardResult, Expectation])
            parts.append(merge_expectations([expectation for _, expectation in results]))
            shard_results = (result for result, _ in results)
            for write, shards in zip(opened, writes, strict=True):
                write.commit([next(shard_results) for _ in shards])

    batches, node_count = list_batches(dataset), len(cluster.hosts)
    process_count = deployment.workers.count_processes(cluster.hosts[0])
    if is_appended:
        client.write(name, empty_batch, mode="replace")
        append_count = -(-len(batches) // (node_count * APPENDED_BATCH_COUNT))
        writes = [split_batches(each, node_count) for each in split_batches(batches, append_count)]
        for start in range(0, len(writes), process_count):
            stage_writes(writes[start : start + process_count], "append")
    else:
        shards_per_node = min(process_count, max(1, len(batches) // node_count))
        stage_writes([split_batches(batches, node_count * shards_per_node)], "replace")
    expectation = merge_expectations(parts)
    deployment.data_directory.mkdir(exist_ok=True)
    path.write_bytes(msgspec.json.encode(expectation))
    return LoadedArray(cluster, name, dataset, expectation)
