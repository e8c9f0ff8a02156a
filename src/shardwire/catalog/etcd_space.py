"""Keeps etcd's database small, whatever its own compaction settings are.

The catalog reads only the latest revision, so all history is garbage. Every step is idempotent,
so any node may run them at any time.
"""

import asyncio
import logging
import re
from collections.abc import Sequence
from contextlib import suppress

from msgspec import Struct, json

from shardwire.catalog.backend import REQUEST_TIMEOUT_SECONDS
from shardwire.catalog.etcd_gateway import EtcdError, EtcdGateway
from shardwire.catalog.etcd_messages import Header
from shardwire.errors import CatalogUnavailableError

logger = logging.getLogger(__name__)

STATUS_PATH = "maintenance/status"
RECLAMATION_INTERVAL_SECONDS = 2.0

_NO_SPACE = "NOSPACE"
_MAINTENANCE_TIMEOUT_SECONDS = 120.0
# Later writes reuse free pages, and a member answers nothing while it is being defragmented.
_MAX_FREE_BYTES = 192 << 20
_MIN_FREE_FRACTION_AT_QUOTA = 0.05
# Below this size an idle cluster writes nothing to etcd.
_MIN_COMPACTION_BYTES = 1 << 20
# A compaction visits every key, and delays requests meanwhile. So a large database waits until it
# has grown by a share of its size.
_LARGE_DATABASE_BYTES = 16 << 20
_MAX_HISTORY_SHARE = 1 / 8


class MemberStatus(Struct, rename="camel"):
    header: Header
    db_size: int
    db_size_in_use: int
    errors: tuple[str, ...] = ()
    version: str = ""
    # The member ID, or 0 during an election.
    leader: int = 0

    def list_alarms(self) -> list[str]:
        return sorted(set(re.findall(r"alarm:\s*(\w+)", " ".join(self.errors))))


decode_status = json.Decoder(MemberStatus, strict=False).decode


class CompactionPolicy:
    def __init__(self) -> None:
        # The least size since this process last compacted.
        self._live_bytes = 0

    def decide_compaction(self, used_bytes: int) -> bool:
        self._live_bytes = min(self._live_bytes, used_bytes)
        is_large = self._live_bytes > _LARGE_DATABASE_BYTES
        if is_large and used_bytes < (1 + _MAX_HISTORY_SHARE) * self._live_bytes:
            return False
        self._live_bytes = used_bytes
        return used_bytes > _MIN_COMPACTION_BYTES


async def reclaim_space(
    gateway: EtcdGateway, endpoints: Sequence[str], policy: CompactionPolicy
) -> bool:
    """Compact, and defragment where it pays. Return whether a NOSPACE alarm was cleared."""

    async def call_member(endpoint: str, path: str, **fields: object) -> bytes:
        return await gateway.post(endpoint, path, json.encode(fields), _MAINTENANCE_TIMEOUT_SECONDS)

    statuses = await fetch_statuses(gateway, endpoints)
    if not statuses:
        return False
    endpoint, status = next(iter(statuses.items()))
    is_full = _NO_SPACE in status.list_alarms()
    if policy.decide_compaction(status.db_size_in_use) or is_full:
        # This fails if nothing was written since the last compaction.
        with suppress(EtcdError):
            revision = status.header.revision
            await call_member(endpoint, "kv/compaction", revision=revision, physical=is_full)
    try:
        if is_full:
            statuses = await fetch_statuses(gateway, endpoints)
        # With a member down, pausing another would pause the catalog.
        if is_full or len(statuses) == len(endpoints):
            for member, status in statuses.items():
                if _needs_defragmentation(status, is_full):
                    logger.info("defragmenting etcd member %s: %s", member, status)
                    await call_member(member, "maintenance/defragment")
        if is_full:
            response = json.decode(await call_member(endpoint, "maintenance/alarm", action="GET"))
            for alarm in response.get("alarms", ()):
                if alarm["alarm"] == _NO_SPACE:
                    await call_member(endpoint, "maintenance/alarm", action="DEACTIVATE", **alarm)
    except EtcdError as error:
        raise CatalogUnavailableError(f"cannot reclaim space in etcd: {error}") from error
    return is_full


def _needs_defragmentation(status: MemberStatus, is_full: bool) -> bool:
    free_bytes = status.db_size - status.db_size_in_use
    if is_full:
        return free_bytes > _MIN_FREE_FRACTION_AT_QUOTA * status.db_size
    return free_bytes > max(_MAX_FREE_BYTES, status.db_size_in_use)


async def fetch_status(gateway: EtcdGateway, endpoint: str) -> MemberStatus | None:
    with suppress(EtcdError):
        body = await gateway.post(endpoint, STATUS_PATH, b"{}", REQUEST_TIMEOUT_SECONDS)
        return decode_status(body)
    return None


async def fetch_statuses(gateway: EtcdGateway, endpoints: Sequence[str]) -> dict[str, MemberStatus]:
    """Return the status of each member that answers, in the order of `endpoints`."""
    statuses = await asyncio.gather(*(fetch_status(gateway, url) for url in endpoints))
    return {url: status for url, status in zip(endpoints, statuses, strict=True) if status}
