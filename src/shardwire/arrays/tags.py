"""Catalog records of tags.

pins/tag/NAME/TAG    the tag: a pin of a whole version, which nothing renews
tag-fences/NAME      rewritten with each new tag of the array

Invariants:
- A tag is a pin, so expiry, collection, repair and recovery need no rule of their own for it.
- Only an existing array has tags. A new tag compares the array's pointer and rewrites its fence. A
  drop or rename compares that fence, so it has seen every tag. A rename also compares the array's
  stamp, so none of them has been deleted or relocated.
- A tag has all blocks of its version. It never takes a record that collection may have pruned.
- Unlike other pin IDs, a tag's is reused. Intents order the requests, so tombstones do not apply.
"""

import re
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.arrays.records import get_array_key
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.catalog.version_index import STAMP_FLOOR_KEY, STAMP_PREFIX
from shardwire.catalog.version_index import TAG_PREFIX as TAG_PREFIX
from shardwire.errors import InvalidRequestError
from shardwire.limits import MAX_TAG_COUNT, check_limit, validate_name

_PIN_ID_PREFIX = TAG_PREFIX.removeprefix(PIN_PREFIX)
_FENCE_PREFIX = "tag-fences/"
_VERSION_ID_PATTERN = re.compile(r"[0-9a-f]{32}(\+[0-9a-f]{32})?")
_MAX_NAMED_TAG_COUNT = 20


class StoredTag(NamedTuple):
    pin: Pin
    revision: int


class TagSet(NamedTuple):
    """An array's tags in one snapshot, in the order of their names."""

    array: str
    tags: dict[str, StoredTag]
    fence_revision: int
    has_array: bool

    def build_addition(self, pins: Mapping[str, Pin]) -> Transaction:
        """Add `pins`, by tag, unless another transaction has added a tag since the snapshot."""
        check_limit(f"tag count of array {self.array!r}", len(self.tags) + len(pins), MAX_TAG_COUNT)
        puts = {PIN_PREFIX + pin.id: encode_record(pin) for pin in pins.values()}
        fence_key = _FENCE_PREFIX + self.array
        return Transaction({fence_key: self.fence_revision}, puts | {fence_key: b""})

    def build_removal(self) -> Transaction:
        """Delete all tags and the fence, for a transaction that removes the array's name."""
        fence_key = _FENCE_PREFIX + self.array
        keys = [PIN_PREFIX + tag.pin.id for tag in self.tags.values()]
        keys += [fence_key] if self.fence_revision else []
        return Transaction({fence_key: self.fence_revision}, deletes=keys)


def is_version_id(version_name: str) -> bool:
    return _VERSION_ID_PATTERN.fullmatch(version_name) is not None


def validate_tag(tag: str) -> None:
    validate_name("tag", tag)
    if is_version_id(tag):
        raise InvalidRequestError(f"invalid tag name {tag!r}: it has the form of a version")


def get_tag_name(pin: Pin) -> str | None:
    """Return None for the pin of a reader, a query or a transfer."""
    return pin.id.rpartition("/")[2] if pin.id.startswith(_PIN_ID_PREFIX) else None


def build_tag_pin(array: str, tag: str, version_id: str, ttl: float | None) -> Pin:
    return Pin(f"{_PIN_ID_PREFIX}{array}/{tag}", array, version_id, ttl, holder="")


def format_tags(tags: Iterable[str]) -> str:
    names = list(map(repr, tags))
    omitted_count = len(names) - _MAX_NAMED_TAG_COUNT
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(names[:_MAX_NAMED_TAG_COUNT]) + suffix


async def load_tag(catalog: Catalog, array: str, tag: str) -> StoredTag | None:
    validate_tag(tag)
    entry = await catalog.get(f"{TAG_PREFIX}{array}/{tag}")
    return None if entry is None else StoredTag(decode_record(entry.value, Pin), entry.revision)


async def load_tags(catalog: Catalog, array: str) -> TagSet:
    prefix = f"{TAG_PREFIX}{array}/"
    ranges = [
        KeyRange(prefix, get_prefix_stop(prefix)),
        KeyRange(_FENCE_PREFIX + array),
        KeyRange(get_array_key(array)),
    ]
    entries, fences, pointers = (await catalog.read(ranges)).ranges
    tags = {
        entry.key.removeprefix(prefix): StoredTag(decode_record(entry.value, Pin), entry.revision)
        for entry in entries
    }
    return TagSet(array, tags, fences[0].revision if fences else ABSENT, bool(pointers))


async def load_stamp_fence(catalog: Catalog, array: str) -> Transaction:
    """Return the comparisons under which no version record changes, and no tag is deleted."""
    keys = STAMP_PREFIX + array, STAMP_FLOOR_KEY
    revisions = (entry.revision if entry else ABSENT for entry in await catalog.get_many(keys))
    return Transaction(dict(zip(keys, revisions, strict=True)))


async def load_drop_fence(catalog: Catalog, array: str) -> Transaction:
    """Return the comparison under which the array has no tags, or raise InvalidRequestError."""
    tag_set = await load_tags(catalog, array)
    if tag_set.tags:
        raise InvalidRequestError(
            f"cannot drop array {array!r}: first delete its tags {format_tags(tag_set.tags)}"
        )
    return tag_set.build_removal()
