"""The `pull`, `refresh`, `wait`, `transfers` and `cancel` commands."""

import argparse
import shlex
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from shardwire.cli.command import (
    Commands,
    add_command,
    open_client,
)
from shardwire.cli.output import format_bytes, format_table, print_result
from shardwire.cli.selection import add_selection_options, read_selection_options
from shardwire.cli.versions import add_if_version_option
from shardwire.client.display import format_sections
from shardwire.client.transfers import Transfer
from shardwire.errors import InsufficientMemoryError, ShardwireError
from shardwire.model.metadata import generate_id
from shardwire.transfer.messages import TransferStatus

_SLICE_OPTIONS = (
    *("source_cluster", "source_array", "name", "partition", "replicas"),
    *("partition_by", "partition_count", "colocate_with", "sort_by"),
)


def register_commands(commands: Commands) -> None:
    pull = add_command(commands, "pull", pull_slice, "copy a slice of another cluster's array")
    _add_pull_options(pull)
    refresh = add_command(commands, "refresh", refresh_slice, "bring a pulled array up to date")
    refresh.add_argument("name")
    refresh.add_argument("--where", help="a new SQL filter (default: that of the last pull)")
    _add_transfer_options(refresh, has_dry_run=False)
    wait = add_command(commands, "wait", wait_for_transfer, "follow a transfer until it ends")
    wait.add_argument("transfer_id")
    for parser in (pull, refresh, wait):
        parser.add_argument("--replicated", action="store_true", help="also wait for all copies")
    add_command(commands, "transfers", list_transfers, "list transfers into this cluster")
    cancel = add_command(commands, "cancel", cancel_transfer, "cancel a transfer")
    cancel.add_argument("transfer_id")


def _add_pull_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("source_cluster")
    parser.add_argument("source_array")
    parser.add_argument("--name", help="name of the new array (default: that of the source)")
    add_selection_options(parser)
    add_order_options(parser)
    parser.add_argument("--partition-count", type=int, help="default: 4 for each node")
    parser.add_argument(
        "--colocate-with", metavar="ARRAY", help="use the partition count and nodes of ARRAY"
    )
    parser.add_argument(
        "--partition",
        type=_parse_partition,
        default="bytes",
        help="bytes (default), rows, or one comma-separated weight per node",
    )
    parser.add_argument("--replicas", type=int, help="number of copies (default: 2)")
    parser.add_argument("--replace", action="store_true", help="replace an existing array")
    add_if_version_option(parser)
    _add_transfer_options(parser, has_dry_run=True)


def add_order_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--partition-by",
        type=lambda text: text.split(","),
        metavar="COLUMNS",
        help="comma-separated output columns whose equal values share a partition",
    )
    parser.add_argument(
        "--sort-by",
        type=lambda text: list(map(_parse_sort_key, text.split(","))),
        metavar="COLUMNS",
        help="comma-separated output columns, each as NAME or NAME:descending",
    )


def _parse_sort_key(text: str) -> tuple[str, str]:
    name, _, suffix = text.rpartition(":")
    directions = {"asc": "ascending", "desc": "descending"}
    direction = directions.get(suffix.lower(), suffix.lower())
    return (name, direction) if name and direction in directions.values() else (text, "ascending")


def _add_transfer_options(parser: argparse.ArgumentParser, has_dry_run: bool) -> None:
    parser.add_argument("--transfer-id", help="repeat an ID to join or retry its transfer")
    parser.add_argument("--stall-timeout", type=float, default=60, help="seconds without progress")
    parser.add_argument("--deadline", type=float, help="seconds for the whole transfer")
    mode = parser.add_mutually_exclusive_group()
    if has_dry_run:
        mode.add_argument("--dry-run", action="store_true", help="show the size and the schedule")
    mode.add_argument("--no-wait", action="store_true", help="print the ID once it is accepted")


def pull_slice(arguments: argparse.Namespace) -> None:
    options = {name: getattr(arguments, name) for name in _SLICE_OPTIONS}
    with open_client(arguments) as client:
        options |= read_selection_options(
            arguments, client, arguments.source_array, arguments.source_cluster
        )
        if arguments.dry_run:
            plan = client.plan_pull(**options)
            print_result(arguments, plan, format_sections(plan.list_sections()))
            if not plan.fits:
                raise InsufficientMemoryError(f"the slice does not fit on {client.cluster!r}")
            return
        options |= {"replace": arguments.replace, "if_version": arguments.if_version}
        _run_transfer(arguments, partial(client.pull, **options))


def refresh_slice(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        _run_transfer(arguments, partial(client.refresh, arguments.name, where=arguments.where))


def _run_transfer(arguments: argparse.Namespace, start_transfer: Callable[..., Transfer]) -> None:
    transfer_id = arguments.transfer_id or generate_id()
    with _explain_interrupt(arguments, transfer_id):
        transfer = start_transfer(
            transfer_id=transfer_id,
            stall_timeout=arguments.stall_timeout,
            deadline=arguments.deadline,
        )
        if arguments.no_wait:
            print_result(arguments, transfer.last_status, transfer.id)
        else:
            _follow_transfer(arguments, transfer)


def wait_for_transfer(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client, _explain_interrupt(arguments, arguments.transfer_id):
        _follow_transfer(arguments, client.get_transfer(arguments.transfer_id))


def list_transfers(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        statuses = [transfer.last_status for transfer in client.list_transfers()]
    rows = [
        (
            status.id,
            status.state,
            f"{status.progress:.0%}",
            f"{status.request.source_cluster}/{status.request.source_array}",
            status.request.name,
            format_bytes(status.logical_bytes),
            f"{status.elapsed_seconds:.0f} s",
            status.describe_activity(),
            status.error or "",
        )
        for status in statuses
    ]
    headers = ["ID", "STATE", "PROGRESS", "SOURCE", "NAME", "SIZE", "TIME", "DETAIL", "ERROR"]
    print_result(arguments, statuses, format_table(headers, rows))


def cancel_transfer(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        status = client.get_transfer(arguments.transfer_id).cancel()
    if status.state == "committed":
        raise ShardwireError(
            f"transfer {status.id!r} has already committed the array {status.request.name!r}"
        )
    print_result(arguments, status, f"Transfer {status.id}: {status.state}")


def format_summary(status: TransferStatus) -> str:
    phases = ", ".join(f"{name} {seconds:.2f} s" for name, seconds in status.phase_seconds.items())
    reused = f" ({status.reused_row_count:,} reused)" if status.reused_row_count else ""
    return (
        f"Committed {status.request.name}: {status.row_count:,} rows{reused}, "
        f"{format_bytes(status.logical_bytes)} ({format_bytes(status.wire_bytes)} on the wire)\n"
        f"Phases: {phases}"
    )


def _follow_transfer(arguments: argparse.Namespace, transfer: Transfer) -> None:
    from shardwire.client.progress import wait_with_progress

    wait = wait_with_progress if sys.stderr.isatty() else Transfer.wait
    status = wait(transfer, replicated=arguments.replicated)
    print_result(arguments, status, format_summary(status))


@contextmanager
def _explain_interrupt(arguments: argparse.Namespace, transfer_id: str) -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt:
        profile_options = ["-p", arguments.profile] if arguments.profile else []
        suffix = shlex.join([transfer_id, *profile_options])
        print(
            "\nInterrupted. An accepted transfer continues on the cluster.\n"
            f"  Reattach: shardwire wait {suffix}\n"
            f"  Cancel:   shardwire cancel {suffix}",
            file=sys.stderr,
        )
        raise


def _parse_partition(text: str) -> str | list[float]:
    if text in ("bytes", "rows"):
        return text
    try:
        return [float(weight) for weight in text.split(",")]
    except ValueError:
        raise argparse.ArgumentTypeError(
            f"expected bytes, rows or weights such as 1,2,1, got {text!r}"
        ) from None
