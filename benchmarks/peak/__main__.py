"""Time twelve concurrent pulls, with and without commands, alternately with a Flight fleet.

Without --source it starts local clusters. It prints one JSON line for each round.
"""

import argparse
import json
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial

from benchmarks.dataset import define_dataset
from benchmarks.peak.clients import Report
from benchmarks.peak.deployment import add_deployment_arguments, open_deployment
from benchmarks.peak.flight import VARIANTS
from benchmarks.peak.scenarios import ScenarioRunner
from benchmarks.peak.workload import DESTINATION_NODE_COUNTS
from benchmarks.tables import EVENT_TABLES

SCENARIOS = {
    "idle": ScenarioRunner.run_idle,
    "commands": ScenarioRunner.run_commands,
    "together": ScenarioRunner.run_together,
    "loaded": ScenarioRunner.run_loaded,
    "sorted": ScenarioRunner.run_sorted,
    "alone": ScenarioRunner.run_alone,
    "sockets": ScenarioRunner.run_sockets,
}
# The commands of other scenarios update the sort key.
DEFAULT_SCENARIOS = [name for name in SCENARIOS if name != "sorted"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.peak", description=__doc__)
    add = parser.add_argument
    add("--scenario", nargs="*", choices=SCENARIOS, default=DEFAULT_SCENARIOS)
    add("--runs", type=int, default=3, help="rounds after the first, which is run 0")
    add("--node-gigabytes", type=float, default=6, help="the size of each source node's shard")
    add("--table", choices=EVENT_TABLES, default="events")
    add("--first-filter", type=int, default=0, help="destinations take the twelve filters in turn")
    add("--seed", type=int, default=0)
    add("--start-time", type=float, default=0, help="wait for this Unix time, to align a fault")
    add("--flight", nargs="+", default=[], choices=VARIANTS, metavar="[striped-]flight-VARIANT")
    add("--flight-processes", type=int, nargs=2, default=[4, 2], metavar=("SOURCE", "DESTINATION"))
    add_deployment_arguments(parser, 64, DESTINATION_NODE_COUNTS)
    return parser.parse_args()


def run_benchmark(stack: ExitStack, arguments: argparse.Namespace) -> Iterator[Report]:
    process_counts = arguments.flight_processes if arguments.flight else (0, 0)
    deployment = open_deployment(stack, arguments, process_counts)
    node_counts = [len(each.hosts) for each in (deployment.source, *deployment.destinations)]
    gigabytes = arguments.node_gigabytes * node_counts[0]
    runner = ScenarioRunner(
        stack,
        deployment,
        define_dataset(arguments.table, gigabytes, node_counts[0], arguments.seed),
        arguments.first_filter,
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
        yield {
            "scenario": "loaded",
            "run": "all",
            **runner.summarize_commands(runner.loaded_outcomes),
        }


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        for report in run_benchmark(stack, parse_arguments()):
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
