"""Run a workload under faults and check its history. The exit code is 1 after any violation."""

import argparse
import dataclasses
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, product
from pathlib import Path

from chaos.catalog_losses import run_catalog_losses
from chaos.defects import DEFECTS
from chaos.full_memory import run_full_memory
from chaos.history import SIDES
from chaos.main_job import run_main_job
from chaos.memory import run_memory_workload
from chaos.pipelines import run_pipelines
from chaos.profiles import PROFILES, Profile, WorkloadOptions
from chaos.rack_loss import RACK_FAULTS, run_rack_loss
from chaos.report import report_histories
from chaos.runner import run_local_seed, run_workload
from chaos.schedule import FAULT_KINDS
from chaos.single_faults import run_single_faults

_CHOICES = {"kinds": FAULT_KINDS, "defects": list(DEFECTS)}
_CORES_PER_RUN = 6


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m chaos", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a platform for each seed and inject faults")
    local.add_argument("--seeds", type=int, nargs="+", default=[1])
    local.add_argument("--profiles", nargs="+", choices=PROFILES, default=["standard"])
    _add_options(local, Profile)
    suite = commands.add_parser("suite", help="run every profile once: over 1,000 faults")
    suite.add_argument("--first-seed", type=int, default=1, help="each profile takes the next")
    for command in (local, suite):
        job_count = max(1, len(os.sched_getaffinity(0)) // _CORES_PER_RUN)
        command.add_argument("--jobs", type=int, default=job_count, help="concurrent runs")
    deployed = commands.add_parser("deployed", help="use running clusters and inject no faults")
    for side in SIDES:
        deployed.add_argument(f"--{side}", type=Path, required=True, help="a profile file")
    deployed.add_argument("--seed", type=int, default=1)
    deployed.add_argument("--seconds", type=float, default=120.0, help="the workload's duration")
    for command in (local, deployed):
        _add_options(command, WorkloadOptions)
    main_job = commands.add_parser("main-job", help="lose two nodes in a pull from 64 onto 24")
    main_job.add_argument("--seed", type=int, default=1)
    main_job.add_argument("--resident-share", type=float, default=0.0, help="of older data")
    catalog = commands.add_parser("catalog", help="give etcd old or no data while clients write")
    catalog.add_argument("--seed", type=int, default=1)
    catalog.add_argument("--episode-count", type=int, default=5)
    single = commands.add_parser("single-faults", help="lose one machine, or etcd, at a time")
    single.add_argument("--seed", type=int, default=1)
    single.add_argument("--node-count", type=int, default=3)
    rack_loss = commands.add_parser("rack-loss", help="lose one of two racks under load")
    rack_loss.add_argument("--seed", type=int, default=1)
    rack_loss.add_argument("--fault", choices=RACK_FAULTS, default=RACK_FAULTS[0])
    full = commands.add_parser("full-memory", help="mixed load on clusters that are 95%% full")
    full.add_argument("--seed", type=int, default=1)
    full.add_argument("--seconds", type=float, default=1200.0)
    pipelines = commands.add_parser("pipelines", help="combine features on nested rows")
    memory = commands.add_parser("memory", help="touch far more bytes than requests select")
    for command in (pipelines, memory):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--fault-count", type=int, default=60)
    for command in (local, suite, deployed, main_job, catalog, pipelines, memory):
        command.add_argument("--output-directory", type=Path, help="default: a temporary one")
    check = commands.add_parser("check", help="check saved histories")
    check.add_argument("directories", type=Path, nargs="+")
    return parser.parse_args()


def _add_options(parser: argparse.ArgumentParser, options_type: type) -> None:
    for field in dataclasses.fields(options_type):
        flag = f"--{field.name.replace('_', '-')}"
        if choices := _CHOICES.get(field.name):
            parser.add_argument(flag, nargs="+", choices=choices)
        elif field.type in (int, float):
            parser.add_argument(flag, type=field.type)


def _override_options(options, arguments: argparse.Namespace):
    values = {f.name: getattr(arguments, f.name, None) for f in dataclasses.fields(options)}
    return dataclasses.replace(options, **{k: v for k, v in values.items() if v is not None})


def _create_directories(parent: Path | None, names: list[str]) -> list[Path]:
    parent = (parent or Path(tempfile.mkdtemp(prefix="chaos-"))).absolute()
    directories = [parent / name for name in names]
    for directory in directories:
        if directory.exists():
            sys.exit(f"{directory} already exists; choose another --output-directory")
        directory.mkdir(parents=True)
    print(f"histories and logs: {parent}", flush=True)
    return directories


def run_profiles(runs: list[tuple[str, int]], arguments: argparse.Namespace) -> list[Path]:
    def run_profile(run: tuple[str, int], directory: Path) -> None:
        name, seed = run
        profile = _override_options(PROFILES[name], arguments)
        workload = _override_options(profile.workload, arguments)
        process = multiprocessing.get_context("spawn").Process(
            target=run_local_seed,
            args=(seed, directory, dataclasses.replace(profile, workload=workload)),
            daemon=True,
        )
        process.start()
        process.join()

    names = [f"{name}-{seed}" for name, seed in runs]
    directories = _create_directories(arguments.output_directory, names)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(run_profile, runs, directories))
    return directories


def run_deployed(arguments: argparse.Namespace) -> list[Path]:
    [directory] = _create_directories(arguments.output_directory, [f"deployed-{arguments.seed}"])
    profiles = {side: str(getattr(arguments, side).absolute()) for side in SIDES}
    options = _override_options(WorkloadOptions(), arguments)
    with run_workload(arguments.seed, profiles, directory, options):
        print(f"the workload runs for {arguments.seconds} s; inject faults now", flush=True)
        time.sleep(arguments.seconds)
    return [directory]


def _print_violations(violations: list[str]) -> int:
    """Return the exit code."""
    print("\n".join(violations) or "no violations")
    return 1 if violations else 0


def main() -> int:
    arguments = parse_arguments()
    match arguments.command:
        case "local":
            runs = list(product(arguments.profiles, arguments.seeds))
            directories = run_profiles(runs, arguments)
        case "suite":
            if os.geteuid() != 0:
                sys.exit("the suite's network faults require root")
            directories = run_profiles(list(zip(PROFILES, count(arguments.first_seed))), arguments)
        case "main-job":
            names = [f"main-job-{arguments.seed}"]
            [directory] = _create_directories(arguments.output_directory, names)
            run_main_job(arguments.seed, arguments.resident_share, directory)
            return 0
        case "catalog":
            names = [f"catalog-{arguments.seed}"]
            [directory] = _create_directories(arguments.output_directory, names)
            violations, totals = run_catalog_losses(
                arguments.seed, arguments.episode_count, directory
            )
            print(f"seed {arguments.seed}: {dict(sorted(totals.items()))}")
            return _print_violations(violations)
        case "single-faults":
            return _print_violations(run_single_faults(arguments.seed, arguments.node_count))
        case "rack-loss":
            return _print_violations(run_rack_loss(arguments.seed, arguments.fault))
        case "full-memory":
            return _print_violations(run_full_memory(arguments.seed, arguments.seconds))
        case "pipelines" | "memory":
            names = [f"{arguments.command}-{arguments.seed}"]
            [directory] = _create_directories(arguments.output_directory, names)
            run = run_pipelines if arguments.command == "pipelines" else run_memory_workload
            return _print_violations(run(arguments.seed, arguments.fault_count, directory))
        case "deployed":
            directories = run_deployed(arguments)
        case _:
            directories = arguments.directories
    return 1 if report_histories(directories) else 0


if __name__ == "__main__":
    sys.exit(main())
