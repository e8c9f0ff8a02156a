"""Copies a draining node's backup files to other nodes, because its disk leaves with it."""

import math
from functools import partial

from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.backup import messages
from shardwire.backup.copies import count_copies, count_required_copies
from shardwire.backup.deficits import record_copy_count
from shardwire.backup.health import check_files
from shardwire.backup.inventory import (
    BackupLocation,
    Inventory,
    build_node_error,
    collect_inventory,
    collect_results,
    list_newest_ids,
    read_record,
)
from shardwire.backup.messages import Backup, BackupRecord, Check
from shardwire.backup.operations import list_locked_arrays, retry_step, run_exclusively
from shardwire.cluster.members import Member
from shardwire.context import ControlContext
from shardwire.errors import RETRYABLE_ERRORS, ShardwireError


async def copy_backups(context: ControlContext, node: int) -> list[Backup]:
    """Return the backups once none needs `node`. A shared directory has their files already."""
    # A running backup has no record yet, and writes it before it releases its lock.
    arrays = await list_locked_arrays(context)
    arrays |= await retry_step(partial(_list_saved_arrays, context, node), LEASE_TTL_SECONDS)
    backups = []
    for array in sorted(arrays):
        step = partial(_copy_array_backups, context, array, node)
        copy = partial(retry_step, step, LEASE_TTL_SECONDS)
        backups += await run_exclusively(context, array, f"drain/{node}", copy, math.inf)
    return backups


def _describe_failure(node: int) -> str:
    return f"cannot copy the backup files of node {node}"


async def _list_saved_arrays(context: ControlContext, node: int) -> set[str]:
    newest_ids = await list_newest_ids(context)
    inventory = await collect_inventory(context, None)
    found_ids = {location.backup_id for location in inventory.locations}
    if node in inventory.node_errors and not found_ids.issuperset(newest_ids.values()):
        raise build_node_error({node: inventory.node_errors[node]}, _describe_failure(node))
    return {*newest_ids, *(location.backup.name for location in inventory.locations)}


async def prepare_targets(context: ControlContext, array: str) -> Inventory:
    """Create the directories of the array's backups on the nodes that can take copies."""
    inventory = await collect_inventory(context, array)
    members = context.membership.list_members()
    targets = inventory.nodes.intersection(m.node for m in members if not m.is_draining)
    for location in inventory.locations:
        begin = messages.BeginRequest(
            array, location.backup_id, inventory.owners.get(location.backup_id)
        )
        # A target that fails here also fails to take files, and the next one takes them.
        await collect_results(context, messages.BEGIN_BACKUP, begin, targets)
    # Only now do the backups of earlier releases show whether the directory is shared.
    return await collect_inventory(context, array)


async def _copy_array_backups(context: ControlContext, array: str, node: int) -> list[Backup]:
    inventory = await prepare_targets(context, array)
    error = inventory.node_errors.get(node)
    is_shared = any(node in location.sharing_nodes for location in inventory.locations)
    if isinstance(error, RETRYABLE_ERRORS) and not is_shared:
        raise build_node_error({node: error}, _describe_failure(node))
    for location in inventory.locations:
        if location.backup.error is None:
            await _copy_backup(context, inventory, location, node)
    return [location.backup for location in inventory.locations]


async def _copy_backup(
    context: ControlContext, inventory: Inventory, location: BackupLocation, node: int
) -> None:
    record = await read_record(context, location)
    members = [member for member in context.membership.list_members() if not member.is_draining]
    required = count_required_copies(members, record.version.replicas)
    await record_copy_count(context, location.backup.name, required, record.version.replicas)
    health = await check_files(
        context,
        location.backup_id,
        record,
        inventory.nodes,
        # In a shared directory, `node` has no other file that could replace a damaged one.
        Check.HEADER if location.sharing_nodes else Check.CONTENT,
        required,
        adds_copies=True,
        # If its directory is unusable, any file may have been there.
        draining_node=node if node in inventory.nodes else None,
    )
    errors = inventory.node_errors | health.node_errors
    # If every node has answered that it has no intact copy, the removal of `node` loses nothing.
    if problem := health.missing_copy or (errors and health.missing_file):
        raise build_node_error(errors, f"{_describe_failure(node)}: {problem}")
    record_count, write_errors = await copy_record(context, inventory, location, record, members)
    if record_count < required:
        problem = f"fewer than {required} other failure domains have {location.backup_id}/record"
        raise build_node_error(errors | write_errors, f"{_describe_failure(node)}: {problem}")


async def copy_record(
    context: ControlContext,
    inventory: Inventory,
    location: BackupLocation,
    record: BackupRecord,
    members: list[Member],
) -> tuple[int, dict[int, ShardwireError]]:
    """Give `members` the record. Return its copy count on them, and their errors."""
    write = messages.WriteRecordRequest(location.backup.name, location.backup_id, record)
    targets = inventory.nodes.intersection(member.node for member in members) - location.nodes
    written, errors = await collect_results(context, messages.WRITE_RECORD, write, targets)
    return count_copies(members, location.nodes.union(written)), errors
