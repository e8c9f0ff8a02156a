"""Attributes the backups of releases up to 0.4.0, which name no owner.

The catalog of such a release names its cluster's newest backup of each array. That one is the
cluster's own, and every later one is another cluster's.
"""

import asyncio
import logging
import math
from functools import partial

from shardwire.backup.directory import get_array_directory
from shardwire.backup.operations import retry_step
from shardwire.catalog import Transaction
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError

logger = logging.getLogger(__name__)

NEWEST_PREFIX = "backups/"
# The value under NEWEST_PREFIX before this release first changed it.
_LAST_UNMARKED_PREFIX = "unmarked-backups/"


async def load_last_unmarked_id(context: ControlContext, array: str) -> str:
    """Return the ID of the last backup that this cluster created without a marker, or ""."""
    entries = await context.catalog.get_many([_LAST_UNMARKED_PREFIX + array, NEWEST_PREFIX + array])
    return next((entry.value.decode() for entry in entries if entry), "")


async def build_save_last_unmarked_id(context: ControlContext, array: str) -> Transaction:
    backup_id = await load_last_unmarked_id(context, array)
    return Transaction(puts={_LAST_UNMARKED_PREFIX + array: backup_id.encode()})


async def claim_newest_backups(context: ControlContext) -> None:
    """Mark this cluster's last unmarked backups, which may be older than another cluster's."""
    if context.config.backup_directory is None:
        return
    load_entries = partial(context.catalog.list_prefixes, [NEWEST_PREFIX, _LAST_UNMARKED_PREFIX])
    entries = await retry_step(load_entries, math.inf)
    backup_ids = {entry.key.partition("/")[2]: entry.value.decode() for entry in entries}
    for array, backup_id in backup_ids.items():
        if not backup_id:
            continue
        directory = get_array_directory(context.config, array)
        try:
            await asyncio.to_thread(directory.claim_backup, backup_id, context.catalog.cluster_uuid)
        except (OSError, ShardwireError) as error:
            logger.warning("cannot mark backup %s of array %r: %s", backup_id, array, error)
