"""Keeps every node's principal replica current, so a catalog outage revives no revoked token."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import compress

from shardwire.catalog import Catalog, decode_record
from shardwire.catalog.catalog import CatalogState
from shardwire.cluster.fan_out import collect_answers
from shardwire.cluster.members import Member, MemberView
from shardwire.cluster.quorum import has_quorum, sample_members
from shardwire.cluster.silence import SilenceMonitor
from shardwire.config import NodeConfig
from shardwire.errors import ShardwireError
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.endpoint import Empty
from shardwire.security import messages
from shardwire.security.messages import PrincipalRecord, PrincipalRecords
from shardwire.security.principals import Principal
from shardwire.security.replica import PrincipalReplica

PRINCIPAL_PREFIX = "principals/"

# Changes are pushed, so polling serves only the nodes that missed a push.
_POLL_INTERVAL_SECONDS = 10.0
_PUSH_TIMEOUT_SECONDS = 2.0
_PUSH_CONCURRENCY = 32
_FETCH_TIMEOUT_SECONDS = 1.0
_FETCH_NODE_COUNT = 16


class PrincipalReplicator:
    def __init__(
        self,
        config: NodeConfig,
        catalog: Catalog,
        membership: MemberView,
        rpc: AsyncClient,
        get_monitor: Callable[[], SilenceMonitor],
    ) -> None:
        self._get_monitor = get_monitor
        self.replica = PrincipalReplica(config.state_directory)
        self._node = config.node
        self._failure_domain = config.failure_domain
        self._catalog = catalog
        self._membership = membership
        self._rpc = rpc
        # The highest revision that polling has read. None until this process's first poll.
        self._polled_revision: int | None = None
        self._poll_time = self._fetch_start_time = self._fetch_time = -math.inf
        self._fetch_lock = asyncio.Lock()
        # Whether enough nodes answered the latest fetch.
        self._has_quorum = False

    @property
    def is_disconnected(self) -> bool:
        """Whether the latest read of the catalog got no answer."""
        return self._catalog.state is CatalogState.DISCONNECTED

    async def poll_catalog(self) -> None:
        if time.monotonic() - self._poll_time < _POLL_INTERVAL_SECONDS:
            return
        revision = self._polled_revision or 0
        entries = await self._catalog.list_prefix(PRINCIPAL_PREFIX, min_revision=revision + 1)
        await self.store_records(
            [
                PrincipalRecord(entry.revision, decode_record(entry.value, Principal))
                for entry in entries
            ]
        )
        self._polled_revision = max((entry.revision for entry in entries), default=revision)
        self._poll_time = time.monotonic()

    async def store_records(self, records: list[PrincipalRecord]) -> Empty:
        self.replica.merge_records(records)
        await self.replica.save_records()
        return Empty()

    async def push_record(self, record: PrincipalRecord) -> None:
        """Store `record` on this node, and on every live node that answers."""
        request, semaphore = PrincipalRecords([record]), asyncio.Semaphore(_PUSH_CONCURRENCY)
        monitor = self._get_monitor()

        async def push_to_member(member: Member) -> None:
            with suppress(ShardwireError):
                async with semaphore:
                    call = self._rpc.call_control(
                        member.address,
                        messages.STORE_PRINCIPALS,
                        request,
                        timeout=_PUSH_TIMEOUT_SECONDS,
                    )
                    await monitor.watch_call(member.address, call)

        members = [member for member in self._list_other_members() if member.is_alive]
        pushes = collect_answers(monitor, {each.node: push_to_member(each) for each in members})
        await asyncio.gather(self.store_records([record]), pushes)

    async def catch_up_replica(self, needs_new_fetch: bool = False) -> bool:
        """Return whether the replica can substitute for the unavailable catalog.

        A node misses the revocations made while it is down, paused or partitioned, so it first
        merges the records of other nodes. Recovery needs a token however few of them answer.
        With `needs_new_fetch`, it shares only a fetch that starts after this call.
        """
        may_recover = self._catalog.needs_recovery
        if not may_recover and self._polled_revision is None:
            return False
        min_start_time = time.monotonic() if needs_new_fetch else -math.inf
        async with self._fetch_lock:
            is_old = time.monotonic() - self._fetch_time >= _FETCH_TIMEOUT_SECONDS
            if is_old or self._fetch_start_time < min_start_time:
                self._fetch_start_time = time.monotonic()
                sample = sample_members(self._list_other_members(), _FETCH_NODE_COUNT)
                results = await asyncio.gather(*map(self._fetch_records, sample))
                nodes = {member.node for member in compress(sample, results)}
                self._has_quorum = has_quorum(sample, nodes, self._failure_domain)
                self._fetch_time = time.monotonic()
        return may_recover or self._has_quorum

    async def _fetch_records(self, member: Member) -> bool:
        with suppress(ShardwireError):
            response = await self._rpc.call_control(
                member.address, messages.FETCH_PRINCIPALS, Empty(), timeout=_FETCH_TIMEOUT_SECONDS
            )
            await self.store_records(response.records)
            return True
        return False

    def _list_other_members(self) -> list[Member]:
        return [member for member in self._membership.list_members() if member.node != self._node]
