"""Prints what a set of histories covered, and their violations."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from chaos.checker import check_history, get_percentile, list_probe_latencies
from chaos.history import FINAL_CLIENT, FINAL_STATES, SIDES, History, load_history
from chaos.transfer_checks import group_transfers


def report_histories(directories: list[Path]) -> int:
    """Check each history, print the results and return the violation count."""
    histories = [load_history(directory) for directory in directories]
    promises = []
    for directory, history in zip(directories, histories, strict=True):
        if len(history.usages) != len(SIDES):
            promises.append("error")
            print(f"{directory.name}: error: the run did not reach the end of its final phase")
        for violation in check_history(history):
            promises.append(violation.promise)
            print(f"{directory.name}: {violation.promise}: {violation.message}")
    _print_coverage(histories)
    _print_counts("violations", promises)
    return len(promises)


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
    results = (transfer.reports[-1].response for transfer in transfers)
    deliveries = (r for r in results if r.status.state == "committed" and r.status.row_count)
    _print_counts(
        "committed with rows",
        ("streamed" if r.peak_stream_count else "relayed" for r in deliveries),
    )
    for side in SIDES:
        latencies = sorted(value for h in histories for value in list_probe_latencies(h, side))
        if latencies:
            print(
                f"{side} latency: p50 {get_percentile(latencies, 50):.3f} s, "
                f"p99 {get_percentile(latencies, 99):.3f} s, {len(latencies)} commands"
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
