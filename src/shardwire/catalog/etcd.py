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

import msgspec
from msgspec import Struct

from shardwire.catalog.backend import (
    ABSENT,
    INTERNAL_PREFIX,
    REQUEST_TIMEOUT_SECONDS,
    Entry,
    KeyRange,
    Snapshot,
    Transaction,
)
from shardwire.catalog.etcd_gateway import EtcdGateway, GatewayRequest
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError


class _KeyValue(Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _RangeResponse(Struct):
    kvs: list[_KeyValue] = msgspec.field(default_factory=list)


class _OperationResponse(Struct):
    response_range: _RangeResponse = msgspec.field(default_factory=_RangeResponse)

    def list_entries(self) -> list[Entry]:
        return [
            Entry(item.key.decode(), item.value, item.mod_revision)
            for item in self.response_range.kvs
        ]


class _Header(Struct):
    revision: int


class _TransactionResponse(Struct):
    header: _Header
    succeeded: bool = False
    responses: list[_OperationResponse] = msgspec.field(default_factory=list)


# The gateway encodes 64-bit integers as strings, which only lax decoding accepts.
_DECODER = msgspec.json.Decoder(_TransactionResponse, strict=False)


@dataclass
class _WriterSlot:
    key: str
    revision: int = ABSENT


class EtcdBackend:
    def __init__(
        self, endpoints: Sequence[str], ssl_context: ssl.SSLContext | None, writer_name: str
    ) -> None:
        """`writer_name` must be unique among running clients, and should survive restarts."""
        self._gateway = EtcdGateway(endpoints, ssl_context)
        self._new_slots = (
            _WriterSlot(f"{INTERNAL_PREFIX}writers/{writer_name}/{index}") for index in count()
        )
        self._idle_slots: list[_WriterSlot] = []

    def check_responsive(self) -> None:
        self._gateway.check_responsive()

    async def read(self, ranges: Sequence[KeyRange]) -> Snapshot:
        body = msgspec.json.encode({"success": [_build_range(item) for item in ranges]})
        response = await self._send(GatewayRequest(body, _compute_deadline()))
        return Snapshot(
            response.header.revision, [result.list_entries() for result in response.responses]
        )

    async def commit(self, transaction: Transaction) -> int | None:
        slot = self._idle_slots.pop() if self._idle_slots else next(self._new_slots)
        try:
            return await self._commit_in_slot(transaction, slot)
        finally:
            self._idle_slots.append(slot)

    async def _commit_in_slot(self, transaction: Transaction, slot: _WriterSlot) -> int | None:
        token = os.urandom(16)
        request = GatewayRequest(b"", _compute_deadline())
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
        self, request: GatewayRequest, slot: _WriterSlot, value: bytes, transaction: Transaction
    ) -> bytes:
        """Try to write `value` to `slot` along with `transaction`. Return the slot's value."""
        guarded = transaction | Transaction({slot.key: slot.revision}, {slot.key: value})
        request.body = _encode_transaction(guarded, read_on_failure=slot.key)
        response = await self._send(request)
        if response.succeeded:
            slot.revision = response.header.revision
            return value
        (entry,) = response.responses[0].list_entries() or [Entry(slot.key, b"", ABSENT)]
        slot.revision = entry.revision
        return entry.value

    async def _send(self, request: GatewayRequest) -> _TransactionResponse:
        return _DECODER.decode(await self._gateway.send(request))

    async def close(self) -> None:
        await self._gateway.close()


def _compute_deadline() -> float:
    return asyncio.get_running_loop().time() + REQUEST_TIMEOUT_SECONDS


def _build_range(key_range: KeyRange) -> dict[str, object]:
    fields = {
        "key": key_range.start.encode() or b"\0",
        "range_end": (key_range.stop or "").encode(),
        "keys_only": key_range.keys_only,
        "min_mod_revision": key_range.min_revision,
        "limit": key_range.limit,
    }
    return {"request_range": {name: value for name, value in fields.items() if value}}


def _encode_transaction(transaction: Transaction, read_on_failure: str) -> bytes:
    comparisons = [
        {"key": key.encode(), "target": "MOD", "mod_revision": revision}
        for key, revision in transaction.expected.items()
    ]
    puts = [
        {"request_put": {"key": key.encode(), "value": value}}
        for key, value in transaction.puts.items()
    ]
    deletes = [{"request_delete_range": {"key": key.encode()}} for key in transaction.deletes]
    return msgspec.json.encode(
        {
            "compare": comparisons,
            "success": puts + deletes,
            "failure": [_build_range(KeyRange(read_on_failure))],
        }
    )
