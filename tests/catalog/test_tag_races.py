"""Races of tags and renames with drops, expiry and pruning, in fixed interleavings."""

import pytest

from shardwire.arrays import records, tags
from shardwire.arrays.pins import Pin, build_release_pin, save_pin
from shardwire.arrays.version_messages import CreateTagRequest, RenameRequest
from shardwire.arrays.version_service import _build_rename, _build_tag_creation, _build_tag_deletion
from shardwire.errors import ArrayNotFoundError
from tests.catalog.test_record_races import (
    ManualExpiry,
    has_version,
    list_versions,
    publish_version,
)

OLD_ID, NEW_ID, INTENT_ID = "1" * 32, "2" * 32, "0" * 32


@pytest.fixture(autouse=True)
def first_version(harness, catalog):
    harness.run(publish_version(catalog, OLD_ID))


async def build_transaction(catalog, build, request):
    state = await records.load_array(catalog, request.array)
    transaction, _ = await build(catalog, request, state)
    return transaction | records.build_compare_state(state)


async def build_tag(catalog, version=None):
    request = CreateTagRequest("events", INTENT_ID, "kept", version)
    return await build_transaction(catalog, _build_tag_creation, request)


async def build_rename(catalog, name, new_name):
    return await build_transaction(catalog, _build_rename, RenameRequest(name, INTENT_ID, new_name))


async def test_drop_and_rename_fail_after_a_tag_that_they_did_not_see(catalog):
    drop = records.build_drop(await records.load_array(catalog, "events"))
    drop |= await tags.load_drop_fence(catalog, "events")
    rename = await build_rename(catalog, "events", "renamed")
    assert await catalog.commit(await build_tag(catalog))

    assert not await catalog.commit(drop)
    assert not await catalog.commit(rename)


@pytest.mark.parametrize("change", ["deletion", "expiry", "relocation", "none"])
async def test_rename_fails_after_a_change_of_a_tag_that_it_moves(catalog, change):
    request = CreateTagRequest("events", INTENT_ID, "kept", ttl=100)
    assert await catalog.commit(await build_transaction(catalog, _build_tag_creation, request))
    await publish_version(catalog, NEW_ID)
    rename = await build_rename(catalog, "events", "renamed")
    if change == "deletion":
        assert await catalog.commit(await build_transaction(catalog, _build_tag_deletion, request))
    elif change == "expiry":
        await ManualExpiry(catalog).advance_time(200)
    elif change == "relocation":
        loaded = await records.load_version(catalog, "events", OLD_ID)
        assert await catalog.commit(records.build_relocate(*loaded))

    assert bool(await catalog.commit(rename)) == (change == "none")


@pytest.mark.parametrize("is_tag_first", [True, False])
async def test_tag_of_a_replaced_version_races_with_its_expiry(catalog, is_tag_first):
    await publish_version(catalog, NEW_ID)
    transaction = await build_tag(catalog, OLD_ID)
    if is_tag_first:
        assert await catalog.commit(transaction)
    await ManualExpiry(catalog).advance_time(10**6)

    assert not await catalog.commit(transaction)
    assert await has_version(catalog, OLD_ID) == is_tag_first


async def test_version_that_a_transfer_has_released_may_be_pruned(catalog):
    pin = Pin("transfer/lab/key", "events", OLD_ID, 60, "lab", transfer_id="id", columns=("x",))
    await save_pin(catalog, pin, await records.load_array(catalog, "events"))
    await publish_version(catalog, NEW_ID)
    assert await catalog.commit(build_release_pin(pin.id, pin))

    assert await has_version(catalog, OLD_ID)
    with pytest.raises(ArrayNotFoundError, match="no tag or reader retains it"):
        await build_tag(catalog, OLD_ID)


async def test_all_records_of_a_renamed_array_have_one_namespace(catalog):
    assert await catalog.commit(await build_tag(catalog))
    await publish_version(catalog, NEW_ID)
    for names in [("events", "second"), ("second", "third")]:
        assert await catalog.commit(await build_rename(catalog, *names))

    versions = await list_versions(catalog)
    assert len({version.id for version in versions}) == 6
    assert set(map(records.get_namespace, versions)) == {"events"}
