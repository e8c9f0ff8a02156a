"""Preloaded into nodes: transfers replicate once the platform has a file named "replicate"."""

import asyncio
from pathlib import Path

from shardwire.transfer import phases

replicate_shards = phases.replicate_shards


async def replicate_when_allowed(context, *arguments):
    marker = Path(context.config.state_directory).parent.parent / "replicate"
    while not marker.exists():
        await asyncio.sleep(0.05)
    return await replicate_shards(context, *arguments)


phases.replicate_shards = replicate_when_allowed
