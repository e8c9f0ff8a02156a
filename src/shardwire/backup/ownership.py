"""Attributes the backups of releases up to 0.4.0, which name no owner.

Two records prove that a cluster created one: the audit log of the node that ran the backup, and a
catalog from 0.4.0, which names the newest backup of each array.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial

from shardwire.backup.directory import get_array_directory, list_array_directories
from shardwire.backup.operations import retry_step
from shardwire.catalog import Transaction
from shardwire.concurrency.threads import start_thread
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError

logger = logging.getLogger(__name__)

NEWEST_PREFIX = "backups/"
# The value under NEWEST_PREFIX before this release first changed it.
_LAST_UNMARKED_PREFIX = "unmarked-backups/"
# One key for each audited backup, because the audit log and the marker can be lost with their node.
_AUDITED_PREFIX = "audited-backups/"


async def load_audited_ids(context: ControlContext, array: str) -> set[str]:
    entries = await context.catalog.list_prefix(f"{_AUDITED_PREFIX}{array}/")
    return {entry.value.decode() for entry in entries}


async def _save_audited_id(context: ControlContext, array: str, backup_id: str) -> None:
    transaction = Transaction(puts={f"{_AUDITED_PREFIX}{array}/{backup_id}": backup_id.encode()})
    try:
        await retry_step(partial(context.catalog.commit, transaction), math.inf)
    except ShardwireError as error:
        logger.warning("cannot save the owner of backup %s of %r: %s", backup_id, array, error)


async def load_last_unmarked_id(context: ControlContext, array: str) -> str:
    """Return the ID of the last backup that this cluster created without a marker, or ""."""
    entries = await context.catalog.get_many([_LAST_UNMARKED_PREFIX + array, NEWEST_PREFIX + array])
    return next((entry.value.decode() for entry in entries if entry), "")


async def build_save_last_unmarked_id(context: ControlContext, array: str) -> Transaction:
    backup_id = await load_last_unmarked_id(context, array)
    return Transaction(puts={_LAST_UNMARKED_PREFIX + array: backup_id.encode()})


async def claim_own_backups(context: ControlContext) -> None:
    """Mark the unmarked backups in this node's directory that this cluster provably created."""
    if context.config.backup_directory is None:
        return
    load_entries = partial(context.catalog.list_prefixes, [NEWEST_PREFIX, _LAST_UNMARKED_PREFIX])
    entries = await retry_step(load_entries, math.inf)
    last_ids = {entry.key.partition("/")[2]: entry.value.decode() for entry in entries}
    loop = asyncio.get_running_loop()

    async def save_and_claim(backups: list[tuple[str, str]]) -> None:
        # The markers come last, because the next start skips marked backups.
        for array, backup_id in backups:
            await _save_audited_id(context, array, backup_id)
        claim = partial(_claim_backups, context, [*last_ids.items(), *backups])
        start_thread(claim, "claim-backups")

    def find_backups() -> None:
        backups: list[tuple[str, str]] = []
        try:
            backups.extend(_iterate_audited_backups(context))
        except OSError as error:
            logger.warning("cannot list the backups of earlier releases: %s", error)
        # The event loop is closed if the node has stopped.
        with suppress(RuntimeError):
            loop.call_soon_threadsafe(lambda: context.start_task(save_and_claim(backups)))

    # Unlike an executor's thread, this one does not delay the exit if the directory hangs.
    start_thread(find_backups, "find-backups")


def _iterate_audited_backups(context: ControlContext) -> Iterator[tuple[str, str]]:
    """Yield the array and ID of each unmarked backup that this node's audit log reports."""
    ids_by_version = defaultdict[str, list[str]](list)
    for directory in list_array_directories(context.config):
        with suppress(OSError):
            for backup_id in directory.list_unmarked_ids():
                ids_by_version[backup_id.partition("-")[2]].append(backup_id)
    if not ids_by_version:
        return
    # A version's ID is random, and a restore publishes a new one, so no other cluster has it.
    for event in context.audit.iterate_history("create_backup"):
        if event.array and isinstance(versions := event.details.get("versions"), list):
            for version in map(str, versions):
                yield from ((event.array, key) for key in ids_by_version.pop(version, ()))


def _claim_backups(context: ControlContext, backups: Iterable[tuple[str, str]]) -> None:
    for array, backup_id in backups:
        if not backup_id:
            continue
        try:
            directory = get_array_directory(context.config, array)
            directory.claim_backup(backup_id, context.catalog.cluster_uuid)
        except (OSError, ShardwireError) as error:
            logger.warning("cannot mark backup %s of array %r: %s", backup_id, array, error)
