"""Preloaded into nodes: transfers replicate once the platform has a file named "replicate"."""

import asyncio
from pathlib import Path

from shardwire.transfer.coordinator.events import CopyShard
from shardwire.transfer.coordinator.executor import Executor

execute_command = Executor.execute_command


async def copy_when_allowed(executor, command):
    marker = Path(executor._context.config.state_directory).parent.parent / "replicate"
    while isinstance(command, CopyShard) and not marker.exists():
        await asyncio.sleep(0.05)
    return await execute_command(executor, command)


Executor.execute_command = copy_when_allowed
