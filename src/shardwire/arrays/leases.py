"""A node's lease: one catalog record that renews every pin and intent which it or its clients hold.

Only this node writes the record, and without a comparison. The pins and intents themselves are not
rewritten, so a renewal conflicts with nothing, and its cost does not depend on their number.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS
from shardwire.arrays.pins import MAX_PIN_BATCH_SIZE, PIN_PREFIX, Pin, replace_pins
from shardwire.arrays.records import RETIREMENT_GRACE_SECONDS, get_retired_key
from shardwire.catalog import Transaction, encode_record
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, OverloadedError, ShardwireError
from shardwire.limits import MAX_LEASED_RECORDS_PER_USER
from shardwire.model.metadata import Version, generate_id
from shardwire.rpc.protocol import SERVER_IDLE_TIMEOUT
from shardwire.system.checksum import compute_checksum

logger = logging.getLogger(__name__)

LEASE_PREFIX = "leases/"
_CONFIRMATION_TIMEOUT_SECONDS = 1.0
_TICK_SECONDS = RETIREMENT_GRACE_SECONDS / 5


def hash_key(key: str) -> int:
    """A lease lists these. A collision only postpones an expiry."""
    return compute_checksum(key.encode())


class _ClientLease(NamedTuple):
    keys: Collection[str]
    is_connected: Callable[[], bool]
    renewal_time: float


@dataclass(eq=False)
class _ScannedVersion:
    holder: str
    start_time: float
    statement_count: int = 0
    pin_id: str | None = None


class NodeLease:
    def __init__(self, context: ControlContext) -> None:
        self._catalog = context.catalog
        self._key = f"{LEASE_PREFIX}{context.config.node}"
        self._held_keys = Counter[str]()
        self._renewed_keys: set[str] = set()
        # By user and lease ID.
        self._client_leases = defaultdict[str, dict[str, _ClientLease]](dict)
        # By array name and version ID.
        self._versions: dict[tuple[str, str], _ScannedVersion] = {}
        self._save_time = time.monotonic()
        self._save_lock = asyncio.Lock()
        # The users and IDs of the client leases in the latest write.
        self._saved_leases: set[tuple[str, str]] = set()
        self._is_needed = asyncio.Event()
        context.start_task(self._run_forever())

    @contextmanager
    def hold_record(self, key: str) -> Iterator[None]:
        """Keep the pin or intent with the catalog key `key` from expiring."""
        self._held_keys[key] += 1
        self._is_needed.set()
        try:
            yield
        finally:
            self._held_keys[key] -= 1
            if not self._held_keys[key]:
                del self._held_keys[key]

    def renew_record(self, key: str) -> None:
        self._renewed_keys.add(key)
        self._is_needed.set()

    def renew_client_lease(
        self, user: str, lease_id: str, keys: Collection[str], is_connected: Callable[[], bool]
    ) -> None:
        """Hold `keys` also while the client cannot renew them, if it stays connected.

        Above the user's limit, only the newest keys are refused.
        """
        leases = self._client_leases[user]
        previous = leases.pop(lease_id, None)
        held_keys = set(previous.keys if previous else ())
        other_count = sum(len(lease.keys) for lease in leases.values())
        capacity = MAX_LEASED_RECORDS_PER_USER - other_count
        if accepted_keys := sorted(keys, key=lambda key: key not in held_keys)[:capacity]:
            leases[lease_id] = _ClientLease(accepted_keys, is_connected, time.monotonic())
            self._is_needed.set()
        if len(keys) > capacity:
            raise OverloadedError(
                f"user {user!r} holds {other_count + len(keys):,} pins and writes through one "
                f"node, above the limit of {MAX_LEASED_RECORDS_PER_USER:,}"
            )

    async def confirm_client_lease(self, user: str, lease_id: str) -> None:
        """Return once this process has written the lease recently. A client leaves on an error."""

        def is_saved() -> bool:
            is_recent = time.monotonic() - self._save_time < 2 * LEASE_RENEWAL_SECONDS
            return is_recent and (user, lease_id) in self._saved_leases

        if not is_saved():
            try:
                async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS), self._save_lock:
                    if not is_saved():
                        await self._write_lease()
            except TimeoutError:
                raise CatalogUnavailableError("this node cannot write its lease") from None

    @contextmanager
    def hold_version(self, version: Version, holder: str) -> Iterator[None]:
        """Keep `version` readable. That costs a write only if it is retired or held for long."""
        key = version.array, version.id
        scanned = self._versions.setdefault(key, _ScannedVersion(holder, time.monotonic()))
        scanned.statement_count += 1
        self._is_needed.set()
        try:
            yield
        finally:
            scanned.statement_count -= 1
            if not scanned.statement_count and scanned.pin_id is None:
                del self._versions[key]

    async def _run_forever(self) -> None:
        while True:
            if not self._is_needed.is_set():
                await self._is_needed.wait()
                # Most records are closed before their first renewal is due.
                self._save_time, self._saved_leases = time.monotonic(), set()
            await asyncio.sleep(_TICK_SECONDS)
            for step in (self._update_pins, self._save_lease):
                try:
                    await step()
                except Exception as error:
                    level = logging.DEBUG if isinstance(error, ShardwireError) else logging.ERROR
                    logger.log(level, "the lease was not renewed: %r", error)
            if not (self._held_keys or self._renewed_keys or self._client_leases or self._versions):
                self._is_needed.clear()

    async def _update_pins(self) -> None:
        """Pin and release the statements' versions in one transaction."""
        now, versions = time.monotonic(), self._versions
        unused = [key for key, scanned in versions.items() if not scanned.statement_count]
        released_ids = [versions.pop(key).pin_id or "" for key in unused[:MAX_PIN_BATCH_SIZE]]
        slow = [
            (key, scanned)
            for key, scanned in versions.items()
            if scanned.pin_id is None and now - scanned.start_time > _TICK_SECONDS
        ][:MAX_PIN_BATCH_SIZE]
        markers = (
            await self._catalog.get_many(get_retired_key(*key) for key, _ in slow) if slow else []
        )
        pins = {
            Pin(f"query:{generate_id()}", *key, LEASE_TTL_SECONDS, scanned.holder): scanned
            for (key, scanned), marker in zip(slow, markers, strict=True)
            if scanned.statement_count
            and (marker is not None or now - scanned.start_time > LEASE_RENEWAL_SECONDS)
        }
        # A pin that an error leaves behind expires.
        if pins or released_ids:
            await replace_pins(self._catalog, list(pins), released_ids)
            for pin, scanned in pins.items():
                # The version's last statement may have ended meanwhile, and another one started.
                versions.setdefault((pin.array, pin.version_id), scanned).pin_id = pin.id

    async def _save_lease(self) -> None:
        async with self._save_lock:
            if time.monotonic() - self._save_time >= LEASE_RENEWAL_SECONDS:
                await self._write_lease()

    async def _write_lease(self) -> None:
        now = time.monotonic()
        lease_ids = {
            (user, each) for user, leases in self._client_leases.items() for each in leases
        }
        for user, leases in list(self._client_leases.items()):
            for lease_id, lease in list(leases.items()):
                self._renewed_keys.update(lease.keys)
                if not lease.is_connected() or now - lease.renewal_time > SERVER_IDLE_TIMEOUT:
                    del leases[lease_id]
            if not leases:
                del self._client_leases[user]
        pin_keys = [PIN_PREFIX + each.pin_id for each in self._versions.values() if each.pin_id]
        keys = {*self._held_keys, *self._renewed_keys, *pin_keys}
        if keys:
            value = encode_record(list(map(hash_key, keys)))
            await self._catalog.commit(Transaction(puts={self._key: value}))
        self._renewed_keys -= keys
        self._save_time, self._saved_leases = now, lease_ids


@cache
def get_lease(context: ControlContext) -> NodeLease:
    return NodeLease(context)
