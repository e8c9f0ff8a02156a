"""The `outbound` commands, with which a source's operator controls transfers to other clusters."""

import argparse

from shardwire.cli.command import Commands, add_command, add_command_group, open_client
from shardwire.cli.output import format_bytes, format_table, print_result
from shardwire.errors import InvalidRequestError


def register_commands(commands: Commands) -> None:
    group = add_command_group(commands, "outbound", "control transfers out of this cluster")
    add_command(group, "list", list_pins, "list the pins of outbound transfers and long reads")
    cancel = add_command(group, "cancel", release_pin, "release a pin, which fails its transfer")
    cancel.add_argument("pin_id")
    cancel.add_argument(
        "--force", action="store_true", help="even if it backs committed rows that have one copy"
    )
    limit = add_command(group, "limit", limit_destination, "replace a destination's limits")
    limit.add_argument("cluster")
    limit.add_argument("--node-mbit", type=float, help="rate per source node (default: no limit)")
    limit.add_argument(
        "--max-transfers", type=int, help="running transfers; others queue (default: no limit)"
    )
    limit.add_argument("--clear", action="store_true", help="remove both limits")


def list_pins(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        pins = client.list_outbound()
    rows = [
        (
            pin.holder,
            pin.user or "-",
            pin.array,
            pin.transfer_id or "-",
            pin.phase or "reading",
            f"{format_bytes(round(pin.bytes_per_second))}/s" if pin.transfer_id else "-",
            pin.is_expiring,
            pin.pin_id,
        )
        for pin in pins
    ]
    headers = ["HOLDER", "USER", "ARRAY", "TRANSFER", "PHASE", "RATE", "EXPIRES", "PIN"]
    print_result(arguments, pins, format_table(headers, rows))


def release_pin(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        # The request is idempotent, so it would report success for a mistyped ID.
        if all(pin.pin_id != arguments.pin_id for pin in client.list_outbound()):
            raise InvalidRequestError(
                f"pin {arguments.pin_id!r} does not exist on {client.cluster!r}: "
                "pass a value from the PIN column of `shardwire outbound list`"
            )
        client.cancel_outbound(arguments.pin_id, force=arguments.force)
    print_result(arguments, {"released": arguments.pin_id}, f"Released {arguments.pin_id}")


def limit_destination(arguments: argparse.Namespace) -> None:
    limits = {"node_mbit": arguments.node_mbit, "max_transfers": arguments.max_transfers}
    if arguments.clear == any(value is not None for value in limits.values()):
        raise InvalidRequestError("pass either limits (--node-mbit, --max-transfers) or --clear")
    with open_client(arguments) as client:
        client.limit_destination(arguments.cluster, **limits)
    text = ", ".join(f"{name}={value}" for name, value in limits.items() if value is not None)
    print_result(arguments, limits, f"Limits of {arguments.cluster}: {text or 'none'}")
