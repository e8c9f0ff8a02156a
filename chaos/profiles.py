"""The cluster configurations, workloads and fault mixes that the runner covers."""

from dataclasses import dataclass, replace

DurationRange = tuple[float, float]
_SHORT: DurationRange = (0.1, 2.5)
# Longer than the delays after which repair starts, receivers are replaced and leases expire.
_LONG: DurationRange = (11.0, 23.0)
_PROCESS_KINDS = ("kill", "pause", "kill_all")
_LINK_KINDS = ("isolate", "cut", "cut_one_way", "cut_clusters", "reset")
_CATALOG_KINDS = ("kill_leader", "pause_leader", "kill_quorum", "pause_quorum")
_LOSS_KINDS = ("wipe", "wipe_committed")
_WORKER_KINDS = ("kill_worker", "pause_worker")


@dataclass(frozen=True, kw_only=True)
class WorkloadOptions:
    client_count: int = 3
    thread_count: int = 3
    max_row_count: int = 150_000
    # 0 leaves the argument at its default.
    replicas: int = 0
    stall_timeout: float = 60.0
    # For 30% of the pulls. Shorter than most faults, so that transfers fail and are retried.
    short_stall_timeout: float = 0.5
    # A killed client's pins and staged rows expire after 20 s.
    cleanup_timeout: float = 90.0
    # The share of each cluster's memory that unchanging arrays take before the workload starts.
    fill_fraction: float = 0.0
    # Their sizes vary by this share. With equal sizes, any bias in placement accumulates.
    fill_jitter: float = 0.0
    # Two more threads in each client hold pins, and create, restore and delete backups.
    retains_versions: bool = False


_LIGHT = WorkloadOptions(client_count=2, thread_count=2, max_row_count=60_000)


@dataclass(frozen=True, kw_only=True)
class Profile:
    source_node_count: int = 5
    destination_node_count: int = 4
    node_memory_bytes: int = 1 << 30
    # At this rate for each sender, a transfer of a few megabytes lasts long enough to meet a fault.
    sender_mbit: float = 8.0
    fault_count: int = 120
    kinds: tuple[str, ...]
    # Successive faults of a sequence take their durations from these ranges in turn.
    duration_ranges: tuple[DurationRange, ...] = (*[_SHORT] * 29, _LONG)
    # One fault at a time in both clusters together, so that each outage has a known length.
    is_sequential: bool = False
    # The processes of a run share this many cores. 0 means all.
    core_count: int = 0
    # The background work that a run must show.
    required_activities: tuple[str, ...] = ()
    defects: tuple[str, ...] = ()
    workload: WorkloadOptions = _LIGHT


def _build_full_profile(fill_fraction: float) -> Profile:
    return Profile(
        node_memory_bytes=64 << 20,
        kinds=(*_PROCESS_KINDS, *_LOSS_KINDS, "lose_committed", "isolate", "reset"),
        workload=replace(_LIGHT, max_row_count=20_000, fill_fraction=fill_fraction),
    )


PROFILES = {
    "standard": Profile(
        fault_count=200,
        kinds=(
            *_PROCESS_KINDS,
            *_LINK_KINDS,
            *_CATALOG_KINDS,
            *("kill_worker", "wipe", "corrupt", "skew_clock", "fill_memory"),
        ),
        workload=WorkloadOptions(),
    ),
    "stalls": Profile(
        sender_mbit=2.0,
        fault_count=4,
        kinds=("cut_clusters", "pause_all"),
        duration_ranges=((66.0, 70.0), (50.0, 54.0)),
        is_sequential=True,
        workload=replace(_LIGHT, thread_count=3, max_row_count=400_000),
    ),
    "flapping": Profile(
        sender_mbit=2.0,
        fault_count=14,
        kinds=("flap", "flap_clusters", "crash_loop", "wipe_loop"),
        duration_ranges=((13.0, 18.0),),
        is_sequential=True,
        workload=replace(_LIGHT, max_row_count=400_000, stall_timeout=8.0),
    ),
    # Each cut outlasts `stall_timeout`, so a pull completes only if it avoids the cut links.
    "partial_cuts": Profile(
        sender_mbit=2.0,
        fault_count=12,
        kinds=("cut", "cut_one_way", "cut_pair"),
        duration_ranges=((20.0, 23.0),),
        is_sequential=True,
        workload=replace(_LIGHT, max_row_count=400_000, stall_timeout=15.0),
    ),
    # The longer cuts start repair.
    "catalog_cuts": Profile(
        sender_mbit=2.0,
        fault_count=8,
        kinds=("cut_catalog",),
        duration_ranges=((3.0, 8.0), (18.0, 23.0)),
        is_sequential=True,
        workload=replace(_LIGHT, max_row_count=400_000, stall_timeout=15.0),
    ),
    "operations": Profile(
        fault_count=150,
        kinds=("kill", "pause", *_LOSS_KINDS, "drain", "revoke", "revoke_committed", "cancel_pin"),
        required_activities=("compaction", "rebalancing"),
        workload=replace(_LIGHT, fill_fraction=0.01),
    ),
    "full_70": _build_full_profile(0.7),
    "full_85": _build_full_profile(0.85),
    "one_replica": Profile(
        fault_count=150,
        kinds=(*_PROCESS_KINDS, *_LINK_KINDS, *_CATALOG_KINDS, "drain"),
        workload=replace(_LIGHT, replicas=1, fill_fraction=0.005),
    ),
    "three_replicas": Profile(
        fault_count=160,
        destination_node_count=5,
        kinds=(*_PROCESS_KINDS, *_LINK_KINDS, *_CATALOG_KINDS, *_LOSS_KINDS, "wipe_two"),
        workload=replace(_LIGHT, replicas=3, fill_fraction=0.01),
    ),
    "bit_flips": Profile(
        fault_count=60,
        kinds=("flip_bits", "kill", "pause", "reset", "wipe"),
        workload=replace(_LIGHT, fill_fraction=0.005),
    ),
    "backups": Profile(
        fault_count=100,
        kinds=(*_PROCESS_KINDS, *_CATALOG_KINDS, *_LOSS_KINDS, *_WORKER_KINDS, "drain", "isolate"),
        workload=replace(_LIGHT, fill_fraction=0.005, retains_versions=True),
    ),
    # Every third outage starts repair, and the node's return starts rebalancing.
    "repairs": Profile(
        destination_node_count=5,
        node_memory_bytes=64 << 20,
        fault_count=50,
        kinds=("kill", "pause", "pause_worker", *_LOSS_KINDS),
        duration_ranges=(_SHORT, _SHORT, (14.0, 23.0)),
        required_activities=("rebalancing",),
        workload=replace(_LIGHT, max_row_count=20_000, fill_fraction=0.5, retains_versions=True),
    ),
    "slow_nodes": Profile(
        fault_count=50,
        kinds=(*_WORKER_KINDS, "slow_worker", "slow_link", "wipe_committed"),
        duration_ranges=(_SHORT, _SHORT, (4.0, 8.0), _SHORT, _SHORT, _LONG),
        workload=replace(_LIGHT, max_row_count=150_000),
    ),
    # A higher rate and larger arrays, so that most chunks pass through bulk processes.
    "bulk_processes": Profile(
        sender_mbit=40.0,
        fault_count=60,
        kinds=("kill_bulk", "pause_bulk", "crash_bulk", "kill_worker", "reset", "corrupt"),
        workload=replace(_LIGHT, max_row_count=600_000),
    ),
    "overload": Profile(
        fault_count=5,
        kinds=("overload",),
        duration_ranges=((10.0, 12.0),),
        is_sequential=True,
        core_count=6,
        workload=replace(_LIGHT, max_row_count=400_000),
    ),
    # No transfer or call may fail here, because these faults cause no outage.
    "no_outages": Profile(fault_count=60, kinds=("skew_clock",)),
}
