"""Preloaded into nodes: a planned repair waits while the node's marker exists."""

import asyncio
from pathlib import Path

from shardwire.maintenance import repair_loop

run_relocations = repair_loop.run_relocations


async def run_when_allowed(context, requests):
    marker = Path(context.config.state_directory) / "suspended-repair"
    if marker.exists():
        marker.write_text("planned")
    while marker.exists():
        await asyncio.sleep(0.01)
    return await run_relocations(context, requests)


repair_loop.run_relocations = run_when_allowed
