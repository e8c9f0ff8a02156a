"""Benchmark cases, and the presets that define groups of them."""

from collections.abc import Mapping, Sequence
from fnmatch import fnmatch
from itertools import product
from typing import Any

from msgspec import Struct

from benchmarks.peers.fleet import PEERS
from benchmarks.slices import EVENT_SLICES

SHARDWIRE = "shardwire"
SYSTEMS = (SHARDWIRE, *PEERS)


class Deployment(Struct, frozen=True):
    """Cases with equal deployments share their processes."""

    source_count: int
    destination_count: int
    tls: bool
    # None leaves the nodes unpinned, and Shardwire's thread pools at their default size.
    core_count: int | None


class Source(Struct, frozen=True):
    """Cases with equal sources share one load. replicas=None is Shardwire's default."""

    table: str
    gigabytes: float
    replicas: int | None


class Case(Struct, frozen=True):
    deployment: Deployment
    source: Source
    slice: str
    link_mbit: int | None
    queue_kib: int
    systems: tuple[str, ...]


# Each option is a list. All except "systems" are dimensions of a Cartesian product.
Options = Mapping[str, Sequence[Any]]

DEFAULT_OPTIONS: Options = {
    "nodes": [(64, 24)],
    "tls": ["on"],
    "cores": [None],
    "table": ["events"],
    "gigabytes": [6.1],
    "replicas": [None],
    "slice": ["scattered-30", "range"],
    "link_mbit": [200],
    "queue_kib": [1024],
    "systems": ["*"],
}

# When the link is the limit, only the peers with the fewest wire bytes can be the fastest.
_LINK_BOUND = [SHARDWIRE, "flight-zstd-dict", "mpi-zstd-dict"]
# When the CPU is the limit, compression only costs time.
_CPU_BOUND = [SHARDWIRE, "flight-dict", "mpi-dict", "*-polars-dict"]

PRESETS: Mapping[str, Options] = {
    "smoke": {"nodes": [(8, 3)], "gigabytes": [0.2], "link_mbit": [1000], "tls": ["on", "off"]},
    "baseline": {"tls": ["on", "off"]},
    "range": {"slice": ["range"], "link_mbit": [50], "systems": _LINK_BOUND},
    "range-one-replica": {
        "slice": ["range"],
        "link_mbit": [50],
        "replicas": [1],
        "systems": _LINK_BOUND,
    },
    "range-scattered": {"slice": ["range-scattered"], "link_mbit": [20], "systems": _LINK_BOUND},
    "cpu-bound": {
        "slice": ["scattered-7.5", "scattered-30"],
        "link_mbit": [0],
        "gigabytes": [24],
        "systems": _CPU_BOUND,
    },
    "cpu-bound-tables": {
        "table": ["nycflights", "wide-500", "wide-2000", "high-entropy"],
        "slice": ["scattered-30"],
        "link_mbit": [0],
        "gigabytes": [12],
        "systems": _CPU_BOUND,
    },
    "link-bound": {"slice": ["scattered-30"], "link_mbit": [50], "systems": _LINK_BOUND},
    "incompressible": {
        "table": ["incompressible"],
        "gigabytes": [2.4],
        "slice": ["all"],
        "systems": [SHARDWIRE, "*-plain"],
    },
    "shapes": {
        "nodes": [(48, 24), (64, 23), (61, 23), (64, 4), (5, 17)],
        "gigabytes": [None],
        "slice": ["all"],
        "link_mbit": [50],
        "queue_kib": [1024, 128],
        "systems": [SHARDWIRE],
    },
    "one-to-one": {
        "nodes": [(1, 1)],
        "cores": [16],
        "gigabytes": [20],
        "slice": ["scattered-30", *EVENT_SLICES],
        "link_mbit": [0],
        "systems": _CPU_BOUND,
    },
    "ten-gigabit": {
        "nodes": [(1, 1)],
        "cores": [16],
        "gigabytes": [20],
        "slice": ["scattered-30"],
        "link_mbit": [10_000],
        "systems": [SHARDWIRE, "*-polars-zstd-dict", "*-polars-lz4-dict"],
    },
    "latency": {"slice": ["100-rows"], "link_mbit": [1000], "systems": [SHARDWIRE, "*-plain"]},
    "tables": {
        "table": [
            "wide",
            "text",
            "high-entropy",
            "nulls",
            "skewed",
            "nycflights",
            "metrics",
            "source-code",
        ],
        "gigabytes": [3],
        "slice": ["scattered-30"],
        "link_mbit": [50],
        "systems": [SHARDWIRE, "*-zstd*"],
    },
}
# gigabytes=None gives each bottleneck link this share, so that all shapes take equally long.
GIGABYTES_PER_LINK = 0.08


def select_systems(patterns: Sequence[str]) -> tuple[str, ...]:
    for pattern in patterns:
        if not any(fnmatch(name, pattern) for name in SYSTEMS):
            raise ValueError(f"{pattern!r} matches none of the systems: {', '.join(SYSTEMS)}")
    return tuple(name for name in SYSTEMS if any(fnmatch(name, pattern) for pattern in patterns))


def expand_cases(options: Options) -> list[Case]:
    dimensions = {**DEFAULT_OPTIONS, **options}
    patterns = dimensions.pop("systems")
    cases = []
    for combination in product(*dimensions.values()):
        values = dict(zip(dimensions, combination, strict=True))
        nodes, cores, tls = values["nodes"], values["cores"], values["tls"] == "on"
        gigabytes = values["gigabytes"] or GIGABYTES_PER_LINK * min(nodes)
        case = Case(
            Deployment(*nodes, tls, cores),
            Source(values["table"], gigabytes, values["replicas"]),
            values["slice"],
            values["link_mbit"] or None,
            values["queue_kib"],
            select_systems(patterns),
        )
        cases.append(case)
    return cases
