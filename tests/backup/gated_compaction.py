"""Preloaded into nodes: compaction waits until the file "compact" exists in the state directory."""

import asyncio
from pathlib import Path

from shardwire.maintenance.compaction.control import _ArrayCompactor

run_round = _ArrayCompactor.run_round


async def run_round_after_gate(compactor):
    while not Path(compactor._context.config.state_directory, "compact").exists():
        await asyncio.sleep(0.05)
    return await run_round(compactor)


_ArrayCompactor.run_round = run_round_after_gate
