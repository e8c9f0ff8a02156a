"""A silent node costs the hops of a key upload one timeout in all."""

import numpy as np

from shardwire.errors import NodeUnreachableError
from shardwire.model import NodeAddress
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
