"""The announcement of a new address must not make an old copy of the catalog look current."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shardwire.catalog import Transaction, encode_record
from shardwire.catalog.commit_log import Proposal
from shardwire.errors import CatalogUnavailableError
from shardwire.management.continuity import get_continuity_check
from shardwire.model.metadata import NodeAddress


@pytest.mark.parametrize("harness", ["etcd"], indirect=True)
async def test_announcement_does_not_hide_a_lost_commit(harness, catalog):
    address = encode_record(NodeAddress("lab", 1, "host", 1, 2))
    announcement = Transaction(puts={".addresses/1": address}, is_repeatable=True)
    revision = await catalog.backend.commit(announcement)
    await catalog.store_copy(Proposal("lost", revision - 1, {"key": b""}, [], revision))
    config = SimpleNamespace(catalog=harness.config, node=0)
    membership = SimpleNamespace(is_started=False, silent_sponsors=[], detect_eviction=None)
    catalog.guard = get_continuity_check(
        Mock(catalog=catalog, config=config, membership=membership)
    )

    with pytest.raises(CatalogUnavailableError, match="lost its contents"):
        await catalog.get("key")
