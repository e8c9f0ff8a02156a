"""The behavior that both backends must have."""

import asyncio

import pytest

from shardwire.catalog import Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import KeyRange
from shardwire.catalog.catalog import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES
from shardwire.errors import (
    CatalogUnavailableError,
    CorruptDataError,
    InvalidRequestError,
    VersionMismatchError,
)


@pytest.fixture(autouse=True)
def extend_request_timeout(monkeypatch):
    """Nothing here injects a fault or retries a request, so a busy machine must not end one."""
    for module in ("etcd", "etcd_client"):
        monkeypatch.setattr(f"shardwire.catalog.{module}.REQUEST_TIMEOUT_SECONDS", 60)


async def test_put_get_and_delete(catalog):
    revision = await catalog.transact({}, {"binary": bytes(range(256)), "empty": b""})

    assert await catalog.get_many(["binary", "absent", "empty"]) == [
        Entry("binary", bytes(range(256)), revision),
        None,
        Entry("empty", b"", revision),
    ]
    deletion_revision = await catalog.transact({"binary": revision}, {}, ["binary", "absent"])
    assert await catalog.get("binary") is None
    assert await catalog.get_revision() == deletion_revision > revision


async def test_failed_comparison_writes_nothing(catalog):
    revision = await catalog.transact({"a": 0}, {"a": b"1", "b": b"1"})

    for expected in ({"a": 0}, {"a": revision + 1}, {"a": revision, "absent": revision}):
        assert await catalog.transact(expected, {"c": b"2"}, ["b"]) is None
    assert await catalog.get_many(["b", "c"]) == [Entry("b", b"1", revision), None]


async def test_recreated_key_does_not_match_its_old_revision(catalog):
    revision = await catalog.transact({}, {"a": b""})
    await catalog.transact({}, {}, ["a"])

    assert await catalog.transact({"a": 0}, {"a": b""}) > revision
    assert await catalog.transact({"a": revision}, {"a": b""}) is None


async def test_prefix_listing_is_ordered_and_filtered(catalog):
    keys = ["p/", "p/%", "p/A", "p/a", "p/é", "p/𠀀"]
    await catalog.transact({}, dict.fromkeys([*reversed(keys), "p", "p0", "q/1"], b"value"))
    revision = await catalog.transact({}, {"p/a": b"new"})

    entries = await catalog.list_prefixes(["q/", "p/"], keys_only=True)

    assert [(entry.key, entry.value) for entry in entries] == [(key, b"") for key in ["q/1", *keys]]
    assert await catalog.list_prefix("p/", min_revision=revision) == [
        Entry("p/a", b"new", revision)
    ]


@pytest.mark.parametrize("key_count", [0, 1000, 2100])
async def test_scan_returns_every_page(catalog, key_count):
    keys = [f"p/{index:04}" for index in range(key_count)]
    for start in range(0, key_count, 100):
        await catalog.transact({}, dict.fromkeys(keys[start : start + 100], b""))

    assert [entry.key async for entry in catalog.scan_prefix("p/")] == keys


async def test_concurrent_clients_lose_no_increment_and_read_snapshots(harness):
    catalogs = await asyncio.gather(*(harness.open(node) for node in range(4)))
    await catalogs[0].transact({}, {"a": b"0", "b": b"0"})

    async def increment(catalog):
        commit_count = 0
        while commit_count < 10:
            first, second = await catalog.get_many(["a", "b"])
            assert first.value == second.value
            value = b"%d" % (int(first.value) + 1)
            if await catalog.transact({"a": first.revision}, {"a": value, "b": value}):
                commit_count += 1

    await asyncio.gather(*map(increment, catalogs * 2))

    assert (await catalogs[0].get("a")).value == b"80"
    assert len({catalog.cluster_uuid for catalog in catalogs}) == 1


async def test_limits_are_the_same_on_both_backends(catalog):
    value = bytes(MAX_TRANSACTION_BYTES // MAX_OPERATION_COUNT)
    puts = {f"{index:0300}": value for index in range(MAX_OPERATION_COUNT)}

    assert await catalog.transact(dict.fromkeys(puts, 0), puts)
    assert [entry.value for entry in await catalog.get_many(puts)] == list(puts.values())
    with pytest.raises(InvalidRequestError, match="write count"):
        await catalog.transact({}, puts, ["extra"])
    with pytest.raises(InvalidRequestError, match="byte count"):
        await catalog.transact({}, {"a": bytes(MAX_TRANSACTION_BYTES + 1)})


async def test_many_writes_with_few_comparisons_are_atomic(catalog):
    puts = {f"many/{index:05}": b"%d" % index for index in range(10_000)}
    expected = {f"absent/{index}": 0 for index in range(32)}
    revision = await catalog.transact({}, {"deleted": b""})

    assert not await catalog.transact({"deleted": 0}, puts, ["deleted"])
    assert (await catalog.get("deleted")).revision == revision
    assert await catalog.list_prefix("many/") == []
    revision = await catalog.transact(expected, puts, ["deleted"])

    entries = await catalog.list_prefix("many/")
    assert {entry.key: entry.value for entry in entries} == puts
    assert {entry.revision for entry in entries} == {revision}
    assert await catalog.get("deleted") is None
    with pytest.raises(InvalidRequestError, match="write count"):
        await catalog.transact(expected | {"extra": 0}, puts)


async def test_merged_transaction_requires_the_comparisons_of_both(catalog):
    revision = await catalog.transact({}, {"a": b""})
    current = Transaction({"a": revision}, {"b": b""})

    assert await catalog.commit(Transaction({"a": 0}) | current) is None
    assert await catalog.commit(Transaction(deletes=["a", "b"]) | current)
    assert [entry is not None for entry in await catalog.get_many(["a", "b"])] == [False, True]


@pytest.mark.parametrize("is_reinitialized", [False, True])
async def test_empty_catalog_is_refused_also_after_a_restart(harness, catalog, is_reinitialized):
    await catalog.transact({}, {"a": b""})
    await harness.erase()
    if is_reinitialized:
        await harness.open(node=1)

    for client in (catalog, await harness.open(node=0)):
        with pytest.raises(CatalogUnavailableError, match="shardwire recover"):
            await client.transact({"a": 0}, {"a": b""})
        with pytest.raises(CatalogUnavailableError, match="shardwire recover"):
            await client.list_prefix("a")


def test_records_carry_their_format_version():
    value = encode_record([1, 2])

    assert decode_record(value, list[int]) == [1, 2]
    with pytest.raises(VersionMismatchError, match="format version 9"):
        decode_record(b"\x09" + value[1:], list[int])
    with pytest.raises(CorruptDataError):
        decode_record(value[:-1], list[int])


async def test_concurrent_large_transactions_and_reads(catalog):
    values = {f"key-{index}": bytes([index]) * 1_300_000 for index in range(3)}

    await asyncio.gather(*(catalog.transact({}, {key: value}) for key, value in values.items()))

    entries = await asyncio.gather(*map(catalog.get, values))
    assert {entry.key: entry.value for entry in entries} == values


async def test_newest_first_sorts_before_the_limit(catalog):
    for key in ("a/1", "a/3", "a/2", "b"):
        await catalog.transact({}, {key: b""})

    snapshot = await catalog.read([KeyRange("a/", "a0", limit=2, newest_first=True)])

    assert [entry.key for entry in snapshot.ranges[0]] == ["a/2", "a/3"]


async def test_only_reads_that_start_together_share_a_request(catalog, monkeypatch):
    await catalog.transact({}, {"a": b"old", "b": b"other"})
    read, snapshots, may_return = catalog.backend.read, asyncio.Queue(), asyncio.Event()

    async def read_with_delay(ranges):
        snapshots.put_nowait(snapshot := await read(ranges))
        await may_return.wait()
        return snapshot

    monkeypatch.setattr(catalog.backend, "read", read_with_delay)
    cancelled, *earlier = (asyncio.create_task(catalog.get(key)) for key in "aab")
    await snapshots.get()
    cancelled.cancel()
    await catalog.transact({}, {"a": b"new"})
    may_return.set()

    assert (await catalog.get("a")).value == b"new"
    assert [(await task).value for task in earlier] == [b"old", b"other"]
    assert snapshots.qsize() == 1


async def test_count_keys_shares_a_request_with_other_reads(catalog):
    await catalog.transact({}, dict.fromkeys(["a/1", "a/2", "a0", "b/1"], b"value"))

    counts = asyncio.gather(*map(catalog.count_keys, ["a/", "b/", "c/"]))
    counts, entry = await asyncio.gather(counts, catalog.get("a0"))

    assert (counts, entry.value) == ([2, 1, 0], b"value")
