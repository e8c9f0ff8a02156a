"""Key uploads beside silent nodes, each of which costs all hops one timeout together."""

from types import SimpleNamespace

import numpy as np
import pytest

import shardwire
from shardwire.errors import (
    ErrorReason,
    NodeUnreachableError,
    TransferFailedError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.suspects import Suspects
from shardwire.scan.key_messages import KeyRoute
from shardwire.scan.key_upload import send_keys

ADDRESSES = tuple(
    NodeAddress(cluster="mother", node=node, host=f"host{node}", control_port=1, data_port=2)
    for node in range(3)
)


class RecordingClient:
    def __init__(self, silent_nodes):
        self.suspects, self.silent_nodes, self.called_nodes = Suspects(), silent_nodes, []

    def call(self, address, endpoint, request, **options):
        self.called_nodes.append(address.node)
        self.request = request
        if address.node in self.silent_nodes:
            self.suspects.add(address)
            raise NodeUnreachableError("timed out")


def send_to_route(silent_nodes, suspects=frozenset()):
    client = RecordingClient(silent_nodes)
    send_keys(client, KeyRoute(b"", ADDRESSES, suspects), np.empty(0, np.uint8))
    return client


def test_next_hop_avoids_a_node_that_the_previous_hop_found_silent():
    first_hop = send_to_route({0})
    assert first_hop.called_nodes == [0, 1]
    assert send_to_route({0}, first_hop.request.suspects).called_nodes == [1]


def test_suspect_is_tried_last():
    assert send_to_route({1, 2}, frozenset({("host0", 1)})).called_nodes == [1, 2, 0]


def test_holder_without_links_is_a_suspect_for_the_next_holder():
    """XC5. That holder answers, so no timeout makes it a suspect."""
    requests = {}

    def call_holder(address, endpoint, request, **options):
        requests[address.node] = request
        if address.node == 0:
            raise NodeUnreachableError("node 0 is cut off", reason=ErrorReason.LOST_LINKS)

    client = SimpleNamespace(suspects=Suspects(), call=call_holder)
    send_keys(client, KeyRoute(b"", ADDRESSES), np.empty(0, np.uint8))
    assert list(requests) == [0, 1]
    assert requests[1].suspects == {("host0", 1)}


def test_upload_tries_no_further_node_after_end_time():
    client = RecordingClient({0})
    with pytest.raises(NodeUnreachableError):
        send_keys(client, KeyRoute(b"", ADDRESSES), np.empty(0, np.uint8), end_time=0)
    assert client.called_nodes == [0]


def test_pull_whose_keys_do_not_reach_the_source_has_a_record():
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}) as platform:
        platform.connect("mother").write("events", {"id": [1, 2]})
        platform.get_node("mother", 0).kill()
        lab = platform.connect("lab")

        with pytest.raises(TransferFailedError):
            lab.pull("mother", "events", keys={"id": [1]}, transfer_id="keyed", deadline=1).wait()

        assert lab.get_transfer("keyed").last_status.state == "failed"
