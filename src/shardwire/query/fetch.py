"""Resolves a result reference. Clients and coordinators both use it."""

import pyarrow as pa

from shardwire.errors import CorruptDataError
from shardwire.query.messages import FETCH_RESULT, FetchResultRequest, ResultReference
from shardwire.rpc.data_client import DataClient
from shardwire.system.checksum import compute_checksum

_INACTIVITY_TIMEOUT_SECONDS = 5.0
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


def fetch_table(client: DataClient, reference: ResultReference) -> pa.Table:
    data: bytes | memoryview = reference.data
    if reference.holder is not None:
        request = FetchResultRequest(reference.result_id)
        _, data = client.call(
            reference.holder, FETCH_RESULT, request, timeout=_INACTIVITY_TIMEOUT_SECONDS
        )
        if compute_checksum(data) != reference.checksum:
            raise CorruptDataError(
                f"a query result from node {reference.holder.node} failed its checksum in transit"
            )
    return read_table(data)


def read_table(data: bytes | memoryview) -> pa.Table:
    return pa.ipc.open_stream(pa.py_buffer(data), options=_READ_OPTIONS).read_all()
