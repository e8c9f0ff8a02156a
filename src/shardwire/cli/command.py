"""Command registration and the options that commands share."""

from __future__ import annotations

import argparse
import re
from collections.abc import Callable
from typing import TypeAlias

import shardwire

Commands: TypeAlias = "argparse._SubParsersAction[argparse.ArgumentParser]"
# Returns the exit code, or None for success.
Handler: TypeAlias = Callable[[argparse.Namespace], int | None]


def add_command(
    commands: Commands, name: str, handler: Handler, summary: str, *, uses_client: bool = True
) -> argparse.ArgumentParser:
    """Add a command with --json and, if `uses_client`, the options that `open_client` reads."""
    parser = commands.add_parser(name, help=summary, description=summary)
    parser.set_defaults(handler=handler)
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    if uses_client:
        parser.add_argument(
            "-p", "--profile", help="profile name or file (default: $SHARDWIRE_PROFILE)"
        )
    return parser


def add_command_group(commands: Commands, name: str, summary: str) -> Commands:
    """Add a command that has only subcommands. Pass the result to `add_command`."""
    parser = commands.add_parser(name, help=summary, description=summary)
    return parser.add_subparsers(title="commands", metavar="COMMAND", required=True)


def open_client(arguments: argparse.Namespace) -> shardwire.Client:
    return shardwire.connect(arguments.profile)


def parse_names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",")]


def parse_byte_count(text: str) -> int:
    """Parse a size such as 1048576, 500MB or 2GiB."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(?:([KMGT])(I?))?B?", text.upper())
    if match is None:
        raise argparse.ArgumentTypeError(f"expected a size such as 500MB or 2GiB, got {text!r}")
    number, prefix, binary_marker = match.groups()
    exponent = "KMGT".index(prefix) + 1 if prefix else 0
    return int(float(number) * (1024 if binary_marker else 1000) ** exponent)


def parse_assignment(text: str) -> tuple[str, str]:
    name, _, value = text.partition("=")
    if not name or not value:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, got {text!r}")
    return name, value


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)
