"""A restore while repair fills rebooted nodes."""

import time

from tests.support.cases import with_control
from tests.support.platforms import generate_random_table, requires_etcd
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_restore_fits_beside_repair(create_cluster, has_trigger):
    """WI8 (K7, K8): the cluster is 86% full. The trigger depends on timing, so it repeats."""
    cluster, expected = create_cluster(3), generate_random_table(330)
    with cluster.connect(timeout=20) as client:
        client.write("events", expected)
        client.create_backup("events")
        for _ in range(3):
            cluster.power_off_nodes(0, 1)
            cluster.start_nodes(0, 1)
            time.sleep(0 if has_trigger else 10)

            client.restore_backup("events", replace=True)

            assert_rows_equal(client, "events", expected)
