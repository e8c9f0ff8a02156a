"""Print the costs of commands, or their latencies beside many arrays or pulls. All need etcd."""

import argparse
import tempfile
from pathlib import Path

from benchmarks.commands import array_count, beside_pulls, costs, tracing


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
    add = subparsers.add_parser("pulls", description=beside_pulls.__doc__).add_argument
    add("--nodes", type=int, nargs="+", default=[2], help="the nodes of each side")
    add("--node-cores", type=int, help="pin each node to this many; default: both sides share all")
    add("--rows", type=int, default=16_000_000)
    add("--node-gigabytes", type=float, default=4)
    add("--pulls", type=int, default=4, help="the number of concurrent pulls")
    add("--rate", type=float, default=12, help="commands a second, on both sides together")
    add("--seconds", type=float, default=12, help="the duration of each phase with both loads")
    add("--rounds", type=int, default=3)
    add("--busy-host", action="store_true", help="spin on every core during the rounds")
    options = parser.parse_args()
    if options.name == "pulls":
        for node_count in options.nodes:
            beside_pulls.print_latencies(node_count, options)
        return
    with tempfile.TemporaryDirectory() as directory:
        is_delayed = tracing.start_tracing(Path(directory))
        for node_count in options.nodes:
            if options.name == "costs":
                costs.print_costs(node_count, is_delayed, options)
            else:
                array_count.print_growth(node_count, options)


if __name__ == "__main__":
    main()
