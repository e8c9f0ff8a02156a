"""Latency percentiles by side and command class, and the comparison with the targets."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from benchmarks.concurrency.commands import Outcome
from benchmarks.concurrency.scenarios import Round, Scenario
from benchmarks.shardwire_system import SOURCE_ARRAY, SOURCE_CLUSTER

# Seconds at p99.
TARGETS = {
    "metadata": 0.1,
    "accept pull": 0.1,
    "query": 0.25,
    "append": 0.25,
    "update": 0.25,
    "100-row pull": 1.0,
}
STRESSED_P99_TARGET = 0.5
STRESSED_MAXIMUM_TARGET = 2.0
LINK_BOUND_TARGET = 0.15
FAIRNESS_TARGET = 0.10


def list_latencies(outcome: Outcome) -> Iterator[tuple[str, str, float]]:
    """Yield the side, the class and the seconds. An error has infinite latency."""
    command = outcome.command
    seconds = math.inf if outcome.error else outcome.end_time - outcome.start_time
    side = "source" if command.cluster == SOURCE_CLUSTER else "destination"
    if command.operation in ("pull", "bulk pull"):
        yield side, "accept pull", (outcome.accept_time or math.inf) - outcome.start_time
    if command.operation == "pull":
        yield side, "100-row pull", seconds
    elif command.operation in ("describe", "list", "status"):
        yield side, "metadata", seconds
    elif command.operation in TARGETS:
        yield "sent array" if command.array == SOURCE_ARRAY else side, command.operation, seconds


def group_latencies(rounds: Sequence[Round]) -> dict[tuple[str, str], list[float]]:
    groups = defaultdict(list)
    for outcome in (outcome for each in rounds for outcome in each.outcomes):
        for side, command_class, seconds in list_latencies(outcome):
            groups[side, command_class].append(seconds)
    return groups


def compute_percentile(values: Sequence[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def format_percentiles(values: Sequence[float]) -> str:
    if not values:
        return "-"
    return " / ".join(f"{compute_percentile(values, p) * 1e3:.0f}" for p in (50, 99, 100))


def format_verdict(is_met: bool) -> str:
    return "met" if is_met else "MISSED"


def format_round(scenario: Scenario, result: Round) -> str:
    cores = ", ".join(f"{role} {count:.2f}" for role, count in result.busy_cores.items())
    parts = [f"CPU {result.cpu_share:.0%} (cores: {cores})"]
    if pulls := result.pulls:
        start_time = min(pull.start_time for pull in pulls)
        durations = sorted(pull.end_time - start_time for pull in pulls)
        parts.append(f"pulls took {durations[0]:.2f} to {durations[-1]:.2f} s")
        if result.link_bound_seconds:
            excess = durations[-1] / result.link_bound_seconds - 1
            parts.append(f"{excess:.0%} over the link bound of {result.link_bound_seconds:.2f} s")
            if scenario.has_equal_pulls:
                spread = durations[-1] / durations[0] - 1
                parts.append(f"{spread:.0%} apart: {format_verdict(spread <= FAIRNESS_TARGET)}")
            else:
                parts[-1] += f": {format_verdict(excess <= LINK_BOUND_TARGET)}"
    if scenario.scan_client_count:
        scan_count = sum(outcome.command.operation == "scan" for outcome in result.outcomes)
        parts.append(f"{scan_count} full scans")
    errors = Counter(outcome.error for outcome in result.outcomes if outcome.error)
    parts += [f"MISSED with {count} x {error}" for error, count in errors.items()]
    return "- " + ", ".join(parts)


def format_scenario(
    name: str, scenario: Scenario, rounds: Sequence[Round], idle_rounds: Sequence[Round]
) -> str:
    lines = [
        f"\n### {name}: {scenario.description}\n",
        "| Side | Class | Count | p50 / p99 / max ms | Idle | p99 target |",
        "|---|---|---|---|---|---|",
    ]
    idle_groups = group_latencies(idle_rounds)
    for (side, command_class), values in sorted(group_latencies(rounds).items()):
        target, is_met = TARGETS[command_class], True
        if scenario.is_stressed:
            target = max(target, STRESSED_P99_TARGET)
            is_met = max(values) <= STRESSED_MAXIMUM_TARGET
        verdict = format_verdict(is_met and compute_percentile(values, 99) <= target)
        lines.append(
            f"| {side} | {command_class} | {len(values)} | {format_percentiles(values)} "
            f"| {format_percentiles(idle_groups[side, command_class])} "
            f"| {target * 1e3:.0f}: {verdict} |"
        )
    return "\n".join([*lines, "", *(format_round(scenario, each) for each in rounds)])
