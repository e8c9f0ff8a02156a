"""Measure what a fault during a transfer costs. Requires root."""

import argparse
import math
import statistics
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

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
from shardwire.client.transfers import Transfer
from shardwire.local.node import LocalNode

DOWNTIME_SECONDS = 2.0
FAILURE_STALL_TIMEOUT = 5.0
RESULT_ARRAY = "result"


@dataclass(frozen=True)
class Targets:
    platform: shardwire.LocalPlatform
    sender: LocalNode
    receiver: LocalNode
    coordinator: LocalNode


@dataclass(frozen=True)
class Scenario:
    inject_fault: Callable[[Targets], object]
    source_replicas: int = 2
    is_after_commit: bool = False
    expects_failure: bool = False


def restart_node(node: LocalNode) -> None:
    node.kill()
    threading.Timer(DOWNTIME_SECONDS, node.start).start()


def cut_clusters(targets: Targets) -> None:
    sides = (
        [node.host.index for node in targets.platform.list_nodes(cluster)]
        for cluster in (SOURCE_CLUSTER, DESTINATION_CLUSTER)
    )
    targets.platform.network.cut(*sides)


SCENARIOS = {
    "none": Scenario(lambda targets: None),
    "sender-lost": Scenario(lambda targets: targets.sender.kill(wipe=True)),
    "sender-paused": Scenario(lambda targets: targets.sender.pause()),
    "sender-cut": Scenario(lambda targets: targets.sender.isolate()),
    "receiver-restarted": Scenario(lambda targets: restart_node(targets.receiver)),
    "coordinator-restarted": Scenario(lambda targets: restart_node(targets.coordinator)),
    "receiver-lost": Scenario(lambda targets: targets.receiver.kill(wipe=True)),
    "receiver-lost-after-commit": Scenario(
        lambda t: t.receiver.kill(wipe=True), is_after_commit=True
    ),
    "clusters-cut": Scenario(cut_clusters, expects_failure=True),
    "none-one-replica": Scenario(lambda targets: None, 1),
    "sender-restarted": Scenario(lambda targets: restart_node(targets.sender), 1),
    "holders-lost": Scenario(lambda t: t.sender.kill(wipe=True), 1, expects_failure=True),
}


def wait_for_targets(
    platform: shardwire.LocalPlatform, transfer: Transfer, progress: float
) -> Targets:
    """Wait for `progress` or the commit. The sender is the one with the most still to send."""
    sent_bytes = {}
    while (status := transfer.get_status()).progress < progress and status.state != "committed":
        if status.error:
            raise RuntimeError(f"the transfer ended before the fault: {status.error}")
        sent_bytes = dict.fromkeys(range(len(platform.list_nodes(SOURCE_CLUSTER))), 0)
        for flow in status.flows:
            sent_bytes[flow.sender] += flow.wire_bytes
        time.sleep(0.02)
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


def run_scenario(
    platform: shardwire.LocalPlatform,
    system: ShardwireSystem,
    oracle: Oracle,
    scenario: Scenario,
    fault_progress: float,
) -> str:
    destination = platform.connect(DESTINATION_CLUSTER)
    is_first = not destination.list_transfers()
    receiver_pids = {node: node.pids for node in platform.list_nodes(DESTINATION_CLUSTER)}
    for pids in receiver_pids.values():
        reset_peak_memory(pids)
    idle_bytes = {node: read_peak_memory(pids) for node, pids in receiver_pids.items()}
    options = {"stall_timeout": FAILURE_STALL_TIMEOUT} if scenario.expects_failure else {}
    start_time = time.monotonic()
    transfer = destination.pull(SOURCE_CLUSTER, SOURCE_ARRAY, name=RESULT_ARRAY, **options)
    scenario.inject_fault(
        wait_for_targets(
            platform, transfer, math.inf if scenario.is_after_commit else fault_progress
        )
    )
    progress, progress_time = 0.0, time.monotonic()
    while not (status := transfer.get_status()).has_reached("finished"):
        if status.progress > progress:
            progress, progress_time = status.progress, time.monotonic()
        time.sleep(0.02)
    end_time = time.monotonic()
    if (status.state == "failed") != scenario.expects_failure:
        raise RuntimeError(f"unexpected outcome: {status}")
    if scenario.expects_failure:
        wait_until_empty(destination)
        return f"failed {end_time - progress_time:.2f} s after its last progress: {status.error}"
    used_bytes = [node.used_bytes for node in destination.get_status().nodes]
    extra_bytes = max(
        read_peak_memory(pids) - idle_bytes[node] - used_bytes[node.config.node]
        for node, pids in receiver_pids.items()
        if Path(f"/proc/{pids[-1]}").exists()
    )
    # Replication is not timed.
    platform.network.set_link_rate(None)
    status = transfer.wait(replicated=True)
    system.verify_array(RESULT_ARRAY, oracle)
    return (
        f"visible after {end_time - start_time:.2f} s, verified; "
        f"{status.resent_bytes / status.wire_bytes:.2%} resent"
        # Later transfers reuse resident memory, which hides their own use.
        + (f"; receiver memory beyond its share {extra_bytes / 1e6:.0f} MB" if is_first else "")
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--nodes", nargs=2, type=int, default=[64, 24])
    parser.add_argument("--gigabytes", type=float, default=6.1)
    parser.add_argument("--link-mbit", type=float, default=10)
    parser.add_argument("--progress", type=float, default=0.9, help="when the fault occurs")
    arguments = parser.parse_args()
    source_count, destination_count = arguments.nodes
    sizes = {SOURCE_CLUSTER: source_count, DESTINATION_CLUSTER: destination_count}
    with (
        create_process_pool() as pool,
        create_data_directory() as directory,
        shardwire.LocalPlatform(sizes, catalog="etcd", link_mbit=10_000) as platform,
    ):
        dataset = define_dataset("events", arguments.gigabytes, source_count, int(time.time()))
        write_dataset(pool, directory, dataset)
        system = ShardwireSystem(platform, pool, source_count, destination_count)
        oracle = Oracle(pool, directory, source_count, ())
        loaded_replicas = None
        for name in arguments.scenarios:
            scenario = SCENARIOS[name]
            restore_platform(platform)
            if scenario.source_replicas != loaded_replicas:
                system.load_dataset(directory, dataset, loaded_replicas := scenario.source_replicas)
            system.prepare_run()
            platform.network.set_link_rate(arguments.link_mbit)
            outcome = run_scenario(platform, system, oracle, scenario, arguments.progress)
            print(f"{name}: {outcome}", flush=True)


if __name__ == "__main__":
    main()
