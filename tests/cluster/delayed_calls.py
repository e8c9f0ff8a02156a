"""Preloaded into nodes: shortens the expiry of call records, and delays chosen commits.

While a node's state directory has the file "delay", the node sends no transaction that writes a key
that contains the file's text.
"""

import asyncio
from contextlib import suppress
from dataclasses import replace

from shardwire.arrays import messages
from shardwire.catalog import Catalog
from shardwire.security import registry

commit = Catalog.commit


async def commit_with_delay(self, transaction):
    path = self._state_directory / "delay"
    with suppress(FileNotFoundError):
        while (text := path.read_text()) and any(text in key for key in transaction.puts):
            await asyncio.sleep(0.05)
    # A client that repeats a write relies on the real lifetime of its receipt.
    deletes = [key for key in transaction.deletes if not key.startswith("receipts/events/")]
    return await commit(self, replace(transaction, deletes=deletes))


Catalog.commit = commit_with_delay
messages.RECEIPT_TTL_SECONDS = 0.3
# One later change of a user, instead of 64, removes a request ID from its record.
registry._REMEMBERED_REQUEST_COUNT = 1
