"""A node that misses the reloads of a certificate rotation."""

import signal
import time

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.operations.test_operator_tools import run_command
from tests.support.platforms import generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_finished_rotation_excludes_node_with_old_certificate(create_cluster, has_trigger):
    """UO10 (S11, O11): open connections keep a distrusted node alive, and its copies counted."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
    for step in ("start", "issue", "finish"):
        run_command("rotate-certificates", cluster.directory, step)
        for node in range(2 if has_trigger and step != "start" else 3):
            cluster.processes[node].send_signal(signal.SIGHUP)
        time.sleep(1)
        cluster.stop_node("etcd")
        cluster.start_etcd()
        time.sleep(2)

    with cluster.connect_to_node(0, timeout=15) as client:
        wait_until(lambda: not client.get_status().nodes[2].is_alive, 20)
        assert wait_until(lambda: not client.get_status().under_replicated_bytes, 60)
        cluster.stop_node(1)

        assert_rows_equal(client, "events", expected)
