"""The scenarios, and the runner that combines bulk pulls with open-loop commands."""

import logging
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from msgspec import Struct

from benchmarks.concurrency.checker import Checker
from benchmarks.concurrency.commands import (
    PULL_TIMEOUT,
    Command,
    Outcome,
    Workload,
    run_command,
    run_schedule,
    select_rows,
)
from benchmarks.concurrency.deployment import (
    UNREPLICATED_ARRAY,
    UNREPLICATED_SHARD_COUNT,
    Deployment,
)
from benchmarks.concurrency.link_bound import compute_link_bound
from benchmarks.processes import read_cpu_ticks
from benchmarks.shardwire_system import SOURCE_ARRAY, SOURCE_CLUSTER
from benchmarks.slices import Interval, Predicate

logger = logging.getLogger(__name__)

START_DELAY_SECONDS = 0.3
KILL_DELAY_SECONDS = 2.0


class BulkPull(Struct, frozen=True):
    """Rows between two fractions of the array. `channel_limit` keeps that many in 1,000."""

    node_count: int
    start: float
    stop: float = 1.0
    channel_limit: int | None = None


BULK_PULLS = (
    BulkPull(24, 0.75),
    BulkPull(8, 0.85),
    BulkPull(4, 0.925),
    BulkPull(16, 0.8),
    BulkPull(12, 0.0, channel_limit=200),
    BulkPull(12, 0.85),
    BulkPull(8, 0.9),
    BulkPull(8, 0.875),
    BulkPull(8, 0.25, 0.35),
    BulkPull(4, 0.95),
    BulkPull(4, 0.8, channel_limit=300),
    BulkPull(4, 0.975),
)


class Scenario(Struct, frozen=True):
    description: str
    # The duration of a scenario without bulk pulls.
    idle_seconds: float = 0.0
    is_shaped: bool = True
    queue_bytes: int = 1 << 20
    scan_client_count: int = 0
    kills_sender: bool = False
    has_equal_pulls: bool = False

    @property
    def is_stressed(self) -> bool:
        return not self.is_shaped or self.scan_client_count > 0 or self.kills_sender


SCENARIOS = {
    "cold": Scenario("no bulk pulls, no open connections and empty caches", idle_seconds=3),
    "idle": Scenario("no bulk pulls", idle_seconds=6),
    "first-pulls": Scenario("all pulls, on new connections and untouched memory"),
    "pulls": Scenario("all pulls, 1 MiB switch queues"),
    "deep-queues": Scenario("all pulls, 16 MiB switch queues", queue_bytes=16 << 20),
    "fairness": Scenario("two equal pulls from four senders", has_equal_pulls=True),
    "unshaped": Scenario("CPUs saturated by all pulls without link limits", is_shaped=False),
    "scans": Scenario("all pulls, CPUs saturated by full scans", scan_client_count=3),
    # Repair moves extents, so this scenario runs last.
    "kill": Scenario("all pulls, an owner of recent rows killed", kills_sender=True),
}


class Round(Struct):
    outcomes: list[Outcome]
    # The busy share of all cores until the last pull is visible.
    cpu_share: float
    link_bound_seconds: float | None
    # The mean number of busy cores in the same period, by process role.
    busy_cores: dict[str, float]

    @property
    def pulls(self) -> list[Outcome]:
        return [outcome for outcome in self.outcomes if outcome.command.operation == "bulk pull"]


class ScenarioRunner:
    def __init__(self, deployment: Deployment, link_mbit: float, rate: float, seed: int):
        self._deployment = deployment
        self._link_mbit = link_mbit
        self._workload = Workload(deployment.row_counts, rate, seed)
        self.checker = Checker(deployment)

    def run_round(self, scenario: Scenario) -> Round:
        """Commands run from the first request until every pulled array has its second copy."""
        deployment, network = self._deployment, self._deployment.platform.network
        link_mbit = self._link_mbit if scenario.is_shaped else None
        network.set_link_rate(link_mbit, queue_bytes=scenario.queue_bytes)
        sender = deployment.platform.get_node(SOURCE_CLUSTER, deployment.dataset.shard_count - 2)
        commands = self._build_pulls(scenario)
        with ThreadPoolExecutor(len(BULK_PULLS)) as pool, self._run_clients(scenario) as outcomes:
            idle_start, total_start = read_cpu_ticks()
            start_time, cpu_start = time.monotonic(), deployment.measure_cpu_seconds()
            results = pool.map(self._run_command, commands)
            time.sleep(scenario.idle_seconds)
            if scenario.kills_sender:
                time.sleep(KILL_DELAY_SECONDS)
                sender.kill()
            pulls = list(results)
            idle_stop, total_stop = read_cpu_ticks()
            busy_cores = dict.fromkeys((role for role, _ in cpu_start), 0.0)
            for key, seconds in deployment.measure_cpu_seconds().items():
                busy_cores[key[0]] += (seconds - cpu_start[key]) / (time.monotonic() - start_time)
            list(pool.map(self._wait_for_replication, pulls))
        logger.info("checking %d answers", len(pulls + outcomes))
        network.set_link_rate(None)
        sender.start()
        deployment.find_processes()
        bound_seconds = None
        if pulls and not scenario.is_stressed and not any(pull.error for pull in pulls):
            bound_seconds = compute_link_bound(deployment, pulls, self._link_mbit)
        self.checker.check_outcomes(pulls + outcomes)
        cpu_share = 1 - (idle_stop - idle_start) / (total_stop - total_start)
        return Round(pulls + outcomes, cpu_share, bound_seconds, busy_cores)

    def _build_pulls(self, scenario: Scenario) -> list[Command]:
        dataset, destinations = self._deployment.dataset, self._deployment.destinations

        def build_pull(cluster: str, array: str, predicate: Predicate) -> Command:
            return Command(next(self._workload.indices), "bulk pull", cluster, array, predicate)

        if scenario.idle_seconds:
            return []
        if scenario.has_equal_pulls:
            row_count = dataset.row_count * UNREPLICATED_SHARD_COUNT // dataset.shard_count
            predicate = select_rows(0, row_count)
            return [build_pull(name, UNREPLICATED_ARRAY, predicate) for name in destinations[:2]]
        commands = []
        for cluster, pull in zip(destinations, BULK_PULLS, strict=False):
            start, stop = int(pull.start * dataset.row_count), int(pull.stop * dataset.row_count)
            predicate = select_rows(start, stop)
            if pull.channel_limit is not None:
                predicate += (Interval("channel", None, pull.channel_limit),)
            commands.append(build_pull(cluster, SOURCE_ARRAY, predicate))
        return commands

    def _run_command(self, command: Command) -> Outcome:
        return run_command(self._deployment.clients[command.cluster], command, time.monotonic())

    def _wait_for_replication(self, pull: Outcome) -> None:
        if pull.error is None:
            client = self._deployment.clients[pull.command.cluster]
            client.get_transfer(pull.answer.id).wait(PULL_TIMEOUT, replicated=True)

    @contextmanager
    def _run_clients(self, scenario: Scenario) -> Iterator[list[Outcome]]:
        """Run commands and scans during the context. The list is complete after it."""
        deployment, processes = self._deployment, self._deployment.client_processes
        stop_path = deployment.directory / "stop"
        stop_path.unlink(missing_ok=True)
        outcomes: list[Outcome] = []

        def repeat_scans() -> None:
            rows = select_rows(0, deployment.dataset.row_count)
            scan = Command(0, "scan", SOURCE_CLUSTER, SOURCE_ARRAY, rows)
            while not stop_path.exists():
                outcomes.append(self._run_command(scan))

        commands = self._workload.schedule_commands(PULL_TIMEOUT)
        arguments = (deployment.profile_paths, time.monotonic() + START_DELAY_SECONDS, stop_path)
        futures = [
            process.submit(run_schedule, *arguments, commands[index :: len(processes)])
            for index, process in enumerate(processes)
        ]
        scans = [threading.Thread(target=repeat_scans) for _ in range(scenario.scan_client_count)]
        for thread in scans:
            thread.start()
        try:
            time.sleep(START_DELAY_SECONDS)
            yield outcomes
        finally:
            stop_path.touch()
        for thread in scans:
            thread.join()
        for future in futures:
            outcomes.extend(future.result())
