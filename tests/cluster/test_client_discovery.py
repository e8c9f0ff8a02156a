"""OS4: a client can fail over to a node that was down when it last listed the members."""

import shardwire
from shardwire.rpc import control_client
from tests.polling import wait_until


def test_client_uses_a_node_that_has_returned(monkeypatch):
    monkeypatch.setattr(control_client, "_DISCOVERY_INTERVAL_SECONDS", 0)
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        admin, nodes = platform.connect("lab"), platform.list_nodes("lab")
        admin.write("events", {"x": [1]}, replicas=3)
        address = nodes[0].config.address
        path = platform.get_profile_path("lab")
        client = shardwire.connect(path, addresses=[f"{address.host}:{address.control_port}"])
        for node in nodes[1:]:
            node.kill()
        control = client._session.control
        wait_until(lambda: client.list_arrays() and len(control._addresses) == 1, 60)
        for node in nodes[1:]:
            node.start()
        wait_until(lambda: all(node.is_alive for node in admin.get_status().nodes), 60)

        nodes[0].kill()

        with client:
            assert client.describe("events").row_count == 1
