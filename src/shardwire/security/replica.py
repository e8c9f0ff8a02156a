"""A node's copy of the principal records, which authenticates users while the catalog cannot."""

import asyncio
from collections.abc import Iterable
from pathlib import Path

from shardwire.catalog.state_files import load_state_file, try_save_state_file
from shardwire.security.messages import PrincipalRecord
from shardwire.security.principals import Principal, PrincipalKind


class PrincipalReplica:
    """Keeps the record with the highest revision of each principal, across restarts."""

    def __init__(self, state_directory: str) -> None:
        self._path = Path(state_directory, "principals")
        self._records: dict[tuple[PrincipalKind, str], PrincipalRecord] = {}
        self._save_lock = asyncio.Lock()
        self.merge_records(load_state_file(self._path, list[PrincipalRecord]) or [])
        self._is_saved = True

    def get_principal(self, kind: PrincipalKind, name: str) -> Principal | None:
        record = self._records.get((kind, name))
        return record.principal if record else None

    def list_records(self) -> list[PrincipalRecord]:
        return list(self._records.values())

    def merge_records(self, records: Iterable[PrincipalRecord]) -> None:
        for record in records:
            key = (record.principal.kind, record.principal.name)
            if key not in self._records or self._records[key].revision < record.revision:
                self._records[key] = record
                self._is_saved = False

    async def save_records(self) -> None:
        async with self._save_lock:
            if not self._is_saved:
                records = self.list_records()
                is_saved = await asyncio.to_thread(try_save_state_file, self._path, records)
                self._is_saved = is_saved and records == self.list_records()
