"""With tls=False only checksums protect payloads. These tests flip one bit in one payload."""

import numpy as np
import pytest

from shardwire.arrays.messages import PUT_EXTENT, SAVE_SHARD
from shardwire.query.messages import FETCH_RESULT
from shardwire.rpc.data_client import DataClient
from tests.arrays.helpers import build_table

TABLE = build_table(50_000)


def flip_bit(buffer):
    content = np.frombuffer(buffer, np.uint8).copy()
    content[len(content) // 3] ^= 1
    return content.data


@pytest.mark.parametrize(
    "corrupt_endpoint", [PUT_EXTENT, SAVE_SHARD, FETCH_RESULT], ids=lambda endpoint: endpoint.name
)
def test_corrupt_payload_is_sent_again(lab, array_name, monkeypatch, corrupt_endpoint):
    call = DataClient.call

    def call_with_corruption(client, address, endpoint, request, *, timeout, payload=()):
        if endpoint is not corrupt_endpoint:
            return call(client, address, endpoint, request, timeout=timeout, payload=payload)
        DataClient.call = call
        payload = list(map(flip_bit, payload))
        response, reply = call(client, address, endpoint, request, timeout=timeout, payload=payload)
        return response, flip_bit(reply) if reply else reply

    monkeypatch.setattr(DataClient, "call", call_with_corruption)
    lab.write(array_name, TABLE)

    assert lab.query(f"SELECT * FROM {array_name}") == TABLE
    assert DataClient.call is call
