"""The systems that partition and sort a slice. Each implements benchmarks.system.System."""

import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
import pyarrow as pa

import shardwire
from benchmarks.dataset import map_shard
from benchmarks.peers.flight_fleet import PORT, FlightFleet
from benchmarks.peers.flight_node import CERTIFICATE_FILE, KEY_FILE
from benchmarks.peers.messages import START_TIMEOUT, Variant
from benchmarks.peers.schedules import split_evenly
from benchmarks.processes import run_processes
from benchmarks.repartitioning.flight_node import Engine, LoadPart, Sort, Split, Verify
from benchmarks.repartitioning.oracle import (
    TIME_COLUMN,
    PartitionOracle,
    Receipt,
    build_peer_receipt,
    build_receipt,
    sum_node_bytes,
)
from benchmarks.shardwire_system import DESTINATION_CLUSTER, ShardwireSystem, get_worker_client
from benchmarks.slices import Predicate
from benchmarks.system import Topology

DASK_PORT = 8786
DASK_PARTITION_BYTES = 128 << 20
DASK_ENVIRONMENT = {
    "DASK_DISTRIBUTED__P2P__STORAGE__DISK": "False",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_LOGGING__DISTRIBUTED": "error",
}


@dataclass(frozen=True)
class Setup:
    topology: Topology
    # It has the shards, and the key pair.
    directory: Path
    core_count: int
    has_tls: bool


def read_receipt(profile_path: Path, name: str, key: str, index: int, node: int) -> Receipt:
    table = get_worker_client(profile_path).read(name, shard=index).read_all()
    return build_receipt(node, table, key)


class PartitionedShardwire(ShardwireSystem):
    def __init__(
        self, platform: shardwire.LocalPlatform, pool: Executor, setup: Setup, key: str, sorts: bool
    ):
        topology = setup.topology
        super().__init__(platform, pool, len(topology.sources), len(topology.destinations))
        self._key, self._sorts = key, sorts
        self.pull_options = {
            "partition_by": [key],
            "sort_by": [key, TIME_COLUMN] if sorts else None,
        }

    def verify_result(self, oracle: PartitionOracle) -> list[int]:
        name, network = self._result_name, self.topology.network
        link_mbit = network.link_mbit
        network.set_link_rate(None)
        nodes = [shard.node for shard in self._destination.describe(name).shards]
        profile_path = self._platform.get_profile_path(DESTINATION_CLUSTER)
        read = partial(read_receipt, profile_path, name, self._key)
        receipts = list(self._pool.map(read, range(len(nodes)), nodes))
        oracle.check_receipts(receipts, self._key, self._sorts)
        self._destination.drop(name)
        network.set_link_rate(link_mbit)
        return sum_node_bytes(receipts, len(self.topology.destinations))


@contextmanager
def start_flight_nodes(setup: Setup) -> Iterator[FlightFleet]:
    """A sender has a process for each core. A receiver has one, whose engine uses all its cores."""
    topology, core_count = setup.topology, setup.core_count
    senders = [(host, PORT + core, 1) for host in topology.sources for core in range(core_count)]
    nodes = [*senders, *((host, PORT, core_count) for host in topology.destinations)]
    addresses = [f"{host.address}:{port}" for host, port, _ in nodes]
    command = [sys.executable, "-m", "benchmarks.repartitioning.flight_node"]
    command += [f"--directory={setup.directory}", f"--tls={'on' if setup.has_tls else 'off'}"]
    commands = [
        ["ip", "netns", "exec", host.namespace, *command, f"--listen={address}", f"--cores={cores}"]
        for (host, _, cores), address in zip(nodes, addresses, strict=True)
    ]
    tls_directory = setup.directory if setup.has_tls else None
    fleet = FlightFleet(addresses[: len(senders)], addresses[len(senders) :], 1, tls_directory)
    with run_processes(commands, {"GRPC_VERBOSITY": "ERROR"}) as processes, closing(fleet):
        fleet.node_pids = [
            [process.pid for process, node in zip(processes, nodes, strict=True) if node[0] is host]
            for host in topology.hosts
        ]
        fleet.wait_until_ready(processes)
        fleet.call_processes(
            {index: LoadPart(*divmod(index, core_count), core_count) for index in fleet.senders}
        )
        yield fleet


@dataclass
class FlightSystem:
    fleet: FlightFleet
    key: str
    engine: Engine
    variant: Variant
    partitions_per_node: int

    def list_node_pids(self) -> list[list[int]]:
        return self.fleet.node_pids

    def prepare_run(self) -> None:
        """Return at once, because verify_result frees the previous result synchronously."""

    def transfer_slice(self, predicate: Predicate) -> None:
        fleet, node_count = self.fleet, self.fleet.destination_count
        count = node_count * self.partitions_per_node
        split = Split(predicate, self.key, count, self.variant)
        fleet.call_processes(dict.fromkeys(fleet.senders, split))
        addresses = fleet.addresses[: fleet.source_count]
        fleet.call_processes(
            {
                receiver: Sort(addresses, [*range(node, count, node_count)], self.key, self.engine)
                for node, receiver in enumerate(fleet.receivers)
            }
        )

    def collect_details(self) -> dict[str, object]:
        return {}

    def verify_result(self, oracle: PartitionOracle) -> list[int]:
        requests = {
            index: Verify(node, self.key) for node, index in enumerate(self.fleet.receivers)
        }
        receipts = list(chain(*self.fleet.call_processes(requests, list[Receipt])))
        oracle.check_receipts(receipts, self.key, True)
        return sum_node_bytes(receipts, len(requests))


@dataclass
class DaskCluster:
    client: distributed.Client
    node_pids: list[list[int]]
    frame: dd.DataFrame
    schema: pa.Schema


def load_frame(directory: Path, shard_index: int, start: int, stop: int) -> pd.DataFrame:
    return map_shard(directory, shard_index)[start:stop].combine_chunks().to_pandas()


def build_frame_receipt(schema: pa.Schema, key: str, frame: pd.DataFrame) -> Receipt:
    return build_peer_receipt(0, pa.Table.from_pandas(frame, preserve_index=False), schema, key)


@contextmanager
def start_dask_cluster(setup: Setup) -> Iterator[DaskCluster]:
    """Start a worker for each core of all nodes. The source nodes' workers hold the table."""
    topology, options, security = setup.topology, ["--no-dashboard"], None
    if setup.has_tls:
        certificate, key = (str(setup.directory / name) for name in (CERTIFICATE_FILE, KEY_FILE))
        options += ["--tls-ca-file", certificate, "--tls-cert", certificate, "--tls-key", key]
        security = distributed.Security(
            tls_ca_file=certificate, tls_client_cert=certificate, tls_client_key=key
        )
    host, protocol = topology.network.caller_address, "tls" if setup.has_tls else "tcp"
    address = f"{protocol}://{host}:{DASK_PORT}"
    scheduler = [sys.executable, "-m", "dask", "scheduler", *options, f"--host={address}"]
    commands = [[*scheduler, f"--dashboard-address={host}:0"]]
    worker = [sys.executable, "-m", "dask", "worker", address, *options, "--no-nanny"]
    worker += ["--nthreads=1", "--memory-limit=0", f"--local-directory={setup.directory}"]
    commands += [
        ["ip", "netns", "exec", each.namespace, *worker, f"--host={each.address}"]
        for each in topology.hosts
        for _ in range(setup.core_count)
    ]
    with (
        run_processes(commands, DASK_ENVIRONMENT) as processes,
        dask.config.set({"distributed.p2p.storage.disk": False}),
        distributed.Client(address, security=security, timeout=START_TIMEOUT) as client,
    ):
        client.wait_for_workers(len(commands) - 1, START_TIMEOUT)
        pids = [process.pid for process in processes[1:]]
        node_pids = [pids[slice(*each)] for each in split_evenly(0, len(pids), len(topology.hosts))]
        parts = list(chain(*(load_shard(client, setup, i) for i in range(len(topology.sources)))))
        distributed.wait(parts)
        meta = load_frame(setup.directory, 0, 0, 0)
        frame = dd.from_delayed(parts, meta, verify_meta=False)
        yield DaskCluster(client, node_pids, frame, map_shard(setup.directory, 0).schema)


def load_shard(client: distributed.Client, setup: Setup, index: int) -> Sequence[object]:
    shard, host = map_shard(setup.directory, index), setup.topology.sources[index].address
    workers = [address for address in client.nthreads() if f"//{host}:" in address]
    count = len(workers) * max(1, round(shard.nbytes / DASK_PARTITION_BYTES / len(workers)))
    return [
        client.submit(load_frame, setup.directory, index, *rows, workers=workers[i % len(workers)])
        for i, rows in enumerate(split_evenly(0, len(shard), count))
    ]


@dataclass
class DaskSystem:
    cluster: DaskCluster
    key: str
    partition_count: int

    def list_node_pids(self) -> list[list[int]]:
        return self.cluster.node_pids

    def prepare_run(self) -> None:
        """An equal graph would get the previous result, until the scheduler has forgotten it."""
        client, frame = self.cluster.client, self.cluster.frame
        while len(client.who_has()) > frame.npartitions:
            time.sleep(0.1)

    def transfer_slice(self, predicate: Predicate) -> None:
        frame = self.cluster.frame
        for term in predicate:
            frame = frame[frame[term.column] < term.stop]
        frame = frame.shuffle(self.key, True, self.partition_count, shuffle_method="p2p")
        sort = partial(pd.DataFrame.sort_values, by=[self.key, TIME_COLUMN], ignore_index=True)
        self._result = frame.map_partitions(sort, meta=frame._meta).persist()
        distributed.wait(self._result)

    def collect_details(self) -> dict[str, object]:
        return {}

    def verify_result(self, oracle: PartitionOracle) -> list[int]:
        client, parts = self.cluster.client, distributed.futures_of(self._result)
        del self._result
        futures = client.map(partial(build_frame_receipt, self.cluster.schema, self.key), parts)
        receipts = client.gather(futures)
        client.cancel([*parts, *futures])
        oracle.check_receipts(receipts, self.key, True)
        return sum_node_bytes(receipts, 1)
