"""Keeps the array versions that a forced recovery missed, because only a silent node knew them.

Recovery leaves a record for each silent node. When that node returns, it adds those versions as
forks. Until then it must keep its blocks, its log and its checkpoint.
"""

import asyncio
import logging
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cache

from msgspec import Struct

from shardwire.arrays import records
from shardwire.arrays.version_records import get_part_keys, rename_version_record
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.checkpoint import load_checkpoint
from shardwire.catalog.restore import Replay, replay_proposals
from shardwire.context import ControlContext
from shardwire.errors import CorruptDataError, InvalidRequestError

logger = logging.getLogger(__name__)

COVERAGE_PREFIX = "recovery-coverage/"
# NAME@fork-ID: outlasts a drop of that fork, whose version other silent nodes can have too.
_PUBLISHED_PREFIX = "published-forks/"
# Keeps the record within one transaction.
_MAX_ARRAY_COUNT = 2000


class _Coverage(Struct, frozen=True):
    """The changes of arrays that a recovery knew."""

    # It knew all up to this revision.
    revision: int
    # By pointer key, the last of the later ones.
    array_revisions: dict[str, int]


def encode_coverage(
    replay: Replay, checkpoint_revision: int, silent_nodes: Collection[int]
) -> dict[str, bytes]:
    changes = sorted(
        (revision, key)
        for key, revision in replay.revisions.items()
        if key.startswith(records.ARRAY_PREFIX) and revision > checkpoint_revision
    )
    coverage = _Coverage(
        max((revision for revision, _ in changes[:-_MAX_ARRAY_COUNT]), default=checkpoint_revision),
        {key: revision for revision, key in changes[-_MAX_ARRAY_COUNT:]},
    )
    return {f"{COVERAGE_PREFIX}{node}": encode_record(coverage) for node in silent_nodes}


class MissedCommits:
    def __init__(self, catalog: Catalog, node: int) -> None:
        self._catalog = catalog
        self._key = f"{COVERAGE_PREFIX}{node}"
        self._lock = asyncio.Lock()
        self._checked_epoch: str | None = None

    async def publish_versions(self) -> None:
        """Publish what the recovery missed that began the epoch of this node's latest read."""
        catalog = self._catalog
        async with self._lock:
            identity = catalog.identity
            if not identity.previous_epochs or identity.epoch == self._checked_epoch:
                return
            if entry := await catalog.get(self._key):
                coverage = decode_record(entry.value, _Coverage)
                checkpoint = await load_checkpoint(catalog)
                log = await catalog.commit_log.load_contents()
                commits = [
                    commit
                    for commit in log.proposals
                    if commit.revision and commit.revision < identity.revision_offset
                ]
                replay = await asyncio.to_thread(replay_proposals, checkpoint, commits)
                for name, version_id in _list_missed_versions(replay, coverage):
                    # A record that cannot be published must not suspend collection for good.
                    with suppress(CorruptDataError, InvalidRequestError):
                        await self._publish_fork(replay, name, version_id)
                await catalog.commit(Transaction(deletes=[self._key]))
            self._checked_epoch = identity.epoch

    async def _publish_fork(self, replay: Replay, name: str, version_id: str) -> None:
        catalog, version_key = self._catalog, records.get_version_key(name, version_id)
        array = records.build_fork_name(name, version_id)
        if (record := replay.values.get(version_key)) is None or await catalog.get(version_key):
            return
        puts = {
            records.get_array_key(array): encode_record(records.ArrayPointer(version_id)),
            records.get_version_key(array, version_id): rename_version_record(record, array),
        }
        for key in get_part_keys(record) or ():
            entry = await catalog.get(key)
            if (value := entry.value if entry else replay.values.get(key)) is None:
                return
            puts[key] = value
        published_key = _PUBLISHED_PREFIX + array
        expected = {records.get_array_key(array): ABSENT, published_key: ABSENT}
        if await catalog.transact(expected, puts | {published_key: b""}):
            logger.warning(
                "the recovery missed a version of array %r, which is now %r", name, array
            )


def _list_missed_versions(replay: Replay, coverage: _Coverage) -> Iterator[tuple[str, str]]:
    for key, value in replay.values.items():
        known_revision = coverage.array_revisions.get(key, coverage.revision)
        if key.startswith(records.ARRAY_PREFIX) and replay.revisions[key] > known_revision:
            version_id = decode_record(value, records.ArrayPointer).version_id
            yield key.removeprefix(records.ARRAY_PREFIX), version_id


@cache
def get_missed_commits(context: ControlContext) -> MissedCommits:
    return MissedCommits(context.catalog, context.config.node)
