"""Run Shardwire and its peers alternately on the same links and data. Requires root.

Case options take several values and override the presets. Every combination is one case.
"""

import argparse
import logging
import os
import platform
import random
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

import msgspec

from benchmarks.cases import DEFAULT_OPTIONS, PRESETS, SYSTEMS, Case, expand_cases
from benchmarks.dataset import create_data_directory
from benchmarks.processes import REPOSITORY_ROOT, create_process_pool
from benchmarks.report import format_case, format_conditions, format_setup, format_summary
from benchmarks.runner import Settings, run_cases
from benchmarks.slices import SLICES
from benchmarks.tables import TABLES
from shardwire.cli.command import parse_positive_integer


def parse_node_counts(text: str) -> tuple[int, ...]:
    if text.count(":") != 1:
        raise argparse.ArgumentTypeError(f"expected SOURCES:DESTINATIONS, got {text!r}")
    return tuple(map(parse_positive_integer, text.split(":")))


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.transfer", description=__doc__)
    parser.add_argument("--preset", nargs="+", choices=PRESETS, default=[])
    cases = parser.add_argument_group("case options")
    cases.add_argument("--nodes", nargs="+", type=parse_node_counts, help="default: 64:24")
    cases.add_argument(
        "--tls", nargs="+", choices=["on", "off"], help="default: on; MPI never encrypts"
    )
    cases.add_argument(
        "--cores",
        nargs="+",
        type=parse_positive_integer,
        help="cores per node, pinned if the machine has enough; default: an equal, unpinned share",
    )
    cases.add_argument("--table", nargs="+", choices=TABLES, help="default: events")
    cases.add_argument("--gigabytes", nargs="+", type=float, help="source size; default: 6.1")
    cases.add_argument("--replicas", nargs="+", type=int, help="copies of Shardwire's source array")
    cases.add_argument("--slice", nargs="+", choices=SLICES, help="default: scattered-30 range")
    cases.add_argument("--link-mbit", nargs="+", type=int, help="0 is unshaped; default: 200")
    cases.add_argument("--queue-kib", nargs="+", type=int, help="switch queue; default: 1024")
    cases.add_argument("--systems", nargs="+", help=f"names or globs of: {', '.join(SYSTEMS)}")
    parser.add_argument("--runs", type=parse_positive_integer, default=3)
    parser.add_argument("--warmups", type=int, default=20, help="at most; they end when stable")
    parser.add_argument("--peer-python", default=sys.executable, help="the peers' interpreter")
    parser.add_argument("--no-scan", action="store_true", help="skip the first full scan")
    parser.add_argument(
        "--quick", action="store_true", help="only alternate, without a scan or a wait for memory"
    )
    parser.add_argument("--catalog", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: random")
    parser.add_argument(
        "--output",
        type=Path,
        default=REPOSITORY_ROOT / time.strftime("build/benchmarks/transfer-%Y%m%d-%H%M%S.json"),
    )
    parser.add_argument("--list", action="store_true", help="print the cases and exit")
    parser.add_argument("--verbose", action="store_true", help="log each run when it ends")
    return parser


def build_cases(arguments: argparse.Namespace) -> list[Case]:
    overrides = {name: values for name in DEFAULT_OPTIONS if (values := getattr(arguments, name))}
    presets = [PRESETS[name] for name in arguments.preset] or [{}]
    cases = [case for preset in presets for case in expand_cases({**preset, **overrides})]
    return list(dict.fromkeys(cases))


def run_benchmark(cases: list[Case], arguments: argparse.Namespace) -> None:
    results = []
    document = {
        "arguments": sys.argv[1:],
        "seed": arguments.seed,
        "catalog": arguments.catalog,
        "platform": platform.platform(),
        "core_count": len(os.sched_getaffinity(0)),
        "initial_load_average": os.getloadavg()[0],
        "results": results,
    }
    arguments.output.parent.mkdir(parents=True, exist_ok=True)
    with create_data_directory() as directory, create_process_pool() as pool:
        settings = Settings(
            pool=pool,
            directory=directory,
            catalog=arguments.catalog,
            seed=arguments.seed,
            peer_interpreter=arguments.peer_python,
            max_warmup_count=arguments.warmups,
            run_count=arguments.runs,
            has_scan=not (arguments.no_scan or arguments.quick),
            is_quick=arguments.quick,
        )
        with closing(run_cases(cases, settings)) as case_results:
            for result in case_results:
                results.append(result)
                # Saving after each case keeps the results of an interrupted benchmark.
                arguments.output.write_bytes(msgspec.json.format(msgspec.json.encode(document)))
                print(format_case(result), flush=True)
    print(f"Seed {arguments.seed}; saved {arguments.output}\n\n{format_summary(results)}")


def main() -> None:
    parser = build_parser()
    arguments = parser.parse_args()
    try:
        cases = build_cases(arguments)
    except ValueError as error:
        parser.error(str(error))
    if arguments.list:
        for case in cases:
            print(f"{format_setup(case)}, {format_conditions(case)}: {' '.join(case.systems)}")
        return
    if os.geteuid() != 0:
        parser.error(f"network namespaces require root, but the user ID is {os.geteuid()}")
    logging.basicConfig(format="[%(relativeCreated)6d ms] %(message)s")
    logging.getLogger("benchmarks").setLevel(logging.DEBUG if arguments.verbose else logging.INFO)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run_benchmark(cases, arguments)


if __name__ == "__main__":
    main()
