"""Preloaded into nodes: transfers replicate once the platform has a file named "replicate"."""

from pathlib import Path

from msgspec.structs import replace

from shardwire.errors import StaleEpochError
from shardwire.transfer.coordinator.events import PollReceiver
from shardwire.transfer.coordinator.executor import Executor

execute_command = Executor.execute_command


async def copy_when_allowed(executor, command):
    marker = Path(executor._context.config.state_directory).parent.parent / "replicate"
    if isinstance(command, PollReceiver) and getattr(command.request, "copies", ()):
        if not marker.exists():
            await execute_command(executor, replace(command, request=replace(command.request, copies=())))
            raise StaleEpochError("the copies are suspended")
    return await execute_command(executor, command)


Executor.execute_command = copy_when_allowed
