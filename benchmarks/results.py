"""The measurements, in the form in which they are saved as JSON."""

from collections.abc import Mapping, Sequence
from operator import attrgetter
from typing import Any, Literal

from msgspec import Struct

from benchmarks.cases import Case
from benchmarks.peers.fleet import PEERS

Stage = Literal["warm-up", "alone", "alternating"]


class LoadResult(Struct):
    """Shardwire's write of the source array from the process pool, over unshaped links."""

    seconds: float
    logical_bytes: int
    # Includes the replicas.
    used_bytes: int


class Run(Struct, kw_only=True):
    stage: Stage
    seconds: float
    # From the switch's counters, so it includes TLS and control messages.
    wire_bytes: int
    # The time that wire_bytes need on all links of the smaller cluster, divided by seconds.
    link_bound_share: float | None
    busiest_link_share: float | None
    # The largest destination shard divided by the mean, minus 1.
    receiver_imbalance: float
    source_cpu_seconds: float
    destination_cpu_seconds: float
    # Both clusters, until the scan and replication have finished.
    total_cpu_seconds: float
    source_peak_memory_bytes: int
    destination_peak_memory_bytes: int
    scan_seconds: float | None
    details: dict[str, Any]


class CaseResult(Struct):
    case: Case
    row_count: int
    logical_bytes: int
    load: LoadResult | None
    runs: dict[str, list[Run]]


def get_median_run(runs: Sequence[Run]) -> Run:
    """Return the median run, alone or alternating, whichever is faster."""
    ordered = sorted(runs, key=attrgetter("seconds"))
    stages = [[run for run in ordered if run.stage == stage] for stage in ("alone", "alternating")]
    return min((stage[len(stage) // 2] for stage in stages if stage), key=attrgetter("seconds"))


def list_fastest_systems(runs: Mapping[str, Sequence[Run]]) -> list[str]:
    """Return Shardwire and the fastest variant of each transport, in the order of `runs`."""
    fastest: dict[str, str] = {}
    for name in sorted(runs, key=lambda name: get_median_run(runs[name]).seconds):
        fastest.setdefault(PEERS[name][0] if name in PEERS else name, name)
    return [name for name in runs if name in fastest.values()]
