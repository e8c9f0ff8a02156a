"""Intents whose ID is reused, and which one holder at a time keeps open."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import IntEnum
from typing import TypeVar

from shardwire.arrays.records import Intent, build_close_intent, get_intent_key
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.cluster.periodic import wait_with_checks
from shardwire.errors import (
    CatalogUnavailableError,
    ConflictError,
    OutcomeUnknownError,
    OverloadedError,
    ShardwireError,
)
from shardwire.model.metadata import generate_id

Result = TypeVar("Result")

_TTL_SECONDS = 15.0
_RENEWAL_INTERVAL_SECONDS = 2.0


def build_members_changed_error() -> ConflictError:
    return ConflictError("a node failed, returned, joined or began to drain")


class Priority(IntEnum):
    REBALANCING = 0
    REPAIR = 1
    OPERATOR = 2


class _HeldIntent(Intent, frozen=True):
    holder: str = ""
    priority: Priority = Priority.REBALANCING
    # Identifies one ExclusiveIntent. While the record has it, the intent has been open throughout.
    token: str = ""


def get_copy_intent_id(namespace: str) -> str:
    """Return the intent of every new copy of an extent in `namespace`, a records.get_namespace.

    An object has one intent tag. With separate IDs, a delayed request from an aborted operation
    could take a copy out of the protection of a later one.
    """
    return f"repair/{namespace}"


async def has_running_repair(catalog: Catalog) -> bool:
    """An interrupted repair counts until its intent expires."""
    entries = await catalog.list_prefix(get_intent_key(get_copy_intent_id("")))
    return any(decode_record(e.value, _HeldIntent).priority == Priority.REPAIR for e in entries)


class IntentFence:
    """Lets any node commit for the holder that has `token`."""

    def __init__(self, catalog: Catalog, intent_id: str, token: str) -> None:
        self.id, self.token = intent_id, token
        self._key = get_intent_key(intent_id)
        self._catalog = catalog

    async def load_fence(self) -> Transaction:
        """Return a comparison that holds until the next renewal, expiry or takeover."""
        entry = await self._catalog.get(self._key)
        if entry is None or decode_record(entry.value, _HeldIntent).token != self.token:
            raise ConflictError(f"intent {self.id!r} expired, or was taken over")
        return Transaction({self._key: entry.revision})

    async def load_copy_fence(self, member_revision: int) -> Transaction:
        """Also require the members' revision from before the copies were made.

        A target that has restarted since may have lost them, and reported that it lacks nothing.
        """
        fence, change = await asyncio.gather(self.load_fence(), self._catalog.get(CHANGE_KEY))
        if (change.revision if change else ABSENT) != member_revision:
            raise build_members_changed_error()
        return fence | Transaction({CHANGE_KEY: member_revision})


class ExclusiveIntent(IntentFence):
    def __init__(
        self, catalog: Catalog, intent_id: str, array: str, priority: Priority, holder: str = ""
    ) -> None:
        super().__init__(catalog, intent_id, generate_id())
        self._record = _HeldIntent(array, _TTL_SECONDS, holder, priority, self.token)
        self._value = encode_record(self._record)

    async def open(self) -> bool:
        """Take the intent over from the same holder or a lower priority. Call this only once.

        Return whether it had a lower priority's holder, whose objects this one now keeps.
        """
        own = self._record
        while True:
            entry = await self._catalog.get(self._key)
            other = decode_record(entry.value, _HeldIntent) if entry else own
            is_same_holder = (other.priority, other.holder) == (own.priority, own.holder) and (
                other.array == own.array
            )
            if other.priority >= own.priority and not is_same_holder:
                raise OverloadedError(f"another operation holds intent {self.id!r}")
            expected = {self._key: entry.revision if entry else ABSENT}
            if await self._catalog.transact(expected, {self._key: self._value}):
                return other.priority < own.priority

    async def renew_during(
        self, work: Awaitable[Result], check: Callable[[], None] = lambda: None
    ) -> Result:
        """Return the result of `work`. Cancel it if the intent is lost, or if `check` raises."""
        renewal = Transaction(puts={self._key: self._value})

        async def renew_intent() -> None:
            # Nothing expires during an outage of the catalog.
            with suppress(CatalogUnavailableError, OutcomeUnknownError):
                await self._catalog.commit(await self.load_fence() | renewal)
            check()

        return await wait_with_checks(work, renew_intent, _RENEWAL_INTERVAL_SECONDS)

    async def close(self) -> None:
        """Close the intent if this instance still holds it. After an error, it expires."""
        with suppress(ShardwireError):
            await self._catalog.commit(await self.load_fence() | build_close_intent(self.id))
