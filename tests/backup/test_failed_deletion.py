"""A backup deletion that fails before it removes anything."""

import subprocess

import pyarrow as pa

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import (
    assert_rows_equal,
    requires_mount,
    with_control,
)
from tests.support.platforms import capture_error, requires_etcd

pytestmark = requires_etcd


create_cluster = test_operator_procedures.create_cluster


bind_directory = test_operator_procedures.bind_directory


@requires_mount
@with_control
def test_restore_after_failed_deletion_takes_newest_backup(
    bind_directory, create_cluster, tmp_path, has_trigger
):
    """UO3 (K9): a deletion that fails and removes nothing still changes the default backup."""
    bind_directory(backup_directory := tmp_path / "shared")
    cluster = create_cluster(2, "--backup-directory", backup_directory)
    with cluster.connect(timeout=10) as client:
        client.write("events", {"x": [1]})
        client.create_backup("events")
        client.write("events", {"x": [2]}, mode="append")
        newest = client.create_backup("events")
        subprocess.run(["mount", "-o", "remount,bind,ro", backup_directory], check=True)
        if has_trigger:
            assert capture_error(lambda: client.delete_backups("events", version=newest.version))
        assert client.list_backups()[-1] == newest

        capture_error(lambda: client.restore_backup("events", replace=True))

        assert_rows_equal(client, "events", pa.table({"x": [1, 2]}))
