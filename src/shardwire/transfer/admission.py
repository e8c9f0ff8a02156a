"""The source's queue of the pulls that a destination has beyond its max_transfers."""

from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.catalog import Catalog, decode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.catalog.serialization import encode_compressed_record
from shardwire.errors import PinReleasedError

# Each admission rewrites its destination's key, so two cannot take the same slot.
_ADMISSION_PREFIX = "destination-admissions/"
# The text of the OverloadedError with which a working source asks for another PinRequest.
COMPILING_FILTER = "the source is still compiling the filter"


def get_pin_prefix(cluster: str) -> str:
    return f"transfer/{cluster}/"


async def admit_pin(catalog: Catalog, pin: Pin, max_transfers: int | None) -> int:
    """Admit `pin` if it is queued and its turn has come. Return its position in the queue, or 0."""
    if pin.phase != "queued":
        return 0
    prefix, admission_key = PIN_PREFIX + get_pin_prefix(pin.holder), _ADMISSION_PREFIX + pin.holder
    ranges = [KeyRange(prefix, get_prefix_stop(prefix)), KeyRange(admission_key)]
    key = PIN_PREFIX + pin.id
    compared_keys = [key, admission_key]
    if max_transfers is None:
        # A lifted limit admits the whole queue at once, and those admissions must not conflict.
        ranges[0], compared_keys = KeyRange(key), [key]
    while True:
        entries, admissions = (await catalog.read(ranges)).ranges
        pins = {entry.key: decode_record(entry.value, Pin) for entry in entries}
        if key not in pins:
            raise PinReleasedError(f"pin {pin.id!r} was released while it was queued")
        if (pin := pins[key]).phase != "queued":
            return 0
        if position := _compute_positions(pins.values(), max_transfers).get(pin.id):
            return position
        revisions = {entry.key: entry.revision for entry in (*entries, *admissions)}
        expected = {name: revisions.get(name, ABSENT) for name in compared_keys}
        puts = {key: encode_compressed_record(replace(pin, phase="sending")), admission_key: b""}
        if await catalog.transact(expected, puts):
            return 0


async def load_queue_positions(
    catalog: Catalog,
    cluster: str,
    max_transfers: int | None,
    may_read: Callable[[str], Awaitable[bool]],
) -> dict[str, int]:
    """Return, by pin ID, the positions of the pins of `cluster` whose turn has not come.

    A pin whose array fails `may_read` is omitted, so that its pull renews it and gets the denial.
    """
    if max_transfers is None:
        return {}
    entries = await catalog.list_prefix(PIN_PREFIX + get_pin_prefix(cluster))
    pins = [decode_record(entry.value, Pin) for entry in entries]
    positions = _compute_positions(pins, max_transfers)
    readable = {array for array in {pin.array for pin in pins} if await may_read(array)}
    return {p.id: positions[p.id] for p in pins if p.id in positions and p.array in readable}


def _compute_positions(pins: Collection[Pin], max_transfers: int | None) -> dict[str, int]:
    if max_transfers is None:
        return {}
    # A committed transfer needs no slot, and a retry takes that of its earlier attempt.
    running_ids = {pin.transfer_id for pin in pins if pin.phase in ("sending", "committing")}
    queue = sorted((p.arrival_revision, p.id, p.transfer_id) for p in pins if p.phase == "queued")
    queued_ids = list(dict.fromkeys(transfer_id for _, _, transfer_id in queue))
    free_slot_count = max(0, max_transfers - len(running_ids))
    positions = {each: index + 1 for index, each in enumerate(queued_ids[free_slot_count:])}
    return {
        pin_id: positions[transfer_id]
        for _, pin_id, transfer_id in queue
        if transfer_id in positions and transfer_id not in running_ids
    }
