"""A backup directory whose system calls block."""

import ctypes
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import pytest

from tests.support.cases import with_control
from tests.support.disks import requires_mount
from tests.support.platforms import generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd


@contextmanager
def mount_unresponsive_directory(path):
    """Block every access to `path` until exit, like a hard NFS mount without its server."""
    try:
        descriptor = os.open("/dev/fuse", os.O_RDWR)
    except OSError as error:
        pytest.skip(f"FUSE is unavailable: {error}")
    libc = ctypes.CDLL(None, use_errno=True)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    assert libc.mount(b"unresponsive", bytes(path), b"fuse", 0, options) == 0, ctypes.get_errno()
    try:
        yield
    finally:
        os.close(descriptor)
        subprocess.run(["umount", "--lazy", path], check=True)


@requires_mount
@with_control
def test_restore_ends_beside_unresponsive_backup_directory(create_cluster, has_trigger):
    """UO5 (K9): one hanging directory blocks every restore and listing without an error."""
    cluster = create_cluster(3)
    with cluster.connect(timeout=10) as client, ThreadPoolExecutor(1) as pool:
        client.write("events", generate_random_table(4))
        client.create_backup("events")
        path = cluster.get_node_directory(2) / "backups"
        with mount_unresponsive_directory(path) if has_trigger else nullcontext():
            restore = pool.submit(client.restore_backup, "events", replace=True)

            assert wait_until(restore.done, 60), "restore_backup has not ended after 60 s"
            restore.result()
            assert [backup.name for backup in client.list_backups()] == ["events"]
