"""Runs the commands of all clusters from several processes, and checks and summarizes them."""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from operator import attrgetter
from typing import Any

from benchmarks.concurrency.commands import (
    RESULT_PREFIX,
    Command,
    Outcome,
    initialize_client_process,
    run_command,
    run_schedule,
)
from benchmarks.concurrency.report import compute_percentile
from benchmarks.dataset import Dataset
from benchmarks.peak.checker import Checker
from benchmarks.peak.deployment import Cluster, Deployment, map_concurrently
from benchmarks.peak.loading import LoadedArray, load_array
from benchmarks.peak.workload import Workload
from benchmarks.processes import create_process_pool

CLIENT_PROCESS_COUNT = 4
IDLE_REPEAT_COUNT = 5
MAX_DESTINATION_ROW_COUNT = 1_000_000

Report = dict[str, Any]


def summarize_commands(
    outcomes: Sequence[Outcome], get_group: Callable[[str], str] = lambda cluster: cluster
) -> Report:
    """Return [count, p50, p99, maximum] in ms for each group of clusters and each class.

    An error takes infinitely long.
    """
    groups: dict[str, dict[str, list[float]]] = {}
    for outcome in outcomes:
        command, seconds = outcome.command, outcome.end_time - outcome.start_time
        values = groups.setdefault(get_group(command.cluster), {}).setdefault(command.operation, [])
        values.append(math.inf if outcome.error else round(1e3 * seconds))
    return {
        "latency": {
            group: {
                operation: [len(values), *(compute_percentile(values, p) for p in (50, 99, 100))]
                for operation, values in sorted(latencies.items())
            }
            for group, latencies in sorted(groups.items())
        },
        "errors": Counter(outcome.error[:200] for outcome in outcomes if outcome.error),
    }


class Clients:
    """The commands on the source's array, and on a small array in each destination."""

    def __init__(self, stack: ExitStack, deployment: Deployment, source: LoadedArray):
        dataset = source.dataset

        def load_destination(cluster: Cluster) -> LoadedArray:
            for name in cluster.client.list_arrays():
                if name.startswith(RESULT_PREFIX):
                    cluster.client.drop(name)
            row_count = min(dataset.row_count // 16, MAX_DESTINATION_ROW_COUNT)
            layout = (row_count, len(cluster.hosts), dataset.batch_row_count)
            return load_array(
                deployment, cluster, Dataset(dataset.table, dataset.seed, *layout), []
            )

        arrays = [source, *map_concurrently(load_destination, deployment.destinations)]
        for destination in deployment.destinations:
            source.cluster.client.grant_access("read", source.name, cluster=destination.name)
        self._stop_path = deployment.data_directory / "stop"
        self._clusters = {array.cluster.name: array.cluster for array in arrays}
        self._profiles = {name: cluster.profile for name, cluster in self._clusters.items()}
        self._checkers = list(map(Checker, arrays))
        self._workloads = [
            Workload(array.dataset, array.name, array.cluster.name, array is source, index)
            for index, array in enumerate(arrays)
        ]
        self._processes = [
            stack.enter_context(create_process_pool(1)) for _ in range(CLIENT_PROCESS_COUNT)
        ]
        for future in [
            p.submit(initialize_client_process, self._profiles) for p in self._processes
        ]:
            future.result()
        self.check_pull = self._checkers[0].check_pull
        # The source's rows that a command has updated or may update.
        self.watched_ids = self._workloads[0].updated_ids

    def run_idle(self) -> list[Outcome]:
        """Run each command a few times, one after another."""
        outcomes = [
            run_command(self._clusters[command.cluster].client, command, time.monotonic())
            for workload in self._workloads
            for command in map(workload.draw_command, workload.operations * IDLE_REPEAT_COUNT)
        ]
        self._check_commands(outcomes)
        return outcomes

    @contextmanager
    def run_schedule(self, max_seconds: int) -> Iterator[list[Outcome]]:
        """Run commands during the context. The list is complete and checked after it."""
        self._stop_path.unlink(missing_ok=True)
        commands: list[Command] = sorted(
            (each for workload in self._workloads for each in workload.list_commands(max_seconds)),
            key=attrgetter("offset_seconds"),
        )
        # The margin covers the transfer of the schedule to the processes.
        arguments = (self._profiles, time.monotonic() + 0.2 + len(commands) / 5e4, self._stop_path)
        futures = [
            process.submit(run_schedule, *arguments, commands[index::CLIENT_PROCESS_COUNT])
            for index, process in enumerate(self._processes)
        ]
        outcomes: list[Outcome] = []
        try:
            yield outcomes
        finally:
            self._stop_path.touch()
        for future in futures:
            outcomes += future.result()
        self._check_commands(outcomes)

    def _check_commands(self, outcomes: Sequence[Outcome]) -> None:
        for checker in self._checkers:
            checker.check_commands(outcomes)
