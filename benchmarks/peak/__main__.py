"""Time twelve concurrent pulls, with and without commands, alternately with a Flight fleet.

Without --source it starts local clusters. It prints one JSON line for each round.
"""

import argparse
import json
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from benchmarks.dataset import define_dataset
from benchmarks.deployed.worker import DEFAULT_PORT, get_authentication_key
from benchmarks.deployed.worker_pool import WorkerPool, accept_workers
from benchmarks.peak.deployment import Cluster, Deployment, start_local_deployment
from benchmarks.peak.scenarios import Report, ScenarioRunner, summarize_commands
from benchmarks.peak.workload import DESTINATION_NODE_COUNTS
from benchmarks.peers.fleet import PEERS

SCENARIOS = {
    "idle": ScenarioRunner.run_idle,
    "commands": ScenarioRunner.run_commands,
    "together": ScenarioRunner.run_together,
    "loaded": ScenarioRunner.run_loaded,
    "alone": ScenarioRunner.run_alone,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.peak", description=__doc__)
    add = parser.add_argument
    add("--scenario", nargs="*", choices=SCENARIOS, default=list(SCENARIOS))
    add("--runs", type=int, default=3, help="rounds after the first, which is run 0")
    add("--node-gigabytes", type=float, default=6, help="the size of each source node's shard")
    add("--seed", type=int, default=0)
    add("--start-time", type=float, default=0, help="wait for this Unix time, to align a fault")
    add("--flight", nargs="+", default=[], choices=[name for name in PEERS if "flight" in name])
    add("--flight-processes", type=int, nargs=2, default=[4, 2], metavar=("SOURCE", "DESTINATION"))
    add = parser.add_argument_group("local clusters").add_argument
    add("--source-nodes", type=int, default=64)
    add("--destination-nodes", type=int, nargs="+", default=DESTINATION_NODE_COUNTS)
    add = parser.add_argument_group("deployed clusters").add_argument
    add("--source", help="the source's admin profile")
    add(
        "--destinations",
        nargs="+",
        default=[],
        help="up to twelve admin profiles of empty clusters",
    )
    add("--listen", metavar="HOST", help="the address that benchmarks.deployed.worker connects to")
    add("--workers", type=int, help="worker processes on all hosts together")
    add("--data-directory", type=Path, default="/dev/shm/peak-benchmark")
    add("--flight-tls-directory", type=Path)
    arguments = parser.parse_args()
    if arguments.source and not (arguments.destinations and arguments.listen and arguments.workers):
        parser.error("--source needs --destinations, --listen and --workers")
    if len(arguments.destinations or arguments.destination_nodes) > len(DESTINATION_NODE_COUNTS):
        parser.error(f"there can be at most {len(DESTINATION_NODE_COUNTS)} destinations")
    return arguments


def open_deployment(stack: ExitStack, arguments: argparse.Namespace) -> Deployment:
    if not arguments.source:
        node_counts = [arguments.source_nodes, *arguments.destination_nodes]
        process_counts = arguments.flight_processes if arguments.flight else (0, 0)
        return start_local_deployment(stack, node_counts, process_counts)
    source, *destinations = map(Cluster, [arguments.source, *arguments.destinations])
    key = get_authentication_key(source.client)
    workers = WorkerPool(accept_workers(arguments.listen, DEFAULT_PORT, key, arguments.workers))
    stack.enter_context(closing(workers))
    directories = (arguments.data_directory, arguments.flight_tls_directory)
    return Deployment(source, destinations, workers, *directories)


def run_benchmark(stack: ExitStack, arguments: argparse.Namespace) -> Iterator[Report]:
    deployment = open_deployment(stack, arguments)
    node_counts = [len(each.hosts) for each in (deployment.source, *deployment.destinations)]
    gigabytes = arguments.node_gigabytes * node_counts[0]
    runner = ScenarioRunner(
        stack, deployment, define_dataset("events", gigabytes, node_counts[0], arguments.seed)
    )
    yield {"nodes": node_counts, "gigabytes": gigabytes, "pulled_rows": runner.row_counts}
    rounds = {name: partial(SCENARIOS[name], runner) for name in arguments.scenario}
    if arguments.flight:
        runner.load_flight(arguments.flight, tuple(arguments.flight_processes))
        rounds |= {name: partial(runner.run_flight, name) for name in arguments.flight}
    time.sleep(max(0, arguments.start_time - time.time()))
    for run_index in range(1 + arguments.runs):
        for name, run_round in rounds.items():
            yield {"scenario": name, "run": run_index, **run_round()}
    if runner.loaded_outcomes:
        yield {"scenario": "loaded", "run": "all", **summarize_commands(runner.loaded_outcomes)}


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        for report in run_benchmark(stack, parse_arguments()):
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
