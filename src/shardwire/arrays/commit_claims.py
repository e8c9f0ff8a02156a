"""Makes the commit queues of several nodes take turns at one array.

Nodes that cannot reach the commit node use another one, and the faster of the two would win every
conflict. A claim in the catalog, which both reach, reserves the next commit for the one that keeps
losing. Safety does not depend on it.
"""

import asyncio
import time
from contextlib import suppress

from shardwire.catalog import Transaction
from shardwire.catalog.backend import ABSENT, INTERNAL_PREFIX
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError

_CLAIM_PREFIX = INTERNAL_PREFIX + "commit-claims/"
_POLL_SECONDS = 0.025
# Another node's claim is shared after this wait, because that node may have failed.
_MAX_WAIT_SECONDS = 1.0
_EXPIRY_SECONDS = 5.0


class CommitClaims:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        # For each array whose last commit failed: the revision of a claim to use, or ABSENT.
        self._revisions: dict[str, int] = {}

    def build_fence(self, array: str) -> Transaction:
        """Return a transaction that fails on another node's claim, and releases this node's."""
        key, revision = _CLAIM_PREFIX + array, self._revisions.get(array, ABSENT)
        return Transaction({key: revision}, deletes=[] if revision == ABSENT else [key])

    def record_commit(self, array: str) -> None:
        self._revisions.pop(array, None)

    async def record_conflict(self, array: str) -> None:
        """Claim the next commit after a second conflict, or after another node's claim."""
        with suppress(CatalogUnavailableError, OutcomeUnknownError):
            await self._claim_commit(array)

    async def _claim_commit(self, array: str) -> None:
        catalog, key = self._context.catalog, _CLAIM_PREFIX + array
        claim = await catalog.get(key)
        if claim is not None and claim.revision == self._revisions.get(array):
            return
        is_first_conflict = array not in self._revisions
        self._revisions[array] = ABSENT
        if claim is None and is_first_conflict:
            return
        deadline = time.monotonic() + _MAX_WAIT_SECONDS
        while claim is not None and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_SECONDS)
            claim = await catalog.get(key)
        if claim is not None:
            # Two slow nodes that overwrote each other's claims would never commit.
            self._revisions[array] = claim.revision
        elif revision := await catalog.transact({key: ABSENT}, {key: b""}):
            self._revisions[array] = revision
            self._context.start_task(self._expire_claim(array, revision))

    async def _expire_claim(self, array: str, revision: int) -> None:
        """Release a claim whose requests have failed or were cancelled."""
        await asyncio.sleep(_EXPIRY_SECONDS)
        if self._revisions.get(array) == revision:
            release = self.build_fence(array)
            del self._revisions[array]
            with suppress(CatalogUnavailableError, OutcomeUnknownError):
                await self._context.catalog.commit(release)
