"""Finds and checks backups. The directories are their only record, so they outlive the catalog.

The catalog names each array's newest backup, only so that no restore takes an older one for it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.backup import messages
from shardwire.backup.messages import Backup, BackupRecord, Check
from shardwire.catalog import Transaction
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayNotFoundError,
    CorruptDataError,
    DataUnavailableError,
    NodeUnreachableError,
)
from shardwire.maintenance.jobs import Request, Result, run_job
from shardwire.maintenance.messages import JobResponse
from shardwire.model import Shard, generate_id
from shardwire.rpc.endpoint import Caller, Endpoint


class BackupLocation(NamedTuple):
    backup_id: str
    # The nodes that have this record.
    nodes: frozenset[int]
    backup: Backup


class Inventory(NamedTuple):
    # One for each array and version, oldest first.
    locations: list[BackupLocation]
    # Includes the incomplete backups, and the earlier backups of the same version.
    backup_ids: set[str]
    # An error for each backup of which any copy of the record is damaged.
    damaged_records: dict[str, str]
    nodes: frozenset[int]
    silent_nodes: list[int]


async def run_on_nodes(
    context: ControlContext,
    endpoint: Endpoint[Request, JobResponse[Result]],
    request: Request,
    nodes: Iterable[int] | None = None,
) -> dict[int, Result]:
    """Return the result of each reachable node. The default is all live members."""
    results = {}

    async def run_on_node(node: int) -> None:
        with suppress(NodeUnreachableError):
            results[node] = await run_job(context, [node], endpoint, request)

    if nodes is None:
        await context.membership.refresh()
        nodes = [member.node for member in context.membership.list_members() if member.is_alive]
    await asyncio.gather(*map(run_on_node, nodes))
    if not results:
        raise NodeUnreachableError(f"no node answered {endpoint.name}")
    return results


async def load_inventory(context: ControlContext, array: str | None) -> Inventory:
    request = messages.DirectoryRequest(array, generate_id())
    listings = await run_on_nodes(context, messages.LIST_DIRECTORY, request)
    record_nodes = defaultdict[tuple[str, Backup], set[int]](set)
    for node, entries in listings.items():
        for entry in entries:
            if entry.backup is not None:
                record_nodes[entry.backup_id, entry.backup].add(node)
    found = [
        BackupLocation(key, frozenset(nodes), backup)
        for (key, backup), nodes in record_nodes.items()
    ]
    found.sort(key=lambda item: (item.backup.error is None, item.backup_id))
    by_version = {(item.backup.name, item.backup.version): item for item in found}
    return Inventory(
        sorted(by_version.values(), key=lambda item: item.backup_id),
        {entry.backup_id for entries in listings.values() for entry in entries},
        {item.backup_id: item.backup.error for item in found if item.backup.error},
        frozenset(listings),
        [m.node for m in context.membership.list_members() if m.node not in listings],
    )


def _get_newest_key(array: str) -> str:
    return f"backups/{array}"


async def load_newest_id(context: ControlContext, array: str) -> str | None:
    entry = await context.catalog.get(_get_newest_key(array))
    return entry.value.decode() if entry else None


def build_set_newest_id(array: str, backup_id: str | None) -> Transaction:
    key = _get_newest_key(array)
    return Transaction(puts={key: backup_id.encode()}) if backup_id else Transaction(deletes=[key])


async def find_backup(
    context: ControlContext, inventory: Inventory, array: str, version: str | None
) -> BackupLocation:
    """Return the backup of `version`, or the newest."""
    matches = [each for each in inventory.locations if version in (None, each.backup.version)]
    newest_id = None if version else await load_newest_id(context, array)
    if matches and (version or (newest_id and matches[-1].backup_id >= newest_id)):
        return matches[-1]
    if inventory.silent_nodes:
        raise NodeUnreachableError(
            f"nodes {inventory.silent_nodes} are unreachable, and may have the requested backup of "
            f"array {array!r}: start or remove them, or pass a version that list_backups shows"
        )
    if newest_id and matches:
        raise DataUnavailableError(
            f"no node has the newest backup of array {array!r}, of version "
            f"{newest_id.partition('-')[2]}: pass the version of an older one"
        )
    if not matches:
        raise build_not_found_error(array, version)
    return matches[-1]


def build_not_found_error(array: str, version: str | None) -> ArrayNotFoundError:
    suffix = "" if version is None else f" of version {version}"
    return ArrayNotFoundError(f"array {array!r} has no backup{suffix}")


async def read_record(context: ControlContext, location: BackupLocation) -> BackupRecord:
    request = messages.BackupRequest(location.backup.name, location.backup_id)
    return await run_job(context, location.nodes, messages.READ_RECORD, request)


async def check_backup(
    context: ControlContext,
    location: BackupLocation,
    nodes: frozenset[int],
    check: Check,
    draining_node: int | None = None,
) -> None:
    """Raise DataUnavailableError unless `nodes` have all files that a restore needs."""
    record, nonce = await read_record(context, location), generate_id()
    array, backup_id = location.backup.name, location.backup_id
    record_nodes = location.nodes.difference(record.absent_nodes)

    async def check_group(shard: Shard | None) -> None:
        keys = None if shard else record.keys
        request = messages.CheckGroupRequest(
            array, backup_id, shard, keys, check, nodes, record_nodes, nonce, draining_node
        )
        runners = sorted(nodes, key=lambda node: not shard or node != shard.node)
        await run_job(context, runners, messages.CHECK_GROUP, request)

    groups: list[Shard | None] = [shard for shard in record.version.shards if shard.manifest_id]
    groups += [None] * bool(record.keys)
    await map_concurrently(check_group, groups, MAX_SHARDS_PER_NODE * len(nodes))


async def report_errors(
    context: ControlContext, locations: Iterable[BackupLocation], nodes: frozenset[int]
) -> list[BackupLocation]:
    """Set the `error` of the backups that `nodes` cannot restore."""

    async def report_error(location: BackupLocation) -> BackupLocation:
        try:
            if location.backup.error is None:
                await check_backup(context, location, nodes, Check.HEADER)
        except DataUnavailableError as error:
            return location._replace(backup=replace(location.backup, error=str(error)))
        return location

    return await map_concurrently(report_error, locations, MAX_SHARDS_PER_NODE)


async def verify_backup(
    context: ControlContext, request: messages.VerifyRequest, caller: Caller
) -> list[Backup]:
    inventory = await load_inventory(context, request.array)
    location = await find_backup(context, inventory, request.array, request.version)
    if damaged := inventory.damaged_records.get(location.backup_id):
        raise CorruptDataError(damaged)
    await check_backup(context, location, inventory.nodes, Check.CONTENT)
    return [location.backup]
