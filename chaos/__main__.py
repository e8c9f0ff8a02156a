"""Run a workload under faults and check its history. The exit code is 1 after any violation."""

import argparse
import dataclasses
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

from chaos.defects import DEFECTS
from chaos.history import SIDES
from chaos.report import report_histories
from chaos.runner import PlatformOptions, WorkloadOptions, run_local_seed, run_workload
from chaos.schedule import FAULT_KINDS

_CHOICES = {"kinds": FAULT_KINDS, "defects": list(DEFECTS)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m chaos", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a platform for each seed and inject faults")
    local.add_argument("--seeds", type=int, nargs="+", default=[1], help="run in parallel")
    _add_options(local, PlatformOptions)
    deployed = commands.add_parser("deployed", help="use running clusters and inject no faults")
    for side in SIDES:
        deployed.add_argument(f"--{side}", type=Path, required=True, help="a profile file")
    deployed.add_argument("--seed", type=int, default=1)
    deployed.add_argument("--seconds", type=float, default=120.0, help="the workload's duration")
    for command in (local, deployed):
        command.add_argument("--output-directory", type=Path, help="default: a temporary one")
        _add_options(command, WorkloadOptions)
    check = commands.add_parser("check", help="check saved histories")
    check.add_argument("directories", type=Path, nargs="+")
    return parser.parse_args()


def _add_options(parser: argparse.ArgumentParser, options_type: type) -> None:
    for field in dataclasses.fields(options_type):
        flag = f"--{field.name.replace('_', '-')}"
        if choices := _CHOICES.get(field.name):
            parser.add_argument(flag, nargs="+", choices=choices, default=field.default)
        else:
            parser.add_argument(flag, type=field.type, default=field.default, help="%(default)s")


def _build_options(arguments: argparse.Namespace, options_type: type):
    fields = dataclasses.fields(options_type)
    return options_type(**{field.name: getattr(arguments, field.name) for field in fields})


def _create_directories(parent: Path | None, seeds: list[int]) -> list[Path]:
    parent = (parent or Path(tempfile.mkdtemp(prefix="chaos-"))).absolute()
    directories = [parent / f"seed-{seed}" for seed in seeds]
    for directory in directories:
        if directory.exists():
            sys.exit(f"{directory} already exists; choose another --output-directory")
        directory.mkdir(parents=True)
    print(f"histories and logs: {parent}", flush=True)
    return directories


def run_local(arguments: argparse.Namespace) -> list[Path]:
    directories = _create_directories(arguments.output_directory, arguments.seeds)
    options = [_build_options(arguments, cls) for cls in (PlatformOptions, WorkloadOptions)]
    context = multiprocessing.get_context("spawn")
    processes = [
        context.Process(target=run_local_seed, args=(seed, directory, *options), daemon=True)
        for seed, directory in zip(arguments.seeds, directories, strict=True)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return directories


def run_deployed(arguments: argparse.Namespace) -> list[Path]:
    [directory] = _create_directories(arguments.output_directory, [arguments.seed])
    profiles = {side: str(getattr(arguments, side).absolute()) for side in SIDES}
    options = _build_options(arguments, WorkloadOptions)
    with run_workload(arguments.seed, profiles, directory, options):
        print(f"the workload runs for {arguments.seconds} s; inject faults now", flush=True)
        time.sleep(arguments.seconds)
    return [directory]


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        directories = arguments.directories
    else:
        directories = (run_local if arguments.command == "local" else run_deployed)(arguments)
    return 1 if report_histories(directories) else 0


if __name__ == "__main__":
    sys.exit(main())
