"""Backups beside failovers, lost records and nodes that join again."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import capture_error, generate_random_table, requires_etcd

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
@pytest.mark.parametrize("operation", ["restore", "retention"])
def test_deleted_backup_stays_deleted_after_node_is_added_again(
    create_cluster, operation, has_trigger
):
    """K9, K10: a node that was removed during a deletion makes the deleted backup the newest."""
    cluster, expected = create_cluster(3), pa.table({"x": [1, 2, 3]})
    with cluster.connect() as client:
        client.write("events", expected)
        kept = client.create_backup("events")
        client.write("events", {"x": [-1]}, mode="replace")
        node = client.describe("events").shards[0].node
        deleted = client.create_backup("events")
        client.drain_node(node)
        if not has_trigger:
            client.delete_backups("events", version=deleted.version)
        cluster.remove_drained_node(node)
        if has_trigger:
            client.delete_backups("events", version=deleted.version)
        assert [backup.version for backup in client.list_backups()] == [kept.version]
        # "Delete a removed node's state_directory before you add it again."
        shutil.rmtree(cluster.get_node_directory(node) / "state")
        cluster.start_nodes(node)
        cluster.wait_until_healthy()

        if operation == "retention":
            client.delete_backups("events", keep=1)
            client.restore_backup("events", version=kept.version, replace=True)
        else:
            client.restore_backup("events", replace=True)

        assert client.read("events").read_all().to_pydict() == expected.to_pydict()


@with_control
@pytest.mark.parametrize("operation", ["delete", "create"])
def test_finished_backup_operation_does_not_run_again(create_cluster, operation, has_trigger):
    """K1, K10: a node that was paused for 2 s repeats an operation that another node finished."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(2) as client, ThreadPoolExecutor(1) as pool:
        client.write("events", {"x": [1]})
        client.create_backup("events")
        time.sleep(1)
        client.list_arrays()  # Node 2 caches the user's record for the next request.
        # The short pause of etcd makes the node's pause start before the node has the lock.
        cluster.send_signal("etcd", signal.SIGSTOP)
        if operation == "delete":
            call = pool.submit(client.delete_backups, "events", keep=0)
        else:
            call = pool.submit(client.create_backup, "events")
        time.sleep(0.2)
        if has_trigger:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        cluster.send_signal("etcd", signal.SIGCONT)
        backup = call.result()
        if operation == "delete":
            backup = client.create_backup("events")
        else:
            client.write("events", {"x": [-1]}, mode="replace")

        cluster.processes[2].send_signal(signal.SIGCONT)
        time.sleep(5)

        assert [each.version for each in client.list_backups()] == [backup.version]


@with_control
def test_drain_copies_files_of_node_with_damaged_record(create_cluster, has_trigger):
    """K11, O3: the other nodes have the record, so the backup restores until the drain."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        if has_trigger:
            [path] = cluster.get_node_directory(2).glob("backups/events/*/record")
            os.truncate(path, 20)
        assert [backup.error for backup in client.list_backups()] == [None]

        client.drain_node(2)
        cluster.remove_drained_node(2)

        client.restore_backup("events", new_name="restored")
        assert_rows_equal(client, "restored", expected)


@with_control
def test_retention_remembers_missing_newest_backup(create_cluster, tmp_path, has_trigger):
    """K9: `--keep 7` reports no deletion, but lets a restore take an older backup silently."""
    cluster = create_cluster(2, "--backup-directory", tmp_path / "shared")
    with cluster.connect() as client:
        for value in (1, 2):
            client.write("events", {"x": [value]}, mode="replace")
            newest = client.create_backup("events")
        [path] = tmp_path.glob(f"shared/events/*-{newest.version}/record")
        path.unlink()
        if has_trigger:
            capture_error(lambda: client.delete_backups("events", keep=7))

        capture_error(lambda: client.restore_backup("events", replace=True))

        assert client.read("events").read_all().to_pydict() == {"x": [2]}


@with_control
def test_audit_log_names_array_that_restore_replaced(create_cluster, has_trigger):
    """S12: no event names the array that `restore_backup(new_name=)` replaces."""
    cluster, name = create_cluster(1), "payroll" if has_trigger else "events"
    with cluster.connect() as client:
        client.write("events", {"x": [1]})
        client.write("payroll", {"x": [2]})
        client.create_backup("events")

        client.restore_backup("events", new_name=name, replace=True)

        actions = [event.action for event in client.read_audit_log(array=name).events]
        assert "restore_backup" in actions
