"""The source's queue of the pulls that a destination has beyond its max_transfers."""

from collections.abc import Awaitable, Callable, Collection
from functools import lru_cache, partial
from itertools import chain

from msgspec.structs import replace

from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.catalog import Catalog, decode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.catalog.serialization import encode_compressed_record
from shardwire.errors import PinReleasedError
from shardwire.rpc.endpoint import Caller
from shardwire.transfer.shared_call import SharedCall

# Each admission rewrites its destination's key, so two cannot take the same slot.
_ADMISSION_PREFIX = "destination-admissions/"
# The pins of one transaction, within the catalog's limit on operations.
_MAX_BATCH_SIZE = 50


def get_pin_prefix(cluster: str) -> str:
    return f"transfer/{cluster}/"


def get_caller_prefix(caller: Caller) -> str:
    return f"transfer/{caller.scope}"


async def admit_pin(catalog: Catalog, pin: Pin, max_transfers: int | None) -> int:
    """Admit `pin` if it is queued and its turn has come. Return its position in the queue, or 0."""
    if pin.phase != "queued":
        return 0
    if max_transfers is None:
        positions = await _admit_pins(catalog, pin.holder, None, {pin.id})
    else:
        positions = await _get_batcher(catalog, pin.holder, max_transfers).request_admission(pin.id)
    if pin.id not in positions:
        raise PinReleasedError(f"pin {pin.id!r} was released while it was queued")
    return positions[pin.id]


class _AdmissionBatcher:
    """Combines a node's concurrent admissions, which would all conflict on the admission key."""

    def __init__(self, catalog: Catalog, cluster: str, max_transfers: int) -> None:
        self._admit_pins = partial(_admit_pins, catalog, cluster, max_transfers)
        self._pin_ids: list[str] = []
        self._call = SharedCall(lambda: self._admit_pins(set(self._pin_ids)), 0.0)

    async def request_admission(self, pin_id: str) -> dict[str, int]:
        self._pin_ids.append(pin_id)
        try:
            return await self._call.fetch_result()
        finally:
            self._pin_ids.remove(pin_id)


_get_batcher = lru_cache(maxsize=1024)(_AdmissionBatcher)


async def _admit_pins(
    catalog: Catalog, cluster: str, max_transfers: int | None, pin_ids: set[str]
) -> dict[str, int]:
    """Admit those of `pin_ids` whose turn has come. Return the positions of those that exist."""
    prefix, admission_key = PIN_PREFIX + get_pin_prefix(cluster), _ADMISSION_PREFIX + cluster
    ranges = [KeyRange(prefix, get_prefix_stop(prefix))]
    if max_transfers is None:
        ranges = [KeyRange(PIN_PREFIX + pin_id) for pin_id in pin_ids]
    while True:
        admissions, *listings = (await catalog.read([KeyRange(admission_key), *ranges])).ranges
        entries = list(chain.from_iterable(listings))
        pins = [decode_record(entry.value, Pin) for entry in entries]
        positions = _compute_positions(pins, max_transfers)
        requested = [pin for pin in pins if pin.id in pin_ids]
        due = [pin for pin in requested if pin.phase == "queued" and pin.id not in positions]
        puts = {
            PIN_PREFIX + pin.id: encode_compressed_record(replace(pin, phase="sending"))
            for pin in due[:_MAX_BATCH_SIZE]
        }
        expected = {entry.key: entry.revision for entry in entries if entry.key in puts}
        # A lifted limit admits the whole queue at once, and those admissions must not conflict.
        if max_transfers is not None:
            expected[admission_key] = admissions[0].revision if admissions else ABSENT
        is_saved = not due or await catalog.transact(expected, puts | {admission_key: b""})
        if is_saved and len(due) <= _MAX_BATCH_SIZE:
            return {pin.id: positions.get(pin.id, 0) for pin in requested}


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
    running_ids = {(p.job_id, p.transfer_id) for p in pins if p.phase in ("sending", "committing")}
    queue = sorted(
        (p.arrival_revision, p.id, (p.job_id, p.transfer_id)) for p in pins if p.phase == "queued"
    )
    queued_ids = list(dict.fromkeys(transfer_id for _, _, transfer_id in queue))
    free_slot_count = max(0, max_transfers - len(running_ids))
    positions = {each: index + 1 for index, each in enumerate(queued_ids[free_slot_count:])}
    return {
        pin_id: positions[transfer_id]
        for _, pin_id, transfer_id in queue
        if transfer_id in positions and transfer_id not in running_ids
    }
