"""Remembers deleted backups, because a removed or replaced host can return with its disk."""

from collections.abc import Iterable

from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.context import ControlContext

_PREFIX = "deleted-backups/"
# For each array. The next retention removes an older backup that has returned.
_MAX_TOMBSTONE_COUNT = 256

# For each backup ID, the nodes that deleted it. On those, an operator may have put it back.
Tombstones = dict[str, frozenset[int]]


async def load_tombstones(context: ControlContext, array: str | None) -> Tombstones:
    """With `array` None, return those of all arrays."""
    catalog = context.catalog
    entries = [await catalog.get(_PREFIX + array)] if array else await catalog.list_prefix(_PREFIX)
    records = (decode_record(entry.value, Tombstones) for entry in entries if entry)
    return {key: nodes for record in records for key, nodes in record.items()}


async def build_add_tombstones(
    context: ControlContext, array: str, backup_ids: Iterable[str], nodes: frozenset[int]
) -> Transaction:
    tombstones = await load_tombstones(context, array) | dict.fromkeys(backup_ids, nodes)
    newest = {key: tombstones[key] for key in sorted(tombstones)[-_MAX_TOMBSTONE_COUNT:]}
    return Transaction(puts={_PREFIX + array: encode_record(newest)})
