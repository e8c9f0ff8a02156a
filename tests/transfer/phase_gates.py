"""Preloaded into nodes: a coordinator waits at the start of the phase that a file names.

While `gate-PHASE` exists in the platform's directory, it creates `reached` there and waits.
"""

import asyncio
from pathlib import Path

from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.receiver.messages import Assignment
from shardwire.transfer.reuse.search import ReuseSearch
from shardwire.transfer.slice_counter import SliceCounter


def get_phase(command):
    match command:
        case events.PinSnapshot():
            return {"queued": "accept", "committing": "commit"}.get(command.request.phase)
        case events.CountSlice():
            return "count"
        case events.PollReceiver(request=Assignment(copies=[_, *_])):
            return "replication"
        case events.PollReceiver(request=Assignment() as assignment) if assignment.pulls:
            return "stream" if assignment.source else "sort"
    return None


def add_gate(owner, name, get_phase):
    method = getattr(owner, name)

    async def wait_at_gate(instance, *arguments):
        directory = Path(instance._context.config.state_directory).parent.parent
        while (directory / f"gate-{get_phase(*arguments)}").exists():
            (directory / "reached").touch()
            await asyncio.sleep(0.005)
        return await method(instance, *arguments)

    setattr(owner, name, wait_at_gate)


add_gate(Executor, "execute_command", get_phase)
add_gate(SliceCounter, "sample_shards", lambda *_: "sample")
add_gate(ReuseSearch, "_route_shards", lambda *_: "locate")
