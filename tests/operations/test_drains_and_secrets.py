"""Variants of UO6 and UO7."""

import hmac
import time

import pyarrow as pa

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_staged_write_commits_after_drain_and_reboot(create_cluster, has_trigger):
    """WO5 (O2, O3, A8): after `drain --cancel`, the commit does not search for the copies."""
    cluster, table = create_cluster(3), generate_random_table(1)
    with cluster.connect_to_node(0, timeout=15) as client:
        with client.begin_write("events", table.schema, 3, replicas=1) as write:
            shards = [client.stage_shard(write.handle, index, table) for index in range(3)]
            client.drain_node(2, timeout=60)
            cluster.power_off_nodes(2)
            cluster.start_nodes(2)
            cluster.wait_until_healthy()
            if has_trigger:
                cluster.run_command("drain", 2, "--cancel")
            time.sleep(3)  # Every node learns of the cancellation.

            write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 3))


@with_control
def test_streaming_write_survives_drain_and_removal(create_cluster, has_trigger):
    """WO4 (O3, O2): a running `write` sends rows to a node after its drain has returned."""
    cluster, table = create_cluster(3, "--memory", "768MB"), generate_random_table(4)
    with cluster.connect_to_node(0, timeout=15) as client:

        def generate_tables():
            yield from [table] * 70
            client.drain_node(2, timeout=60)
            yield from [table] * 20
            time.sleep(1)
            if has_trigger:
                cluster.remove_drained_node(2)

        client.write("events", generate_tables(), replicas=1)

        assert sum(map(len, client.read("events"))) == 90 * len(table)


def replace_secret(cluster, node, has_lower_id):
    def compute_id(secret):
        return hmac.digest(secret.strip().encode(), b"id", "sha256")

    path = cluster.get_node_directory(node) / "cluster.secret"
    old_id, secrets = compute_id(path.read_text()), (f"{i:064}" for i in range(10**6))
    path.write_text(next(s for s in secrets if (compute_id(s) < old_id) == has_lower_id))


@with_control
def test_secret_changes_while_one_of_two_nodes_stays_off(create_cluster, has_trigger):
    """WO6 (security#limitations): the order of two random IDs decides whether the node serves."""
    cluster, expected = create_cluster(2), pa.table({"x": [1]})
    with cluster.connect_to_node(0, timeout=45) as client:
        client.write("events", expected)
        cluster.stop_node(0)
        time.sleep(4)
        cluster.stop_node(1)
        replace_secret(cluster, 0, has_lower_id=has_trigger)
        command = [cluster.executable, "node", "node.toml"]
        cluster.start_process(0, command, cluster.get_node_directory(0))
        # Node 1 was the last live node.
        assert client.recover_catalog(force=True).missing_nodes == [1]

        assert_rows_equal(client, "events", expected)


@with_control
def test_node_with_previous_secret_stays_out_in_a_tie(create_cluster, has_trigger):
    """BO1 (U4): if its secret has the greater ID, the returning node evicts the serving one."""
    cluster, expected = create_cluster(2), pa.table({"x": [1]})
    with cluster.connect_to_node(0, timeout=45) as client:
        cluster.stop_node(0)
        time.sleep(4)
        cluster.stop_node(1)
        replace_secret(cluster, 0, has_lower_id=has_trigger)
        cluster.start_nodes(0)
        # Node 1 was the last live node.
        assert client.recover_catalog(force=True).missing_nodes == [1]
        client.write("events", expected, replicas=1)
        assert wait_until(lambda: not client.get_status().nodes[1].is_alive, 30)

        cluster.start_nodes(1)
        time.sleep(3)

        assert [node.is_alive for node in client.get_status().nodes] == [True, False]
        assert_rows_equal(client, "events", expected)
