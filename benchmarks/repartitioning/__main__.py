"""Time pulls that partition and sort by a Zipf key against a plain pull, Flight and Dask.

All systems have the same links, cores and encryption, and DuckDB checks every keyed result.
Requires root.
"""

import argparse
import logging
import random
import signal
import statistics
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from fnmatch import fnmatch
from functools import cache, partial
from itertools import product

import shardwire
from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.peers.flight_fleet import create_key_pair
from benchmarks.peers.messages import Variant
from benchmarks.processes import create_process_pool, pin_nodes
from benchmarks.repartitioning import systems
from benchmarks.repartitioning.oracle import PartitionOracle
from benchmarks.results import Run
from benchmarks.runner import INITIAL_LINK_MBIT, is_warm, measure_run
from benchmarks.shardwire_system import DESTINATION_CLUSTER, SOURCE_CLUSTER, ShardwireSystem
from benchmarks.slices import SLICES, build_predicate
from benchmarks.transfer import parse_node_counts

logger = logging.getLogger("benchmarks")

KEYS = {"integer": "sensor_id", "string": "sensor_name"}
PLAIN, PARTITIONED, SORTED = (f"shardwire-{name}" for name in ("plain", "partitioned", "sorted"))
CODECS = {"": Variant(), "-dict": Variant(None, True), "-lz4-dict": Variant("lz4", True)}
# A peer's name ends with its partitions for each destination node, or with "core" for one a core.
FLIGHT_PEERS = {
    f"flight-{engine}{codec}-{share}": (engine, CODECS[codec], share)
    for engine, codec, share in product(("polars", "duckdb"), CODECS, ("1", "core"))
}
DASK_PEERS = {"dask-core": 1, "dask-2-core": 2}
SYSTEMS = (PLAIN, PARTITIONED, SORTED, *FLIGHT_PEERS, *DASK_PEERS)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m benchmarks.repartitioning", description=__doc__)
    parser.add_argument("--nodes", type=parse_node_counts, default=(4, 4), help="default: 4:4")
    parser.add_argument("--cores", type=int, default=4, help="for each node; default: 4")
    parser.add_argument("--tls", choices=["on", "off"], default="on")
    parser.add_argument("--link-mbit", type=int, default=0, help="default: unshaped")
    parser.add_argument("--gigabytes", type=float, default=12, help="source size; default: 12")
    slices = [name for name in SLICES if name.startswith(("scattered", "all"))]
    parser.add_argument("--slice", choices=slices, default="scattered-30")
    parser.add_argument("--keys", nargs="+", choices=KEYS, default=list(KEYS))
    parser.add_argument("--systems", nargs="+", default=["*"], help=f"globs of {SYSTEMS}")
    parser.add_argument("--trials", type=int, default=3, help="runs that choose a peer's variant")
    parser.add_argument("--warmups", type=int, default=10, help="at most; they end when stable")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    return parser


def select_fastest(runs: Mapping[str, Sequence[Run]]) -> list[str]:
    """Return Shardwire's pulls, and each peer's variant with the fastest run."""
    fastest: dict[str, str] = {}
    for name in sorted(runs, key=lambda name: min(run.seconds for run in runs[name])):
        fastest.setdefault(name if name.startswith("shardwire") else name.split("-")[0], name)
    return [name for name in runs if name in fastest.values()]


def format_runs(runs: Mapping[str, Sequence[Run]]) -> str:
    def get_median(name: str, field: str) -> float:
        return statistics.median(getattr(run, field) for run in runs[name])

    lines = []
    for name, each in runs.items():
        line = f"{name}: {' '.join(f'{run.seconds:.2f}' for run in each)} s"
        if (base := PLAIN if name.startswith("shardwire") else SORTED) in runs and base != name:
            ratio = get_median(name, "seconds") / get_median(base, "seconds")
            line += f" ({ratio:.2f}x {base.split('-')[1]})"
        source, destination = (
            get_median(name, f"{side}_cpu_seconds") for side in ("source", "destination")
        )
        line += f"; CPU {source:.2f} + {destination:.2f} s"
        phases = each[-1].details.get("status", {}).get("phase_seconds", {})
        lines.append(line + "".join(f", {p} {t:.2f}" for p, t in phases.items() if t >= 0.02))
    return "\n".join(lines)


def run_benchmark(stack: ExitStack, arguments: argparse.Namespace) -> None:
    names = [name for name in SYSTEMS if any(fnmatch(name, glob) for glob in arguments.systems)]
    (source_count, destination_count), has_tls = arguments.nodes, arguments.tls == "on"
    directory = stack.enter_context(create_data_directory())
    pool = stack.enter_context(create_process_pool())
    dataset = define_dataset("named-events", arguments.gigabytes, source_count, arguments.seed)
    write_dataset(pool, directory, dataset)
    create_key_pair(directory)
    platform = shardwire.LocalPlatform(
        {SOURCE_CLUSTER: source_count, DESTINATION_CLUSTER: destination_count},
        link_mbit=INITIAL_LINK_MBIT,
        tls=has_tls,
        core_count=arguments.cores,
    )
    plain = ShardwireSystem(stack.enter_context(platform), pool, source_count, destination_count)
    topology, predicate = plain.topology, build_predicate(dataset, arguments.slice)
    topology.network.set_link_rate(None)
    plain.load_dataset(directory, dataset, None)
    setup = systems.Setup(topology, directory, arguments.cores, has_tls)
    start_peer = cache(lambda start: stack.enter_context(start(setup)))
    plain_oracle = Oracle(pool, directory, source_count, predicate)
    keyed_oracle = PartitionOracle(directory, source_count, predicate)
    topology.network.set_link_rate(arguments.link_mbit or None)

    @cache
    def get_system(name: str, key: str) -> object:
        if name in FLIGHT_PEERS:
            engine, variant, share = FLIGHT_PEERS[name]
            count = arguments.cores if share == "core" else int(share)
            fleet = start_peer(systems.start_flight_nodes)
            system = systems.FlightSystem(fleet, key, engine, variant, count)
        elif name in DASK_PEERS:
            count = DASK_PEERS[name] * arguments.cores * len(topology.hosts)
            system = systems.DaskSystem(start_peer(systems.start_dask_cluster), key, count)
        elif name == PLAIN:
            system = plain
        else:
            system = systems.PartitionedShardwire(platform, pool, setup, key, name == SORTED)
        pin_nodes(system.list_node_pids(), arguments.cores)
        return system

    def run_system(key: str, name: str) -> Run:
        oracle = plain_oracle if name == PLAIN else keyed_oracle
        run = measure_run(get_system(name, key), topology, predicate, oracle, "alternating", False)
        logger.info("%s by %s: %.3f s, verified", name, key, run.seconds)
        return run

    for kind in arguments.keys:
        run = partial(run_system, KEYS[kind])
        warmups = {name: [run(name) for _ in range(arguments.trials)] for name in names}
        runs: dict[str, list[Run]] = {name: [] for name in select_fastest(warmups)}
        for name in runs:
            while len(warmups[name]) < arguments.warmups:
                if is_warm(warmups[name], plain_oracle.logical_bytes):
                    break
                warmups[name].append(run(name))
        for name in [*runs] * arguments.runs:
            runs[name].append(run(name))
        print(f"{kind} key, {plain_oracle.logical_bytes / 1e9:.2f} GB, seed {arguments.seed}")
        print(format_runs(runs), flush=True)
        slower = [f"{n} {min(r.seconds for r in warmups[n]):.2f}" for n in names if n not in runs]
        print(f"Best trial of slower variants: {', '.join(slower) or 'none'}", flush=True)


def main() -> None:
    arguments = build_parser().parse_args()
    logging.basicConfig(format="[%(relativeCreated)6d ms] %(message)s")
    logger.setLevel(logging.INFO)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        run_benchmark(stack, arguments)


if __name__ == "__main__":
    main()
