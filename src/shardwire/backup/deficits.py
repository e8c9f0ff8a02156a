"""Records the arrays whose backups had fewer failure domains than `replicas` for their files.

Once the cluster has more, the status is under-replicated until lost_files.py has added the copies.
"""

from collections.abc import Sequence

from shardwire.backup.copies import count_copies
from shardwire.backup.operations import commit_with_lock
from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.cluster.members import Member
from shardwire.context import ControlContext

# By array, the lowest copy count of its backups that lack copies.
_DEFICIT_PREFIX = "backup-deficits/"


async def record_copy_count(
    context: ControlContext, array: str, copy_count: int, replicas: int
) -> None:
    """Call this before a backup relies on `copy_count` copies. It needs the array's lock."""
    if copy_count < replicas:
        entry = await context.catalog.get(_DEFICIT_PREFIX + array)
        if entry is None or copy_count < decode_record(entry.value, int):
            await replace_copy_count(context, array, copy_count)


async def replace_copy_count(context: ControlContext, array: str, copy_count: int | None) -> None:
    """None says that all backups of `array` have `replicas` copies. This needs its lock."""
    key = _DEFICIT_PREFIX + array
    if copy_count is not None:
        await commit_with_lock(context, Transaction(puts={key: encode_record(copy_count)}))
    elif await context.catalog.get(key) is not None:
        await commit_with_lock(context, Transaction(deletes=[key]))


async def list_deficient_arrays(context: ControlContext, members: Sequence[Member]) -> set[str]:
    """Return the arrays whose backups would have more copies on `members`."""
    domain_count = count_copies(members, {each.node for each in members if not each.is_draining})
    return {
        entry.key.removeprefix(_DEFICIT_PREFIX)
        for entry in await context.catalog.list_prefix(_DEFICIT_PREFIX)
        if decode_record(entry.value, int) < domain_count
    }
