"""The data of the status page, limited to the arrays and transfers that the caller may see."""

import asyncio
from collections.abc import Mapping

import msgspec
from msgspec import Struct

from shardwire.arrays.records import list_current_versions
from shardwire.cluster.messages import ClusterStatus
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.losses.messages import Losses, count_rows
from shardwire.management.status import collect_status_and_losses
from shardwire.rpc.endpoint import Caller
from shardwire.transfer.messages import GET_TRANSFER, StatusRequest, TransferStatus
from shardwire.transfer.records import ACTIVE_PREFIX, load_last_status, load_record
from shardwire.transfer.service import may_access_transfer

_COORDINATOR_TIMEOUT_SECONDS = 1.0


class ArraySummary(Struct, frozen=True, kw_only=True):
    name: str
    row_count: int
    logical_bytes: int
    stored_bytes: int
    shard_count: int
    replicas: int
    lost_row_count: int
    unavailable_row_count: int


class Overview(Struct, frozen=True):
    status: ClusterStatus
    arrays: list[ArraySummary]
    transfers: list[TransferStatus]


async def render_overview(context: ControlContext, caller: Caller) -> bytes:
    status, losses = await collect_status_and_losses(context)
    arrays = await _list_arrays(context, caller, losses)
    # Read last, because the page computes rates from the arrival time of the byte counters.
    transfers = await _list_live_transfers(context, caller)
    return msgspec.json.encode(Overview(status, arrays, transfers))


async def _list_arrays(
    context: ControlContext, caller: Caller, losses: Mapping[str, Losses]
) -> list[ArraySummary]:
    return [
        ArraySummary(
            name=version.array,
            row_count=sum(shard.row_count for shard in version.shards),
            logical_bytes=sum(shard.logical_bytes for shard in version.shards),
            stored_bytes=sum(shard.stored_bytes for shard in version.shards),
            shard_count=len(version.shards),
            replicas=version.replicas,
            lost_row_count=count_rows(losses.get(version.array, Losses()).lost_ranges),
            unavailable_row_count=count_rows(
                losses.get(version.array, Losses()).unavailable_ranges
            ),
        )
        for version in await list_current_versions(context.catalog)
        if await context.authorizer.is_allowed(caller, "read", version.array)
    ]


async def _list_live_transfers(context: ControlContext, caller: Caller) -> list[TransferStatus]:
    entries = await context.catalog.list_prefix(ACTIVE_PREFIX, keys_only=True)
    statuses = await asyncio.gather(
        *(_fetch_status(context, caller, item.key.removeprefix(ACTIVE_PREFIX)) for item in entries)
    )
    return [status for status in statuses if status is not None]


async def _fetch_status(
    context: ControlContext, caller: Caller, transfer_id: str
) -> TransferStatus | None:
    record = await load_record(context.catalog, transfer_id)
    if record is None:
        return None
    status = record.status
    if not await may_access_transfer(context, record, caller):
        return None
    try:
        return await context.rpc.call_control(
            context.membership.get_address(status.coordinator),
            GET_TRANSFER,
            StatusRequest(transfer_id),
            timeout=_COORDINATOR_TIMEOUT_SECONDS,
        )
    except DataUnavailableError:
        return await load_last_status(context.catalog, record)
