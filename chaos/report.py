"""Prints what a set of histories covered, and their violations."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from chaos.balance_checks import measure_excesses
from chaos.checker import check_history
from chaos.history import FINAL_CLIENT, FINAL_STATES, SIDES, History, Violation, load_history
from chaos.latency_checks import get_percentile, group_latencies
from chaos.transfer_checks import group_transfers


def report_histories(directories: list[Path]) -> int:
    """Check each history, print the results and return the violation count."""
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as pool:
        results = pool.map(_check_directory, directories)
        histories = [load_history(directory) for directory in directories]
    promises = []
    for directory, history, violations in zip(directories, histories, results, strict=True):
        peak_load = max((sample.load_per_core for sample in history.samples), default=0.0)
        print(f"{directory.name}: {_summarize_run(history)}, peak load per core {peak_load:.2f}")
        for violation in violations:
            is_overloaded = violation.is_timing and peak_load > 1
            promises.append(violation.promise + " on an overloaded machine" * is_overloaded)
            print(f"{directory.name}: {promises[-1]}: {violation.message}")
    _print_coverage(histories)
    _print_counts("violations", promises)
    return len(promises)


def _check_directory(directory: Path) -> list[Violation]:
    history = load_history(directory)
    violations = check_history(history)
    if len(history.usages) != len(SIDES):
        violations.append(Violation("error", "the run did not reach the end of its final phase"))
    return violations


def _summarize_run(history: History) -> str:
    parts = [f"{sum(fault.is_triggered for fault in history.faults)} faults"]
    parts += [f"{each.round_count} rounds of {each.name}" for each in history.activities]
    for side in SIDES:
        if fractions := sorted(s.used_fraction for s in history.samples if s.side == side):
            median = get_percentile(fractions, 50)
            parts.append(f"{side} {median:.0%} full (peak {fractions[-1]:.0%})")
            excess = max((value for value, _ in measure_excesses(history, side)), default=0.0)
            parts.append(f"fullest node +{excess:.1%}")
    return ", ".join(parts)


def _print_coverage(histories: list[History]) -> None:
    faults = [fault for history in histories for fault in history.faults if fault.is_triggered]
    operations = [operation for history in histories for operation in history.operations]
    transfers = [t for history in histories for t in group_transfers(history) if t.reports]
    _print_counts("faults", (fault.kind for fault in faults))
    _print_counts("fault targets", (fault.role for fault in faults))
    print(f"faults during a transfer: {sum(map(_count_faults_during_transfers, histories))}")
    _print_counts("successful calls", (o.request.kind for o in operations if o.is_successful))
    _print_counts("errors", (name for o in operations for name in o.response.error_types[:1]))
    _print_counts("transfers", (t.reports[-1].response.status.state for t in transfers))
    commits = [t.request for t in transfers if t.reports[-1].response.status.state == "committed"]
    print(f"committed refreshes: {sum(bool(request.refresh_id) for request in commits)}")
    _print_counts(
        "subset arguments of committed pulls",
        (
            name
            for request in commits
            for name in ("rows", "keys", "is_sampled", "limit", "partition_by", "sort_by")
            if getattr(request.subset, name, None)
        ),
    )
    activities = (activity for history in histories for activity in history.activities)
    _print_counts("background rounds", (a.name for a in activities for _ in range(a.round_count)))
    latencies = defaultdict(list)
    for history in histories:
        for name, values in group_latencies(history).items():
            latencies[name] += values
    for name, values in latencies.items():
        values.sort()
        print(
            f"latency of {len(values)} {name}: p50 {get_percentile(values, 50):.3f} s, "
            f"p99 {get_percentile(values, 99):.3f} s"
        )


def _count_faults_during_transfers(history: History) -> int:
    intervals = []
    for transfer in group_transfers(history):
        outcome = transfer.find_first_report(lambda status: status.state in FINAL_STATES)
        if outcome is not None and outcome.client != FINAL_CLIENT:
            intervals.append((transfer.pulls[0].start, outcome.end))
    return sum(
        fault.is_triggered and any(fault.overlaps(*interval) for interval in intervals)
        for fault in history.faults
    )


def _print_counts(title: str, names: Iterable[str]) -> None:
    counts = Counter(names)
    details = ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))
    print(f"{title}: {counts.total()}" + (f" ({details})" if details else ""))
