"""Lists and deletes backups. The directories are the only record, so no catalog is needed."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from shardwire.backup import messages
from shardwire.backup.messages import Backup
from shardwire.context import ControlContext
from shardwire.errors import ArrayNotFoundError, InvalidRequestError, NodeUnreachableError
from shardwire.maintenance.jobs import Request, Result, run_job
from shardwire.maintenance.messages import JobResponse
from shardwire.model import generate_id
from shardwire.rpc.endpoint import Endpoint


class BackupLocation(NamedTuple):
    backup_id: str
    node: int
    backup: Backup


class Inventory(NamedTuple):
    # One for each array and version, oldest first.
    locations: list[BackupLocation]
    # Includes the incomplete backups, and the earlier backups of the same version.
    backup_ids: set[str]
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
    found = [
        BackupLocation(entry.backup_id, node, entry.backup)
        for node, entries in listings.items()
        for entry in entries
        if entry.backup is not None
    ]
    found.sort(key=lambda item: (item.backup.error is None, item.backup_id))
    by_version = {(item.backup.name, item.backup.version): item for item in found}
    return Inventory(
        sorted(by_version.values(), key=lambda item: item.backup_id),
        {entry.backup_id for entries in listings.values() for entry in entries},
        [m.node for m in context.membership.list_members() if m.node not in listings],
    )


def find_backup(
    locations: Sequence[BackupLocation], array: str, version: str | None
) -> BackupLocation:
    """Return the backup of `version`, or the newest."""
    for location in reversed(locations):
        if version in (None, location.backup.version):
            return location
    raise _build_not_found_error(array, version)


def _build_not_found_error(array: str, version: str | None) -> ArrayNotFoundError:
    suffix = "" if version is None else f" of version {version}"
    return ArrayNotFoundError(f"array {array!r} has no backup{suffix}")


async def delete_backups(context: ControlContext, request: messages.DeleteRequest) -> list[Backup]:
    """Also remove the incomplete backups. The caller's lock proves that none is running."""
    if (request.version is None) == (request.keep is None):
        raise InvalidRequestError("pass exactly one of version and keep")
    inventory = await load_inventory(context, request.array)
    if inventory.silent_nodes:
        raise NodeUnreachableError(
            f"nodes {inventory.silent_nodes} are unreachable, and would keep their part of the "
            "backups: start or remove them"
        )
    locations = inventory.locations
    if request.keep is None:
        # An interrupted deletion leaves the backup's ID without a record.
        if not any(key.endswith(f"-{request.version}") for key in inventory.backup_ids):
            raise _build_not_found_error(request.array, request.version)
        deleted = [item for item in locations if item.backup.version == request.version]
    else:
        # A backup with a damaged record does not count toward `keep`.
        starts = [
            0,
            *(i for i, item in enumerate(locations) if not item.backup.error),
            len(locations),
        ]
        deleted = locations[: starts[max(0, len(starts) - 1 - request.keep)]]
    kept_ids = {item.backup_id for item in inventory.locations if item not in deleted}
    removal = messages.RemoveRequest(request.array, frozenset(inventory.backup_ids - kept_ids))
    nodes = [member.node for member in context.membership.list_members()]
    for endpoint, group in (
        # All records go first, so that a crash leaves no record without its objects.
        (messages.REMOVE_RECORDS, nodes),
        # The first node does all the work in a shared directory, and the others then find none.
        (messages.REMOVE_BACKUPS, nodes[:1]),
        (messages.REMOVE_BACKUPS, nodes[1:]),
    ):
        await asyncio.gather(*(run_job(context, [node], endpoint, removal) for node in group))
    return [location.backup for location in deleted]
