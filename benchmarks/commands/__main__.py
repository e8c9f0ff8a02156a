"""Print the table of command costs, or the effect of many arrays. Both need etcd."""

import argparse
import tempfile
from pathlib import Path

from benchmarks.commands import array_count, costs, tracing


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.commands", description=__doc__)
    subparsers = parser.add_subparsers(dest="name", required=True)
    add = subparsers.add_parser("costs", description=costs.__doc__).add_argument
    add("--nodes", type=int, nargs="+", default=[4, 16, 64])
    add("--seconds", type=float, default=1.5, help="the duration of each command's run")
    add("--commands", nargs="+", default=[""], help="substrings of the commands to run")
    add("--show-calls", action="store_true", help="also print the calls by endpoint")
    add = subparsers.add_parser("arrays", description=array_count.__doc__).add_argument
    add("--nodes", type=int, nargs="+", default=[8])
    add("--arrays", type=int, nargs="+", default=[10, 100_000], help="ascending array counts")
    add("--seconds", type=float, default=60, help="the duration of each latency measurement")
    add("--settle-seconds", type=float, default=10, help="the pause after each restart")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        is_delayed = tracing.start_tracing(Path(directory))
        for node_count in options.nodes:
            if options.name == "costs":
                costs.print_costs(node_count, is_delayed, options)
            else:
                array_count.print_growth(node_count, options)


if __name__ == "__main__":
    main()
