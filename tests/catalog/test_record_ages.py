"""Ages across changes of the leader and outages of the catalog, with a manual clock."""

import pytest

from shardwire.arrays import record_ages, records
from shardwire.arrays.expiry import EXPIRY_INTERVAL_SECONDS
from shardwire.arrays.leases import LEASE_PREFIX
from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS
from shardwire.arrays.pins import KEY_UPLOAD_PREFIX, PIN_PREFIX, list_pins
from shardwire.arrays.tags import build_tag_pin
from shardwire.catalog import encode_record
from shardwire.errors import CatalogUnavailableError
from tests.catalog.test_record_races import (
    ManualExpiry,
    pin_version,
    publish_version,
    renew_by_lease,
)

PIN_KEY = PIN_PREFIX + "pin"


@pytest.fixture(autouse=True)
def pin(harness, catalog):
    harness.run(publish_version(catalog, "v1"))
    harness.run(pin_version(catalog, ttl=LEASE_TTL_SECONDS))


async def run_leader(expiry, seconds):
    await expiry.expire_records()
    for _ in range(int(seconds)):
        expiry.time += 1
        await expiry.expire_records()


async def change_leader(expiry):
    successor = ManualExpiry(expiry.catalog)
    # The monotonic clocks of two machines are unrelated.
    successor.time = -1e6 if expiry.time > 0 else 1e6
    return successor


async def interrupt_catalog(expiry):
    async def refuse_read(ranges):
        expiry.time += 1000
        raise CatalogUnavailableError("no quorum")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(CatalogUnavailableError):
        patch.setattr(expiry.catalog, "read", refuse_read)
        await expiry.expire_records()
    return expiry


with_interruptions = pytest.mark.parametrize("interrupt", [change_leader, interrupt_catalog])


@with_interruptions
@pytest.mark.parametrize("period_seconds", [2, 9])
async def test_records_of_dead_holder_expire_between_interruptions(
    catalog, interrupt, period_seconds
):
    await catalog.commit(records.build_open_intent("intent", "events", LEASE_TTL_SECONDS))
    await catalog.transact({}, {KEY_UPLOAD_PREFIX + "digest": b""})
    await renew_by_lease(catalog, PIN_KEY)
    keys = [
        PIN_KEY,
        records.get_intent_key("intent"),
        KEY_UPLOAD_PREFIX + "digest",
        f"{LEASE_PREFIX}0",
    ]
    expiry, seconds = ManualExpiry(catalog), 0
    while any(entries := await catalog.get_many(keys)):
        assert all(entries) or seconds >= LEASE_TTL_SECONDS
        assert seconds < 2 * LEASE_TTL_SECONDS
        await run_leader(expiry, period_seconds)
        expiry, seconds = await interrupt(expiry), seconds + period_seconds
    assert seconds >= LEASE_TTL_SECONDS


@with_interruptions
@pytest.mark.parametrize("is_renewed", [False, True])
async def test_expiry_continues_between_frequent_interruptions(catalog, interrupt, is_renewed):
    """KA34: each leader has time for only two passes."""
    expiry = ManualExpiry(catalog)
    for index in range(int(LEASE_TTL_SECONDS / EXPIRY_INTERVAL_SECONDS) + 3):
        if is_renewed and index % 14 == 0:
            await renew_by_lease(catalog, PIN_KEY)
        await expiry.expire_records()
        expiry.time += EXPIRY_INTERVAL_SECONDS
        await expiry.expire_records()
        expiry = await interrupt(expiry)
    assert bool(await catalog.get(PIN_KEY)) == is_renewed


@with_interruptions
@pytest.mark.parametrize("renewal", ["lease", "rewrite"])
async def test_pin_of_live_holder_survives_interruptions(catalog, interrupt, renewal):
    expiry = ManualExpiry(catalog)
    for _ in range(8):
        await run_leader(expiry, LEASE_RENEWAL_SECONDS)
        expiry = await interrupt(expiry)
        if renewal == "lease":
            await renew_by_lease(catalog, PIN_KEY)
        else:
            await pin_version(catalog, ttl=LEASE_TTL_SECONDS)
    assert await catalog.get(PIN_KEY)


@with_interruptions
@pytest.mark.parametrize("uptime_seconds", [0, 400])
async def test_tag_ttl_continues_after_first_interruption(catalog, interrupt, uptime_seconds):
    expiry, tag = ManualExpiry(catalog), build_tag_pin("events", "before_fix", "v1", 30)
    await run_leader(expiry, uptime_seconds)
    await catalog.transact({}, {PIN_PREFIX + tag.id: encode_record(tag)})
    await run_leader(expiry, 20)
    expiry = await interrupt(expiry)
    await run_leader(expiry, 9)
    assert await catalog.get(PIN_PREFIX + tag.id)
    await run_leader(expiry, 2)
    assert not await catalog.get(PIN_PREFIX + tag.id)


async def test_successor_honors_renewal_whose_lease_was_overwritten(catalog):
    expiry = ManualExpiry(catalog)
    await run_leader(expiry, 0)
    expiry = await change_leader(expiry)
    await run_leader(expiry, LEASE_TTL_SECONDS - 2)
    await renew_by_lease(catalog, PIN_KEY)
    await run_leader(expiry, 0)
    await catalog.transact({}, {f"{LEASE_PREFIX}0": encode_record([])})

    await run_leader(await change_leader(expiry), LEASE_TTL_SECONDS - 1)

    assert await catalog.get(PIN_KEY)


async def test_time_does_not_count_while_catalog_refuses_writes(catalog, monkeypatch):
    async def refuse_commit(transaction):
        raise CatalogUnavailableError("the database is locked")

    expiry = ManualExpiry(catalog)
    await run_leader(expiry, 0)
    with monkeypatch.context() as patch:
        patch.setattr(catalog, "commit", refuse_commit)
        for _ in range(int(LEASE_TTL_SECONDS)):
            with pytest.raises(CatalogUnavailableError):
                await run_leader(expiry, LEASE_TTL_SECONDS)

    await run_leader(expiry, LEASE_TTL_SECONDS - 1)

    assert await catalog.get(PIN_KEY)


async def test_undisturbed_leader_writes_nothing_for_live_holders(catalog):
    expiry, revisions = ManualExpiry(catalog), []
    for _ in range(20):
        await renew_by_lease(catalog, PIN_KEY)
        await run_leader(expiry, LEASE_RENEWAL_SECONDS)
        revisions.append((await catalog.get(record_ages.AGES_KEY)).revision)
    assert len(set(revisions)) == 1


async def test_more_records_than_one_write_holds_all_expire(catalog, monkeypatch):
    monkeypatch.setattr(record_ages, "_MAX_SAVED_COUNT", 2)
    for index in range(3):
        await pin_version(catalog, f"durable-{index}", ttl=None)
        await pin_version(catalog, f"other-{index}", ttl=LEASE_TTL_SECONDS)
    expiry = ManualExpiry(catalog)
    for _ in range(11):
        await run_leader(expiry, 5)
        expiry = await change_leader(expiry)
    assert [pin.ttl for pin in await list_pins(catalog)] == [None] * 3
