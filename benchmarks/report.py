"""Formats results: a table for each case, and a compact summary."""

from collections.abc import Sequence
from itertools import groupby

from benchmarks.cases import DEFAULT_OPTIONS, SHARDWIRE, Case
from benchmarks.results import CaseResult, Run, get_median_run, list_fastest_systems

CASE_HEADER = (
    "system|median s|(first) alone / alternating|wire MB|ratio|bound|busiest|imbalance|"
    "CPU s/GB src/dst|peak GB src/dst|scan s"
)
SUMMARY_HEADER = (
    "SUMMARY (all verified). (first run) alone / alternating in s, wire MB, share of link bound, "
    "CPU s/GB src/dst, +scan s, [replicated s], Shardwire's speedup (with scan)"
)


def format_optional(value: float | None, specification: str) -> str:
    return "-" if value is None else format(value, specification)


def format_seconds(runs: Sequence[Run]) -> str:
    stages = [
        " ".join(f"{run.seconds:.3f}" for run in runs if run.stage == stage)
        for stage in ("alone", "alternating")
    ]
    return f"({runs[0].seconds:.3f}) {' / '.join(filter(None, stages))}"


def format_cpu_cost(run: Run, result: CaseResult) -> str:
    cpu_seconds = run.source_cpu_seconds, run.destination_cpu_seconds
    return "/".join(f"{seconds * 1e9 / result.logical_bytes:.2f}" for seconds in cpu_seconds)


def format_setup(case: Case) -> str:
    deployment, source = case.deployment, case.source
    return (
        f"{deployment.source_count}->{deployment.destination_count} "
        f"tls={'on' if deployment.tls else 'off'} "
        f"{source.table} {source.gigabytes:g}GB"
        + (f" cores={deployment.core_count}" if deployment.core_count else "")
        + (f" replicas={source.replicas}" if source.replicas else "")
    )


def format_conditions(case: Case) -> str:
    link = f"{case.link_mbit}Mbit" if case.link_mbit else "unshaped"
    queue = "" if case.queue_kib in DEFAULT_OPTIONS["queue_kib"] else f" {case.queue_kib}KiB"
    return f"{case.slice} {link}{queue}"


def format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def format_system_row(name: str, result: CaseResult) -> list[str]:
    runs = result.runs[name]
    median = get_median_run(runs)
    memory = (median.source_peak_memory_bytes, median.destination_peak_memory_bytes)
    return [
        name,
        f"{median.seconds:.3f}",
        format_seconds(runs),
        f"{median.wire_bytes / 1e6:.1f}",
        f"{result.logical_bytes / median.wire_bytes:.2f}",
        format_optional(median.link_bound_share, ".0%"),
        format_optional(median.busiest_link_share, ".0%"),
        f"{median.receiver_imbalance:.1%}",
        format_cpu_cost(median, result),
        "/".join(f"{byte_count / 1e9:.1f}" for byte_count in memory),
        format_optional(median.scan_seconds, ".3f"),
    ]


def format_shardwire_details(result: CaseResult) -> list[str]:
    lines = []
    for run in result.runs[SHARDWIRE]:
        status = run.details["status"]
        phases = " ".join(f"{name}={value:.3f}" for name, value in status["phase_seconds"].items())
        lines.append(
            f"shardwire {run.stage}: "
            f"accepted {run.details['accepted_seconds']:.3f}, visible {run.seconds:.3f}, "
            f"replicated {run.details['replicated_seconds']:.3f}, "
            f"scan {format_optional(run.scan_seconds, '.3f')}, "
            f"CPU src/dst {run.source_cpu_seconds:.2f}/{run.destination_cpu_seconds:.2f} s; "
            f"phases {phases}"
        )
    load = result.load
    lines.append(
        f"shardwire write: {load.logical_bytes / load.seconds / 1e9:.2f} GB/s, "
        f"{load.used_bytes / load.logical_bytes:.2f} GB of memory per logical GB with replicas"
    )
    return lines


def format_case(result: CaseResult) -> str:
    """Return every run's time, and the other figures of each system's median run."""
    title = (
        f"== {format_setup(result.case)}, {format_conditions(result.case)}: "
        f"{result.row_count:,} rows, {result.logical_bytes / 1e6:,.1f} MB"
    )
    rows = [format_system_row(name, result) for name in result.runs]
    details = format_shardwire_details(result) if SHARDWIRE in result.runs else []
    return "\n".join([title, *format_table([CASE_HEADER.split("|"), *rows]), *details, ""])


def summarize_case(result: CaseResult) -> str:
    def summarize_system(name: str) -> str:
        run = get_median_run(result.runs[name])
        return (
            f"{format_seconds(result.runs[name])} {run.wire_bytes / 1e6:.0f} "
            f"{format_optional(run.link_bound_share, '.0%')} {format_cpu_cost(run, result)} "
            f"+{format_optional(run.scan_seconds, '.2f')}"
        ) + (f" [{run.details['replicated_seconds']:.1f}]" if name == SHARDWIRE else "")

    lines = [f" {format_conditions(result.case)}, {result.logical_bytes / 1e6:.0f} MB"]
    for name in list_fastest_systems(result.runs):
        lines.append(f"  {name} {summarize_system(name)}")
        if name != SHARDWIRE and SHARDWIRE in result.runs:
            peer, shardwire = (get_median_run(result.runs[each]) for each in (name, SHARDWIRE))
            lines[-1] += f" {peer.seconds / shardwire.seconds:.2f}x"
            if shardwire.scan_seconds is not None:
                total_seconds = shardwire.seconds + shardwire.scan_seconds
                lines[-1] += f" ({(peer.seconds + peer.scan_seconds) / total_seconds:.2f}x)"
    return "\n".join(lines)


def format_summary(results: Sequence[CaseResult]) -> str:
    lines = [SUMMARY_HEADER]
    for setup, group in groupby(results, lambda result: format_setup(result.case)):
        lines += [setup, *map(summarize_case, group)]
    return "\n".join(lines)
