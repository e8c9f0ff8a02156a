"""Commits and calls to a source avoid a node that missed an upgrade."""

import asyncio
from unittest.mock import Mock

import pytest

import shardwire
from shardwire.arrays.commit_routing import choose_commit_node
from shardwire.cluster.members import Member
from shardwire.errors import (
    ErrorReason,
    NodeUnreachableError,
    PermissionDeniedError,
    VersionMismatchError,
)
from shardwire.rpc.endpoint import Empty
from shardwire.rpc.protocol import ErrorMessage
from shardwire.transfer import source_client
from shardwire.transfer.messages import LIST_QUEUE

ADDRESSES = [Mock(node=node) for node in range(3)]


def test_node_of_another_release_is_no_commit_node():
    context, releases = Mock(), (shardwire.__version__, "", "999.0")
    context.membership.list_members.return_value = [
        Member(address, "host", release=release)
        for address, release in zip(ADDRESSES, releases, strict=True)
    ]

    assert {choose_commit_node(context, f"table_{index}").node for index in range(30)} == {0}


def test_source_call_fails_only_if_every_seed_has_another_protocol(monkeypatch):
    async def call_source(context, address, *arguments):
        if address.node not in upgraded_nodes:
            raise ErrorMessage("VersionMismatchError", "received protocol version 2").to_exception()
        return address.node, False

    context, upgraded_nodes = Mock(), {2}
    context.config.get_peer_addresses.return_value = ADDRESSES
    monkeypatch.setattr(source_client, "call_source", call_source)
    monkeypatch.setattr(source_client, "random", Mock(choice=lambda items: items[0]))
    client = source_client.SourceClient(context, "mother")

    assert asyncio.run(client.call_any_node(LIST_QUEUE, Empty())) == 2
    upgraded_nodes.clear()
    with pytest.raises(VersionMismatchError):
        asyncio.run(client.call_any_node(LIST_QUEUE, Empty()))


def test_slow_source_node_does_not_count_as_rejecting_the_certificate(monkeypatch):
    """CI8: node 0 has missed the reload, and the others answer a new connection after 2 s."""

    async def call_source(context, address, *arguments):
        if address.node == 0:
            raise PermissionDeniedError("untrusted CA", reason=ErrorReason.UNTRUSTED_ISSUER)
        return "answer", False

    async def call_control(address, endpoint, request, timeout):
        if timeout < 2:
            raise NodeUnreachableError("timed out")

    context = Mock(**{"rpc.call_control": call_control})
    context.config.get_peer_addresses.return_value = ADDRESSES
    monkeypatch.setattr(source_client, "call_source", call_source)
    monkeypatch.setattr(source_client, "random", Mock(choice=lambda items: items[0]))
    client = source_client.SourceClient(context, "mother")

    assert asyncio.run(client.call_any_node(LIST_QUEUE, Empty())) == "answer"
