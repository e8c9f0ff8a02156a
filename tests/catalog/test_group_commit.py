"""Concurrent transactions share commits, with the results that they would have in order."""

import asyncio

import pytest

from shardwire.catalog import Catalog, Transaction
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.factory import create_backend
from shardwire.catalog.group_commit import commit_in_group
from shardwire.config import CatalogConfig
from shardwire.errors import InvalidRequestError


@pytest.fixture
def run_scenario(tmp_path):
    async def run_with_catalog(scenario):
        backend = create_backend(CatalogConfig(sqlite_path=str(tmp_path / "catalog")), "test")
        catalog = await Catalog.open(backend, tmp_path)
        try:
            await asyncio.wait_for(scenario(catalog), 60)
        finally:
            await catalog.close()

    return lambda scenario: asyncio.run(run_with_catalog(scenario))


def build_creation(key, value=b"", **options):
    return Transaction({key: ABSENT}, {key: value}, **options)


def commit_all(catalog, transactions):
    commits = (commit_in_group(catalog, transaction) for transaction in transactions)
    return asyncio.gather(*commits, return_exceptions=True)


def test_one_of_several_creations_of_a_key_succeeds(run_scenario):
    async def scenario(catalog):
        keys = [f"key{index % 10}" for index in range(30)]
        transactions = [build_creation(key, bytes([index])) for index, key in enumerate(keys)]

        revisions = await commit_all(catalog, transactions)

        assert revisions == [await catalog.get_revision()] * 10 + [None] * 20
        entries = await catalog.get_many(keys[:10])
        assert [entry.value for entry in entries] == [bytes([index]) for index in range(10)]

    run_scenario(scenario)


def test_stale_comparison_of_a_common_key_fails_only_its_transaction(run_scenario):
    async def scenario(catalog):
        old, new = [await catalog.commit(Transaction(puts={"common": b""})) for _ in range(2)]
        reported = []
        transactions = [
            build_creation(key, commit_callbacks=(lambda key=key: reported.append(key),))
            | Transaction({"common": revision})
            for key, revision in zip("abc", (new, old, new), strict=True)
        ]

        assert await commit_all(catalog, transactions) == [new + 1, None, new + 1]
        assert reported == ["a", "c"]

    run_scenario(scenario)


def test_invalid_and_cancelled_transactions_affect_no_other(run_scenario):
    async def scenario(catalog):
        transactions = map(build_creation, ("x" * 5000, "cancelled", "valid"))
        tasks = [asyncio.create_task(commit_in_group(catalog, each)) for each in transactions]
        await asyncio.sleep(0)
        tasks[1].cancel()

        invalid, _, revision = await asyncio.gather(*tasks, return_exceptions=True)

        assert isinstance(invalid, InvalidRequestError)
        cancelled, valid = await catalog.get_many(["cancelled", "valid"])
        assert (cancelled, valid.revision) == (None, revision)

    run_scenario(scenario)


def test_unanswered_commit_does_not_block_later_ones(run_scenario):
    async def scenario(catalog):
        commit, has_started = catalog.commit, asyncio.Event()

        async def hang_once(transaction):
            catalog.commit = commit
            has_started.set()
            await asyncio.Future()

        catalog.commit = hang_once
        blocked = asyncio.create_task(commit_in_group(catalog, build_creation("first")))
        await has_started.wait()

        assert await commit_in_group(catalog, build_creation("second"))
        assert not blocked.done()

    run_scenario(scenario)
