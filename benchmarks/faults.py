"""Measure what a fault during a transfer costs. Requires root."""

import argparse
import math
import multiprocessing
import os
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain

import shardwire
from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.processes import create_process_pool, read_peak_memory, reset_peak_memory
from benchmarks.shardwire_system import (
    DESTINATION_CLUSTER,
    SOURCE_ARRAY,
    SOURCE_CLUSTER,
    ShardwireSystem,
    wait_until_empty,
)
from benchmarks.slices import build_predicate, format_where
from benchmarks.system import Topology
from shardwire.client.transfers import Transfer
from shardwire.local.node import LocalNode

DOWNTIME_SECONDS = 2.0
FAILURE_STALL_TIMEOUT = 5.0
RESULT_ARRAY = "result"
# It uses the same pairs of nodes as the timed pull.
WARM_UP_SLICE = "scattered-15"
# Status calls use the shaped links too.
STATUS_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class Targets:
    platform: shardwire.LocalPlatform
    sender: LocalNode
    receiver: LocalNode
    coordinator: LocalNode


@dataclass(frozen=True)
class Scenario:
    inject_fault: Callable[[Targets], object] | None = None
    allowed_seconds: float | None = None
    source_replicas: int = 2
    is_after_commit: bool = False
    expects_failure: bool = False
    # From the start, one receiver has this share of the link rate.
    slow_link_share: float = 1.0


@dataclass(frozen=True)
class Outcome:
    name: str
    repeat_index: int
    # Until the array is visible, or from the last progress to an expected failure.
    seconds: float
    sealed_bytes: int = 0
    resent_bytes: int = 0
    switch_bytes: int = 0
    note: str = ""


def restart_node(node: LocalNode) -> None:
    node.kill()
    threading.Timer(DOWNTIME_SECONDS, node.start).start()


def cut_clusters(targets: Targets) -> None:
    sides = (
        [node.host.index for node in targets.platform.list_nodes(cluster)]
        for cluster in (SOURCE_CLUSTER, DESTINATION_CLUSTER)
    )
    targets.platform.network.cut(*sides)


REFERENCES = {2: "none", 1: "none-one-replica"}
SCENARIOS = {
    "none": Scenario(),
    "sender-lost": Scenario(lambda t: t.sender.kill(wipe=True), 1),
    "sender-paused": Scenario(lambda t: t.sender.pause(), 3),
    "sender-cut": Scenario(lambda t: t.sender.isolate(), 3),
    "receiver-restarted": Scenario(lambda t: restart_node(t.receiver), DOWNTIME_SECONDS + 3),
    "coordinator-restarted": Scenario(lambda t: restart_node(t.coordinator), DOWNTIME_SECONDS + 3),
    "receiver-slow": Scenario(slow_link_share=0.25),
    "receiver-paused": Scenario(lambda t: t.receiver.pause()),
    "receiver-lost": Scenario(lambda t: t.receiver.kill(wipe=True)),
    "receiver-lost-after-commit": Scenario(
        lambda t: t.receiver.kill(wipe=True), is_after_commit=True
    ),
    "clusters-cut": Scenario(cut_clusters, FAILURE_STALL_TIMEOUT + 2, expects_failure=True),
    "none-one-replica": Scenario(source_replicas=1),
    "sender-restarted": Scenario(
        lambda t: restart_node(t.sender), DOWNTIME_SECONDS + 2, source_replicas=1
    ),
    "holders-lost": Scenario(
        lambda t: t.sender.kill(wipe=True),
        FAILURE_STALL_TIMEOUT + 2,
        source_replicas=1,
        expects_failure=True,
    ),
}


def wait_for_targets(
    platform: shardwire.LocalPlatform, transfer: Transfer, progress: float
) -> Targets:
    """Wait for `progress` or the commit. The sender is the one with the most still to send."""
    sent_bytes = {}
    while (status := transfer.last_status).progress < progress and status.state != "committed":
        if status.error:
            raise RuntimeError(f"the transfer ended before the fault: {status.error}")
        sent_bytes = dict.fromkeys(range(len(platform.list_nodes(SOURCE_CLUSTER))), 0)
        for flow in status.flows:
            sent_bytes[flow.sender] += flow.wire_bytes
        with suppress(TimeoutError):
            transfer.wait(STATUS_INTERVAL_SECONDS)
    if status.state == "committed" and progress <= 1:
        raise RuntimeError(f"the transfer committed before the fault at {progress=}")
    # A node that an earlier fault emptied sends little, so its loss would prove nothing.
    median_bytes = statistics.median(sent_bytes.values())
    owners = [node for node, count in sent_bytes.items() if count > 0.8 * median_bytes]
    receivers = platform.list_nodes(DESTINATION_CLUSTER)
    return Targets(
        platform,
        platform.get_node(SOURCE_CLUSTER, min(owners, key=sent_bytes.get)),
        receivers[status.coordinator - 1],
        receivers[status.coordinator],
    )


def restore_platform(platform: shardwire.LocalPlatform) -> None:
    platform.network.set_link_rate(None)
    platform.network.heal()
    for cluster in (SOURCE_CLUSTER, DESTINATION_CLUSTER):
        for node in platform.list_nodes(cluster):
            node.start()
            node.resume()
    for cluster in (SOURCE_CLUSTER, DESTINATION_CLUSTER):
        with platform.connect(cluster) as client:
            end_time = time.monotonic() + 20
            while time.monotonic() < end_time:
                status = client.get_status()
                if (
                    all(node.is_alive for node in status.nodes)
                    and not status.under_replicated_bytes
                ):
                    break
                time.sleep(0.2)


def read_switch_bytes(topology: Topology) -> tuple[int, int]:
    """Return the bytes that the senders have sent, and that the receivers have received."""
    counters = topology.network.get_byte_counters()
    return (
        sum(counters[host.index].sent_bytes for host in topology.sources),
        sum(counters[host.index].received_bytes for host in topology.destinations),
    )


def run_warm_up(platform: shardwire.LocalPlatform, client: shardwire.Client, where: str) -> None:
    link_mbit = platform.network.link_mbit
    transfer = client.pull(SOURCE_CLUSTER, SOURCE_ARRAY, name=RESULT_ARRAY, where=where)
    transfer.wait()
    platform.network.set_link_rate(None)
    transfer.wait(replicated=True)
    client.drop(RESULT_ARRAY)
    wait_until_empty(client)
    platform.network.set_link_rate(link_mbit)


def measure_failure_delay(transfer: Transfer) -> float:
    """Return the seconds from the last observed progress to the failure."""
    progress, progress_time = 0.0, time.monotonic()
    while not (status := transfer.get_status()).has_reached("finished"):
        if status.progress > progress:
            progress, progress_time = status.progress, time.monotonic()
        time.sleep(0.02)
    if status.state != "failed":
        raise RuntimeError(f"expected a failure, got {status}")
    return time.monotonic() - progress_time


def run_scenario(
    platform: shardwire.LocalPlatform,
    destination: shardwire.Client,
    topology: Topology,
    arguments: argparse.Namespace,
    name: str,
    repeat_index: int,
) -> Outcome:
    scenario = SCENARIOS[name]
    receiver_pids = {node: node.pids for node in platform.list_nodes(DESTINATION_CLUSTER)}
    for pids in receiver_pids.values():
        reset_peak_memory(pids)
    idle_bytes = {node: read_peak_memory(pids) for node, pids in receiver_pids.items()}
    options = {"stall_timeout": FAILURE_STALL_TIMEOUT} if scenario.expects_failure else {}
    if scenario.slow_link_share < 1:
        hosts = [topology.destinations[-1].index]
        platform.network.set_link_rate(scenario.slow_link_share * arguments.link_mbit, hosts=hosts)
    start_bytes = read_switch_bytes(topology)
    start_time = time.monotonic()
    transfer = destination.pull(SOURCE_CLUSTER, SOURCE_ARRAY, name=RESULT_ARRAY, **options)
    fault_progress = math.inf if scenario.is_after_commit else arguments.progress
    if scenario.inject_fault is not None:
        scenario.inject_fault(wait_for_targets(platform, transfer, fault_progress))
    if scenario.expects_failure:
        seconds = measure_failure_delay(transfer)
        wait_until_empty(destination)
        return Outcome(name, repeat_index, seconds, note=transfer.last_status.error)
    transfer.wait()
    seconds = time.monotonic() - start_time
    end_bytes = read_switch_bytes(topology)
    note = ""
    # After a warm-up, resident memory is reused, which hides the transfer's own use.
    if arguments.cold:
        used_bytes = [node.used_bytes for node in destination.get_status().nodes]
        extra_bytes = max(
            read_peak_memory(pids) - idle_bytes[node] - used_bytes[node.config.node]
            for node, pids in receiver_pids.items()
            if node.pids == pids
        )
        note = f"receiver memory beyond its share {extra_bytes / 1e6:.0f} MB"
    if not arguments.replication:
        platform.network.set_link_rate(None)
    status = transfer.wait(replicated=True)
    if arguments.replication:
        note += f" replicated after {time.monotonic() - start_time:.2f} s"
        sizes = [node.used_bytes for node in destination.get_status().nodes if node.is_alive]
        note += f", fullest node over emptiest {max(sizes) / max(1, min(sizes)):.3f}"
    if scenario.is_after_commit:
        end_bytes = read_switch_bytes(topology)
    # The senders' counters include repair and dropped packets; the receivers' include replication.
    switch_bytes = min(end - start for start, end in zip(start_bytes, end_bytes, strict=True))
    sealed_bytes = status.wire_bytes - status.resent_bytes
    return Outcome(
        name, repeat_index, seconds, sealed_bytes, status.resent_bytes, switch_bytes, note
    )


def run_platform(arguments: argparse.Namespace, job: tuple[int, list[str]]) -> list[Outcome]:
    """Start a platform with new data, and run scenarios that have the same source_replicas."""
    repeat_index, names = job
    source_count, destination_count = arguments.nodes
    sizes = {SOURCE_CLUSTER: source_count, DESTINATION_CLUSTER: destination_count}
    outcomes = []
    with (
        create_process_pool() as pool,
        create_data_directory() as directory,
        shardwire.LocalPlatform(sizes, catalog="etcd", link_mbit=10_000) as platform,
    ):
        seed = int(time.time()) + repeat_index
        dataset = define_dataset("events", arguments.gigabytes, source_count, seed)
        write_dataset(pool, directory, dataset)
        system = ShardwireSystem(platform, pool, source_count, destination_count)
        oracle = Oracle(pool, directory, source_count, ())
        system.load_dataset(directory, dataset, SCENARIOS[names[0]].source_replicas)
        destination = platform.connect(DESTINATION_CLUSTER)
        for name in names:
            restore_platform(platform)
            system.prepare_run()
            platform.network.set_link_rate(arguments.link_mbit)
            if not arguments.cold:
                where = format_where(build_predicate(dataset, WARM_UP_SLICE))
                run_warm_up(platform, destination, where)
            outcome = run_scenario(
                platform, destination, system.topology, arguments, name, repeat_index
            )
            if not SCENARIOS[name].expects_failure:
                system.verify_array(RESULT_ARRAY, oracle)
            print(f"run {repeat_index}, {name}: {outcome.seconds:.2f} s {outcome.note}", flush=True)
            outcomes.append(outcome)
    return outcomes


def format_outcome(outcome: Outcome, outcomes: dict[tuple[str, int], Outcome]) -> str:
    scenario = SCENARIOS[outcome.name]
    if scenario.expects_failure:
        return f"failed {outcome.seconds:.2f} s after its last progress"
    reference = outcomes[REFERENCES[scenario.source_replicas], outcome.repeat_index]
    # The reference gives the share of packet headers and control messages.
    overhead = reference.switch_bytes / (reference.sealed_bytes + reference.resent_bytes)
    return (
        f"{outcome.seconds:6.2f} s ({outcome.seconds - reference.seconds:+6.2f}), resent "
        f"{outcome.resent_bytes / outcome.sealed_bytes:.2%} by status, "
        f"{outcome.switch_bytes / overhead / outcome.sealed_bytes - 1:.2%} at the switch"
    )


def claim_cores(core_sets: multiprocessing.Queue) -> None:
    os.sched_setaffinity(0, core_sets.get())


def list_jobs(arguments: argparse.Namespace) -> list[tuple[int, list[str]]]:
    """Return the repeat index and the scenarios of each platform, with their references."""
    timed = [SCENARIOS[name] for name in arguments.scenarios if not SCENARIOS[name].expects_failure]
    selected = {*arguments.scenarios, *(REFERENCES[item.source_replicas] for item in timed)}
    groups: dict[object, list[str]] = {}
    for name, scenario in SCENARIOS.items():
        if name in selected:
            groups.setdefault(name if arguments.cold else scenario.source_replicas, []).append(name)
    return [(index, names) for names in groups.values() for index in range(arguments.repeats)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--nodes", nargs=2, type=int, default=[64, 24])
    parser.add_argument("--gigabytes", type=float, default=6.1)
    parser.add_argument("--link-mbit", type=float, default=10)
    parser.add_argument("--progress", type=float, default=0.9, help="when the fault occurs")
    parser.add_argument("--repeats", type=int, default=1, help="each uses new platforms and data")
    parser.add_argument("--platforms", type=int, default=1, help="run at once, on separate cores")
    parser.add_argument("--replication", action="store_true", help="time the replication too")
    parser.add_argument("--cold", action="store_true", help="time a new platform's first pull")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if not 1 <= arguments.platforms <= len(cores):
        parser.error(f"--platforms must be between 1 and the core count, {len(cores)}")
    context, core_count = multiprocessing.get_context("spawn"), len(cores) // arguments.platforms
    core_sets = context.Queue()
    for index in range(arguments.platforms):
        core_sets.put(cores[index * core_count : (index + 1) * core_count])
    with ProcessPoolExecutor(arguments.platforms, context, claim_cores, (core_sets,)) as pool:
        results = pool.map(partial(run_platform, arguments), list_jobs(arguments))
        outcomes = {(item.name, item.repeat_index): item for item in chain.from_iterable(results)}
    for name, scenario in SCENARIOS.items():
        if (name, 0) in outcomes:
            print(
                name
                + (f" (limit {scenario.allowed_seconds:g} s)" if scenario.allowed_seconds else "")
            )
            for index in range(arguments.repeats):
                print(f"  {format_outcome(outcomes[name, index], outcomes)}")


if __name__ == "__main__":
    main()
