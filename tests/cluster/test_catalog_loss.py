"""When a node asks to be taken out of placement, against modelled peers."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from shardwire.cluster.members import Member
from shardwire.errors import CatalogUnavailableError
from shardwire.management import catalog_loss
from shardwire.model.metadata import NodeAddress


@pytest.mark.parametrize(
    ("node_count", "connected_count", "has_link_returned", "is_reported"),
    [
        (4, 3, False, True),
        (4, 2, False, True),
        (100, 99, False, True),
        (4, 3, True, False),
        (4, 0, False, False),
        (4, 1, False, False),
        (100, 2, False, False),
        (2, 1, False, False),
    ],
)
def test_loss_is_reported_only_if_most_peers_have_the_catalog(
    monkeypatch, node_count, connected_count, has_link_returned, is_reported
):
    async def fetch_report(context, peer, epoch):
        return SimpleNamespace(is_vouching=peer.node <= connected_count)

    monkeypatch.setattr(catalog_loss, "fetch_report", fetch_report)
    members = [Member(NodeAddress("lab", n, "host", n, n), str(n)) for n in range(node_count)]
    context = Mock(start_task=asyncio.create_task, rpc=AsyncMock())
    context.config = Mock(node=0, poll_interval_scale=1, catalog=Mock(sqlite_path=""))
    context.membership.list_members.return_value = members
    context.membership.get_member.return_value = members[0]
    context.catalog.get_read_age.return_value = 60
    read_error = None if has_link_returned else CatalogUnavailableError()
    context.catalog.get_revision = AsyncMock(side_effect=read_error)

    asyncio.run(catalog_loss.check_catalog_link(context))

    assert context.rpc.call_control.call_count == is_reported
