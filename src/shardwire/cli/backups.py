"""The `backup` commands."""

import argparse
from collections.abc import Sequence

from shardwire.backup.messages import Backup
from shardwire.cli.command import Commands, add_command, add_command_group, open_client
from shardwire.cli.output import format_bytes, format_table, print_result


def register_commands(commands: Commands) -> None:
    group = add_command_group(commands, "backup", "save arrays on disk and restore them")
    add_command(group, "list", list_backups, "list backups, oldest first")
    create = add_command(group, "create", create_backup, "back up an array's current version")
    create.add_argument(
        "--verify",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="read reused files and replace the damaged ones",
    )
    restore = add_command(group, "restore", restore_backup, "restore an array from a backup")
    verify = add_command(group, "verify", verify_backup, "read and check every file of a backup")
    for parser in (restore, verify):
        parser.add_argument("--version", help="the backup's version (default: the newest)")
    restore.add_argument("--new-name", help="restore under this name")
    restore.add_argument("--replace", action="store_true", help="replace an existing array")
    delete = add_command(group, "delete", delete_backups, "delete backups of an array")
    selection = delete.add_mutually_exclusive_group(required=True)
    selection.add_argument("--version", help="delete the backup of this version")
    selection.add_argument("--keep", type=int, help="delete all but this many newest backups")
    for parser in (create, restore, verify, delete):
        parser.add_argument("name", help="array name")


def list_backups(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        backups = client.list_backups()
    print_result(arguments, backups, _format_backups(backups))


def create_backup(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        backup = client.create_backup(arguments.name, verify=arguments.verify)
    text = f"Backed up {_format_backup(backup)}, {format_bytes(backup.written_bytes)} written"
    print_result(arguments, backup, text)


def restore_backup(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        backup = client.restore_backup(
            arguments.name,
            version=arguments.version,
            replace=arguments.replace,
            new_name=arguments.new_name,
        )
    print_result(arguments, backup, f"Restored {_format_backup(backup)}")


def verify_backup(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        backup = client.verify_backup(arguments.name, version=arguments.version)
    print_result(arguments, backup, f"Verified {_format_backup(backup)}")


def delete_backups(arguments: argparse.Namespace) -> None:
    with open_client(arguments) as client:
        backups = client.delete_backups(
            arguments.name, version=arguments.version, keep=arguments.keep
        )
    lines = [f"Deleted the backup of {_format_backup(backup)}" for backup in backups]
    print_result(arguments, backups, "\n".join(lines) or "No backup was deleted")


def _format_backup(backup: Backup) -> str:
    return f"{backup.name}: version {backup.version}, {backup.row_count:,} rows"


def _format_backups(backups: Sequence[Backup]) -> str:
    rows = [
        (
            backup.name,
            backup.version,
            backup.created_at.isoformat(timespec="seconds"),
            f"{backup.row_count:,}",
            backup.error or format_bytes(backup.stored_bytes),
        )
        for backup in backups
    ]
    return format_table(["NAME", "VERSION", "CREATED", "ROWS", "SIZE"], rows)
