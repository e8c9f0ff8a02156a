"""Resolves a `version` argument, which is a version ID or a tag, to a version record."""

import asyncio

from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.access import load_current_version
from shardwire.arrays.pins import Pin, SavedPin, check_retention, list_pins, load_pin, save_pin
from shardwire.arrays.tags import is_version_id, load_tag
from shardwire.catalog import Catalog
from shardwire.context import ControlContext
from shardwire.errors import ArrayNotFoundError
from shardwire.model.metadata import Version, get_original_id
from shardwire.rpc.endpoint import Caller


async def find_version(catalog: Catalog, array: str, version_name: str | None) -> Version | None:
    """None names the current version. A retired one may have only the blocks that pins retain."""
    if version_name is None:
        return (await records.load_array(catalog, array)).version
    while version_id := await _find_record_id(catalog, array, version_name):
        if found := await records.load_version(catalog, array, version_id):
            return found[0]
        if await _find_record_id(catalog, array, version_name) == version_id:
            # A forced recovery can keep a tag without its version.
            break
    return None


async def load_named_version(catalog: Catalog, array: str, version_name: str) -> Version:
    if (version := await find_version(catalog, array, version_name)) is None:
        raise build_absence_error(array, version_name)
    return version


async def load_whole_version(
    context: ControlContext, caller: Caller, array: str, version_name: str | None
) -> Version:
    """Return the current or the named version, or raise unless it has all its blocks."""
    if version_name is None:
        return await load_current_version(context, caller, array)
    version = await load_named_version(context.catalog, array, version_name)
    if is_version_id(version_name):
        await check_retention(context.catalog, Pin("", array, version.id, None, caller.name))
    return version


async def save_named_pin(catalog: Catalog, pin: Pin, version_name: str) -> SavedPin:
    """Like save_pin. A repeated call keeps the version that the first one resolved."""
    failed_id = None
    # Compaction gives the rows of a version a new record, and may do so meanwhile.
    while True:
        if existing := await load_pin(catalog, pin.id):
            version_id = existing.version_id
        else:
            version_id = (await load_named_version(catalog, pin.array, version_name)).id
        try:
            return await save_pin(catalog, replace(pin, version_id=version_id), None)
        except ArrayNotFoundError:
            if version_id == failed_id:
                raise
            failed_id = version_id


def build_absence_error(array: str, version_name: str) -> ArrayNotFoundError:
    if is_version_id(version_name):
        version_id = get_original_id(version_name)
        return ArrayNotFoundError(f"version {version_id} of array {array!r} no longer exists")
    return ArrayNotFoundError(f"array {array!r} has no tag {version_name!r}")


async def _find_record_id(catalog: Catalog, array: str, version_name: str) -> str | None:
    if not is_version_id(version_name):
        tag = await load_tag(catalog, array, version_name)
        return None if tag is None else tag.pin.version_id
    # Compaction may have given the same rows several records.
    prefix = records.get_version_key(array, get_original_id(version_name))
    entries = sorted(await catalog.list_prefix(prefix, keys_only=True), key=lambda e: e.revision)
    ids = [entry.key.rpartition("/")[2] for entry in entries]
    if len(ids) <= 1:
        return next(iter(ids), None)
    return await _choose_record(catalog, array, ids, version_name)


async def _choose_record(catalog: Catalog, array: str, ids: list[str], requested_id: str) -> str:
    """Prefer a record that has all its blocks. A transfer's pin retains only its slice."""
    state, pins = await asyncio.gather(records.load_array(catalog, array), list_pins(catalog))
    read_ids = {pin.version_id for pin in pins if pin.retains_whole_version}
    transfer_ids = {pin.version_id for pin in pins} - read_ids
    if requested_id in read_ids and requested_id in ids:
        return requested_id
    if state.version and get_original_id(state.version.id) == get_original_id(requested_id):
        return state.version.id
    return max(reversed(ids), key=lambda key: (key in read_ids, key not in transfer_ids))
