"""Measure command latency while twelve clusters pull from one source. Requires root and etcd."""

import argparse
import logging
import random
import signal
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.concurrency.deployment import Deployment
from benchmarks.concurrency.report import format_scenario
from benchmarks.concurrency.scenarios import BULK_PULLS, SCENARIOS, Round, ScenarioRunner
from benchmarks.dataset import define_dataset
from benchmarks.processes import REPOSITORY_ROOT

logger = logging.getLogger(__name__)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.concurrency", description=__doc__)
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--rounds", type=int, default=1, help="repetitions of each scenario")
    parser.add_argument("--source-nodes", type=int, default=64)
    parser.add_argument(
        "--destination-nodes",
        type=int,
        nargs="+",
        default=[pull.node_count for pull in BULK_PULLS],
        help=f"the node count of each of up to {len(BULK_PULLS)} clusters",
    )
    parser.add_argument("--gigabytes", type=float, default=4, help="size of the source array")
    parser.add_argument("--link-mbit", type=float, default=50)
    parser.add_argument("--rate", type=float, default=200, help="commands per second")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument(
        "--output",
        type=Path,
        default=REPOSITORY_ROOT / "build/benchmarks/concurrency.json",
        help="file for the times of every command",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(relativeCreated)6d ms %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    dataset = define_dataset("events", arguments.gigabytes, arguments.source_nodes, arguments.seed)
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    results: dict[str, list[Round]] = {}
    with ExitStack() as stack:
        deployment = Deployment(stack, dataset, arguments.destination_nodes, arguments.link_mbit)
        runner = ScenarioRunner(deployment, arguments.link_mbit, arguments.rate, arguments.seed)
        for name in (name for name in SCENARIOS if name in arguments.scenario):
            logger.info("running %s", name)
            scenario = SCENARIOS[name]
            round_count = 1 if name == "cold" else arguments.rounds
            results[name] = [runner.run_round(scenario) for _ in range(round_count)]
            report = format_scenario(name, scenario, results[name], results.get("idle", []))
            print(report, flush=True)
            arguments.output.write_bytes(msgspec.json.encode(results))
        runner.checker.check_final_state()
    print("\nEvery answer was correct, and each acknowledged write took effect exactly once.")


if __name__ == "__main__":
    main()
