"""Copies commits into the logs of two other nodes.

A forced recovery then keeps the changes of a missing node, and a second node knows that an old copy
of the catalog is old. The proof of a recovery without force does not depend on these copies.
"""

import asyncio
from contextlib import suppress

from msgspec import Struct

from shardwire.arrays.records import ARRAY_PREFIX, VERSION_PREFIX
from shardwire.arrays.tags import TAG_PREFIX
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.record_kinds import is_durable_key
from shardwire.catalog.serialization import decode_record, encode_compressed_record
from shardwire.cluster.calls import get_control_monitor
from shardwire.cluster.members import select_successors
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, ShardwireError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Access, Caller, Empty, Endpoint


class CommitCopy(Struct, frozen=True):
    epoch: str
    # A compressed Proposal. The records of a group commit are much alike.
    commit: bytes


STORE_COMMIT = Endpoint("cluster.store_commit", CommitCopy, Empty, Access.NODE)

_COPY_COUNT = 2
_CANDIDATE_COUNT = 6
_WAIT_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 5.0


class CommitMirror:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._monitor = get_control_monitor(context)
        self._candidates: list[NodeAddress] = []
        self._view_revision = -1

    async def store_commit(self, request: CommitCopy, caller: Caller) -> Empty:
        catalog = self._context.catalog
        # The revisions of another epoch may be unrelated, as after two overrides.
        if request.epoch != catalog.identity.epoch:
            with suppress(CatalogUnavailableError):
                await catalog.get_revision()
        if request.epoch == catalog.identity.epoch:
            await catalog.store_copy(decode_record(request.commit, Proposal))
        return Empty()

    async def copy_commit(self, commit: Proposal) -> None:
        """Wait briefly for one copy of a change to an array or a tag, and for no other copy."""
        keys = [*commit.puts, *commit.deletes]
        changes_array = any(key.startswith((ARRAY_PREFIX, TAG_PREFIX)) for key in keys) or any(
            key.startswith(VERSION_PREFIX) for key in commit.puts
        )
        if not changes_array and not any(map(is_durable_key, keys)):
            return
        encoded = encode_compressed_record(commit, min_bytes=0)
        request = CommitCopy(self._context.catalog.identity.epoch, encoded)
        calls = {
            self._context.start_task(self._send_copy(address, request)): address
            for address in self._choose_holders()
        }
        if not changes_array:
            return
        awaited = [call for call, address in calls.items() if address not in self._monitor.suspects]
        with suppress(TimeoutError):
            for result in asyncio.as_completed(awaited, timeout=_WAIT_SECONDS):
                if await result:
                    return

    async def _send_copy(self, address: NodeAddress, request: CommitCopy) -> bool:
        call = self._context.rpc.call_control(
            address, STORE_COMMIT, request, timeout=_CALL_TIMEOUT_SECONDS
        )
        try:
            await self._monitor.watch_call(address, call)
        except ShardwireError:
            return False
        return True

    def _choose_holders(self) -> list[NodeAddress]:
        """Prefer responsive nodes, then other failure domains, then the next nodes on the ring."""
        membership, config = self._context.membership, self._context.config
        if self._view_revision != membership.revision:
            self._view_revision, members = membership.revision, membership.list_members()
            successors = select_successors(members, config.node, len(members))
            successors.sort(key=lambda member: member.failure_domain == config.failure_domain)
            self._candidates = [member.address for member in successors[:_CANDIDATE_COUNT]]
        return sorted(self._candidates, key=self._monitor.suspects.__contains__)[:_COPY_COUNT]
