"""Store files that another program deletes while their node runs."""

import shutil
import time

from tests.support.cases import with_control
from tests.support.platforms import generate_random_table, requires_etcd
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_rows_survive_restart_after_healthy_status(create_cluster, has_trigger):
    """UO13 (O11, P6.b, U2): copies must not count while their files cannot be recreated."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect(timeout=15) as client:
        client.write("events", expected)
        for node in (0, 1) if has_trigger else ():
            directory = cluster.store_root / f"shardwire-{cluster.name}-{node}"
            (directory / "index.new").mkdir()  # The worker cannot create its temporary file.
            (directory / "index").unlink()
            (directory / "segment").unlink()
            status = client.get_status()
            assert status.under_replicated_bytes > 0
            assert status.nodes[node].missing_bytes is None
            client.drain_node(node)
            cluster.stop_node(node)
            shutil.rmtree(directory)
            cluster.start_nodes(node)
            client.cancel_drain(node)
            cluster.wait_until_healthy()

        for node in range(3):
            cluster.stop_node(node)
        cluster.start_nodes(*range(3))

        assert_rows_equal(client, "events", expected)


@with_control
def test_deleted_store_files_are_repaired_without_an_operator(create_cluster, has_trigger):
    """UO13 (O11, P6.b, U2): copies in unlinked files count, although a restart discards them."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect(timeout=15) as client:
        client.write("events", expected)
        for node in (0, 1) if has_trigger else ():
            shutil.rmtree(cluster.store_root / f"shardwire-{cluster.name}-{node}")
            time.sleep(15)
            cluster.wait_until_healthy()

        for node in range(3):
            cluster.stop_node(node)
        cluster.start_nodes(*range(3))

        assert_rows_equal(client, "events", expected)
