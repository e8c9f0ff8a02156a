"""Preloaded into nodes: while the file `gate` exists, a change waits after its scan."""

import asyncio
from pathlib import Path

from shardwire.query import mutation_scan

scan_version = mutation_scan.scan_version


async def scan_and_wait(context, *arguments):
    response = await scan_version(context, *arguments)
    directory = Path(context.config.state_directory).parent.parent
    while (directory / "gate").exists():
        (directory / f"reached-{context.config.node}").touch()
        await asyncio.sleep(0.01)
    return response


mutation_scan.scan_version = scan_and_wait
