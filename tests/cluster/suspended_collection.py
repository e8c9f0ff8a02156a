"""Preloaded into nodes: one that starts with SUSPEND_COLLECTION set never checks its store."""

import os

from shardwire.maintenance.collection import CollectionLoop

run_pass = CollectionLoop._run_pass


async def run_pass_unless_suspended(*arguments):
    if "SUSPEND_COLLECTION" not in os.environ:
        await run_pass(*arguments)


CollectionLoop._run_pass = run_pass_unless_suspended
