"""Preloaded into nodes: each publication of array "suspended" waits until its marker is removed."""

import asyncio

from shardwire.catalog import Catalog

commit = Catalog.commit


async def commit_when_allowed(catalog, transaction, *arguments, **options):
    if "arrays/suspended" in transaction.puts:
        marker = catalog._state_directory / "suspended-commit"
        marker.touch()
        while marker.exists():
            await asyncio.sleep(0.01)
    return await commit(catalog, transaction, *arguments, **options)


Catalog.commit = commit_when_allowed
