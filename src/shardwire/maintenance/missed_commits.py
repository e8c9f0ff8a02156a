"""Keeps the array versions that a recovery missed, because no node that it asked knew them.

- In each epoch, every node compares its checkpoint and log with the records of all recoveries,
  whether they knew of that node or not. Until then it frees no block and keeps both.
- A version that a recovery missed returns only as NAME@fork-ID, and only once.
- A version that only another node knows can list any block or part from before the recovery, and
  any node. So none is freed or drained until every member has compared its state, or is removed.
- A node first adds the members that only it knows, so that the others wait for those too.
"""

import asyncio
import logging
from collections import ChainMap, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.pins import Pin
from shardwire.arrays.tags import TAG_PREFIX
from shardwire.arrays.version_records import PART_PREFIX, get_part_keys, rename_version_record
from shardwire.catalog import decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.checkpoint import load_checkpoint
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import get_revision_offset
from shardwire.catalog.restore import replay_proposals
from shardwire.cluster.membership import CHANGE_KEY, get_member_key
from shardwire.cluster.unlisted_members import clear_unlisted_members, load_unlisted_members
from shardwire.context import ControlContext
from shardwire.errors import CorruptDataError, InvalidRequestError
from shardwire.maintenance.epoch_records import (
    COMPARED_PREFIX,
    EpochRecord,
    get_compared_key,
    load_epoch_records,
)

logger = logging.getLogger(__name__)

# NAME@fork-ID: outlasts a drop of that fork, whose version other nodes can have too.
_PUBLISHED_PREFIX = "published-forks/"


class MissedVersion(NamedTuple):
    # The key of the pointer or tag that names the version.
    key: str
    array: str
    version_id: str
    # The node's records, among them that of the version and its parts.
    values: Mapping[str, bytes]


def list_missed_versions(
    node: int,
    checkpoint: CatalogCheckpoint,
    proposals: Sequence[Proposal],
    epoch_records: Sequence[EpochRecord],
) -> Iterator[MissedVersion]:
    """Yield the last current and tagged versions of each ended epoch that a recovery lacked."""
    checkpoint_offset = get_revision_offset(checkpoint.revision)
    commits = defaultdict[int, list[Proposal]](list, {checkpoint_offset: []})
    parts = {
        each.key: each.value for each in checkpoint.entries if each.key.startswith(PART_PREFIX)
    }
    for proposal in proposals:
        parts.update(item for item in proposal.puts.items() if item[0].startswith(PART_PREFIX))
        if proposal.revision:
            commits[get_revision_offset(proposal.revision)].append(proposal)
    stop_revision = max((record.stop_revision for record in epoch_records), default=0)
    for offset, epoch_commits in commits.items():
        # The node has compared the earlier epochs before it saved its checkpoint.
        if not checkpoint_offset <= offset < stop_revision:
            continue
        base = checkpoint if offset == checkpoint_offset else CatalogCheckpoint()
        replay = replay_proposals(base, epoch_commits)
        values = ChainMap(replay.values, parts)
        for key, value in replay.values.items():
            if key.startswith((records.ARRAY_PREFIX, TAG_PREFIX)) and any(
                record.lacks_change(node, key, replay.revisions[key]) for record in epoch_records
            ):
                yield MissedVersion(key, *_decode_reference(key, value), values)


def _decode_reference(key: str, value: bytes) -> tuple[str, str]:
    """Return the array and the version ID that a pointer or a tag names."""
    if key.startswith(TAG_PREFIX):
        pin = decode_record(value, Pin)
        return pin.array, pin.version_id
    pointer = decode_record(value, records.ArrayPointer)
    return key.removeprefix(records.ARRAY_PREFIX), pointer.version_id


class MissedCommits:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        # The latest epochs in which this node, and in which every member, has compared its state.
        self._compared_epoch: str | None = None
        self._settled_epoch: str | None = None
        self._dead_nodes: list[int] = []

    async def publish_versions(self) -> None:
        """Compare this node's state with the catalog of its latest read, unless it already has."""
        catalog = self._context.catalog
        async with self._lock:
            while (identity := catalog.identity).epoch != self._compared_epoch:
                if identity.previous_epochs:
                    await self._add_unlisted_members()
                    await self._publish_forks()
                    key = get_compared_key(identity.epoch, self._context.config.node)
                    if await catalog.get(key) is None:
                        await catalog.transact({}, {key: b""})
                else:
                    self._settled_epoch = identity.epoch
                self._compared_epoch = identity.epoch

    async def list_awaited_nodes(self) -> list[int]:
        """Return the members that can still add a version whose blocks this node holds."""
        catalog, membership = self._context.catalog, self._context.membership
        if (epoch := catalog.identity.epoch) == self._settled_epoch:
            return []
        keys = {entry.key for entry in await catalog.list_prefix(COMPARED_PREFIX, keys_only=True)}
        # A node has added the members that only it knew before it wrote its key.
        await membership.refresh()
        members = membership.list_members()
        nodes = [each.node for each in members if get_compared_key(epoch, each.node) not in keys]
        if not nodes:
            self._settled_epoch = epoch
        elif (dead_nodes := [n for n in nodes if not membership.is_alive(n)]) != self._dead_nodes:
            self._dead_nodes = dead_nodes
            if dead_nodes:
                logger.warning(
                    "keeping the blocks from before the recovery until nodes %s return, or "
                    "`shardwire remove-node` removes them",
                    dead_nodes,
                )
        return nodes

    async def find_unsettled_epoch(self) -> str | None:
        """Return the current epoch, if a member can still add a fork to it."""
        epoch = self._context.catalog.identity.epoch
        return epoch if await self.list_awaited_nodes() else None

    async def _publish_forks(self) -> None:
        catalog, config = self._context.catalog, self._context.config
        epoch_records = await load_epoch_records(catalog, config.node)
        checkpoint, log = await load_checkpoint(catalog), await catalog.commit_log.load_contents()
        versions = list_missed_versions(config.node, checkpoint, log.proposals, epoch_records)
        for version in await asyncio.to_thread(list, versions):
            # A record that cannot be published must not suspend collection for good.
            with suppress(CorruptDataError, InvalidRequestError):
                await self._publish_fork(version)

    async def _add_unlisted_members(self) -> None:
        context = self._context
        await context.membership.refresh()
        for node, member in (await load_unlisted_members(context.config.state_directory)).items():
            key, record = get_member_key(node), encode_record(replace(member, is_alive=False))
            await context.catalog.transact({key: ABSENT}, {key: record, CHANGE_KEY: b""})
        await clear_unlisted_members(context.config.state_directory)

    async def _publish_fork(self, version: MissedVersion) -> None:
        catalog, (reference_key, name, version_id, values) = self._context.catalog, version
        if (record := values.get(records.get_version_key(name, version_id))) is None:
            return
        pointer = encode_record(records.ArrayPointer(version_id))
        for entry in await catalog.get_many({reference_key, records.get_array_key(name)}):
            if entry and _decode_reference(entry.key, entry.value) == (name, version_id):
                return
        array = records.build_fork_name(name, version_id)
        puts = {
            records.get_array_key(array): pointer,
            records.get_version_key(array, version_id): rename_version_record(record, array),
            **records.build_all_entries(array).puts,
        }
        for key in get_part_keys(record) or ():
            entry = await catalog.get(key)
            if (value := entry.value if entry else values.get(key)) is None:
                return
            puts[key] = value
        published_key = _PUBLISHED_PREFIX + array
        expected = {records.get_array_key(array): ABSENT, published_key: ABSENT}
        if await catalog.transact(expected, puts | {published_key: b""}):
            logger.warning(
                "the recovery missed a version of array %r, which is now %r", name, array
            )


@cache
def get_missed_commits(context: ControlContext) -> MissedCommits:
    return MissedCommits(context)
