"""Finds the catalog revision that is seven days old, without any wall clock."""

import time
from collections.abc import Callable

from msgspec import Struct

from shardwire.catalog import Catalog, decode_record, encode_record
from shardwire.catalog.backend import ABSENT

MIN_RETENTION_SECONDS = 7 * 24 * 3600
_KEY = "transfer-retention"


class _Period(Struct, frozen=True):
    # At least MIN_RETENTION_SECONDS old.
    expired_revision: int
    start_revision: int
    elapsed_seconds: float


class RetentionClock:
    """Adds up the time that successive leaders have observed, so restarts only slow it."""

    def __init__(self, catalog: Catalog, get_time: Callable[[], float] = time.monotonic) -> None:
        self._catalog = catalog
        self._get_time = get_time
        self._saved_revision: int | None = None
        self._save_time = get_time()

    async def find_expired_revision(self) -> int:
        """Return a revision up to which all records are older than MIN_RETENTION_SECONDS."""
        catalog = self._catalog
        entry, revision = await catalog.get(_KEY), await catalog.get_revision()
        period = decode_record(entry.value, _Period) if entry else _Period(0, revision, 0.0)
        seconds = period.elapsed_seconds
        # Otherwise another leader has counted this interval.
        if entry and entry.revision == self._saved_revision:
            seconds += self._get_time() - self._save_time
        if seconds < MIN_RETENTION_SECONDS:
            period = _Period(period.expired_revision, period.start_revision, seconds)
        else:
            period = _Period(period.start_revision, revision, 0.0)
        self._saved_revision = await catalog.transact(
            {_KEY: entry.revision if entry else ABSENT}, {_KEY: encode_record(period)}
        )
        self._save_time = self._get_time()
        return period.expired_revision
