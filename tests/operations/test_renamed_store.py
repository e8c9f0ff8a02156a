"""A store directory that an operator moves."""

import shutil
import subprocess
import time

from tests.support.cases import with_control
from tests.support.platforms import generate_random_table, requires_etcd
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_rows_survive_rename_of_store_directory(create_cluster, has_trigger):
    """YS1 (P6.b, O8): recreation truncates a segment that was renamed, and not deleted."""
    cluster, expected = create_cluster(1), generate_random_table(8)
    directory = cluster.store_root / f"shardwire-{cluster.name}-0"
    with cluster.connect(timeout=10) as client:
        client.write("events", expected)
        if not has_trigger:
            cluster.stop_node(0)
        cluster.set_node_option(0, "store_directory", directory.rename(directory.with_name("new")))
        if has_trigger:
            time.sleep(3)
            cluster.stop_node(0)
        cluster.start_nodes(0)

        assert_rows_equal(client, "events", expected)


@with_control
def test_rows_survive_moving_store_directory_back(create_cluster, has_trigger):
    """ZO2 (O8): the node recreates the old directory, so `mv` nests the store inside it."""
    cluster, expected = create_cluster(1), generate_random_table(8)
    directory = cluster.store_root / f"shardwire-{cluster.name}-0"
    with cluster.connect(timeout=10) as client:
        client.write("events", expected)
        renamed = directory.rename(directory.with_name("new"))
        time.sleep(2)
        client.write("other", {"x": [1]})
        time.sleep(2)
        if not has_trigger:
            shutil.rmtree(directory, ignore_errors=True)
        subprocess.run(["mv", renamed, directory], check=True)
        time.sleep(2)
        cluster.stop_node(0)
        cluster.start_nodes(0)

        assert_rows_equal(client, "events", expected)
