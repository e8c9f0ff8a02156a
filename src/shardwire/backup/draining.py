"""Copies a draining node's backup files to other nodes, because its disk leaves with it."""

from contextlib import suppress
from functools import partial

from shardwire.arrays.appends import list_writable_nodes
from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.backup import messages
from shardwire.backup.inventory import check_backup, load_inventory, read_record, run_on_nodes
from shardwire.backup.messages import Backup, Check
from shardwire.backup.operations import run_exclusively
from shardwire.context import ControlContext
from shardwire.errors import CorruptDataError, InvalidRequestError


async def copy_backups(context: ControlContext, node: int) -> list[Backup]:
    """Return the backups that no longer need `node`. A shared directory has their files already."""
    try:
        inventory = await load_inventory(context, None)
    except InvalidRequestError:
        # A node has no backup_directory of this cluster, so no backup operation works.
        return []
    backups = []
    for array in sorted({each.backup.name for each in inventory.locations if node in each.nodes}):
        copy = partial(_copy_array_backups, context, array, node)
        backups += await run_exclusively(context, array, f"drain/{node}", copy, LEASE_TTL_SECONDS)
    return backups


async def _copy_array_backups(context: ControlContext, array: str, node: int) -> list[Backup]:
    inventory, backups = await load_inventory(context, array), []
    targets = inventory.nodes.intersection(list_writable_nodes(context)) - {node}
    for location in inventory.locations:
        if not targets or node not in location.nodes or location.backup.error:
            continue
        # A backup without an intact manifest cannot be restored from any node.
        with suppress(CorruptDataError):
            begin = messages.BackupRequest(array, location.backup_id)
            await run_on_nodes(context, messages.BEGIN_BACKUP, begin, targets)
            await check_backup(context, location, targets, Check.RETAIN, draining_node=node)
            # A node's own drain copies only the backups whose record it has.
            if new_nodes := targets - location.nodes:
                record = await read_record(context, location)
                write = messages.WriteRecordRequest(array, location.backup_id, record)
                await run_on_nodes(context, messages.WRITE_RECORD, write, new_nodes)
            backups.append(location.backup)
    return backups
