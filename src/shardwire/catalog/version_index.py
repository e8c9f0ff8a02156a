"""The keys with which a node finds the versions that concern it, without listing all arrays.

.version-index/GROUP/NAME   array NAME may have a version in GROUP
.version-index-epoch        the epoch in which the index is complete
.version-stamps/NAME        written by a drop, a change of a record, and a deleted entry or tag
.version-stamp-floor        the highest revision of a deleted stamp

Invariants:

1. While the index is complete, each version record has an entry for each of its groups. One for
   WIDE stands for all nodes. A transaction that writes a record also writes its entries, except
   those of a record of the same array that it compares.
2. An entry is deleted only if no record of a snapshot needs it, and it is not newer than that
   snapshot.
3. An array has not changed since a revision that is at least the floor, unless its stamp is newer.
   The catalog adds the stamps, so no writer can omit one.

Checkpoints omit these keys, so the leader builds the index again after a recovery.
"""

from collections.abc import Iterable

from shardwire.catalog.backend import INTERNAL_PREFIX, Transaction

ARRAY_PREFIX = "arrays/"
VERSION_PREFIX = "versions/"
TAG_PREFIX = "pins/tag/"
INDEX_PREFIX = INTERNAL_PREFIX + "version-index/"
INDEX_EPOCH_KEY = INTERNAL_PREFIX + "version-index-epoch"
STAMP_PREFIX = INTERNAL_PREFIX + "version-stamps/"
STAMP_FLOOR_KEY = INTERNAL_PREFIX + "version-stamp-floor"

# Each node ID is a group too: the versions that list it as a holder.
WIDE = "wide"
# The versions that lack a copy, or whose copies may share a failure domain.
DEFICIENT = "deficient"
HAS_KEYS = "keys"
HAS_PARTS = "parts"
PARTITIONED = "partitioned"

Group = int | str


def get_entry_key(group: Group, array: str) -> str:
    return f"{INDEX_PREFIX}{group}/{array}"


def get_array_name(version_key: str) -> str:
    return version_key.removeprefix(VERSION_PREFIX).rpartition("/")[0]


def build_entries(array: str, groups: Iterable[Group]) -> Transaction:
    return Transaction(puts={get_entry_key(group, array): b"" for group in groups})


def build_stamps(transaction: Transaction) -> dict[str, bytes]:
    """A new entry needs no stamp: it comes with a record, or precedes a new INDEX_EPOCH_KEY."""
    keys = (*transaction.puts, *transaction.deletes)
    names = [get_array_name(key) for key in keys if key.startswith(VERSION_PREFIX)]
    prefixes = INDEX_PREFIX, ARRAY_PREFIX
    names += [key.rpartition("/")[2] for key in transaction.deletes if key.startswith(prefixes)]
    names += [key.split("/")[2] for key in transaction.deletes if key.startswith(TAG_PREFIX)]
    return {STAMP_PREFIX + name: b"" for name in names}


def count_writes(transaction: Transaction) -> int:
    return len(transaction.puts) + len(transaction.deletes) + len(build_stamps(transaction))


def merge_node_entries(transaction: Transaction) -> dict[str, bytes]:
    """Return the puts of `transaction`, with one WIDE entry for all node entries of an array."""
    puts = {}
    for key, value in transaction.puts.items():
        group, _, array = key.removeprefix(INDEX_PREFIX).partition("/")
        is_node_entry = key.startswith(INDEX_PREFIX) and group.isdecimal()
        puts[get_entry_key(WIDE, array) if is_node_entry else key] = value
    return puts
