"""Keeps catalog checkpoints on a few nodes, so that every node's commit log stays short."""

import asyncio
import time

from shardwire.catalog.checkpoint import load_coverage, publish_checkpoint
from shardwire.cluster.messages import SAVE_CHECKPOINT
from shardwire.context import ControlContext
from shardwire.model import NodeAddress
from shardwire.rpc.endpoint import Empty

CHECKPOINT_INTERVAL_SECONDS = 5.0
TRUNCATION_INTERVAL_SECONDS = 30.0
_HOLDER_COUNT = 3
_SAVE_TIMEOUT_SECONDS = 60.0
# A large catalog is copied less often, so that copying takes about 1% of the time.
_IDLE_FACTOR = 100
_MAX_DELAY_SECONDS = 300.0


class CheckpointScheduler:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._next_time = 0.0

    async def save_checkpoints(self) -> None:
        context = self._context
        start_time = time.monotonic()
        if not context.membership.is_leader() or start_time < self._next_time:
            return
        current_revision, covered_revision = await load_coverage(context.catalog)
        if covered_revision == current_revision:
            return
        saved = await asyncio.gather(
            *(
                context.rpc.call_control(
                    holder, SAVE_CHECKPOINT, Empty(), timeout=_SAVE_TIMEOUT_SECONDS
                )
                for holder in self._choose_holders()
            )
        )
        await publish_checkpoint(context.catalog, min(result.revision for result in saved))
        delay = _IDLE_FACTOR * (time.monotonic() - start_time)
        self._next_time = start_time + min(delay, _MAX_DELAY_SECONDS)

    async def truncate_log(self) -> None:
        catalog = self._context.catalog
        await catalog.save_state()
        if await catalog.commit_log.list_segments():
            await catalog.commit_log.truncate(*await load_coverage(catalog))

    def _choose_holders(self) -> list[NodeAddress]:
        by_domain = {
            member.failure_domain: member.address
            for member in self._context.membership.list_members()
            if member.is_alive
        }
        return list(by_domain.values())[-_HOLDER_COUNT:]
