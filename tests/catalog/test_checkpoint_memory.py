"""The memory that a checkpoint takes in the control process."""

import os
import tracemalloc

import pytest

from shardwire.catalog.checkpoint import load_checkpoint, save_checkpoint
from shardwire.errors import CatalogUnavailableError
from shardwire.transfer.records import RECORD_PREFIX

pytestmark = pytest.mark.parametrize("harness", ["sqlite"], indirect=True)

# What one pull adds to its destination's catalog.
RECORD_BYTES = 1500
BATCH_SIZE = 100


@pytest.mark.parametrize("record_count", [pytest.param(BATCH_SIZE, id="control"), 8000])
async def test_checkpoint_does_not_hold_all_transfer_records(catalog, record_count):
    for start in range(0, record_count, BATCH_SIZE):
        keys = (f"{RECORD_PREFIX}{index}" for index in range(start, start + BATCH_SIZE))
        await catalog.transact({}, {key: os.urandom(RECORD_BYTES) for key in keys})

    tracemalloc.start()
    try:
        await save_checkpoint(catalog)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert len((await load_checkpoint(catalog)).entries) >= record_count
    assert peak_bytes < 10 << 20


async def test_failed_read_keeps_the_previous_checkpoint(catalog, monkeypatch):
    for index in range(6):
        await catalog.transact({}, {f"a/{index}": os.urandom(500_000)})
    await save_checkpoint(catalog)
    expected, read = await load_checkpoint(catalog), catalog.read
    await catalog.transact({}, {"b": b"new"})

    async def fail_last_page(ranges):
        result = await read(ranges)
        if any(entry.key == "b" for entries in result.ranges for entry in entries):
            raise CatalogUnavailableError("the last page failed")
        return result

    monkeypatch.setattr(catalog, "read", fail_last_page)
    with pytest.raises(CatalogUnavailableError):
        await save_checkpoint(catalog)

    assert len(expected.entries) >= 6 and await load_checkpoint(catalog) == expected
    assert len(list(catalog.commit_log.directory.glob("checkpoint*"))) == 1
