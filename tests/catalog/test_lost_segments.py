"""A commit log detects that another program has deleted or truncated a segment."""

import os

import pytest

from shardwire.catalog.commit_log import CommitLog


@pytest.mark.parametrize("harness", ["sqlite"], indirect=True)
@pytest.mark.parametrize("has_later_commit", [False, True])
@pytest.mark.parametrize("fault", ["deleted", "truncated"])
async def test_log_is_incomplete_until_it_restarts(catalog, fault, has_later_commit):
    log = catalog.commit_log
    await log.start(0)
    await catalog.transact({}, {"lost": b""})
    (segment,) = await log.list_segments()
    segment.unlink() if fault == "deleted" else os.truncate(segment, 0)
    if has_later_commit:
        await catalog.transact({}, {"later": bytes(1000)})

    assert (await log.load_contents()).start_revision is None
    assert (await CommitLog(log.directory).load_contents()).start_revision is None
    for revision in (5, 9):
        await log.truncate(revision, 0)
    assert (await log.load_contents()).start_revision == 9
