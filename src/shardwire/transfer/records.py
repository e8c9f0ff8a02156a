"""A transfer's catalog records.

transfers/ID           the TransferRecord; commit, abort and takeover compete for its revision
active-transfers/ID    an ActiveRecord, for as long as work or a release is owed
transfer-log/TIME/ID   an index, newest first, for listing and expiry
transfer-requests/ID/SIZE-DIGEST   a long request, until it is evicted or the record is deleted
"""

import hashlib
import time
from collections.abc import Callable, MutableMapping

from cachetools import LRUCache
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from shardwire.arrays.pins import KEY_SET_PREFIX, KEY_UPLOAD_PREFIX, MAX_INLINE_SLICE_BYTES
from shardwire.arrays.records import build_close_intent, build_open_intent
from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT, KeyRange, get_prefix_stop
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.group_commit import commit_in_group
from shardwire.catalog.serialization import encode_compressed_record
from shardwire.errors import StaleEpochError
from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.messages import (
    FINAL_STATES,
    OMITTED_FILTER,
    SliceSpec,
    TransferStatistics,
    TransferStatus,
)
from shardwire.transfer.receiver.messages import Fence, Part, Stripe
from shardwire.transfer.shuffle.messages import Partitioning, ShufflePlan

RECORD_PREFIX = "transfers/"
ACTIVE_PREFIX = "active-transfers/"
LOG_PREFIX = "transfer-log/"
REQUEST_PREFIX = "transfer-requests/"
_MAX_CACHED_REQUEST_BYTES = 32 << 20
_MAX_UNIX_SECONDS = 10**12 - 1
# etcd needs many times a response's size in memory. This exceeds the largest record.
_PAGE_BYTES = 2 << 20
_FIRST_PAGE_SIZE = 16

# By key, each request with its encoded size.
_requests: MutableMapping[str, tuple[SliceSpec, int]] = LRUCache(
    _MAX_CACHED_REQUEST_BYTES, lambda item: item[1]
)


class _LegacyPart(Struct, frozen=True, array_like=True):
    """A part as releases up to 0.3.0 recorded it."""

    id: str
    node: int
    start: int
    stop: int
    stored_bytes: int

    def convert(self) -> Part:
        stripe = Stripe(self.start, self.stop, self.stored_bytes, (self.node,))
        return Part(self.node, self.start, self.stop, (stripe,) if stripe.row_count else ())


class TransferRecord(Struct, frozen=True, kw_only=True):
    status: TransferStatus
    # Distinguishes the owner from a later user of the same name.
    owner_id: str = ""
    creation_time: int
    stall_timeout: float
    deadline: float | None
    replicas: int
    # The nodes to which the request's partition weights refer. Release 0.4.0 recorded none.
    weighted_nodes: tuple[int, ...] = ()
    # For a refresh, hash_spec of the pulls whose results it may replace.
    base_hashes: tuple[int, ...] = ()
    # If set, the only version that the commit may replace.
    if_version: str | None = None
    # The catalog's revision before the snapshot was pinned. It orders replacing pulls.
    start_revision: int = 0
    # Snapshot.revision at acceptance. It orders the pulls from one epoch of a source exactly.
    source_revision: tuple[str, int] | None = None
    # The pull calls that started the most recent attempts.
    call_ids: tuple[str, ...]
    # Unique to the attempt. It also becomes the ID of the published version.
    intent_id: str
    # Increases with each takeover, cancellation and retry.
    epoch: int = 1
    # Source pins that this cluster must still release. The last is the current attempt's.
    pin_keys: tuple[str, ...] = ()
    # Unix time at which the first attempt was recorded. It is the value of now().
    statement_time: float = 0.0
    # The pinned version's ID. status.source_version omits the suffix that compaction adds.
    snapshot_id: str | None = None
    # The plan: Snapshot.layout, the selected rows per source shard, and the destination's parts.
    source_layout: int = 0
    source_row_counts: tuple[int, ...] = ()
    parts: tuple[Part, ...] = field(default=(), name="plan")
    # Whether rows moved under this plan before it was recorded. See coordinator/planning.py.
    is_plan_early: bool = False
    # Snapshot.column_digest at the time of the plan.
    column_digest: int = 0
    # Set for a pull that partitions or sorts: the first at acceptance, the second with `parts`.
    partitioning: Partitioning | None = None
    shuffle: ShufflePlan | None = None
    # By start, the digest of each stripe's extents in the published version.
    digests: dict[int, int] = {}
    # Releases up to 0.3.0 had other parts, and a further intent for each round of copies.
    legacy_parts: tuple[_LegacyPart, ...] = field(default=(), name="parts")
    legacy_copy_round: int = field(default=0, name="copy_round")
    # True while status.error describes a replication that the coordinator still retries.
    is_stalled: bool = False
    # If set, that key has status.request, and the stored record has a summary of it.
    request_key: str = ""
    # With request_key, a digest of the filter, which a repeated refresh can be compared with.
    filter_digest: str = ""
    # The catalog revision at which this was read. It is not stored.
    revision: int = ABSENT

    @property
    def fence(self) -> Fence:
        return Fence(self.intent_id, self.epoch)

    @property
    def output_parts(self) -> tuple[Part, ...]:
        """The parts that become shards. They precede the others."""
        if self.shuffle is None:
            return self.parts
        return tuple(part for part in self.parts if not part.is_staged)

    @property
    def is_staging(self) -> bool:
        """Whether the rows of the output stripes are still unknown."""
        return self.shuffle is not None and not self.shuffle.offsets

    @property
    def is_active(self) -> bool:
        return bool(self.pin_keys)

    @property
    def is_replicating(self) -> bool:
        status = self.status
        is_pending = not status.is_replicated and (status.error is None or self.is_stalled)
        return status.state == "committed" and is_pending

    @property
    def is_running(self) -> bool:
        """Whether the attempt may still store rows or copies."""
        return self.status.state not in FINAL_STATES or self.is_replicating

    @property
    def needs_copies(self) -> bool:
        return self.replicas > 1 and self.status.row_count > 0

    def list_open_intents(self) -> set[str]:
        if not self.is_running:
            return set()
        link_ids = [self.fence.link_intent_id] if self.status.request.replace else []
        copy_ids = [f"{self.intent_id}-{self.legacy_copy_round}"] if self.legacy_copy_round else []
        return {self.intent_id, *link_ids, *copy_ids}

    def list_nodes(self) -> set[int]:
        """Return the nodes on which the plan stores rows, or may use links."""
        stripes = list_stripes(self.parts)
        link_holders = (stripe.reuse.holders for stripe in stripes if stripe.reuse)
        return set[int]().union(*(stripe.holders for stripe in stripes), *link_holders)

    def writes_to(self, node: int) -> bool:
        return self.is_running and node in self.list_nodes()

    def update_status(self, **changes: object) -> "TransferRecord":
        return replace(self, status=replace(self.status, **changes))

    def assign_coordinator(self, node: int) -> "TransferRecord":
        return replace(self.update_status(coordinator=node), epoch=self.epoch + 1)


class Checkpoint(Struct, frozen=True):
    """What a successor continues from, and the status while there is no coordinator."""

    elapsed_seconds: float = 0.0
    # None while the attempt makes progress.
    stalled_seconds: float | None = None
    # The takeovers and receiver outages since rows were last sealed.
    interruption_count: int = 0
    # By node: its sealed rows, how often it has lost them, and its store's incarnation.
    row_counts: dict[int, int] = field(default_factory=dict, name="node_row_counts")
    loss_counts: dict[int, int] = {}
    incarnations: dict[int, str] = {}
    statistics: TransferStatistics | None = None
    # By node, its outages since rows were last sealed.
    outage_counts: dict[int, int] = {}
    # By how much the waits of nodes in a crash loop have postponed the stall.
    revocable_seconds: float = 0.0
    # For how long a pull that partitions or sorts had streamed when it last staged new rows.
    staging_seconds: float = 0.0


class ActiveRecord(Struct, frozen=True):
    coordinator: int
    checkpoint: Checkpoint = field(default_factory=Checkpoint, name="timers")
    # The coordinator's wall clock and monotonic clock when it built `checkpoint`.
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


def build_save_checkpoint(record: TransferRecord, checkpoint: Checkpoint) -> Transaction:
    """Write or delete the ActiveRecord, if `record` is still current."""
    transfer_id = record.status.id
    expected, key = {RECORD_PREFIX + transfer_id: record.revision}, ACTIVE_PREFIX + transfer_id
    if not record.is_active:
        return Transaction(expected, deletes=[key])
    active = ActiveRecord(record.status.coordinator, checkpoint, (time.time(), time.monotonic()))
    return Transaction(expected, {key: encode_record(active)})


async def save_checkpoint(catalog: Catalog, record: TransferRecord, checkpoint: Checkpoint) -> bool:
    """Return False, and write nothing, if `record` is no longer current."""
    transaction = build_save_checkpoint(record, checkpoint)
    return await commit_in_group(catalog, transaction, is_deferrable=True) is not None


def build_change_intents(previous: TransferRecord | None, record: TransferRecord) -> Transaction:
    old_ids, new_ids = (
        previous.list_open_intents() if previous else set(),
        record.list_open_intents(),
    )
    transaction = Transaction()
    for intent_id in old_ids - new_ids:
        transaction |= build_close_intent(intent_id)
    for intent_id in new_ids - old_ids:
        transaction |= build_open_intent(intent_id, record.status.request.name, None)
    if (keys := record.status.request.subset.keys) and bool(old_ids) != bool(new_ids):
        key = f"{KEY_SET_PREFIX}{keys.digest}/{record.status.id}"
        upload_key = f"{KEY_UPLOAD_PREFIX}{keys.digest}/{record.status.request.name}"
        transaction |= (
            Transaction({}, {key: b""}, [upload_key]) if new_ids else Transaction(deletes=[key])
        )
    return transaction


def get_log_key(creation_time: int, transfer_id: str) -> str:
    return f"{LOG_PREFIX}{_MAX_UNIX_SECONDS - creation_time:012d}/{transfer_id}"


def decode_entry(entry: Entry) -> TransferRecord:
    """The request may lack its filter and column names until restore_request."""
    record = decode_record(entry.value, TransferRecord)
    parts = record.parts or tuple(part.convert() for part in record.legacy_parts)
    return replace(record, parts=parts, legacy_parts=(), revision=entry.revision)


def encode_spec(spec: SliceSpec) -> bytes:
    """Return the input of stored digests. Unset fields that release 0.5.0 lacked are omitted."""
    fields = list(asdict(spec).items())
    count = SliceSpec.__struct_fields__.index("replace") + 1
    return encode_record(dict(fields[:count]) | {k: v for k, v in fields[count:] if v is not None})


def _hash_request(request: SliceSpec | str | None) -> str:
    value = encode_spec(request) if isinstance(request, SliceSpec) else encode_record(request)
    return hashlib.sha256(value).hexdigest()[:32]


def get_stored_request_bytes(request_key: str) -> int:
    return int(request_key.rpartition("/")[2].partition("-")[0])


def adopt_request(record: TransferRecord, request: SliceSpec) -> TransferRecord:
    """Return `record` with `request`, if that has the digest of the record's evicted request."""
    is_evicted = record.status.request.where == OMITTED_FILTER
    is_same = is_evicted and record.request_key.endswith(_hash_request(request))
    return record.update_status(request=request) if is_same else record


def omit_evicted_filter(record: TransferRecord, request: SliceSpec) -> SliceSpec:
    """Return `request` without its filter, if that is the one which `record` no longer has."""
    is_evicted = record.status.request.where == OMITTED_FILTER
    is_same = is_evicted and record.filter_digest == _hash_request(request.where)
    return replace(request, where=OMITTED_FILTER) if is_same else request


async def restore_request(catalog: Catalog, record: TransferRecord) -> TransferRecord | None:
    """Return `record` with its request unless that was evicted, or None if `record` is deleted."""
    if not (key := record.request_key):
        return record
    if key in _requests:
        return record.update_status(request=_requests[key][0])
    entry, current = await catalog.get_many([key, RECORD_PREFIX + record.status.id])
    if entry is None:
        return record if current and decode_entry(current).request_key == key else None
    request = decode_record(entry.value, SliceSpec)
    _requests[key] = request, len(encode_record(request))
    return record.update_status(request=request)


async def load_records(catalog: Catalog, transfer_ids: list[str]) -> list[TransferRecord]:
    """Return the results of decode_entry."""
    keys = [RECORD_PREFIX + transfer_id for transfer_id in transfer_ids]
    entries: list[Entry | None] = []
    page_size = _FIRST_PAGE_SIZE
    while page_keys := keys[len(entries) : len(entries) + page_size]:
        entries += (page := await catalog.get_many(page_keys))
        record_bytes = max(len(entry.value) if entry else 1 for entry in page)
        page_size = min(_PAGE_BYTES // record_bytes, 2 * page_size, MAX_OPERATION_COUNT)
    return [decode_entry(entry) for entry in entries if entry is not None]


async def load_record(catalog: Catalog, transfer_id: str) -> TransferRecord | None:
    records = await load_records(catalog, [transfer_id])
    return await restore_request(catalog, records[0]) if records else None


async def load_active_records(catalog: Catalog) -> list[TransferRecord]:
    entries = await catalog.list_prefix(ACTIVE_PREFIX, keys_only=True)
    return await load_records(catalog, [entry.key.removeprefix(ACTIVE_PREFIX) for entry in entries])


async def load_last_status(
    catalog: Catalog, record: TransferRecord, estimate_elapsed_seconds: Callable[[Entry], float]
) -> TransferStatus:
    """Return the status of a transfer whose coordinator does not answer."""
    if not record.is_running:
        return record.status
    entry = await catalog.get(ACTIVE_PREFIX + record.status.id)
    statistics = decode_active_record(entry).checkpoint.statistics if entry else None
    status = replace(record.status, **asdict(statistics)) if statistics else record.status
    if entry and status.state == "queued":
        # The checkpoint of a queued pull can be minutes old.
        status = replace(status, elapsed_seconds=estimate_elapsed_seconds(entry))
    cause = f"the coordinator, destination node {status.coordinator}, does not answer"
    return replace(status, is_stale=True, stall_cause=cause)


async def is_record_current(catalog: Catalog, record: TransferRecord) -> bool:
    """Compare revisions only. A record grows with the cluster, and this check is frequent."""
    keys = KeyRange(RECORD_PREFIX + record.status.id, keys_only=True)
    (entries,) = (await catalog.read([keys])).ranges
    return any(entry.revision == record.revision for entry in entries)


async def list_transfer_ids(
    catalog: Catalog, limit: int, latest_time: int = _MAX_UNIX_SECONDS
) -> list[str]:
    """Return the IDs that were created up to latest_time, newest first."""
    keys = KeyRange(get_log_key(latest_time, ""), get_prefix_stop(LOG_PREFIX), True, limit=limit)
    (entries,) = (await catalog.read([keys])).ranges
    return [entry.key.rpartition("/")[2] for entry in entries]


async def save_record(
    catalog: Catalog,
    record: TransferRecord,
    checkpoint: Checkpoint,
    extra: Transaction | None = None,
) -> TransferRecord:
    """Write `record` and `extra` atomically, or raise StaleEpochError if a comparison fails."""
    record, write = build_save_record(record, checkpoint)
    revision = await commit_change(catalog, record, write | extra if extra else write)
    return replace(record, revision=revision)


def build_save_record(
    record: TransferRecord, checkpoint: Checkpoint
) -> tuple[TransferRecord, Transaction]:
    """Also return `record` with its request_key."""
    transfer_id, request, puts = record.status.id, record.status.request, {}
    if not record.request_key and len(encoded := encode_record(request)) > MAX_INLINE_SLICE_BYTES:
        value = encode_compressed_record(request)
        key = f"{REQUEST_PREFIX}{transfer_id}/{len(value)}-{_hash_request(request)}"
        record = replace(record, request_key=key, filter_digest=_hash_request(request.where))
        puts[key] = value
        _requests[key] = request, len(encoded)
    if record.request_key:
        subset = request.subset.omit_key_columns()
        request = replace(request, columns=None, where=OMITTED_FILTER, subset=subset)
    stored = replace(record.update_status(request=request), revision=ABSENT)
    puts[RECORD_PREFIX + transfer_id] = encode_compressed_record(stored)
    if record.revision == ABSENT:
        puts[get_log_key(record.creation_time, transfer_id)] = b""
    return record, Transaction(puts=puts) | build_save_checkpoint(record, checkpoint)


async def commit_change(catalog: Catalog, record: TransferRecord, change: Transaction) -> int:
    if (revision := await commit_in_group(catalog, change)) is None:
        raise StaleEpochError(f"transfer {record.status.id!r} or its array changed concurrently")
    return revision


def build_delete_record(record: TransferRecord) -> Transaction:
    transfer_id = record.status.id
    key = RECORD_PREFIX + transfer_id
    deletes = [key, ACTIVE_PREFIX + transfer_id, get_log_key(record.creation_time, transfer_id)]
    if record.request_key:
        deletes.append(record.request_key)
    return Transaction({key: record.revision}, deletes=deletes)
