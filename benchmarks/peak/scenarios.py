"""Runs pulls alone, together and beside commands, and summarizes each round."""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from operator import methodcaller
from statistics import mean
from typing import Any

from benchmarks.concurrency.commands import (
    Command,
    Outcome,
    initialize_client_process,
    run_command,
    run_schedule,
)
from benchmarks.concurrency.report import compute_percentile
from benchmarks.dataset import Dataset
from benchmarks.deployed.worker_pool import WorkerLostError
from benchmarks.peak.checker import Checker
from benchmarks.peak.deployment import Deployment
from benchmarks.peak.flight import FlightPull
from benchmarks.peak.tasks import ReadCpuTicks
from benchmarks.peak.workload import (
    BURST_PERIOD_SECONDS,
    COMMAND_RATES,
    Workload,
    build_pull_predicates,
)
from benchmarks.processes import create_process_pool
from benchmarks.shardwire_system import TRANSFER_TIMEOUT, wait_until_empty

CLIENT_PROCESS_COUNT = 3
IDLE_REPEAT_COUNT = 5

Report = dict[str, Any]


def map_concurrently(function: Callable[..., Any], *arguments: Sequence[Any]) -> list[Any]:
    with ThreadPoolExecutor(max(1, len(arguments[0]))) as threads:
        return list(threads.map(function, *arguments))


def summarize_seconds(seconds: Sequence[float]) -> Report:
    rounded = [round(value, 2) for value in seconds]
    return {"mean": round(mean(seconds), 2), "last": max(rounded), "seconds": rounded}


def summarize_commands(outcomes: Sequence[Outcome]) -> Report:
    """Return [count, p50, p99, maximum] in ms for each class. An error takes infinitely long."""
    latencies: dict[str, list[float]] = {}
    for outcome in outcomes:
        latency = (
            math.inf if outcome.error else round(1e3 * (outcome.end_time - outcome.start_time))
        )
        latencies.setdefault(outcome.command.operation, []).append(latency)
    return {
        "latency": {
            operation: [len(values), *(compute_percentile(values, p) for p in (50, 99, 100))]
            for operation, values in sorted(latencies.items())
        },
        "errors": Counter(outcome.error[:200] for outcome in outcomes if outcome.error),
    }


class ScenarioRunner:
    def __init__(self, stack: ExitStack, deployment: Deployment, dataset: Dataset):
        self._stack = stack
        self._deployment = deployment
        self._dataset = dataset
        self._array = f"peak_{dataset.seed}_{dataset.row_count}"
        self._predicates = build_pull_predicates(dataset)
        self._pull_indices = range(len(deployment.destinations))
        expectation = deployment.load_source(self._array, dataset, self._predicates)
        self._checker = Checker(deployment, dataset, expectation)
        clusters = (deployment.source, *deployment.destinations)
        self._profiles = {cluster.name: cluster.profile for cluster in clusters}
        self._clients = {cluster.name: cluster.client for cluster in clusters}
        self._workload = Workload(dataset, self._array, list(self._profiles))
        self._client_processes = [self._start_process() for _ in range(CLIENT_PROCESS_COUNT)]
        for process in self._client_processes:
            process.submit(initialize_client_process, self._profiles).result()
        self._flight_pulls: list[FlightPull] = []
        self.row_counts = [expectation.pulls[index].row_count for index in self._pull_indices]
        # The commands of all rounds that overlapped pulls or their replication.
        self.loaded_outcomes: list[Outcome] = []

    def load_flight(self, systems: list[str], process_counts: tuple[int, int]) -> None:
        deployment = self._deployment
        for index, destination in enumerate(deployment.destinations):
            hosts = (tuple(deployment.source.hosts), tuple(destination.hosts))
            options = (process_counts, deployment.flight_tls_directory, self._predicates[index])
            self._flight_pulls.append(FlightPull(index, *hosts, *options))
        self._flight_processes = [self._start_process() for _ in self._flight_pulls]
        self._call_flight("load_dataset", self._dataset, systems)

    def run_flight(self, system: str) -> Report:
        with self._measure_cpu() as report:
            seconds = self._call_flight("transfer_slice", system)
        for index, summary in enumerate(self._call_flight("release_result")):
            self._checker.check_summary(index, summary)
        return summarize_seconds(seconds) | report

    def run_idle(self) -> Report:
        operations = [*COMMAND_RATES, "full scan"] * IDLE_REPEAT_COUNT
        outcomes = [self._run_command(self._workload.draw_command(name)) for name in operations]
        self._checker.check_commands(outcomes)
        return summarize_commands(outcomes)

    def run_commands(self) -> Report:
        with self._run_clients() as outcomes, self._measure_cpu() as report:
            time.sleep(2 * BURST_PERIOD_SECONDS)
        return summarize_commands(outcomes) | report

    def run_alone(self) -> Report:
        pulls = [self._wait_until_replicated(self._pull(index)) for index in self._pull_indices]
        return self._finish_pulls(pulls)

    def run_together(self) -> Report:
        pulls, report = self._pull_together()
        return self._finish_pulls(pulls) | report

    def run_loaded(self) -> Report:
        with self._run_clients() as outcomes:
            # The pulls start with the second burst.
            time.sleep(BURST_PERIOD_SECONDS)
            pulls, report = self._pull_together()
        outcomes = [outcome for outcome in outcomes if outcome.end_time > pulls[0].start_time]
        self.loaded_outcomes += outcomes
        return self._finish_pulls(pulls) | report | summarize_commands(outcomes)

    def _start_process(self) -> Any:
        return self._stack.enter_context(create_process_pool(1))

    def _call_flight(self, method: str, *arguments: object) -> list[Any]:
        futures = [
            process.submit(methodcaller(method, *arguments), pull)
            for process, pull in zip(self._flight_processes, self._flight_pulls, strict=True)
        ]
        return [future.result() for future in futures]

    def _run_command(self, command: Command) -> Outcome:
        return run_command(self._clients[command.cluster], command, time.monotonic())

    def _pull(self, index: int) -> Outcome:
        cluster, predicate = self._deployment.destinations[index].name, self._predicates[index]
        command = Command(
            next(self._workload.indices), "bulk pull", cluster, self._array, predicate
        )
        pull = self._run_command(command)
        if pull.error:
            raise RuntimeError(f"the pull of {cluster!r} failed: {pull.error}")
        return pull

    def _wait_until_replicated(self, pull: Outcome) -> Outcome:
        transfer = self._clients[pull.command.cluster].get_transfer(pull.answer.id)
        transfer.wait(TRANSFER_TIMEOUT, replicated=True)
        return pull

    def _pull_together(self) -> tuple[list[Outcome], Report]:
        with self._measure_cpu() as report:
            report["start_time"] = round(time.time(), 2)
            pulls = map_concurrently(self._pull, self._pull_indices)
        map_concurrently(self._wait_until_replicated, pulls)
        return pulls, report | {"replicated": round(time.monotonic() - pulls[0].start_time, 2)}

    def _finish_pulls(self, pulls: list[Outcome]) -> Report:
        def check_and_drop(index: int, pull: Outcome) -> None:
            self._checker.check_pull(index, pull)
            self._clients[pull.command.cluster].drop(pull.command.result_name)
            wait_until_empty(self._clients[pull.command.cluster])

        map_concurrently(check_and_drop, self._pull_indices, pulls)
        phases = [pull.answer.phase_seconds for pull in pulls]
        return summarize_seconds([pull.end_time - pull.start_time for pull in pulls]) | {
            "logical_gigabytes": round(sum(pull.answer.logical_bytes for pull in pulls) / 1e9, 1),
            "wire_gigabytes": round(sum(pull.answer.wire_bytes for pull in pulls) / 1e9, 1),
            "mean_phases": {
                name: round(mean(each.get(name, 0) for each in phases), 2) for name in phases[0]
            },
        }

    @contextmanager
    def _measure_cpu(self) -> Iterator[Report]:
        """Report the least, mean and greatest busy percentage of each side's hosts."""
        deployment, report = self._deployment, {}
        hosts = [
            host for each in (deployment.source, *deployment.destinations) for host in each.hosts
        ]

        def read_ticks(host: str) -> tuple[int, int] | None:
            with suppress(WorkerLostError):
                return deployment.workers.run_on_hosts([(host, ReadCpuTicks())], tuple[int, int])[0]
            return None

        read_all_ticks = partial(map_concurrently, read_ticks, hosts)
        starts = read_all_ticks()
        yield report
        percentages = [
            stop and round(100 - 100 * (stop[0] - start[0]) / max(1, stop[1] - start[1]))
            for start, stop in zip(starts, read_all_ticks(), strict=True)
        ]
        split = len(deployment.source.hosts)
        for side, values in (("source", percentages[:split]), ("destination", percentages[split:])):
            values = [value for value in values if value is not None]
            report[f"{side}_cpu"] = [min(values), round(mean(values)), max(values)]

    @contextmanager
    def _run_clients(self) -> Iterator[list[Outcome]]:
        """Run commands during the context. The list is complete and checked after it."""
        stop_path = self._deployment.data_directory / "stop"
        stop_path.unlink(missing_ok=True)
        commands = self._workload.schedule_commands(TRANSFER_TIMEOUT // 4)
        arguments = (self._profiles, time.monotonic() + 0.2, stop_path)
        futures = [
            process.submit(run_schedule, *arguments, commands[index::CLIENT_PROCESS_COUNT])
            for index, process in enumerate(self._client_processes)
        ]
        outcomes: list[Outcome] = []
        try:
            yield outcomes
        finally:
            stop_path.touch()
        for future in futures:
            outcomes += future.result()
        self._checker.check_commands(outcomes)
