"""A catalog backend on etcd, with exactly-once transactions.

A write that times out may still commit, so it cannot simply be sent again. Each transaction
therefore also compares and overwrites a *writer slot*: a key that only this node writes, and only
from one transaction at a time. At most one delivery passes that comparison, and every later
delivery reads the transaction's token from the slot and so learns the commit revision. Slots are
reused, so they need no expiry.
"""

import asyncio
import os
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import count

from shardwire.catalog.backend import (
    ABSENT,
    INTERNAL_PREFIX,
    REQUEST_TIMEOUT_SECONDS,
    Entry,
    KeyRange,
    Snapshot,
    Transaction,
)
from shardwire.catalog.etcd_client import EtcdClient, EtcdRequest
from shardwire.catalog.etcd_messages import decode_response, encode_read, encode_transaction
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError


@dataclass
class _WriterSlot:
    key: str
    revision: int = ABSENT


class EtcdBackend:
    def __init__(
        self, endpoints: Sequence[str], ssl_context: ssl.SSLContext, writer_name: str
    ) -> None:
        """`writer_name` must be unique among running clients, and should survive restarts."""
        self._client = EtcdClient(endpoints, ssl_context)
        self._new_slots = (
            _WriterSlot(f"{INTERNAL_PREFIX}writers/{writer_name}/{index}") for index in count()
        )
        self._idle_slots: list[_WriterSlot] = []

    def check_responsive(self) -> None:
        self._client.check_responsive()

    async def read(self, ranges: Sequence[KeyRange]) -> Snapshot:
        request = EtcdRequest(encode_read(ranges), _compute_deadline())
        return decode_response(await self._client.send(request)).snapshot

    async def commit(self, transaction: Transaction) -> int | None:
        slot = self._idle_slots.pop() if self._idle_slots else next(self._new_slots)
        try:
            return await self._commit_in_slot(transaction, slot)
        finally:
            self._idle_slots.append(slot)

    async def _commit_in_slot(self, transaction: Transaction, slot: _WriterSlot) -> int | None:
        token = os.urandom(16)
        request = EtcdRequest(b"", _compute_deadline())
        try:
            while True:
                expected_revision = slot.revision
                if await self._swap_slot(request, slot, token, transaction) == token:
                    return slot.revision
                if slot.revision == expected_revision:
                    break
                # An abandoned transaction or an earlier process wrote the slot. That rules out
                # every delivery so far, since they compare the slot's older revision.
            if request.unresolved_count:
                # A comparison failed, but it could hold again when a delayed delivery arrives.
                fenced_value = await self._swap_slot(request, slot, b"", Transaction())
                return slot.revision if fenced_value == token else None
            return None
        except CatalogUnavailableError as error:
            if request.unresolved_count:
                raise OutcomeUnknownError(f"a catalog write may have applied: {error}") from error
            raise

    async def _swap_slot(
        self, request: EtcdRequest, slot: _WriterSlot, value: bytes, transaction: Transaction
    ) -> bytes:
        """Try to write `value` to `slot` along with `transaction`. Return the slot's value."""
        guarded = transaction | Transaction({slot.key: slot.revision}, {slot.key: value})
        request.body = encode_transaction(guarded, read_on_failure=slot.key)
        response = decode_response(await self._client.send(request))
        if response.has_succeeded:
            slot.revision = response.snapshot.revision
            return value
        (entry,) = response.snapshot.ranges[0] or [Entry(slot.key, b"", ABSENT)]
        slot.revision = entry.revision
        return entry.value

    async def close(self) -> None:
        await self._client.close()


def _compute_deadline() -> float:
    return asyncio.get_running_loop().time() + REQUEST_TIMEOUT_SECONDS
