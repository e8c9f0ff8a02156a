"""The measurements, in the form in which they are saved as JSON."""

from typing import Any

from msgspec import Struct

from benchmarks.cases import Case


class LoadResult(Struct):
    """Shardwire's write of the source array from the process pool, over unshaped links."""

    seconds: float
    logical_bytes: int
    # Includes the replicas.
    used_bytes: int


class Run(Struct, kw_only=True):
    is_warmup: bool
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
