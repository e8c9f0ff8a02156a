"""The data of the status page, limited to the arrays, transfers and pins the caller may see."""

import asyncio
import time
from collections.abc import Iterable, Mapping
from dataclasses import replace
from itertools import islice

import msgspec
from cachetools import LRUCache
from msgspec import Struct

from shardwire.arrays.records import (
    get_version_key,
    list_array_names,
    list_few_array_names,
    load_array,
    load_version,
)
from shardwire.arrays.tags import get_tag_name
from shardwire.catalog import Catalog
from shardwire.cluster.messages import ClusterStatus
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError
from shardwire.maintenance.losses.control import LossCounts
from shardwire.maintenance.snapshot import (
    CatalogSnapshot,
    VersionRecord,
    get_snapshot_reader,
    list_groups,
)
from shardwire.management.status import collect_status_and_losses
from shardwire.rpc.endpoint import Caller
from shardwire.transfer.messages import (
    MIN_STALL_SECONDS,
    OutboundPin,
    TransferStatus,
)
from shardwire.transfer.records import (
    ACTIVE_PREFIX,
    list_transfer_ids,
    load_records,
    restore_request,
)
from shardwire.transfer.service import fetch_live_statuses, may_access_transfer
from shardwire.transfer.source import describe_pin, find_renamed_arrays

# Longer than an etcd election, and shorter than the page's wait before it blames this node.
_CATALOG_TIMEOUT_SECONDS = 2.0
_MAX_CANDIDATE_COUNT = 100
_MAX_FINISHED_COUNT = 20
_PARTIAL_ARRAY_COUNT = 100


class ArraySummary(Struct, frozen=True, kw_only=True):
    name: str
    row_count: int
    logical_bytes: int
    stored_bytes: int
    shard_count: int
    replicas: int
    lost_row_count: int
    unavailable_row_count: int


class TransferSummary(Struct, frozen=True):
    status: TransferStatus
    is_running: bool
    activity: str


class PinUsage(Struct, frozen=True):
    pin: OutboundPin
    snapshot_bytes: int
    retained_bytes: int


class Overview(Struct, frozen=True):
    status: ClusterStatus
    arrays: list[ArraySummary]
    transfers: list[TransferSummary]
    # Both are None unless the caller administers the cluster.
    pins: list[PinUsage] | None
    retained_bytes: int | None
    # Whether `arrays` is only a part of a large catalog.
    has_more_arrays: bool


class OverviewPage:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        # The catalog's log is ordered by creation, so a long transfer may end far down in it.
        self._recently_active_ids = LRUCache[str, None](_MAX_CANDIDATE_COUNT)

    async def render_overview(self, caller: Caller) -> bytes:
        context = self._context
        await _require_catalog(context)
        (status, losses), transfers = await asyncio.gather(
            collect_status_and_losses(context), self._list_transfers(caller)
        )
        has_more_arrays = await list_few_array_names(context.catalog) is None
        snapshot = await (
            _read_partial_snapshot(context.catalog, losses)
            if has_more_arrays
            else get_snapshot_reader(context.catalog, None).read_snapshot()
        )
        arrays = await _list_arrays(context, caller, snapshot, losses)
        pins = retained_bytes = None
        if await context.authorizer.is_allowed(caller, "admin", "*"):
            pins, retained_bytes = _summarize_pins(snapshot)
        return msgspec.json.encode(
            Overview(status, arrays, transfers, pins, retained_bytes, has_more_arrays)
        )

    async def _list_transfers(self, caller: Caller) -> list[TransferSummary]:
        """Return the running transfers, oldest first, then the finished ones, latest first."""
        context, catalog = self._context, self._context.catalog
        entries, newest_ids = await asyncio.gather(
            catalog.list_prefix(ACTIVE_PREFIX, keys_only=True),
            list_transfer_ids(catalog, _MAX_CANDIDATE_COUNT),
        )
        active_ids = [entry.key.removeprefix(ACTIVE_PREFIX) for entry in entries]
        transfer_ids = sorted({*active_ids, *newest_ids, *self._recently_active_ids})
        self._recently_active_ids.update(dict.fromkeys(active_ids))
        records = [
            restored
            for record in await load_records(catalog, transfer_ids)
            if not _awaits_validation(record.status)
            and await may_access_transfer(context, record, caller)
            and (restored := await restore_request(catalog, record))
        ]
        statuses = await fetch_live_statuses(context, records)
        running = [status for status in statuses if not status.has_reached("replicated")]
        finished = [status for status in statuses if status.has_reached("replicated")]
        running.sort(key=lambda status: status.start_time)
        finished.sort(key=lambda status: status.start_time + status.elapsed_seconds, reverse=True)
        return [
            *(TransferSummary(status, True, status.describe_activity()) for status in running),
            *(TransferSummary(status, False, "") for status in finished[:_MAX_FINISHED_COUNT]),
        ]


def _awaits_validation(status: TransferStatus) -> bool:
    """A pull that the source rejects has a record for a moment, and must not be listed."""
    return status.state == "accepting" and abs(time.time() - status.start_time) < MIN_STALL_SECONDS


async def _require_catalog(context: ControlContext) -> None:
    try:
        await asyncio.wait_for(context.catalog.get_revision(), _CATALOG_TIMEOUT_SECONDS)
    except (TimeoutError, CatalogUnavailableError) as error:
        detail = str(error) or f"no answer within {_CATALOG_TIMEOUT_SECONDS:.0f} s"
        raise CatalogUnavailableError(
            f"node {context.config.node} cannot read the catalog; check etcd and its quorum. "
            f"Cause: {detail}"
        ) from None


async def _read_partial_snapshot(
    catalog: Catalog, losses: Mapping[str, LossCounts]
) -> CatalogSnapshot:
    """Read the first arrays by name, those with losses and those that readers or transfers pin."""
    snapshot = await get_snapshot_reader(catalog, list_groups(())).read_snapshot()
    pins = [pin for each in snapshot.pins.values() for pin in each if not get_tag_name(pin)]
    names = {
        *await list_array_names(catalog, _PARTIAL_ARRAY_COUNT),
        *islice(losses, _PARTIAL_ARRAY_COUNT),
        *(pin.array for pin in pins),
    }
    states = await asyncio.gather(*(load_array(catalog, name) for name in names))
    pinned = {(pin.array, pin.version_id) for pin in pins}
    found = await asyncio.gather(*(load_version(catalog, *each) for each in pinned))
    found += [(state.version, state.version_revision) for state in states if state.version]
    records = {
        get_version_key(version.array, version.id): VersionRecord(version, revision)
        for version, revision in filter(None, found)
    }
    current_keys = {get_version_key(s.name, s.version.id) for s in states if s.version}
    return replace(snapshot, records=records, retired_keys=frozenset(records.keys() - current_keys))


async def _list_arrays(
    context: ControlContext,
    caller: Caller,
    snapshot: CatalogSnapshot,
    losses: Mapping[str, LossCounts],
) -> list[ArraySummary]:
    versions = [
        r.version for key, r in snapshot.records.items() if key not in snapshot.retired_keys
    ]
    return [
        ArraySummary(
            name=version.array,
            row_count=sum(shard.row_count for shard in version.shards),
            logical_bytes=sum(shard.logical_bytes for shard in version.shards),
            stored_bytes=sum(shard.stored_bytes for shard in version.shards),
            shard_count=len(version.list_published_shards()),
            replicas=version.replicas,
            **losses.get(version.array, LossCounts())._asdict(),
        )
        for version in sorted(versions, key=lambda version: version.array)
        if await context.authorizer.is_allowed(caller, "read", version.array)
    ]


def _summarize_pins(snapshot: CatalogSnapshot) -> tuple[list[PinUsage], int]:
    """Return the pins, and an upper bound on the bytes that only they and the tags retain.

    It is a bound because different shards can share extents, and nodes prune unselected blocks.
    """

    def get_shard_bytes(version_keys: Iterable[str]) -> dict[str | None, int]:
        return {
            shard.manifest_id: shard.stored_bytes * record.version.replicas
            for record in filter(None, map(snapshot.records.get, version_keys))
            for shard in record.version.shards
        }

    def sum_retained_bytes(shard_bytes: dict[str | None, int]) -> int:
        return sum(size for key, size in shard_bytes.items() if key not in current_shards)

    current_shards = get_shard_bytes(snapshot.records.keys() - snapshot.retired_keys)
    summaries, names = [], find_renamed_arrays(snapshot)
    for version_key, all_pins in snapshot.pins.items():
        if not (pins := [pin for pin in all_pins if not get_tag_name(pin)]):
            continue
        shard_bytes = get_shard_bytes([version_key])
        sizes = sum(shard_bytes.values()), sum_retained_bytes(shard_bytes)
        summaries += [PinUsage(describe_pin(pin, names), *sizes) for pin in pins]
    return summaries, sum_retained_bytes(get_shard_bytes(snapshot.pins))
