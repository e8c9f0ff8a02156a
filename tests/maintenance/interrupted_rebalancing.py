"""Preloaded into nodes: the first rebalancing is abandoned, and the second repeats its requests."""

import asyncio
import time

from shardwire.errors import ConflictError
from shardwire.maintenance import worker
from shardwire.management import rebalancing

relocate_shard, run_relocations = worker.relocate_shard, rebalancing.run_relocations
move_copies, attempts = rebalancing.Rebalancer._move_copies, []


def relocate_slowly(*arguments):
    shard = relocate_shard(*arguments)
    time.sleep(2)
    return shard


async def interrupt_first_attempt(context, requests):
    attempts.append(requests)
    if len(attempts) > 1:
        return await run_relocations(context, requests)
    task = asyncio.ensure_future(run_relocations(context, requests))
    await asyncio.sleep(0.4)
    task.cancel()
    raise ConflictError("a node failed, returned, joined or began to drain")


async def delay_second_attempt(*arguments):
    # The target frees the first attempt's copies meanwhile.
    await asyncio.sleep(3 * (len(attempts) == 1))
    return await move_copies(*arguments)


worker.relocate_shard, rebalancing.run_relocations = relocate_slowly, interrupt_first_attempt
rebalancing.Rebalancer._move_copies = delay_second_attempt
