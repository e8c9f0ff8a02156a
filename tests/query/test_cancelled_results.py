"""A state that is published while its query is being cancelled must not stay in memory."""

import asyncio
from types import SimpleNamespace

import pyarrow as pa
import pytest

from shardwire.query.queries import _Query
from shardwire.query.results import QueryMemory, ResultStore
from shardwire.scan.scheduler import Job, JobCancelledError


def test_state_that_is_built_during_the_cancellation_is_released():
    job, memory = Job("scan", None, None), QueryMemory(64 << 20)
    results = ResultStore(SimpleNamespace(address="holder"), memory)
    query = _Query.__new__(_Query)
    query._service = SimpleNamespace(results=results)
    query._job, query._holds_result = SimpleNamespace(array="events"), False
    query._get_scan = lambda: SimpleNamespace(job=job, run_task=asyncio.to_thread)

    def build_table_and_cancel():
        job.is_cancelled = True
        results.discard_scan(job.id)
        return pa.table({"id": range(1_000_000)})

    states = SimpleNamespace(byte_count=8_000_000)
    with pytest.raises(JobCancelledError):
        asyncio.run(query._publish_table(states, build_table_and_cancel, None, 60, job.id))
    assert not memory._usage
