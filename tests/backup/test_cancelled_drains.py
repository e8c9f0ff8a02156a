"""Drains that end without copying the node's backup files."""

import time
from contextlib import suppress

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import list_used_bytes, with_control
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


def list_broken_backups(client):
    return [backup.name for backup in client.list_backups() if backup.error]


@with_control
def test_drain_after_cancelled_drain_copies_backup_files(create_cluster, has_trigger):
    """UO1 (K11, O3): a second drain takes the result of the cancelled drain's copy job."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(0) as client:
        for name in (f"table_{index:02}" for index in range(24)):
            client.write(name, generate_random_table(2), replicas=1)
            client.create_backup(name)
            client.drop(name)
        assert wait_until(lambda: not any(list_used_bytes(client)), 30)
        with suppress(TimeoutError):
            client.drain_node(2, timeout=0.1)
        client.cancel_drain(2)
        # The job's result expires 20 s after its last poll.
        time.sleep(10 if has_trigger else 25)

        client.drain_node(2)
        cluster.remove_drained_node(2)

        assert list_broken_backups(client) == []


@with_control
def test_removal_after_interrupted_drain_keeps_backups(create_cluster, has_trigger):
    """UO2 (K11, O3): without its client, a drain moves the rows but no backup file."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(0) as client:
        client.write("events", generate_random_table(30), replicas=1)
        client.create_backup("events")
        with suppress(TimeoutError):
            client.drain_node(2, timeout=0 if has_trigger else 60)
        assert wait_until(lambda: list_used_bytes(client)[2] == 0, 60)
        time.sleep(5)
        cluster.stop_node(2)

        if capture_error(lambda: client.remove_node(2)):
            cluster.start_nodes(2)
            client.drain_node(2)
            cluster.remove_drained_node(2)

        assert list_broken_backups(client) == []
