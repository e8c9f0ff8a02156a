"""A worker restart while the credential files are invalid."""

import signal
import time

import psutil

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import with_control
from tests.support.platforms import requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_worker_restarts_after_rejected_reload(create_cluster, has_trigger):
    """UO8 (S10, O5): a new worker reads the files that the reload rejected, and cannot start."""
    cluster = create_cluster(2)
    if has_trigger:
        path = cluster.get_node_directory(1) / "tls.key"
        path.write_bytes(path.read_bytes()[:100])
    cluster.processes[1].send_signal(signal.SIGHUP)
    time.sleep(1)
    psutil.Process(cluster.processes[1].pid).children()[-1].kill()
    time.sleep(3)

    with cluster.connect_to_node(0) as client:
        assert wait_until(lambda: all(node.is_alive for node in client.get_status().nodes), 20)
