"""Pins, which keep a version readable after it is replaced or dropped.

A pin ID is used once. Release and expiry leave a tombstone, so that a delayed request cannot
create the pin again.
"""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays.records import (
    ArrayPointer,
    build_mark_retired,
    get_array_key,
    get_retired_key,
    get_version_key,
)
from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.errors import ArrayNotFoundError, PinReleasedError
from shardwire.model import Version

PIN_PREFIX = "pins/"
TOMBSTONE_PREFIX = "pin-tombstones/"


class Pin(Struct, frozen=True):
    id: str
    array: str
    version_id: str
    # Seconds without renewal after which the pin is released. None never expires.
    ttl: float | None
    holder: str
    transfer_id: str | None = None
    columns: tuple[str, ...] | None = None
    where: str | None = None


async def acquire_pin(
    catalog: Catalog,
    pin_id: str,
    array: str,
    *,
    version_id: str | None = None,
    ttl: float | None,
    holder: str,
    transfer_id: str | None = None,
    columns: Sequence[str] | None = None,
    where: str | None = None,
) -> Version:
    """Pin `version_id` (default: the current version), or renew the pin if it exists.

    A pin whose ttl is None keeps it, so a delayed renewal cannot make the pin expire.

    Raises:
        ArrayNotFoundError: The array or version is gone, or the pin was released or expired.
    """
    pin_key, tombstone_key = PIN_PREFIX + pin_id, TOMBSTONE_PREFIX + pin_id
    missing_version_id = None
    while True:
        existing, tombstone, pointer = await catalog.get_many(
            [pin_key, tombstone_key, get_array_key(array)]
        )
        if tombstone is not None:
            raise PinReleasedError(f"pin {pin_id!r} on array {array!r} was released or expired")
        if existing is None:
            column_names = None if columns is None else tuple(columns)
            pinned_id = version_id or _get_current_version_id(array, pointer)
            pin = Pin(pin_id, array, pinned_id, ttl, holder, transfer_id, column_names, where)
        else:
            pin = _renew_record(decode_record(existing.value, Pin), array, version_id, ttl)
        if pin.version_id == missing_version_id:
            raise ArrayNotFoundError(
                f"version {pin.version_id} of array {array!r} no longer exists"
            )

        version_entry, retirement = await catalog.get_many(
            [get_version_key(array, pin.version_id), get_retired_key(array, pin.version_id)]
        )
        if version_entry is None:
            # The pointer may have moved on since the first read.
            missing_version_id = pin.version_id
            continue
        if retirement is not None and existing is None and version_id is None:
            # Collection may have pruned a retired version to the rows that its pins select.
            continue
        write_pin = Transaction(
            {
                pin_key: existing.revision if existing else ABSENT,
                tombstone_key: ABSENT,
                version_entry.key: version_entry.revision,
            },
            {pin_key: encode_record(pin)},
        )
        if existing is None:
            write_pin |= _build_deletion_fence(pin, is_retired=retirement is not None)
        if await catalog.commit(write_pin):
            return decode_record(version_entry.value, Version)


def _get_current_version_id(array: str, pointer: Entry | None) -> str:
    if pointer is None:
        raise ArrayNotFoundError(f"array {array!r} does not exist")
    return decode_record(pointer.value, ArrayPointer).version_id


def _renew_record(pin: Pin, array: str, version_id: str | None, ttl: float | None) -> Pin:
    if pin.array != array or version_id not in (None, pin.version_id):
        raise ArrayNotFoundError(f"pin {pin.id!r} does not hold {array=}, {version_id=}")
    return pin if pin.ttl is None else replace(pin, ttl=ttl)


def _build_deletion_fence(pin: Pin, is_retired: bool) -> Transaction:
    """Order a new pin against the deletion of its version, which compares the retirement marker.

    Either the pin precedes the marker, and every snapshot with the marker shows the pin, or it
    rewrites the marker, and a deletion that was decided without the pin fails.
    """
    if is_retired:
        return build_mark_retired(pin.array, pin.version_id)
    return Transaction({get_retired_key(pin.array, pin.version_id): ABSENT})


def build_release_pin(pin_id: str) -> Transaction:
    return Transaction(puts={TOMBSTONE_PREFIX + pin_id: b""}, deletes=[PIN_PREFIX + pin_id])


async def release_pin(catalog: Catalog, pin_id: str) -> None:
    """Release the pin, or prevent its creation if the request for it is still in transit."""
    await catalog.commit(build_release_pin(pin_id))


async def load_pin(catalog: Catalog, pin_id: str) -> Pin | None:
    entry = await catalog.get(PIN_PREFIX + pin_id)
    return None if entry is None else decode_record(entry.value, Pin)


async def list_pins(catalog: Catalog) -> list[Pin]:
    return [decode_record(entry.value, Pin) for entry in await catalog.list_prefix(PIN_PREFIX)]
