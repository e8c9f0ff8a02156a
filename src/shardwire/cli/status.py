"""The `status` command."""

import argparse

from shardwire.cli.command import Commands, add_command, open_client
from shardwire.cli.output import format_bytes, format_table, print_result
from shardwire.client.display import format_losses
from shardwire.cluster.messages import NodeStatus


def register_commands(commands: Commands) -> None:
    add_command(commands, "status", show_status, "show nodes and their memory")


def show_status(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        status = client.get_status()
    alive_count = sum(node.is_alive for node in status.nodes)
    summary = (
        f"{status.cluster}: {alive_count} of {len(status.nodes)} nodes alive, "
        f"{status.pin_count} pins, {format_bytes(status.under_replicated_bytes)} under-replicated"
    )
    summary += format_losses(status.lost_row_count, status.unavailable_row_count)
    headers = ["NODE", "ADDRESS", "STATE", "USED", "RESERVED", "BUDGET"]
    table = format_table(headers, map(_format_node, status.nodes))
    print_result(arguments, status, f"{summary}\n\n{table}")


def _format_node(node: NodeStatus) -> list[object]:
    state = ("alive" if node.is_alive else "down") + (", draining" if node.is_draining else "")
    byte_counts = (node.used_bytes, node.reserved_bytes, node.budget_bytes)
    sizes = [format_bytes(byte_count) if node.is_alive else "-" for byte_count in byte_counts]
    return [node.node, f"{node.address.host}:{node.address.control_port}", state, *sizes]
