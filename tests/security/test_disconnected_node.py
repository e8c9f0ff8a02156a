"""The check of a token on a node that lacks the catalog, and has missed a revocation's push."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from shardwire.catalog.catalog import CatalogState
from shardwire.cluster.members import Member
from shardwire.errors import CatalogUnavailableError
from shardwire.model.metadata import NodeAddress
from shardwire.security.authorizer import Authorizer
from shardwire.security.messages import PrincipalRecord, PrincipalRecords
from shardwire.security.principals import Principal
from shardwire.security.registry import PrincipalRegistry
from shardwire.security.replication import PrincipalReplicator
from shardwire.security.tokens import generate_token, hash_token


def test_token_is_checked_against_new_records_of_the_peers(tmp_path):
    token = generate_token("alice")
    config = Mock(node=0, state_directory=str(tmp_path), peers=())
    catalog = Mock(state=CatalogState.DISCONNECTED, needs_recovery=False)
    catalog.list_prefix = AsyncMock(return_value=[])
    catalog.get = AsyncMock(side_effect=CatalogUnavailableError)
    membership, rpc = Mock(), AsyncMock()
    membership.list_members.return_value = [Member(NodeAddress("lab", 1, "host", 1, 2), "host")]
    replicator = PrincipalReplicator(config, catalog, membership, rpc, Mock())
    registry = PrincipalRegistry(config, catalog, replicator)
    authorizer = Authorizer(registry, Mock(), Mock(verify_delegation=lambda token: None))

    async def check_token():
        await replicator.poll_catalog()
        granted = PrincipalRecord(1, Principal("user", "alice", (hash_token(token),)))
        await replicator.store_records([granted])
        rpc.call_control.return_value = PrincipalRecords([granted])
        assert (await authorizer.load_token_user(token, needs_catalog=False)).name == "alice"
        catalog.get.assert_not_called()

        revoked = PrincipalRecord(2, Principal("user", "alice"))
        rpc.call_control.return_value = PrincipalRecords([revoked])
        with pytest.raises(CatalogUnavailableError):
            await authorizer.load_token_user(token, needs_catalog=False)

    asyncio.run(check_token())
