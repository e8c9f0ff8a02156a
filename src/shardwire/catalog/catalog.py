"""The catalog as nodes use it: a backend whose every request is fenced by the catalog epoch."""

import asyncio
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence
from pathlib import Path

from shardwire.catalog.backend import (
    Backend,
    Entry,
    KeyRange,
    Snapshot,
    Transaction,
    get_prefix_stop,
)
from shardwire.catalog.identity import IDENTITY_KEY, Identity, load_or_create_identity
from shardwire.catalog.serialization import decode_record
from shardwire.catalog.state_files import load_state_file, save_state_file
from shardwire.errors import CatalogUnavailableError, InvalidRequestError

# etcd's default limits (128 operations, 1.5 MiB), less room for the epoch and the writer slot.
MAX_OPERATION_COUNT = 120
MAX_TRANSACTION_BYTES = 1_400_000
_PAGE_SIZE = 1000
_IDENTITY_FILE = "catalog-identity"


class Catalog:
    """Linearizable reads and transactions. Each read method returns one snapshot."""

    def __init__(self, backend: Backend, identity: Identity, state_directory: Path) -> None:
        self.backend = backend
        self.identity = identity
        self._state_directory = state_directory
        self._epoch_revision: int | None = None

    @classmethod
    async def open(cls, backend: Backend, state_directory: Path) -> "Catalog":
        """Only a node's first start, with no remembered identity, needs a reachable backend."""
        path = state_directory / _IDENTITY_FILE
        identity = load_state_file(path, Identity)
        if identity is None:
            identity = await load_or_create_identity(backend)
            await asyncio.to_thread(save_state_file, path, identity)
        return cls(backend, identity, state_directory)

    @property
    def cluster_uuid(self) -> str:
        return self.identity.cluster_uuid

    async def get(self, key: str) -> Entry | None:
        return (await self.get_many([key]))[0]

    async def get_many(self, keys: Iterable[str]) -> list[Entry | None]:
        snapshot = await self.read([KeyRange(key) for key in keys])
        return [entries[0] if entries else None for entries in snapshot.ranges]

    async def get_revision(self) -> int:
        """Return the revision of the latest transaction."""
        return (await self.read([])).revision

    async def list_prefix(
        self, prefix: str, keys_only: bool = False, min_revision: int = 0
    ) -> list[Entry]:
        return await self.list_prefixes([prefix], keys_only, min_revision)

    async def list_prefixes(
        self, prefixes: Iterable[str], keys_only: bool = False, min_revision: int = 0
    ) -> list[Entry]:
        snapshot = await self.read(
            [KeyRange(start, get_prefix_stop(start), keys_only, min_revision) for start in prefixes]
        )
        return [entry for entries in snapshot.ranges for entry in entries]

    async def scan_prefix(self, prefix: str, keys_only: bool = False) -> AsyncIterator[Entry]:
        """Iterate over any number of entries. Each page is a separate snapshot."""
        start, stop = prefix, get_prefix_stop(prefix)
        while True:
            (page,) = (
                await self.read([KeyRange(start, stop, keys_only, 0, _PAGE_SIZE + 1)])
            ).ranges
            for entry in page[:_PAGE_SIZE]:
                yield entry
            if len(page) <= _PAGE_SIZE:
                return
            start = page[-1].key

    async def read(self, ranges: Sequence[KeyRange]) -> Snapshot:
        _check_limit("read count", len(ranges), MAX_OPERATION_COUNT)
        snapshot = await self.backend.read([*ranges, KeyRange(IDENTITY_KEY)])
        await self._verify_identity(snapshot.ranges.pop())
        return snapshot

    async def transact(
        self, expected: Mapping[str, int], puts: Mapping[str, bytes], deletes: Collection[str] = ()
    ) -> int | None:
        return await self.commit(Transaction(expected, puts, deletes))

    async def commit(self, transaction: Transaction) -> int | None:
        """Return the new revision of the written keys, or None if a comparison failed.

        Raises:
            CatalogUnavailableError: The transaction had no effect and never will.
            OutcomeUnknownError: The transaction may have applied, or may apply later.
        """
        _validate_transaction(transaction)
        while self._epoch_revision is None:
            await self.read([])
        fence = Transaction({self.identity.epoch_key: self._epoch_revision})
        revision = await self.backend.commit(transaction | fence)
        if revision is None:
            # Raises if the comparison that failed was the epoch's.
            await self.read([])
        return revision

    async def close(self) -> None:
        await self.backend.close()

    async def _verify_identity(self, entries: Sequence[Entry]) -> None:
        found = decode_record(entries[0].value, Identity) if entries else None
        if found is None or self.identity.epoch not in (found.epoch, *found.previous_epochs):
            raise CatalogUnavailableError(
                f"the catalog is unavailable because it lost its contents: expected epoch "
                f"{self.identity.epoch}, found {found.epoch if found else 'none'}. The nodes keep "
                "their data; run `shardwire recover`"
            )
        if found != self.identity:
            await asyncio.to_thread(save_state_file, self._state_directory / _IDENTITY_FILE, found)
            self.identity = found
        self._epoch_revision = entries[0].revision


def _validate_transaction(transaction: Transaction) -> None:
    puts, deletes = transaction.puts, transaction.deletes
    if duplicates := puts.keys() & set(deletes):
        raise ValueError(f"transaction both puts and deletes {sorted(duplicates)}")
    _check_limit("comparison count", len(transaction.expected), MAX_OPERATION_COUNT)
    _check_limit("write count", len(puts) + len(deletes), MAX_OPERATION_COUNT)
    _check_limit("byte count", sum(map(len, puts.values())), MAX_TRANSACTION_BYTES)


def _check_limit(name: str, actual: int, limit: int) -> None:
    if actual > limit:
        raise InvalidRequestError(f"catalog request has {name} {actual}; the limit is {limit}")
