"""Moves etcd's leadership away from a member with a slow disk.

Every request waits for the leader's log, but only for the faster half of the followers' logs. etcd
replaces a silent leader by itself, and keeps a slow one. Latency alone cannot tell that from an
overload, in which an election would only do harm, so the members' own sync times decide.
"""

import asyncio
import logging
import re
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec import json

from shardwire.catalog.etcd_gateway import EtcdError, EtcdGateway
from shardwire.catalog.etcd_space import fetch_status, fetch_statuses
from shardwire.errors import CatalogUnavailableError

logger = logging.getLogger(__name__)

# A request that takes this long leads to a comparison of the members.
SLOW_REQUEST_SECONDS = 0.2
_MIN_SLOW_SYNC_SECONDS = 0.1
_MIN_SPEEDUP = 4
_SAMPLE_SECONDS = 0.5
# etcd needs a few syncs of the slow disk to hand over.
_TRANSFER_TIMEOUT_SECONDS = 10.0
_SYNC_METRIC = re.compile(rb"^etcd_disk_wal_fsync_duration_seconds_(sum|count) (\S+)$", re.M)


class SyncTotals(NamedTuple):
    """The syncs of a member's log since its start."""

    seconds: float
    sync_count: float


def choose_successor(
    sync_seconds: Mapping[str, float], leader: str, member_count: int
) -> str | None:
    """Return the fastest follower, if a majority syncs much faster than `leader`."""
    leader_seconds = sync_seconds.get(leader, 0.0)
    faster = [url for url, each in sync_seconds.items() if _MIN_SPEEDUP * each <= leader_seconds]
    if leader_seconds < _MIN_SLOW_SYNC_SECONDS or 2 * len(faster) <= member_count:
        return None
    return min(faster, key=sync_seconds.__getitem__)


async def replace_slow_leader(gateway: EtcdGateway, endpoints: Sequence[str]) -> None:
    if not await _has_prompt_member(gateway, endpoints):
        return
    results = await asyncio.gather(*(_measure_sync_seconds(gateway, url) for url in endpoints))
    sync_seconds = {url: each for url, each in zip(endpoints, results, strict=True) if each}
    slowest = max(sync_seconds, key=sync_seconds.__getitem__, default="")
    if (successor := choose_successor(sync_seconds, slowest, len(endpoints))) is None:
        return
    statuses = await fetch_statuses(gateway, [slowest, successor])
    if len(statuses) < 2 or statuses[slowest].leader != statuses[slowest].header.member_id:
        return
    logger.warning(
        "moving etcd's leadership from %s, whose syncs take %.3f s, to %s (%.3f s)",
        *(slowest, sync_seconds[slowest], successor, sync_seconds[successor]),
    )
    body = json.encode({"targetID": str(statuses[successor].header.member_id)})
    try:
        await gateway.post(
            slowest, "maintenance/transfer-leadership", body, _TRANSFER_TIMEOUT_SECONDS
        )
    except EtcdError as error:
        raise CatalogUnavailableError(f"cannot move etcd's leadership: {error}") from error


async def _has_prompt_member(gateway: EtcdGateway, endpoints: Sequence[str]) -> bool:
    """A status needs no sync. If it is slow too, the metrics would only add to a busy link."""

    async def is_prompt(endpoint: str) -> bool:
        start_time = time.monotonic()
        status = await fetch_status(gateway, endpoint)
        return status is not None and time.monotonic() - start_time < SLOW_REQUEST_SECONDS / 2

    return any(await asyncio.gather(*map(is_prompt, endpoints)))


async def _measure_sync_seconds(gateway: EtcdGateway, endpoint: str) -> float | None:
    """Return the mean duration of the member's syncs in a short period, if it had any."""
    with suppress(EtcdError, KeyError):
        start = await _fetch_sync_totals(gateway, endpoint)
        await asyncio.sleep(_SAMPLE_SECONDS)
        end = await _fetch_sync_totals(gateway, endpoint)
        if end.sync_count > start.sync_count:
            return (end.seconds - start.seconds) / (end.sync_count - start.sync_count)
    return None


async def _fetch_sync_totals(gateway: EtcdGateway, endpoint: str) -> SyncTotals:
    values = dict(_SYNC_METRIC.findall(await gateway.fetch_metrics(endpoint)))
    return SyncTotals(float(values[b"sum"]), float(values[b"count"]))
