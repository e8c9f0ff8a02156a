import asyncio

import numpy as np
import pytest

import shardwire
from shardwire.catalog import Catalog, Transaction
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.errors import ConflictError
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority
from tests.polling import wait_until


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


def test_repeated_rebalancing_publishes_no_freed_copy():
    preload = ["tests.maintenance.interrupted_rebalancing"]
    with shardwire.LocalPlatform({"lab": 2}, preload=preload) as platform:
        client, values = platform.connect("lab"), np.random.default_rng(0).random(2_000_000)
        client.write("numbers", {"x": values}, replicas=2)
        platform.add_node("lab")
        leader = platform.get_node("lab", 0)

        wait_until(lambda: "relocated" in leader.read_log(), interval=0.01)
        platform.get_node("lab", 1).pause()

        nodes = client.get_status().nodes
        assert nodes[2].used_bytes > values.nbytes / 4
