import asyncio

import pytest

from shardwire.catalog import Catalog, Transaction
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.errors import ConflictError
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority


def test_copies_do_not_commit_after_a_node_has_registered_again(tmp_path):
    async def commit_copies():
        catalog = await Catalog.open(SqliteBackend(tmp_path / "catalog"), tmp_path)
        registration = Transaction(puts={CHANGE_KEY: b""})
        member_revision = await catalog.commit(registration)
        intent = ExclusiveIntent(catalog, "repair/events", "events", Priority.REPAIR)
        await intent.open()
        publication = Transaction(puts={"version": b""})
        publication |= await intent.load_copy_fence(member_revision)
        assert await catalog.commit(publication)

        await catalog.commit(registration)

        assert await catalog.commit(publication) is None
        with pytest.raises(ConflictError):
            await intent.load_copy_fence(member_revision)

    asyncio.run(commit_copies())
