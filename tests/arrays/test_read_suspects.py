"""A silent node costs a read one timeout, whichever port it was called on."""

from types import SimpleNamespace

from shardwire.client.session import Session
from shardwire.cluster.members import Member
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.suspects import Suspects


def test_reads_avoid_failed_nodes_and_those_with_a_silent_control_port():
    members = [Member(NodeAddress("lab", n, f"host{n}", 1, 2), "", n != 2) for n in range(3)]
    suspects = Suspects()
    # A seed address has neither the node's ID nor its data port.
    suspects.add(NodeAddress("lab", -1, "host0", 1, 0))
    session = SimpleNamespace(data=SimpleNamespace(suspects=suspects))

    assert Session.list_suspects(session, members) == {0, 2}
