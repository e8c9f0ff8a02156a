"""Pins, which keep a version readable after it is replaced or dropped.

A pin ID is used once. Release and expiry leave a tombstone, so that a delayed request cannot
create the pin again.
"""

import asyncio

from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays.records import (
    ArrayState,
    build_mark_retired,
    get_retired_key,
    get_version_key,
    load_array,
)
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.errors import ArrayNotFoundError, InvalidRequestError, PinReleasedError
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
) -> Version:
    """Pin `version_id` (default: the current version), or renew the pin if it exists.

    A pin whose ttl is None keeps it, so a delayed renewal cannot make the pin expire.

    Raises:
        ArrayNotFoundError: The array or version is gone, or the pin was released or expired.
    """
    pin = Pin(pin_id, array, version_id or "", ttl, holder)
    state = None if version_id else await load_array(catalog, array)
    version, _ = await save_pin(catalog, pin, state)
    return version


async def save_pin(catalog: Catalog, pin: Pin, state: ArrayState | None) -> tuple[Version, bool]:
    """Like acquire_pin, but also return whether the pin is new.

    With `state`, a recent result of load_array, a new pin takes the current version, whatever
    pin.version_id is.
    """
    while state is not None:
        if (version := state.version) is not None:
            # This fails on a retired version, which collection may have pruned for other pins.
            new_pin = replace(pin, version_id=version.id)
            fence = _build_deletion_fence(new_pin, is_retired=False)
            if await catalog.commit(_build_write(new_pin, ABSENT, state.version_revision) | fence):
                return version, True
        (existing, tombstone), latest = await asyncio.gather(
            catalog.get_many([PIN_PREFIX + pin.id, TOMBSTONE_PREFIX + pin.id]),
            load_array(catalog, pin.array),
        )
        if tombstone is not None:
            raise _build_released_error(pin)
        if existing is not None:
            pin = replace(pin, version_id=decode_record(existing.value, Pin).version_id)
            break
        if latest.version is None:
            raise ArrayNotFoundError(f"array {pin.array!r} does not exist")
        state = latest
    return await _pin_version(catalog, pin)


async def _pin_version(catalog: Catalog, pin: Pin) -> tuple[Version, bool]:
    keys = [
        PIN_PREFIX + pin.id,
        TOMBSTONE_PREFIX + pin.id,
        get_version_key(pin.array, pin.version_id),
        get_retired_key(pin.array, pin.version_id),
    ]
    while True:
        existing, tombstone, version_entry, retirement = await catalog.get_many(keys)
        if tombstone is not None:
            raise _build_released_error(pin)
        record = _renew_record(decode_record(existing.value, Pin), pin) if existing else pin
        if version_entry is None:
            raise ArrayNotFoundError(
                f"version {pin.version_id} of array {pin.array!r} no longer exists"
            )
        revision = existing.revision if existing else ABSENT
        transaction = _build_write(record, revision, version_entry.revision)
        if existing is None:
            transaction |= _build_deletion_fence(pin, is_retired=retirement is not None)
        if await catalog.commit(transaction):
            return decode_record(version_entry.value, Version), existing is None


def _build_write(pin: Pin, pin_revision: int, version_revision: int) -> Transaction:
    expected = {
        PIN_PREFIX + pin.id: pin_revision,
        TOMBSTONE_PREFIX + pin.id: ABSENT,
        get_version_key(pin.array, pin.version_id): version_revision,
    }
    return Transaction(expected, {PIN_PREFIX + pin.id: encode_record(pin)})


def _build_released_error(pin: Pin) -> PinReleasedError:
    return PinReleasedError(f"pin {pin.id!r} on array {pin.array!r} was released or expired")


def _renew_record(stored: Pin, pin: Pin) -> Pin:
    if (stored.array, stored.version_id) != (pin.array, pin.version_id):
        raise ArrayNotFoundError(
            f"pin {pin.id!r} does not hold array={pin.array!r}, version_id={pin.version_id!r}"
        )
    if (stored.columns, stored.where) != (pin.columns, pin.where):
        raise InvalidRequestError(f"pin {pin.id!r} was taken for a different slice")
    return stored if stored.ttl is None else replace(stored, ttl=pin.ttl)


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
