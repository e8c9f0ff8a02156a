"""Calls through relays, on simulated workers and on a cluster with over 32 nodes."""

import asyncio
from collections import Counter

import numpy as np
import pytest
from msgspec import Struct, msgpack

import shardwire
from shardwire.cluster.calls import PROBE_WORKER, PeerCaller, SuspectList
from shardwire.cluster.fan_out import (
    MAX_DIRECT_NODE_COUNT,
    RELAY_CALLS,
    FanOut,
    RelayRequest,
    collect_answers,
    relay_calls,
)
from shardwire.cluster.members import Member, MemberView
from shardwire.errors import InvalidRequestError, NodeUnreachableError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.rpc.suspects import Suspects
from tests.cluster.catalog_histories import requires_etcd
from tests.polling import wait_until


class Number(Struct):
    value: int


ADD_NODE_ID = Endpoint("add_node_id", Number, Number, Access.NODE)


class SimulatedCluster(MemberView):
    def __init__(self, node_count):
        self._members = {
            n: Member(NodeAddress("lab", n, str(n), 1, 2), "") for n in range(node_count)
        }
        self.peers = [PeerCaller(SimulatedClient(self, n), self, n) for n in range(node_count)]
        # Each is a caller and a callee.
        self.links, self.cut_links = set(), set()
        self.silent_nodes, self.failing_nodes, self.delays = set(), set(), {}
        self.request_counts, self.running_count = Counter(), 0

    def _get_members(self):
        return self._members

    async def serve_request(self, node, name, message):
        if name == PROBE_WORKER.name:
            return SuspectList()
        if name == RELAY_CALLS.name:
            return await relay_calls(self.peers[node], msgpack.decode(message, type=RelayRequest))
        self.request_counts[node] += 1
        self.running_count += 1
        try:
            await asyncio.sleep(self.delays.get(node, 0))
        finally:
            self.running_count -= 1
        if node in self.failing_nodes:
            raise InvalidRequestError(f"node {node} refuses")
        return Number(msgpack.decode(message, type=Number).value + node)

    async def call_all_nodes(self, caller=0):
        fan_out = FanOut(self.peers[caller])

        async def call_node(node):
            return (await fan_out.call_node(node, ADD_NODE_ID, Number(1000))).value

        return await collect_answers(self.peers[caller], {n: call_node(n) for n in self._members})


class SimulatedClient:
    def __init__(self, cluster, node):
        self._cluster, self._node, self.suspects = cluster, node, Suspects()

    async def call_data(self, address, endpoint, request, *, timeout):
        cluster, link = self._cluster, (self._node, address.node)
        cluster.links.add(link)
        if address.node in cluster.silent_nodes or link in cluster.cut_links:
            await asyncio.sleep(timeout)
            raise NodeUnreachableError("timed out")
        response = await cluster.serve_request(address.node, endpoint.name, msgpack.encode(request))
        self.suspects.discard(address)
        return msgpack.decode(msgpack.encode(response), type=endpoint.response_type)


def get_expected(node_count, omitted=()):
    return {node: 1000 + node for node in range(node_count) if node not in omitted}


def list_relays(node_count):
    cluster = SimulatedCluster(node_count)
    asyncio.run(cluster.call_all_nodes())
    return sorted({caller for caller, _ in cluster.links})


def test_few_nodes_are_called_directly():
    assert list_relays(MAX_DIRECT_NODE_COUNT) == [0]


@pytest.mark.parametrize("node_count", [33, 64, 256])
def test_no_node_calls_many_others_whichever_nodes_start_calls(node_count):
    cluster = SimulatedCluster(node_count)

    async def call_from_every_node():
        return [await cluster.call_all_nodes(caller) for caller in range(node_count)]

    assert asyncio.run(call_from_every_node()) == [get_expected(node_count)] * node_count
    assert set(cluster.request_counts.values()) == {node_count}
    assert max(Counter(caller for caller, _ in cluster.links).values()) <= 3 * node_count**0.5


@pytest.mark.parametrize("offset", [0, 1], ids=["relay", "member"])
def test_silent_node_hides_no_other(offset):
    node, cluster = list_relays(64)[1] + offset, SimulatedCluster(64)
    cluster.silent_nodes.add(node)

    assert asyncio.run(cluster.call_all_nodes()) == get_expected(64, omitted=[node])


def test_node_that_only_its_relay_cannot_reach_is_called_directly():
    relay, cluster = list_relays(64)[1], SimulatedCluster(64)
    cluster.cut_links.add((relay, relay + 1))

    assert asyncio.run(cluster.call_all_nodes()) == get_expected(64)


def test_slow_node_is_awaited_and_called_once():
    cluster = SimulatedCluster(64)
    cluster.delays[50] = 2

    assert asyncio.run(cluster.call_all_nodes()) == get_expected(64)
    assert set(cluster.request_counts.values()) == {1}


def test_error_passes_through_the_relay():
    cluster = SimulatedCluster(64)
    cluster.failing_nodes.add(50)

    with pytest.raises(InvalidRequestError, match="node 50 refuses"):
        asyncio.run(cluster.call_all_nodes())
    assert cluster.request_counts[50] == 1


def test_cancellation_reaches_every_node():
    cluster = SimulatedCluster(64)
    cluster.delays = dict.fromkeys(range(64), 60)

    async def cancel_calls():
        task = asyncio.create_task(cluster.call_all_nodes())
        while cluster.running_count < 64:
            await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.sleep(0.1)
        return cluster.running_count

    assert asyncio.run(cancel_calls()) == 0


@requires_etcd
def test_commands_are_exact_on_36_nodes_with_any_paused_node():
    with shardwire.LocalPlatform({"lab": 36}, catalog="etcd") as platform:
        client = platform.connect("lab", addresses=platform.get_addresses("lab")[:1])
        values = np.arange(72_000)
        client.write("events", {"id": values, "value": values})
        assert client.update("events", {"value": "value + 1"}) == len(values)
        sql = "SELECT sum(value) AS total, count(DISTINCT id) AS id_count FROM events"
        expected = [{"total": int(values.sum()) + len(values), "id_count": len(values)}]
        assert client.query(sql).to_pylist() == expected
        with pytest.raises(shardwire.InvalidRequestError):
            client.query("SELECT sum(value * 9223372036854775807) FROM events")

        # Node 8 is a relay of node 0, and node 17 is not.
        for index in (8, 17):
            node = platform.get_node("lab", index)
            node.pause()
            assert client.query(sql).to_pylist() == expected
            assert [n.node for n in client.get_status().nodes if not n.is_alive] == [index]
            node.resume()
            wait_until(lambda: all(n.is_alive for n in client.get_status().nodes))
