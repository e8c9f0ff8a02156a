"""Keeps catalog checkpoints on a few nodes, so that every node's commit log stays short."""

import asyncio
import logging
import time
from collections.abc import Sequence
from itertools import islice

from shardwire.arrays.pins import PIN_SLICE_PREFIX
from shardwire.arrays.records import MAX_LISTED_NAME_COUNT, list_few_array_names
from shardwire.arrays.version_records import PART_PREFIX
from shardwire.catalog.checkpoint import load_coverage, publish_checkpoint
from shardwire.cluster.members import Member
from shardwire.cluster.messages import SAVE_CHECKPOINT, SavedCheckpoint
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.missed_commits import get_missed_commits
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Empty
from shardwire.rpc.inactivity import InactivityTimer
from shardwire.transfer.records import REQUEST_PREFIX

logger = logging.getLogger(__name__)

CHECKPOINT_INTERVAL_SECONDS = 5.0
TRUNCATION_INTERVAL_SECONDS = 30.0
LARGE_VALUE_PREFIXES = PART_PREFIX, PIN_SLICE_PREFIX, REQUEST_PREFIX
_HOLDER_COUNT = 3
_MIN_HOLDER_COUNT = 2
_INACTIVITY_TIMEOUT_SECONDS = 60.0
# A large catalog is copied less often, so that copying takes about 1% of the time.
_IDLE_FACTOR = 100
# Time beyond this rate was spent waiting for a slow holder, and is no reason to copy less often.
_MIN_BYTES_PER_SECOND = 4e6
_MAX_DELAY_SECONDS = 300.0


class CheckpointScheduler:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._next_time = 0.0
        self._view_revision = 0

    async def save_checkpoints(self) -> None:
        context = self._context
        start_time, view_revision = time.monotonic(), context.membership.revision
        # Until a checkpoint follows a node's reboot or removal, recovery needs its lost log.
        is_due = start_time >= self._next_time or view_revision != self._view_revision
        if not (context.membership.is_leader() and is_due):
            return
        current_revision, covered_revision = await load_coverage(context.catalog)
        if covered_revision == current_revision:
            return
        byte_count = await take_checkpoint(context)
        copy_seconds = min(time.monotonic() - start_time, byte_count / _MIN_BYTES_PER_SECOND)
        delay = _IDLE_FACTOR * copy_seconds
        self._next_time = start_time + min(delay, _MAX_DELAY_SECONDS)
        self._view_revision = view_revision

    async def truncate_log(self) -> None:
        catalog = self._context.catalog
        await catalog.save_state()
        coverage = await load_coverage(catalog)
        await get_missed_commits(self._context).publish_versions()
        # A recovery without a checkpoint reports these arrays. Of many, each node names its own.
        names = get_collection_loop(self._context).list_arrays()
        if len(names) <= MAX_LISTED_NAME_COUNT:
            all_names = await list_few_array_names(catalog)
            names = names if all_names is None else all_names
        await catalog.commit_log.truncate(*coverage, names)


async def take_checkpoint(context: ControlContext) -> int:
    """Save and publish a checkpoint, and return its size. Other nodes replace failed holders."""
    copies: list[SavedCheckpoint] = []
    errors: list[ShardwireError] = []

    async def save_on_holder(holder: NodeAddress) -> None:
        try:
            saved = await context.rpc.call_control(
                holder,
                SAVE_CHECKPOINT,
                Empty(),
                timeout=_INACTIVITY_TIMEOUT_SECONDS,
                inactivity_timer=InactivityTimer(),
            )
            copies.append(saved)
        except ShardwireError as error:
            errors.append(error)

    members = context.membership.list_members()
    candidates = iter(_rank_holders(members)[: 2 * _HOLDER_COUNT])
    while holders := list(islice(candidates, _HOLDER_COUNT - len(copies))):
        await asyncio.gather(*map(save_on_holder, holders))
    if errors and len(copies) < _MIN_HOLDER_COUNT:
        raise errors[0]
    if copies:
        await publish_checkpoint(context.catalog, min(copy.revision for copy in copies))
    return max((copy.byte_count for copy in copies), default=0)


async def request_checkpoint(context: ControlContext) -> None:
    """For a command that has taken effect. If this fails, the leader takes the checkpoint."""

    async def refresh_and_take_checkpoint() -> None:
        try:
            await context.membership.refresh()
            await take_checkpoint(context)
        except ShardwireError as error:
            logger.warning("cannot take a checkpoint: %s", error)

    task = context.start_task(refresh_and_take_checkpoint())
    await asyncio.wait([task], timeout=CHECKPOINT_INTERVAL_SECONDS)


def _rank_holders(members: Sequence[Member]) -> list[NodeAddress]:
    """Return the highest live node of each failure domain, and then the other live nodes."""
    live_members = [member for member in members if member.is_healthy]
    by_domain = {member.failure_domain: member for member in live_members}
    ranked = [*reversed(by_domain.values()), *reversed(live_members)]
    return list(dict.fromkeys(member.address for member in ranked))
