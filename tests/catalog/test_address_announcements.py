"""The announcement of a new address must not make an old copy of the catalog look current."""

from types import SimpleNamespace

import pytest

from shardwire.catalog import Transaction
from shardwire.catalog.commit_log import Proposal
from shardwire.errors import CatalogUnavailableError
from shardwire.management.continuity import PeerContinuityCheck


async def test_announcement_does_not_hide_a_lost_commit(harness, catalog):
    revision = await catalog.backend.commit(Transaction(puts={".addresses/1": b""}))
    await catalog.store_copy(Proposal("lost", revision - 1, {"key": b""}, [], revision))
    config = SimpleNamespace(catalog=harness.config, poll_interval_scale=1, failure_domain="a")
    membership = SimpleNamespace(is_started=False)
    context = SimpleNamespace(catalog=catalog, config=config, membership=membership)
    catalog.continuity_check = PeerContinuityCheck(context)

    with pytest.raises(CatalogUnavailableError, match="lost its contents"):
        await catalog.get("key")
