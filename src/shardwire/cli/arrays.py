"""The `ls`, `describe`, `pin`, `query`, `create-array` and `drop` commands."""

import argparse
import os
import signal
import subprocess
import sys
from contextlib import suppress

from shardwire.cli.command import Commands, add_command, open_client
from shardwire.cli.output import (
    format_arrow_table,
    format_bytes,
    format_table,
    list_json_rows,
    print_json,
    print_result,
)
from shardwire.cli.transfers import add_order_options
from shardwire.cli.versions import add_if_version_option, add_version_option
from shardwire.client.display import format_sections
from shardwire.errors import ArrayNotFoundError
from shardwire.system.signal_handlers import handle_signals

_MAX_PRINTED_RANGE_COUNT = 20

_ARRAY_FIELDS = ("name", "row_count", "logical_bytes", "stored_bytes")
_SHARD_FIELDS = ("node", "start", "stop", "logical_bytes", "stored_bytes")


def register_commands(commands: Commands) -> None:
    ls = add_command(commands, "ls", list_arrays, "list arrays")
    ls.add_argument("-l", "--long", action="store_true", help="also show rows and sizes")
    describe = add_command(commands, "describe", describe_array, "show columns and shards")
    describe.add_argument("name", help="array name")
    for parser in (ls, describe):
        parser.add_argument("--cluster", help="show what may be pulled from this cluster")
    pin = add_command(commands, "pin", pin_version, "keep a version readable")
    pin.add_argument("name", help="array name")
    pin.add_argument(
        "--run",
        nargs=argparse.REMAINDER,
        help="run this command with SHARDWIRE_VERSION set (default: wait for an interrupt)",
    )
    query = add_command(commands, "query", run_query, "run a SQL query")
    query.add_argument("sql", help="SELECT statement")
    for parser in (describe, pin, query):
        add_version_option(parser)
    create = add_command(commands, "create-array", create_array, "publish the result of a query")
    create.add_argument("name", help="array name")
    create.add_argument("sql", help="SELECT statement")
    create.add_argument("--mode", choices=["create", "replace", "append"], default="create")
    create.add_argument("--replicas", type=int, help="default: 2")
    add_order_options(create)
    add_if_version_option(create)
    drop = add_command(commands, "drop", drop_array, "remove an array")
    drop.add_argument("name", help="array name")
    add_if_version_option(drop)


def create_array(arguments: argparse.Namespace) -> None:
    names = ("mode", "replicas", "partition_by", "sort_by", "if_version")
    options = {name: getattr(arguments, name) for name in names}
    with open_client(arguments) as client:
        row_count = client.create_array(arguments.name, arguments.sql, **options)
    result = {"name": arguments.name, "row_count": row_count}
    print_result(arguments, result, f"Wrote {row_count:,} rows to {arguments.name}")


def list_arrays(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        names = client.list_arrays(cluster=arguments.cluster)
        if not arguments.long:
            print_result(arguments, names, "\n".join(names))
            return
        descriptions = []
        for name in names:
            # The array may have been dropped since the listing.
            with suppress(ArrayNotFoundError):
                descriptions.append(client.describe(name, cluster=arguments.cluster))
    result = [{name: getattr(item, name) for name in _ARRAY_FIELDS} for item in descriptions]
    rows = [
        (
            item.name,
            f"{item.row_count:,}",
            format_bytes(item.logical_bytes),
            format_bytes(item.stored_bytes),
        )
        for item in descriptions
    ]
    print_result(arguments, result, format_table(["NAME", "ROWS", "SIZE", "STORED"], rows))


def describe_array(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        description = client.describe(
            arguments.name, cluster=arguments.cluster, version=arguments.version
        )
    shards = description.shards
    result = {
        "name": arguments.name,
        "version": description.version,
        "row_count": description.row_count,
        "logical_bytes": description.logical_bytes,
        "stored_bytes": description.stored_bytes,
        "replicas": description.replicas,
        "partition_by": description.partition_by,
        "sort_by": description.sort_by,
        "schema": [
            {"name": field.name, "type": str(field.type), "nullable": field.nullable}
            for field in description.schema
        ],
        "shards": [{name: getattr(shard, name) for name in _SHARD_FIELDS} for shard in shards],
    }
    losses = {"lost": description.lost_ranges, "unavailable": description.unavailable_ranges}
    for state, ranges in losses.items():
        result[f"{state}_ranges"] = [{"start": rows.start, "stop": rows.stop} for rows in ranges]
    sections = [format_sections(description.list_sections())]
    if entries := [(state, rows.start, rows.stop) for state in losses for rows in losses[state]]:
        sections.append(format_table(["ROWS", "START", "STOP"], entries[:_MAX_PRINTED_RANGE_COUNT]))
        if len(entries) > _MAX_PRINTED_RANGE_COUNT:
            sections.append(f"--json lists all {len(entries):,} ranges.")
    print_result(arguments, result, "\n\n".join(sections))


def pin_version(arguments: argparse.Namespace) -> int:
    with (
        open_client(arguments) as client,
        client.pin_version(arguments.name, version=arguments.version) as pinned,
    ):
        if arguments.run:
            environment = os.environ | {"SHARDWIRE_VERSION": pinned.version}
            return _run_child(arguments.run, environment)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        print_result(arguments, {"name": pinned.name, "version": pinned.version}, pinned.version)
        sys.stdout.flush()
        while True:
            signal.pause()


def _is_in_foreground() -> bool:
    """Return whether this process is in the foreground group of a controlling terminal."""
    try:
        with open("/dev/tty", "rb", buffering=0) as terminal:
            return os.tcgetpgrp(terminal.fileno()) == os.getpgrp()
    except OSError:
        return False


def _run_child(command: list[str], environment: dict[str, str]) -> int:
    """Wait for `command` through signals, and return its exit code as a shell does."""
    process: subprocess.Popen[bytes] | None = None
    early_signals: list[int] = []

    def forward_signal(signal_number: int) -> None:
        if process is None:
            early_signals.append(signal_number)
        # A terminal also sends these two to the child.
        elif signal_number not in (signal.SIGINT, signal.SIGQUIT) or not _is_in_foreground():
            process.send_signal(signal_number)

    signal_numbers = signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGHUP
    with handle_signals(forward_signal, *signal_numbers):
        process = subprocess.Popen(command, env=environment)
        for signal_number in early_signals:
            process.send_signal(signal_number)
        exit_code = process.wait()
    return 128 - exit_code if exit_code < 0 else exit_code


def run_query(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        table = client.query(arguments.sql, version=arguments.version)
    if arguments.json:
        print_json(list_json_rows(table))
    else:
        print(format_arrow_table(table))


def drop_array(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        client.drop(arguments.name, if_version=arguments.if_version)
    print_result(arguments, {"dropped": arguments.name}, f"Dropped {arguments.name}")
