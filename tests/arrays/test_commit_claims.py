"""XC3: changes that have two commit nodes, because a link is lost."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

import shardwire
from shardwire.arrays import commit_claims
from shardwire.arrays.commit_claims import CommitClaims
from shardwire.arrays.commit_routing import CommitRouter, choose_commit_node
from shardwire.arrays.messages import MutationRequest
from shardwire.catalog import Catalog
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.cluster.members import Member
from shardwire.errors import ErrorReason, NodeUnreachableError
from shardwire.model.metadata import NodeAddress


@pytest.mark.parametrize("outcome", ["commit", "late_commit", "crash", "expiry"])
def test_claim_blocks_other_node_until_it_ends(tmp_path, monkeypatch, outcome):
    if outcome == "expiry":
        monkeypatch.setattr(commit_claims, "_EXPIRY_SECONDS", 0)

    async def run_commits():
        catalog, tasks = await Catalog.open(SqliteBackend(tmp_path / "catalog"), tmp_path), []
        context = SimpleNamespace(catalog=catalog, start_task=tasks.append)
        loser, winner = CommitClaims(context), CommitClaims(context)
        for _ in range(2):
            assert await catalog.commit(winner.build_fence("events")) is not None
            await loser.record_conflict("events")
        assert await catalog.commit(winner.build_fence("events")) is None
        assert await catalog.commit(winner.build_fence("other")) is not None
        if outcome == "commit":
            assert await catalog.commit(loser.build_fence("events")) is not None
        elif outcome == "late_commit":
            await winner.record_conflict("events")
            assert await catalog.commit(loser.build_fence("events")) is not None
            winner = CommitClaims(context)
        elif outcome == "crash":
            await winner.record_conflict("events")
        else:
            await tasks.pop()
        assert await catalog.commit(winner.build_fence("events")) is not None
        for task in tasks:
            task.close()
        await catalog.close()

    asyncio.run(run_commits())


@pytest.mark.parametrize(
    ("reason", "call_count"),
    [(ErrorReason.LOST_LINKS, 1), (ErrorReason.REQUEST_TIMEOUT, 2), (None, 2)],
)
def test_router_skips_commit_node_only_if_it_has_lost_links(reason, call_count):
    context = Mock()
    context.membership.list_members.return_value = [
        Member(NodeAddress("lab", node, "host", node, node), "host", release=shardwire.__version__)
        for node in range(2)
    ]
    context.config.node = 1 - choose_commit_node(context, "events").node
    # Without a reason, the node only relays the message of another.
    error = NodeUnreachableError("node 0 cannot reach live nodes [1]", reason=reason)
    context.rpc.call_control = AsyncMock(side_effect=error)
    router, request = CommitRouter(context), MutationRequest("events", "intent")

    for _ in range(2):
        asyncio.run(router.route_mutation(Mock(), request, AsyncMock(), math.inf))

    assert context.rpc.call_control.call_count == call_count
