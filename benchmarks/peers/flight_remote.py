"""Time the Flight peer on nodes that already run, for example on separate machines.

Start `python -m benchmarks.peers.flight_node` on each machine first. This process generates its
own copy of the table for the oracle.
"""

import argparse
import json
import time
from pathlib import Path

from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.peers.fleet import PEERS, PeerSystem
from benchmarks.peers.flight_fleet import FlightFleet
from benchmarks.processes import create_process_pool
from benchmarks.slices import SLICES, Predicate, build_predicate
from benchmarks.tables import TABLES

VARIANTS = {name: variant for name, (transport, variant) in PEERS.items() if transport == "flight"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sources", required=True, nargs="+", metavar="HOST:PORT")
    parser.add_argument("--destinations", required=True, nargs="+", metavar="HOST:PORT")
    parser.add_argument("--cores", type=int, default=1, help="parallel streams for each overlap")
    parser.add_argument("--tls-directory", type=Path)
    parser.add_argument("--table", choices=TABLES, default="events")
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--slice", nargs="+", choices=SLICES, default=["scattered-30", "range"])
    parser.add_argument("--systems", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--runs", type=int, default=3)
    return parser.parse_args()


def time_transfer(system: PeerSystem, predicate: Predicate, oracle: Oracle) -> float:
    start_time = time.perf_counter()
    system.transfer_slice(predicate)
    seconds = time.perf_counter() - start_time
    system.verify_result(oracle)
    return round(seconds, 4)


def main() -> None:
    arguments = parse_arguments()
    fleet = FlightFleet(
        arguments.sources, arguments.destinations, arguments.cores, arguments.tls_directory
    )
    shard_count = fleet.source_count
    dataset = define_dataset(arguments.table, arguments.gigabytes, shard_count, arguments.seed)
    fleet.wait_until_ready()
    fleet.load_dataset(dataset)
    systems = [PeerSystem(fleet, VARIANTS[name]) for name in arguments.systems]
    with create_data_directory() as directory, create_process_pool() as pool:
        write_dataset(pool, directory, dataset)
        for slice_name in arguments.slice:
            predicate = build_predicate(dataset, slice_name)
            oracle = Oracle(pool, directory, shard_count, predicate)
            rounds = [
                [time_transfer(system, predicate, oracle) for system in systems]
                for _ in range(1 + arguments.runs)
            ]
            for name, warmup_seconds, *seconds in zip(arguments.systems, *rounds, strict=True):
                result = {"slice": slice_name, "system": name, "bytes": oracle.logical_bytes}
                print(json.dumps(result | {"warmup_seconds": warmup_seconds, "seconds": seconds}))


if __name__ == "__main__":
    main()
