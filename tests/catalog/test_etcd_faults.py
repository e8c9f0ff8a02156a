"""The etcd backend under member faults, lost responses and delayed requests."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock

import pytest

from shardwire.catalog import Entry, etcd_gateway
from shardwire.catalog.backend import ReadResult
from shardwire.catalog.etcd_client import EtcdClient, EtcdRequest
from shardwire.concurrency.adaptive_timeout import AdaptiveTimeout
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError

pytestmark = pytest.mark.parametrize("harness", ["etcd"], indirect=True)


@pytest.fixture(autouse=True)
def restore_members(etcd):
    yield
    for member in etcd.members:
        member.resume()
    etcd.start()
    etcd.wait_until_ready()


def intercept_next_request(monkeypatch, handle_request):
    """Lose the next response. `handle_request` receives a function that delivers the request."""
    attempt_request = EtcdClient._attempt_request

    async def intercept(client, endpoint, request, failures):
        monkeypatch.setattr(EtcdClient, "_attempt_request", attempt_request)
        original = replace(request)
        request.unresolved_count += 1
        await handle_request(lambda: attempt_request(client, endpoint, original, {}))

    monkeypatch.setattr(EtcdClient, "_attempt_request", intercept)


async def test_one_stale_read_is_not_a_rollback(harness, catalog, monkeypatch):
    other, read = await harness.open(node=1), catalog.backend.read
    await catalog.transact({}, {"key": b"current"})

    async def read_stale_revision(ranges):
        monkeypatch.setattr(catalog.backend, "read", read)
        snapshot = await read(ranges)
        stale_ranges = [[item for item in items if item.key != "key"] for items in snapshot.ranges]
        return ReadResult(snapshot.revision - 1, stale_ranges)

    monkeypatch.setattr(catalog.backend, "read", read_stale_revision)

    assert (await catalog.get("key")).value == b"current"
    assert await other.transact({}, {"key": b"later"})


async def test_permission_denied_is_final_and_has_no_effect(catalog, monkeypatch):
    await catalog.get("key")
    requests = []

    async def deny_request(gateway, *request):
        requests.append(request)
        raise etcd_gateway._classify_failure(403, b'{"message":"etcdserver: permission denied"}')

    monkeypatch.setattr(etcd_gateway.EtcdGateway, "post", deny_request)
    with pytest.raises(CatalogUnavailableError, match="permission denied"):
        await catalog.transact({}, {"key": b""})
    assert len(requests) == 1


async def test_overdue_catalog_names_the_latest_failure(harness):
    gateway = AsyncMock(**{"post.side_effect": etcd_gateway.RejectedError("the gateway is off")})
    client = EtcdClient(["member"], gateway)
    with pytest.raises(CatalogUnavailableError):
        await client.send(EtcdRequest(b"", asyncio.get_running_loop().time() + 60))
    client._silence_start_time -= 60
    with pytest.raises(CatalogUnavailableError, match=r"has succeeded.*the gateway is off"):
        client.check_responsive()


async def test_commit_with_a_lost_response_applies_once(harness, catalog, monkeypatch):
    other = await harness.open(node=1)
    await catalog.transact({}, {"key": b"initial"})
    entries = []

    async def deliver_and_overwrite(deliver):
        await deliver()
        entries.append(await other.get("key"))
        await other.transact({}, {"key": b"later"})

    monkeypatch.setattr(AdaptiveTimeout, "seconds", 60)
    intercept_next_request(monkeypatch, deliver_and_overwrite)
    revision = await catalog.transact({}, {"key": b"earlier"})

    assert entries == [Entry("key", b"earlier", revision)]
    assert (await catalog.get("key")).value == b"later"


async def test_delayed_request_cannot_apply_after_a_reported_conflict(
    harness, catalog, monkeypatch
):
    other = await harness.open(node=1)
    await catalog.transact({}, {"key": b"initial"})
    deliveries = asyncio.Queue()
    intercept_next_request(monkeypatch, deliveries.put)
    assert await catalog.transact({"key": 0}, {"key": b"delayed"}) is None
    await other.transact({}, {}, ["key"])

    await deliveries.get_nowait()()

    assert await catalog.get("key") is None


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_increments_are_exact_across_the_loss_of_the_leader(etcd, catalog, fault):
    await catalog.transact({}, {"counter": b""})
    leader = etcd.find_leader()
    outcomes = {"acknowledged": 0, "unknown": 0}

    async def increment():
        while outcomes["acknowledged"] < 30:
            try:
                entry = await catalog.get("counter")
                if await catalog.transact(
                    {entry.key: entry.revision}, {entry.key: entry.value + b"."}
                ):
                    outcomes["acknowledged"] += 1
                    if outcomes["acknowledged"] == 10:
                        getattr(leader, fault)()
            except OutcomeUnknownError:
                outcomes["unknown"] += 1
            except CatalogUnavailableError:
                continue

    await asyncio.gather(*(increment() for _ in range(4)))

    actual_count = len((await catalog.get("counter")).value)
    assert outcomes["acknowledged"] <= actual_count <= sum(outcomes.values())


async def test_stalled_etcd_gets_few_requests_and_no_new_handshakes(etcd, catalog, monkeypatch):
    async def run_requests():
        requests = [catalog.transact({}, {f"key/{index}": b""}) for index in range(60)]
        requests += [catalog.get(f"key/{index}") for index in range(60)]
        return await asyncio.gather(*requests, return_exceptions=True)

    pool, attempts = catalog.backend._gateway._pool, []
    open_stream = pool._open_stream
    monkeypatch.setattr(pool, "_open_stream", lambda url: attempts.append(url) or open_stream(url))
    assert not any(isinstance(result, Exception) for result in await run_requests())
    for member in etcd.members:
        member.pause()
    attempts.clear()

    assert all(isinstance(result, Exception) for result in await run_requests())
    # At most one handshake with each member is pending, and is renewed every 4 s.
    assert len(attempts) <= 2 * len(etcd.members)


async def test_write_without_quorum_is_unknown_only_if_a_member_may_have_it(etcd, catalog):
    await catalog.transact({}, {"key": b"initial"})
    for member in etcd.members[:2]:
        member.pause()
    with pytest.raises(OutcomeUnknownError):
        await catalog.transact({}, {"ambiguous": b""})

    for member in etcd.members[:2]:
        member.kill()
    with pytest.raises(CatalogUnavailableError, match="unavailable"):
        await catalog.get("key")
    with pytest.raises(CatalogUnavailableError, match="no leader"):
        await catalog.transact({}, {"key": b"refused"})

    etcd.start()
    etcd.wait_until_ready()
    assert (await catalog.get("key")).value == b"initial"


async def test_refusal_that_arrives_just_after_the_deadline_counts(catalog, monkeypatch):
    """With immediate retries, an attempt is always unanswered at the deadline."""

    async def refuse_request(gateway, endpoint, path, body, timeout_seconds, on_send):
        on_send()
        await asyncio.sleep(0.06)
        raise etcd_gateway.NotAppliedError("etcdserver: no leader")

    monkeypatch.setattr(etcd_gateway.EtcdGateway, "post", refuse_request)
    with pytest.raises(CatalogUnavailableError, match="no leader"):
        await catalog.transact({}, {"key": b"refused"})
