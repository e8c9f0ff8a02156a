"""A transfer's pin is renewed and released without a read, unless a record has changed."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from shardwire.arrays import records
from shardwire.arrays.pins import Pin, load_pin, release_pin, release_transfer_pin, save_pin
from shardwire.catalog import Transaction
from shardwire.errors import PinReleasedError
from tests.catalog.test_record_races import TTL, publish_version

PIN = Pin("transfer/pull", "events", "v1", TTL, "lab", "pull")
RENEWAL = replace(PIN, phase="committing", sequence=(1, 2))


async def take_pin(catalog):
    await publish_version(catalog, "v1")
    await save_pin(catalog, PIN, await records.load_array(catalog, "events"))


async def test_renewal_and_release_need_no_read(catalog, monkeypatch):
    await take_pin(catalog)
    build_event = Mock(return_value=Transaction())
    with monkeypatch.context() as patch:
        patch.setattr(catalog, "read", Mock(side_effect=AssertionError("the catalog was read")))
        await save_pin(catalog, RENEWAL, None)
        await release_transfer_pin(catalog, PIN.id, build_event)

    assert build_event.call_args.args[0].phase == "committing"
    assert await load_pin(catalog, PIN.id) is None


async def test_renewal_does_not_revive_a_released_pin(catalog):
    await take_pin(catalog)
    await release_pin(catalog, PIN.id)

    with pytest.raises(PinReleasedError):
        await save_pin(catalog, RENEWAL, None)


async def test_renewal_returns_the_relocated_version(catalog):
    await take_pin(catalog)
    version, revision = await records.load_version(catalog, "events", "v1")
    relocated = replace(version, replicas=version.replicas + 1)
    assert await catalog.commit(records.build_relocate(relocated, revision))

    assert (await save_pin(catalog, RENEWAL, None)).version.replicas == relocated.replicas
