"""The `demo` command: a filtered pull between two local clusters, checked against pyarrow."""

from __future__ import annotations

import argparse
import sys
import time
from typing import TYPE_CHECKING

import shardwire
from shardwire.cli.command import Commands, add_command, parse_positive_integer
from shardwire.cli.output import format_arrow_table, format_bytes, print_result
from shardwire.cli.transfers import format_summary
from shardwire.local.resources import get_store_capacity

if TYPE_CHECKING:
    import pyarrow as pa

_BATCH_ROWS = 131_072
_CHANNEL_LIMIT = 300
# The second value applies below _MIN_STORE_CAPACITY, and fits a container's 64 MiB /dev/shm.
_DEFAULT_SIZES = {
    "source_nodes": (64, 5),
    "destination_nodes": (24, 3),
    "rows": (2_000_000, 200_000),
}
_MIN_STORE_CAPACITY = 3 << 30
_QUERY = (
    "SELECT site, count(*) AS alarms FROM slice WHERE is_alarm "
    "GROUP BY site ORDER BY alarms DESC, site LIMIT 5"
)


def register_commands(commands: Commands) -> None:
    summary = "pull a filtered slice between two clusters on this machine"
    parser = add_command(commands, "demo", run_demo, summary, uses_client=False)
    for name, (default, small_default) in _DEFAULT_SIZES.items():
        parser.add_argument(
            f"--{name.replace('_', '-')}",
            type=parse_positive_integer,
            help=f"default: {default}, or {small_default} on a machine with little memory",
        )
    parser.add_argument("--link-mbit", type=float, help="limit each node's link; requires root")


def run_demo(arguments: argparse.Namespace) -> None:
    import pyarrow.compute as pc

    def report_step(message: str) -> None:
        print(message, file=sys.stderr if arguments.json else sys.stdout, flush=True)

    is_small = get_store_capacity() < _MIN_STORE_CAPACITY
    sizes = {
        name: getattr(arguments, name) or (small_default if is_small else default)
        for name, (default, small_default) in _DEFAULT_SIZES.items()
    }
    clusters = {"mother": sizes["source_nodes"], "lab": sizes["destination_nodes"]}
    report_step(
        f"Starting clusters mother ({clusters['mother']} nodes) and lab ({clusters['lab']} nodes). "
        "The first run also compiles the scan kernels."
    )
    with shardwire.LocalPlatform(clusters, link_mbit=arguments.link_mbit) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        events = _generate_table(sizes["rows"])
        report_step(f"Writing {len(events):,} events ({format_bytes(events.nbytes)}) to mother")
        mother.write("events", events)

        where = f"channel < {_CHANNEL_LIMIT}"
        report_step(f"Pulling the rows where {where} onto lab")
        start_time = time.perf_counter()
        status = lab.pull("mother", "events", name="slice", where=where).wait()
        elapsed_seconds = time.perf_counter() - start_time
        report_step(format_summary(status))

        if lab.read("slice").read_all() != events.filter(pc.field("channel") < _CHANNEL_LIMIT):
            raise shardwire.ShardwireError("the slice differs from the result of pyarrow's filter")
        report_step("Verified: the slice equals the result of pyarrow's filter, row for row")
        answer = lab.query(_QUERY)
    result = {"transfer": status, "seconds": elapsed_seconds, "query": answer.to_pylist()}
    print_result(arguments, result, f"\n{_QUERY}\n{format_arrow_table(answer)}")


def _generate_table(row_count: int) -> pa.Table:
    import pyarrow as pa

    from shardwire.sample_data import generate_events

    return pa.Table.from_batches(
        generate_events(0, start_row, min(_BATCH_ROWS, row_count - start_row))
        for start_row in range(0, row_count, _BATCH_ROWS)
    )
