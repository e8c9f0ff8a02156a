"""Variants of UO13, XO3, HS1 and FS6. Each `control` case omits the trigger."""

import time

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import generate_random_table, requires_etcd

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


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
