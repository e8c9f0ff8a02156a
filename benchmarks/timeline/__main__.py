"""Print, for each phase of a recorded pull, when its hosts finished and what their cores did.

A host has finished a phase when it has done 99% of its work in it: the bytes that it sent or
received, or in the count the CPU time of its bulk processes.
"""

import argparse
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

import numpy as np

from benchmarks.timeline.recording import Recording, load_recording
from benchmarks.timeline.sampling import Sample

FINISHED_SHARE = 0.99
# The sides that work in each phase, and the field that measures their progress.
STREAM_FIELDS = {"source": "sent_bytes", "destination": "received_bytes"}
PROGRESS_FIELDS = {
    "count": {"source": "bulk_seconds"},
    "stream": STREAM_FIELDS,
    "stage": STREAM_FIELDS,
    "sort": {"destination": "bulk_seconds"},
    "replicate": {"destination": "received_bytes"},
}
# More than the control messages of a host.
MIN_QUEUED_BYTES = 1 << 17
HEADINGS = (
    "Phase",
    "Side",
    "Seconds",
    "50% / 90% / last",
    "Bulk",
    "Worker, control",
    "Network, others",
    "Disk",
    "Stolen",
    "Idle, bytes queued",
    "Idle otherwise",
    "Last 10% over the median: work, rate, stolen cores",
)


class HostSeries:
    """Times are in seconds since the start of the pull."""

    def __init__(self, samples: list[Sample], start_time: float):
        self._columns = dict(zip(Sample._fields, np.array(samples, float).T, strict=True))
        self._times = self._columns["unix_time"] - start_time
        queued_bytes = self._columns["unacknowledged_bytes"] + self._columns["unread_bytes"]
        idle_seconds = np.diff(self._columns["idle_seconds"], prepend=samples[0].idle_seconds)
        self._columns["queued_seconds"] = np.cumsum(
            idle_seconds * (queued_bytes > MIN_QUEUED_BYTES)
        )

    def measure_increase(self, field: str, start: float, stop: float) -> float:
        return np.ptp(np.interp([start, stop], self._times, self._columns[field]))

    def find_finish_time(self, field: str, start: float, stop: float) -> float:
        times = np.linspace(start, stop, 1000)
        values = np.interp(times, self._times, self._columns[field])
        return times[np.searchsorted(values - values[0], FINISHED_SHARE * np.ptp(values))]


def describe_cores(hosts: list[HostSeries], start: float, stop: float) -> list[str]:
    """Return the shares of all cores' time, in the order of HEADINGS."""
    bulk, worker, control, disk, steal, idle, queued, total = (
        sum(host.measure_increase(f"{name}_seconds", start, stop) for host in hosts)
        for name in ("bulk", "worker", "control", "disk", "steal", "idle", "queued", "total")
    )
    other = total - bulk - worker - control - disk - steal - idle
    parts = (bulk, worker + control, other, disk, steal, queued, idle - queued)
    return [f"{seconds / total:.0%}" for seconds in parts]


def describe_side(hosts: list[HostSeries], field: str, start: float, stop: float) -> list[str]:
    ends = np.array([host.find_finish_time(field, start, stop) for host in hosts])
    work = np.array([host.measure_increase(field, start, stop) for host in hosts])
    steal = np.array([host.measure_increase("steal_seconds", start, stop) for host in hosts])
    milestones = np.percentile(ends, [50, 90, 100], method="inverted_cdf")
    is_last = ends >= milestones[1]
    ratios = (each[is_last].mean() / np.median(each) for each in (work, work / (ends - start)))
    stolen_cores = (steal[is_last].mean() - np.median(steal)) / (stop - start)
    return [
        " / ".join(f"{time - start:.1f}" for time in milestones),
        *describe_cores(hosts, start, milestones[1]),
        ", ".join([*(f"{ratio:.2f}x" for ratio in ratios), f"{stolen_cores:+.1f}"]),
    ]


def list_rows(recording: Recording) -> Iterator[list[str]]:
    starts = accumulate(recording.phase_seconds.values(), initial=0.0)
    for (phase, seconds), start in zip(recording.phase_seconds.items(), starts, strict=False):
        if phase not in PROGRESS_FIELDS:
            yield [phase, "", f"{seconds:.2f}", *[""] * (len(HEADINGS) - 3)]
        for side, field in PROGRESS_FIELDS.get(phase, {}).items():
            hosts = [HostSeries(s, recording.start_time) for s in recording.samples[side].values()]
            yield [
                phase,
                side,
                f"{seconds:.2f}",
                *describe_side(hosts, field, start, start + seconds),
            ]


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.timeline", description=__doc__)
    parser.add_argument("path", type=Path, help="a file of benchmarks.real_size --timelines")
    rows = list_rows(load_recording(parser.parse_args().path))
    for row in (HEADINGS, ["---"] * len(HEADINGS), *rows):
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
