"""Coordinates the deletion of backups."""

import asyncio

from shardwire.backup import messages
from shardwire.backup.inventory import (
    build_not_found_error,
    build_set_newest_id,
    check_backup,
    load_inventory,
    report_errors,
)
from shardwire.backup.messages import Backup, Check
from shardwire.context import ControlContext
from shardwire.errors import (
    ConflictError,
    DataUnavailableError,
    InvalidRequestError,
    NodeUnreachableError,
)
from shardwire.maintenance.jobs import run_job
from shardwire.rpc.endpoint import Caller


async def delete_backups(
    context: ControlContext, request: messages.DeleteRequest, caller: Caller
) -> list[Backup]:
    """Also remove the incomplete backups. The caller's lock proves that none is running."""
    if (request.version is None) == (request.keep is None):
        raise InvalidRequestError("pass exactly one of version and keep")
    inventory = await load_inventory(context, request.array)
    if inventory.silent_nodes:
        raise NodeUnreachableError(
            f"nodes {inventory.silent_nodes} are unreachable, and would keep their part of the "
            "backups: start or remove them"
        )
    locations = await report_errors(context, inventory.locations, inventory.nodes)
    if request.keep is None:
        # An interrupted deletion leaves the backup's ID without a record.
        if not any(key.endswith(f"-{request.version}") for key in inventory.backup_ids):
            raise build_not_found_error(request.array, request.version)
        deleted = [item for item in locations if item.backup.version == request.version]
    else:
        # A backup that cannot be restored does not count toward `keep`.
        starts = [
            0,
            *(i for i, item in enumerate(locations) if not item.backup.error),
            len(locations),
        ]
        deleted = locations[: starts[max(0, len(starts) - 1 - request.keep)]]
    kept = [item for item in locations if item not in deleted]
    kept_ids = {item.backup_id for item in kept}
    if kept_ids == inventory.backup_ids:
        return []
    # The manifests say which files a backup needs. Its lists may be missing or damaged.
    for item in kept:
        try:
            await check_backup(context, item, inventory.nodes, Check.RETAIN)
        except DataUnavailableError:
            if item.backup.error is None:
                raise
    grants = await context.authorizer.fence_grants(
        caller.name, caller.user_id, [("admin", request.array)]
    )
    if not await context.catalog.commit(
        grants | build_set_newest_id(request.array, max(kept_ids, default=None))
    ):
        raise ConflictError(f"the grants of user {caller.name!r} changed")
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
