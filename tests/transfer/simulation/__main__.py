"""Runs many schedules, or prints the events of one."""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from shardwire.transfer.coordinator import events
from tests.transfer.simulation.schedule import Schedule, run_schedule


def describe_outcome(options, seed):
    try:
        return run_schedule(seed, *options)
    except Exception as error:
        print(f"{seed=}: {error!r}", flush=True)
        return "violation"


def print_trace(options, seed):
    schedule = Schedule(seed, *options)
    schedule.platform.trace = []
    print(schedule.record, schedule.platform.workers, sep="\n")
    try:
        schedule.run()
    finally:
        for time, node, event in schedule.platform.trace:
            if isinstance(event, events.Succeeded | events.Failed):
                outcome = event.error if isinstance(event, events.Failed) else event.result
                event = f"{type(event.command).__name__} {event.command.key[1]} -> {outcome!r}"
            print(f"{time:8.3f} node {node}: {event}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--trace", type=int, metavar="SEED", help="print one schedule's events")
    parser.add_argument("--refresh", action="store_true", help="simulate refreshes")
    parser.add_argument("--local", action="store_true", help="the pin shares the failure domains")
    parser.add_argument("--shuffle", action="store_true", help="partition or sort the slice")
    arguments = parser.parse_args()
    options = arguments.refresh, arguments.local, arguments.shuffle
    if arguments.trace is not None:
        raise SystemExit(print_trace(options, arguments.trace))
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.processes) as pool:
        describe_seed = partial(describe_outcome, options)
        outcomes = Counter(pool.map(describe_seed, seeds, chunksize=50))
    print(dict(outcomes))
    raise SystemExit(int("violation" in outcomes))
