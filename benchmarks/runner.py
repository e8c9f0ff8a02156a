"""Runs cases. Each deployment starts once and loads each source once."""

import logging
import os
import time
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache, partial
from itertools import chain
from pathlib import Path

import shardwire
from benchmarks.cases import SHARDWIRE, Case, Deployment
from benchmarks.dataset import define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.peers.fleet import PEERS, Fleet, PeerSystem
from benchmarks.peers.flight_fleet import start_flight_fleet
from benchmarks.peers.mpi_fleet import start_mpi_fleet
from benchmarks.processes import CpuMeter, pin_nodes, read_peak_memory, reset_peak_memory
from benchmarks.results import CaseResult, Run, Stage, list_fastest_systems
from benchmarks.shardwire_system import DESTINATION_CLUSTER, SOURCE_CLUSTER, ShardwireSystem
from benchmarks.slices import Predicate, build_predicate
from benchmarks.system import System, Topology
from shardwire.local.network import ShapedNetwork

logger = logging.getLogger(__name__)

# LocalPlatform creates namespaces only when it has a rate. Each case then sets its own.
INITIAL_LINK_MBIT = 10_000
# Collection takes seconds, so a quick run waits only while dropped results exceed this size.
QUICK_DROPPED_BYTES = 4 << 30


@dataclass(frozen=True)
class Settings:
    pool: Executor
    directory: Path
    catalog: str
    seed: int
    peer_interpreter: str
    max_warmup_count: int
    run_count: int
    has_scan: bool
    is_quick: bool


def group_cases(cases: Iterable[Case], get_key: Callable[[Case], Hashable]) -> list[list[Case]]:
    groups = defaultdict(list)
    for case in cases:
        groups[get_key(case)].append(case)
    return list(groups.values())


def time_call(function: Callable[[], None]) -> float:
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def is_warm(runs: Sequence[Run], logical_bytes: int) -> bool:
    """Return whether the time has stopped falling and the system touches no more fresh memory.

    The time alone can stay on a plateau for several runs while the allocators still grow.
    """
    if len(runs) < 3:
        return False
    memory = [run.source_peak_memory_bytes + run.destination_peak_memory_bytes for run in runs]
    is_growing = memory[-1] - max(memory[:-1]) > 0.02 * max(logical_bytes, 1e9)
    return not is_growing and runs[-1].seconds > 0.95 * min(run.seconds for run in runs[:-1])


def run_cases(cases: Sequence[Case], settings: Settings) -> Iterator[CaseResult]:
    for deployment_cases in group_cases(cases, lambda case: case.deployment):
        names = {name for case in deployment_cases for name in case.systems}
        with ExitStack() as stack:
            runner = DeploymentRunner(stack, deployment_cases[0].deployment, names, settings)
            for source_cases in group_cases(deployment_cases, lambda case: case.source):
                yield from runner.run_source_cases(source_cases)


class DeploymentRunner:
    """Starts the named systems in one set of network namespaces. stack stops them."""

    def __init__(
        self, stack: ExitStack, deployment: Deployment, names: set[str], settings: Settings
    ):
        self._settings = settings
        self._systems: dict[str, System] = {}
        self._fleets: dict[str, Fleet] = {}
        self._shardwire = None
        source_count, destination_count = deployment.source_count, deployment.destination_count
        if SHARDWIRE in names:
            platform = shardwire.LocalPlatform(
                {SOURCE_CLUSTER: source_count, DESTINATION_CLUSTER: destination_count},
                catalog=settings.catalog,
                link_mbit=INITIAL_LINK_MBIT,
                tls=deployment.tls,
                core_count=deployment.core_count,
            )
            stack.enter_context(platform)
            self._shardwire = ShardwireSystem(
                platform, settings.pool, source_count, destination_count
            )
            if settings.is_quick:
                self._shardwire.max_dropped_bytes = QUICK_DROPPED_BYTES
            self._systems[SHARDWIRE] = self._shardwire
            self._topology = self._shardwire.topology
            logger.info("started shardwire")
        else:
            network = stack.enter_context(ShapedNetwork(source_count + destination_count, None))
            hosts = network.hosts
            self._topology = Topology(network, hosts[:source_count], hosts[source_count:])

        core_share = max(1, len(os.sched_getaffinity(0)) // len(self._topology.hosts))
        arguments = (
            self._topology,
            settings.directory,
            deployment.core_count or core_share,
            settings.peer_interpreter,
        )
        launchers = {
            "flight": partial(start_flight_fleet, *arguments, deployment.tls),
            "mpi": partial(start_mpi_fleet, *arguments),
        }
        for name in sorted(names - {SHARDWIRE}):
            transport, variant = PEERS[name]
            if transport not in self._fleets:
                self._fleets[transport] = stack.enter_context(launchers[transport]())
                logger.info("started %s", transport)
            self._systems[name] = PeerSystem(self._fleets[transport], variant)
        if deployment.core_count:
            for system in self._systems.values():
                pin_nodes(system.list_node_pids(), deployment.core_count)

    def run_source_cases(self, cases: Sequence[Case]) -> Iterator[CaseResult]:
        """Load the source that all of cases share, then run them."""
        settings, source, network = self._settings, cases[0].source, self._topology.network
        shard_count = len(self._topology.sources)
        dataset = define_dataset(source.table, source.gigabytes, shard_count, settings.seed)
        predicates = [build_predicate(dataset, case.slice) for case in cases]
        network.set_link_rate(None)
        write_dataset(settings.pool, settings.directory, dataset)
        logger.info("generated %s", dataset)
        load = None
        if self._shardwire:
            load = self._shardwire.load_dataset(settings.directory, dataset, source.replicas)
        for fleet in self._fleets.values():
            fleet.load_dataset(dataset)
        logger.info("loaded all systems")

        get_oracle = cache(partial(Oracle, settings.pool, settings.directory, shard_count))
        for case, predicate in zip(cases, predicates, strict=True):
            oracle = get_oracle(predicate)
            network.set_link_rate(case.link_mbit, queue_bytes=case.queue_kib << 10)
            runs = self._measure_systems(case.systems, predicate, oracle)
            yield CaseResult(case, oracle.row_count, oracle.logical_bytes, load, runs)

    def _measure_systems(
        self, names: Sequence[str], predicate: Predicate, oracle: Oracle
    ) -> dict[str, list[Run]]:
        """Warm and time each system alone, then alternate the fastest of each transport.

        A quick benchmark warms each system, and then alternates all of them.
        """
        settings = self._settings
        runs: dict[str, list[Run]] = {name: [] for name in names}

        def add_run(name: str, stage: Stage) -> None:
            arguments = (self._topology, predicate, oracle, stage, settings.has_scan)
            runs[name].append(measure_run(self._systems[name], *arguments))
            logger.debug("%s, %s: %.3f s, verified", name, stage, runs[name][-1].seconds)

        for name in names:
            for _ in range(settings.max_warmup_count):
                if not is_warm(runs[name], oracle.logical_bytes):
                    add_run(name, "warm-up")
            for _ in range(0 if settings.is_quick else settings.run_count):
                add_run(name, "alone")
        alternating_names = list(names) if settings.is_quick else list_fastest_systems(runs)
        if settings.is_quick or len(alternating_names) > 1:
            for name in alternating_names * settings.run_count:
                add_run(name, "alternating")
        return runs


def measure_run(
    system: System,
    topology: Topology,
    predicate: Predicate,
    oracle: Oracle,
    stage: Stage,
    has_scan: bool,
) -> Run:
    network = topology.network
    node_pids = system.list_node_pids()
    source_pids = list(chain(*node_pids[: len(topology.sources)]))
    destination_pids = list(chain(*node_pids[len(topology.sources) :]))
    system.prepare_run()
    reset_peak_memory(source_pids + destination_pids)

    before = network.get_byte_counters()
    source_meter, destination_meter = CpuMeter(source_pids), CpuMeter(destination_pids)
    seconds = time_call(partial(system.transfer_slice, predicate))
    destination_cpu_seconds = destination_meter.read_seconds()
    source_cpu_seconds = source_meter.read_seconds()
    after = network.get_byte_counters()
    scan_seconds = time_call(system.scan_result) if has_scan else None
    details = system.collect_details()
    total_cpu_seconds = source_meter.read_seconds() + destination_meter.read_seconds()
    source_memory, destination_memory = map(read_peak_memory, (source_pids, destination_pids))
    shard_bytes = system.verify_result(oracle)

    sent = [after[h.index].sent_bytes - before[h.index].sent_bytes for h in topology.sources]
    received = [
        after[host.index].received_bytes - before[host.index].received_bytes
        for host in topology.destinations
    ]
    # `sent` also counts packets that the switch dropped, and `received` counts replication.
    wire_bytes = min(sum(sent), sum(received))
    link_bound_share = busiest_link_share = None
    if network.link_mbit:
        capacity_bytes = network.link_mbit * 1e6 / 8 * seconds
        link_bound_share = wire_bytes / min(len(sent), len(received)) / capacity_bytes
        busiest_link_share = max(sent + received) / capacity_bytes
    return Run(
        stage=stage,
        seconds=seconds,
        wire_bytes=wire_bytes,
        link_bound_share=link_bound_share,
        busiest_link_share=busiest_link_share,
        receiver_imbalance=max(shard_bytes) * len(received) / sum(shard_bytes) - 1,
        source_cpu_seconds=source_cpu_seconds,
        destination_cpu_seconds=destination_cpu_seconds,
        total_cpu_seconds=total_cpu_seconds,
        source_peak_memory_bytes=source_memory,
        destination_peak_memory_bytes=destination_memory,
        scan_seconds=scan_seconds,
        details=details,
    )
