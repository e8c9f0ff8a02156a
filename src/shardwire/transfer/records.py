"""A transfer's catalog records.

transfers/ID           the TransferRecord; commit, abort and takeover compete for its revision
active-transfers/ID    an ActiveRecord, for as long as work or a release is owed
transfer-log/TIME/ID   an index, newest first, for listing and expiry
"""

import time

from msgspec import Struct
from msgspec.structs import replace

from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.errors import StaleEpochError
from shardwire.transfer.messages import TransferStatus
from shardwire.transfer.progress import Timers
from shardwire.transfer.receiver.messages import Fence, Part

RECORD_PREFIX = "transfers/"
ACTIVE_PREFIX = "active-transfers/"
LOG_PREFIX = "transfer-log/"
_MAX_TIME = 10**12 - 1


class TransferRecord(Struct, frozen=True, kw_only=True):
    status: TransferStatus
    creation_time: int
    stall_timeout: float
    deadline: float | None
    replicas: int
    # The pull calls that started the most recent attempts.
    call_ids: tuple[str, ...]
    # Unique to the attempt. It also becomes the ID of the published version.
    intent_id: str
    # Increases with each takeover, cancellation and retry.
    epoch: int = 1
    # Source pins that this cluster must still release. The last is the current attempt's.
    pin_keys: tuple[str, ...] = ()
    # Unix time at which the first attempt was recorded. It is the value of now() in the filter.
    statement_time: float = 0.0
    # The plan: Snapshot.layout, the selected rows per source shard, and the destination's parts.
    source_layout: int = 0
    source_row_counts: tuple[int, ...] = ()
    parts: tuple[Part, ...] = ()
    # The catalog revision at which this was read. It is not stored.
    revision: int = ABSENT

    @property
    def fence(self) -> Fence:
        return Fence(self.intent_id, self.epoch)

    @property
    def is_active(self) -> bool:
        return bool(self.pin_keys)

    @property
    def is_replicating(self) -> bool:
        return self.status.state == "committed" and not self.status.has_reached("replicated")

    def update_status(self, **changes: object) -> "TransferRecord":
        return replace(self, status=replace(self.status, **changes))

    def assign_coordinator(self, node: int) -> "TransferRecord":
        return replace(self.update_status(coordinator=node), epoch=self.epoch + 1)


class ActiveRecord(Struct, frozen=True):
    coordinator: int
    timers: Timers = Timers()
    # The coordinator's wall clock and monotonic clock when it read `timers`.
    clock_times: tuple[float, float] | None = None

    def get_age(self, node: int) -> float:
        """Return a lower bound on the record's age. Only the writer's own clocks can give one."""
        if node != self.coordinator or self.clock_times is None:
            return 0.0
        # The wall clock can jump, and the monotonic clock changes its origin with the machine.
        wall_time, monotonic_time = self.clock_times
        return max(0.0, min(time.time() - wall_time, time.monotonic() - monotonic_time))


def decode_active_record(entry: Entry) -> ActiveRecord:
    # Release 0.1.0 stored only the node ID.
    if entry.value.isdigit():
        return ActiveRecord(int(entry.value))
    return decode_record(entry.value, ActiveRecord)


def build_save_timers(record: TransferRecord, timers: Timers) -> Transaction:
    """Write or delete the ActiveRecord, if `record` is still current."""
    transfer_id = record.status.id
    expected, key = {RECORD_PREFIX + transfer_id: record.revision}, ACTIVE_PREFIX + transfer_id
    if not record.is_active:
        return Transaction(expected, deletes=[key])
    active = ActiveRecord(record.status.coordinator, timers, (time.time(), time.monotonic()))
    return Transaction(expected, {key: encode_record(active)})


def get_log_key(creation_time: int, transfer_id: str) -> str:
    return f"{LOG_PREFIX}{_MAX_TIME - creation_time:012d}/{transfer_id}"


def decode_entry(entry: Entry) -> TransferRecord:
    return replace(decode_record(entry.value, TransferRecord), revision=entry.revision)


async def load_records(catalog: Catalog, transfer_ids: list[str]) -> list[TransferRecord]:
    keys = [RECORD_PREFIX + transfer_id for transfer_id in transfer_ids]
    entries = []
    for index in range(0, len(keys), MAX_OPERATION_COUNT):
        entries += await catalog.get_many(keys[index : index + MAX_OPERATION_COUNT])
    return [decode_entry(entry) for entry in entries if entry is not None]


async def load_record(catalog: Catalog, transfer_id: str) -> TransferRecord | None:
    return next(iter(await load_records(catalog, [transfer_id])), None)


async def is_record_current(catalog: Catalog, record: TransferRecord) -> bool:
    """Compare revisions only. A record grows with the cluster, and this check is frequent."""
    keys = KeyRange(RECORD_PREFIX + record.status.id, keys_only=True)
    (entries,) = (await catalog.read([keys])).ranges
    return any(entry.revision == record.revision for entry in entries)


async def list_transfer_ids(
    catalog: Catalog, limit: int, latest_time: int = _MAX_TIME
) -> list[str]:
    """Return the IDs that were created up to latest_time, newest first."""
    keys = KeyRange(get_log_key(latest_time, ""), get_prefix_stop(LOG_PREFIX), True, limit=limit)
    (entries,) = (await catalog.read([keys])).ranges
    return [entry.key.rpartition("/")[2] for entry in entries]


async def save_record(
    catalog: Catalog, record: TransferRecord, timers: Timers, extra: Transaction | None = None
) -> TransferRecord:
    """Write `record` and `extra` atomically, or raise StaleEpochError if a comparison fails."""
    transfer_id = record.status.id
    puts = {RECORD_PREFIX + transfer_id: encode_record(replace(record, revision=ABSENT))}
    if record.revision == ABSENT:
        puts[get_log_key(record.creation_time, transfer_id)] = b""
    write = Transaction(puts=puts) | build_save_timers(record, timers)
    revision = await catalog.commit(write | extra if extra else write)
    if revision is None:
        raise StaleEpochError(f"transfer {transfer_id!r} or its array changed concurrently")
    return replace(record, revision=revision)


def build_delete_record(record: TransferRecord) -> Transaction:
    transfer_id = record.status.id
    key = RECORD_PREFIX + transfer_id
    return Transaction(
        {key: record.revision},
        deletes=[key, ACTIVE_PREFIX + transfer_id, get_log_key(record.creation_time, transfer_id)],
    )
