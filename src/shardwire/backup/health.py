"""Checks whole backups, and selects the best one of a version."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.backup import messages
from shardwire.backup.copies import count_copies, count_required_copies
from shardwire.backup.inventory import (
    BackupLocation,
    Inventory,
    build_node_error,
    find_backups,
    group_by_version,
    load_inventory,
    read_record,
)
from shardwire.backup.messages import Backup, BackupRecord, Check, CheckGroupRequest, GroupReport
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    NodeUnreachableError,
    ShardwireError,
)
from shardwire.maintenance.jobs import run_job
from shardwire.model.metadata import Shard, generate_id
from shardwire.rpc.endpoint import Caller


class Health(NamedTuple):
    """The combined GroupReports of a backup."""

    missing_file: str | None
    missing_copy: str | None
    damaged_file: str | None
    node_errors: dict[int, ShardwireError]
    unlisted_shards: list[Shard]
    written_bytes: int

    @property
    def problem(self) -> str | None:
        return self.missing_file or self.damaged_file or self.missing_copy

    @property
    def rank(self) -> tuple[bool, bool]:
        """A better backup has a greater rank."""
        return not self.missing_file, not self.problem


def build_broken_health(cause: str) -> Health:
    return Health(cause, None, None, {}, [], 0)


async def check_files(
    context: ControlContext,
    backup_id: str,
    record: BackupRecord,
    nodes: frozenset[int],
    check: Check,
    copy_count: int,
    *,
    adds_copies: bool = False,
    draining_node: int | None = None,
    prefers_local_copy: bool = False,
) -> Health:
    """Look for `copy_count` copies of each object file on `nodes`."""
    members = tuple(member for member in context.membership.list_members() if member.node in nodes)
    options = (
        check,
        members,
        copy_count,
        generate_id(),
        adds_copies,
        draining_node,
        prefers_local_copy,
    )

    async def check_group(shard: Shard | None) -> GroupReport:
        keys = None if shard else record.keys
        request = CheckGroupRequest(record.version.array, backup_id, shard, keys, *options)
        runners = sorted(nodes, key=lambda node: not shard or node != shard.node)
        return await run_job(context, runners, messages.CHECK_GROUP, request)

    groups: list[Shard | None] = [shard for shard in record.version.shards if shard.manifest_id]
    groups += [None] * bool(record.keys)
    reports = await map_concurrently(check_group, groups, MAX_SHARDS_PER_NODE * len(nodes))
    return Health(
        next((each.missing_file for each in reports if each.missing_file), None),
        next((each.missing_copy for each in reports if each.missing_copy), None),
        next((each.damaged_file for each in reports if each.damaged_file), None),
        {n: NodeUnreachableError(text) for each in reports for n, text in each.node_errors.items()},
        [s for s, each in zip(groups, reports, strict=True) if s and each.has_unlisted_files],
        sum(each.written_bytes for each in reports),
    )


async def check_backup(
    context: ControlContext,
    inventory: Inventory,
    location: BackupLocation,
    check: Check,
    *,
    counts_copies: bool = True,
) -> Health:
    """Check the record and the files. Without `counts_copies`, one copy of each suffices."""
    if location.backup.error:
        return build_broken_health(location.backup.error)
    record = await read_record(context, location)
    # A silent node that shares the directory of the others has no further copy.
    redundant_nodes = location.sharing_nodes - inventory.nodes
    members = [m for m in context.membership.list_members() if m.node not in redundant_nodes]
    required = count_required_copies(members, record.version.replicas) if counts_copies else 1
    health = await check_files(
        context,
        location.backup_id,
        record,
        inventory.nodes,
        check,
        required,
        prefers_local_copy=not counts_copies,
    )
    if (copy_count := count_copies(members, location.nodes)) < required and not health.missing_copy:
        health = health._replace(
            missing_copy=f"a backup of array {location.backup.name!r} has {copy_count} of "
            f"{required} copies of {location.backup_id}/record, on nodes {sorted(location.nodes)}"
        )
    errors = {n: error for n, error in inventory.node_errors.items() if n not in redundant_nodes}
    return health._replace(
        damaged_file=inventory.damaged_records.get(location.backup_id, health.damaged_file),
        node_errors=errors | health.node_errors,
    )


async def select_backup(
    context: ControlContext, inventory: Inventory, locations: Sequence[BackupLocation]
) -> BackupLocation:
    """Return the one of a version's backups that a listing shows."""
    if len(locations) == 1:
        return locations[0]
    return (await _find_best_backup(context, inventory, locations))[0]


async def _find_best_backup(
    context: ControlContext, inventory: Inventory, locations: Sequence[BackupLocation]
) -> tuple[BackupLocation, Health]:
    results = []
    for location in reversed(locations):
        try:
            health = await check_backup(
                context, inventory, location, Check.HEADER, counts_copies=len(locations) > 1
            )
        except DataUnavailableError as error:
            health = build_broken_health(str(error))
        results.append((location, health))
        if not health.problem:
            break
    return max(results, key=lambda result: result[1].rank)


async def report_errors(
    context: ControlContext, inventory: Inventory, locations: Sequence[BackupLocation]
) -> list[Backup]:
    """Return one backup for each version, with an `error` if it cannot be restored."""

    async def report_error(group: list[BackupLocation]) -> list[Backup]:
        location, health = await _find_best_backup(context, inventory, group)
        backup = replace(location.backup, error=health.missing_file)
        if backup.error is None:
            return [backup]
        # A listing holds no lock. A deletion removes all records of a backup before any file.
        current = await load_inventory(context, backup.name, skips_silent_nodes=True)
        remaining = [each for each in current.locations if each.backup.version == backup.version]
        if {each.backup_id for each in group} <= {each.backup_id for each in remaining}:
            return [backup]
        return await report_errors(context, current, remaining)

    groups = await map_concurrently(report_error, group_by_version(locations), MAX_SHARDS_PER_NODE)
    return [backup for group in groups for backup in group]


async def verify_backup(
    context: ControlContext, request: messages.VerifyRequest, caller: Caller
) -> list[Backup]:
    inventory = await load_inventory(context, request.array)
    locations = await find_backups(context, inventory, request.array, request.version)
    location = await select_backup(context, inventory, locations)
    health = await check_backup(context, inventory, location, Check.CONTENT)
    if health.problem is None:
        return [location.backup]
    if health.node_errors and not (health.damaged_file or location.backup.error):
        error = build_node_error(health.node_errors, f"{health.problem}; others may have copies")
        record, members = await read_record(context, location), context.membership.list_members()
        # The backup began on too few failure domains, so the silent nodes cannot complete it.
        saved_count = count_copies(members, {*record.nodes} - {*record.absent_nodes})
        if health.node_errors.keys() <= {*record.absent_nodes} and (
            saved_count < record.version.replicas
        ):
            raise CorruptDataError(str(error))
        raise error
    raise CorruptDataError(health.problem)
