"""Gives backups new copies of the files that left with a host, or had too few domains."""

import math
import time
from dataclasses import dataclass, field
from functools import partial

from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.backup.copies import count_required_copies
from shardwire.backup.deficits import list_deficient_arrays, record_copy_count, replace_copy_count
from shardwire.backup.draining import copy_record, prepare_targets
from shardwire.backup.health import check_files
from shardwire.backup.inventory import (
    build_node_error,
    collect_inventory,
    list_newest_ids,
    read_record,
)
from shardwire.backup.messages import Check
from shardwire.backup.operations import list_locked_arrays, retry_step, run_exclusively
from shardwire.context import ControlContext
from shardwire.errors import RETRYABLE_ERRORS, DataUnavailableError
from shardwire.maintenance.repair_loop import MAX_RETRY_SECONDS


@dataclass
class _Result:
    # Why usable nodes did not take a copy.
    problems: list[str] = field(default_factory=list)
    # The members whose directories could not be checked, and may have a file's only copy.
    unchecked_nodes: set[int] = field(default_factory=set)


async def replace_removed_copies(context: ControlContext, node: int) -> list[int]:
    """Copy the files of `node`, which was removed without a drain. Return the unchecked nodes."""
    result = await _restore_copies(context, f"drain/{node}", set())
    if result.problems:
        raise DataUnavailableError(
            f"node {node} is removed, but {result.problems[0]}. "
            "Repeat the removal to copy the files"
        )
    return sorted(result.unchecked_nodes)


class ReplacementRepair:
    """Copies the files of replaced hosts, and to further domains. The leader runs it."""

    def __init__(self, context: ControlContext) -> None:
        self._context = context
        # The next pass waits for this time or for a change of the members.
        self._retry_time, self._member_revision = 0.0, 0

    async def restore_copies(self) -> None:
        membership = self._context.membership
        is_due = (
            time.monotonic() >= self._retry_time or membership.revision != self._member_revision
        )
        if not (is_due and membership.is_leader()):
            return
        revision, live_members = membership.revision, membership.list_members()
        live_members = [each for each in live_members if each.is_alive]
        members = [each for each in live_members if each.lacks_backup_files]
        arrays, result = await list_deficient_arrays(self._context, live_members), _Result()
        if members or arrays:
            result = await _restore_copies(self._context, "repair", arrays)
        self._retry_time, self._member_revision = time.monotonic() + MAX_RETRY_SECONDS, revision
        # Such a node may have the only copy of a file, or the only record of a backup.
        if nodes := sorted(result.unchecked_nodes):
            result.problems.append(f"nodes {nodes} cannot use their backup files")
        if result.problems:
            raise DataUnavailableError(result.problems[0])
        for member in members:
            await membership.record_restored_backup_files(member)


async def _restore_copies(context: ControlContext, holder: str, arrays: set[str]) -> _Result:
    """Check `arrays`, and all that have backups."""
    arrays = arrays | await list_locked_arrays(context)
    inventory = await collect_inventory(context, None)
    arrays.update(each.backup.name for each in inventory.locations)
    has_backups = arrays or await list_newest_ids(context)
    result = _Result(unchecked_nodes=set(inventory.node_errors if has_backups else ()))
    for array in sorted(arrays):
        step = partial(_add_missing_copies, context, array, result)
        copy = partial(retry_step, step, LEASE_TTL_SECONDS)
        try:
            result.problems += await run_exclusively(context, array, holder, copy, math.inf)
        except DataUnavailableError as error:
            result.problems.append(str(error))
    result.unchecked_nodes.difference_update(*(each.sharing_nodes for each in inventory.locations))
    return result


async def _add_missing_copies(context: ControlContext, array: str, result: _Result) -> list[str]:
    """Return why usable nodes did not take a copy. Listings report the files that have none."""
    inventory, problems = await prepare_targets(context, array), []
    result.unchecked_nodes.update(inventory.node_errors)
    nodes, members = inventory.nodes, context.membership.list_members()
    members = [each for each in members if each.node in nodes and not each.is_draining]
    # The copy counts of the backups that have fewer than `replicas`.
    deficits, is_complete = list[int](), bool(members) and not inventory.node_errors
    for location in inventory.locations if members else ():
        if location.backup.error is not None:
            continue
        backup_id, record = location.backup_id, await read_record(context, location)
        required = count_required_copies(members, record.version.replicas)
        await record_copy_count(context, array, required, record.version.replicas)
        deficits += [required] * (required < record.version.replicas)
        try:
            health = await check_files(
                context, backup_id, record, nodes, Check.HEADER, required, adds_copies=True
            )
        except RETRYABLE_ERRORS:
            # Another member that is down may have the only file of a manifest.
            if inventory.node_errors:
                continue
            raise
        result.unchecked_nodes.update(health.node_errors)
        is_complete &= not health.node_errors
        record_count, errors = await copy_record(context, inventory, location, record, members)
        if health.missing_copy:
            problems.append(health.missing_copy)
        elif record_count < required:
            problems.append(str(build_node_error(errors, f"{backup_id}/record lacks copies")))
    if is_complete and not problems:
        await replace_copy_count(context, array, min(deficits, default=None))
    return problems
