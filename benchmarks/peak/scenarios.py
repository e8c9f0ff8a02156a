"""Runs pulls alone, together and beside commands, and their peers. Summarizes each round."""

import time
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import islice
from operator import methodcaller
from statistics import mean, median
from typing import Any

from benchmarks.concurrency.commands import Outcome
from benchmarks.dataset import Dataset, list_files
from benchmarks.oracle import check_equal
from benchmarks.peak.clients import Clients, Report, summarize_commands
from benchmarks.peak.deployment import Deployment, map_concurrently
from benchmarks.peak.flight import STRIPED_PREFIX, FlightPull
from benchmarks.peak.loading import load_array
from benchmarks.peak.pulls import Pull, drop_results
from benchmarks.peak.tasks import RemoveFiles, WriteFile
from benchmarks.peak.workload import BURST_PERIOD_SECONDS, build_pull_predicates
from benchmarks.processes import create_process_pool
from benchmarks.shardwire_system import TRANSFER_TIMEOUT


def summarize_seconds(seconds: Sequence[float]) -> Report:
    rounded = [round(value, 2) for value in seconds]
    return {"mean": round(mean(seconds), 2), "last": max(rounded), "seconds": rounded}


class ScenarioRunner:
    def __init__(
        self, stack: ExitStack, deployment: Deployment, dataset: Dataset, first_filter: int = 0
    ):
        self._stack = stack
        self._deployment = deployment
        self._predicates = build_pull_predicates(dataset)
        self._predicate_indices = [
            (first_filter + index) % len(self._predicates)
            for index in range(len(deployment.destinations))
        ]
        self._source = load_array(deployment, deployment.source, dataset, self._predicates)
        self._clients = Clients(stack, deployment, self._source)
        self._flight_pulls: list[FlightPull] = []
        # Those of the last round of pulls.
        self._wire_bytes: list[int] = []
        self._expected = [self._source.expectation.pulls[i] for i in self._predicate_indices]
        self.row_counts = [summary.row_count for summary in self._expected]
        # The commands of all rounds that overlapped pulls or their replication.
        self.loaded_outcomes: list[Outcome] = []

    def summarize_commands(self, outcomes: Sequence[Outcome]) -> Report:
        source = self._deployment.source.name
        return summarize_commands(
            outcomes, lambda cluster: "source" if cluster == source else "destinations"
        )

    def load_flight(self, systems: list[str], process_counts: tuple[int, int]) -> None:
        deployment, dataset = self._deployment, self._source.dataset
        source_hosts, directory = deployment.source.hosts, str(deployment.data_directory)
        if not all(system.startswith(STRIPED_PREFIX) for system in systems):
            removals = [(host, RemoveFiles(directory)) for host in source_hosts]
            deployment.workers.run_on_hosts(removals, Any)
            writes = [
                (source_hosts[index], WriteFile(directory, dataset, index, start_row))
                for index, start_row in list_files(dataset)
            ]
            deployment.workers.run_on_hosts(writes, Any)
        for index, destination in enumerate(deployment.destinations):
            hosts = (tuple(source_hosts), tuple(destination.hosts))
            predicate = self._predicates[self._predicate_indices[index]]
            options = (process_counts, deployment.flight_tls_directory, predicate)
            self._flight_pulls.append(FlightPull(index, *hosts, *options))
        self._flight_processes = [
            self._stack.enter_context(create_process_pool(1)) for _ in self._flight_pulls
        ]
        self._call_flight("load_dataset", dataset, systems)

    def run_flight(self, system: str) -> Report:
        with self._deployment.measure_cpu() as report:
            seconds = self._call_flight("transfer_slice", system)
        check_equal(self._call_flight("release_result", system), self._expected)
        return summarize_seconds(seconds) | report

    def run_sockets(self) -> Report:
        """Send the wire bytes of the last pulls over unencrypted streams from all sources."""
        deployment = self._deployment
        if not self._wire_bytes:
            self.run_together()
        byte_counts = dict(zip(deployment.destinations, self._wire_bytes, strict=True))
        with deployment.measure_cpu() as report:
            seconds = deployment.time_sockets(byte_counts)
        remaining = iter(seconds)
        pull_seconds = [max(islice(remaining, len(c.hosts))) for c in deployment.destinations]
        report["median_receiver"] = round(median(seconds), 2)
        return summarize_seconds(pull_seconds) | report

    def run_idle(self) -> Report:
        return self.summarize_commands(self._clients.run_idle())

    def run_commands(self) -> Report:
        with (
            self._clients.run_schedule(3 * BURST_PERIOD_SECONDS) as outcomes,
            self._deployment.measure_cpu() as report,
        ):
            time.sleep(2 * BURST_PERIOD_SECONDS)
        return self.summarize_commands(outcomes) | report

    def run_alone(self) -> Report:
        pulls = self._create_pulls()
        for pull in pulls:
            self._wait_until_visible(pull)
            pull.wait_until_replicated()
        return self._finish_pulls(pulls)

    def run_together(self) -> Report:
        pulls, report = self._pull_together()
        return self._finish_pulls(pulls) | report

    def run_sorted(self) -> Report:
        pulls, report = self._pull_together(is_sorted=True)
        return self._finish_pulls(pulls) | report

    def run_loaded(self) -> Report:
        with self._clients.run_schedule(TRANSFER_TIMEOUT // 4) as outcomes:
            # The pulls start with the second burst.
            time.sleep(BURST_PERIOD_SECONDS)
            pulls, report = self._pull_together()
        outcomes = [outcome for outcome in outcomes if outcome.end_time > pulls[0].start_time]
        self.loaded_outcomes += outcomes
        return self._finish_pulls(pulls) | report | self.summarize_commands(outcomes)

    def _call_flight(self, method: str, *arguments: object) -> list[Any]:
        futures = [
            process.submit(methodcaller(method, *arguments), pull)
            for process, pull in zip(self._flight_processes, self._flight_pulls, strict=True)
        ]
        return [future.result() for future in futures]

    def _create_pulls(self, is_sorted: bool = False) -> list[Pull]:
        pairs = zip(self._deployment.destinations, self._predicate_indices, strict=True)
        return [Pull(cluster, index, is_sorted) for cluster, index in pairs]

    def _wait_until_visible(self, pull: Pull) -> None:
        pull.wait_until_visible(self._source, self._predicates[pull.predicate_index])

    def _pull_together(self, is_sorted: bool = False) -> tuple[list[Pull], Report]:
        pulls = self._create_pulls(is_sorted)
        with self._deployment.measure_cpu() as report:
            report["start_time"] = round(time.time(), 2)
            map_concurrently(self._wait_until_visible, pulls)
        map_concurrently(Pull.wait_until_replicated, pulls)
        return pulls, report | {"replicated": round(time.monotonic() - pulls[0].start_time, 2)}

    def _finish_pulls(self, pulls: list[Pull]) -> Report:
        def check_and_drop(pull: Pull) -> None:
            pull.summarize_rows(self._deployment, self._clients.watched_ids)
            self._clients.check_pull(pull)
            drop_results(pull.cluster)

        map_concurrently(check_and_drop, pulls)
        phases = [pull.status.phase_seconds for pull in pulls]
        self._wire_bytes = [pull.visible_wire_bytes for pull in pulls]
        return summarize_seconds([pull.visible_time - pull.start_time for pull in pulls]) | {
            "logical_gigabytes": round(sum(pull.status.logical_bytes for pull in pulls) / 1e9, 1),
            "wire_gigabytes": round(sum(self._wire_bytes) / 1e9, 1),
            "count_seconds": [round(each.get("count", 0), 1) for each in phases],
            "mean_phases": {
                name: round(mean(each.get(name, 0) for each in phases), 2) for name in phases[0]
            },
        }
