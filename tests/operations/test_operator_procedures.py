"""Defects in the operator's procedures. Each `trigger` case fails while its defect exists.

Each `control` case omits the trigger, and passes. The clusters come from `shardwire init`, and run
as `shardwire node` and etcd processes on loopback addresses. The `Cluster` class is that
of test_operator_tools.py.
"""

import dataclasses
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext
from http.client import HTTPSConnection
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests import polling
from tests.operations import test_operator_tools
from tests.operations.test_operator_tools import (
    EXECUTABLE,
    list_object_files,
    pause_node_during_checkpoint,
    run_command,
)
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    requires_etcd,
    requires_root,
    wait_until,
)

pytestmark = requires_etcd
with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
requires_mount = pytest.mark.skipif(os.geteuid() != 0, reason="mount requires root")


class Cluster(test_operator_tools.Cluster):
    def get_host(self, index):
        return f"{self.subnet}.{index + 1}"

    def connect_to_node(self, node, **options):
        """A client sends its first command to the given address."""
        with self.connect() as client:
            return self.connect(addresses=[client.profile.addresses[node]], **options)

    def set_node_option(self, node, key, value):
        """Change a string setting in node.toml, or remove it if `value` is None."""
        path = self.get_node_directory(node) / "node.toml"
        line = "" if value is None else f'{key} = "{value}"'
        path.write_text(re.sub(rf"(?m)^{key} = .*$", line, path.read_text()))

    def list_state_files(self, pattern):
        return list(self.directory.glob(f"node-*/state/catalog-*/{pattern}"))

    def wait_for_checkpoint(self):
        """Return just after a checkpoint, so that the next one is at least 4 s away."""

        def get_checkpoint_time():
            paths = self.list_state_files("checkpoint")
            return max((path.stat().st_mtime for path in paths), default=0)

        with self.connect() as client:
            client.create_token("admin")  # An unchanged catalog gets no checkpoint.
        initial_time = get_checkpoint_time()
        if not wait_until(lambda: get_checkpoint_time() > initial_time, 20):
            self.wait_for_checkpoint()

    def wait_for_log_truncation(self):
        paths = self.list_state_files("*.log")
        # This needs a checkpoint, which follows the previous one after 100 times its duration.
        assert wait_until(lambda: not any(path.exists() for path in paths), 240)


@pytest.fixture
def create_cluster(tmp_path):
    clusters = []

    def create_cluster(host_count, *options, name="mother", executable=EXECUTABLE, start=True):
        directory = tmp_path / f"{name}-{len(clusters)}"
        clusters.append(cluster := Cluster(directory, name, host_count, options, executable))
        if start:
            cluster.start_all()
            cluster.wait_until_healthy()
        return cluster

    yield create_cluster
    for cluster in clusters:
        cluster.close()


def list_used_bytes(client):
    return [node.used_bytes for node in client.get_status().nodes]


def assert_rows_equal(client, name, expected):
    assert client.read(name).read_all().equals(expected), f"array {name!r} has wrong rows"


@with_control
def test_recover_keeps_arrays_if_checkpoint_holders_answer_late(create_cluster, has_trigger):
    """O16, P6: `recover` replays truncated logs onto an empty checkpoint, without `force`."""
    cluster, expected = create_cluster(4), generate_random_table(6)
    with cluster.connect() as client:
        client.write("events", expected)
        client.create_user("alice")
    time.sleep(3)
    cluster.wait_for_log_truncation()
    cluster.replace_etcd_with_empty_member()

    # Nodes 1 to 3 have the checkpoints. Node 0 waits 10 s for them; the control answers in time.
    with cluster.connect_to_node(0) as client, ThreadPoolExecutor(1) as pool:
        for node in (1, 2, 3):
            cluster.send_signal(node, signal.SIGSTOP)
        recovery = pool.submit(client.recover_catalog)
        time.sleep(15 if has_trigger else 5)
        for node in (1, 2, 3):
            cluster.send_signal(node, signal.SIGCONT)
        if isinstance(recovery.exception(), shardwire.DataUnavailableError):
            recovery = pool.submit(client.recover_catalog)
        report = recovery.result()

    time.sleep(8)  # Collection frees the blocks that the recovered catalog does not list.
    with cluster.connect() as client:
        assert client.list_arrays() == ["events"], f"{report=}, {list_used_bytes(client)=}"
        assert_rows_equal(client, "events", expected)


@with_control
def test_forced_recovery_keeps_rows_older_than_checkpoint(create_cluster, has_trigger):
    """O16, W9: `--force` deletes a whole array to which a missing node appended one row."""
    cluster, expected = create_cluster(4), generate_random_table(2)
    # The name determines an array's commit node, so node 1 has about a quarter of these.
    expected_names = [f"table_{index:02}" for index in range(12)]
    with cluster.connect() as client:
        for name in expected_names:
            client.write(name, expected)
        time.sleep(4)
        cluster.wait_for_checkpoint()
        for name in expected_names:
            client.write(name, {"x": [1]}, mode="append")
    # After 2 s, node 0 deletes the records of the versions that the appends have retired.
    time.sleep(3 if has_trigger else 0)
    cluster.kill_process("etcd")
    cluster.kill_process(1)
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()

    with cluster.connect() as client:
        report = client.recover_catalog(force=True)

        assert client.list_arrays() == expected_names, f"{report=}"
        for name in expected_names:
            assert client.read(name).read_all().slice(0, len(expected)).equals(expected)


@pytest.fixture
def bind_directory():
    mount_points = []

    def bind_directory(path):
        path.mkdir(mode=0o700)
        subprocess.run(["mount", "--bind", path, path], check=True)
        mount_points.append(path)

    yield bind_directory
    for path in mount_points:
        subprocess.run(["umount", "--lazy", path], check=True)


@requires_mount
@with_control
def test_recover_detects_log_on_read_only_disk(bind_directory, create_cluster, has_trigger):
    """O16: a node that can neither append to its log nor delete `origin` counts as complete."""
    cluster = create_cluster(4, start=False)
    state_directory = cluster.get_node_directory(0) / "state"
    bind_directory(state_directory)
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.wait_for_checkpoint()
    if has_trigger:
        subprocess.run(["mount", "-o", "remount,bind,ro", state_directory], check=True)
    # The name determines an array's commit node, so node 0 has about a quarter of these.
    expected_names = [f"table_{index:02}" for index in range(16)]
    with cluster.connect() as client:
        for name in expected_names:
            client.write(name, {"id": [1]})
    cluster.replace_etcd_with_empty_member()

    result = cluster.run_command("recover", check=False)

    with cluster.connect() as client:
        assert result.returncode != 0 or client.list_arrays() == expected_names, result.stdout


@with_control
def test_rows_survive_reboot_after_replacement_on_existing_host(create_cluster, has_trigger):
    """P6, O2, O11: a node that moves to another node's host keeps their common extents."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
        cluster.replace_host([2], host_index=1 if has_trigger else 10)
        time.sleep(20)  # Repair and rebalancing could separate the copies.
        cluster.wait_until_healthy()

        rebooted_nodes = [1, 2] if has_trigger else [1]  # The nodes of host 1.
        cluster.power_off_nodes(*rebooted_nodes)
        cluster.start_nodes(*rebooted_nodes)

        assert_rows_equal(client, "events", expected)


def assign_racks(cluster):
    for node in range(4):
        cluster.set_node_option(node, "failure_domain", f"rack-{node // 2}")


@with_control
def test_rows_survive_loss_of_rack_after_rolling_restart(create_cluster, has_trigger):
    """O2, O11: after a change of `failure_domain`, both copies stay in one domain."""
    cluster, expected = create_cluster(4, start=False), generate_random_table(48)
    if not has_trigger:
        assign_racks(cluster)
    cluster.start_all()
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", expected)
        assign_racks(cluster)
        for node in range(4):
            cluster.stop_node(node)
            cluster.start_nodes(node)
            cluster.wait_until_healthy()
        time.sleep(20)  # Repair and rebalancing could separate the copies.
        cluster.wait_until_healthy()

        cluster.power_off_nodes(0, 1)
        cluster.start_nodes(0, 1)

        assert_rows_equal(client, "events", expected)


@with_control
def test_replacement_node_keeps_its_rack(create_cluster, has_trigger):
    """O2, A3: `add-node --replace` overwrites `failure_domain`, even for the same host."""
    cluster, expected = create_cluster(4, start=False), generate_random_table(48)
    assign_racks(cluster)
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.power_off_nodes(1)
    shutil.rmtree(cluster.get_node_directory(1) / "state")
    if has_trigger:
        run_command("add-node", cluster.directory, cluster.get_host(1), "--replace", 1)
    cluster.start_nodes(1)
    cluster.wait_until_healthy()
    with cluster.connect() as client:
        client.write("events", expected)

        cluster.power_off_nodes(0, 1)
        cluster.start_nodes(0, 1)

        assert_rows_equal(client, "events", expected)


@with_control
def test_retention_keeps_both_copies_of_unchanged_array(create_cluster, has_trigger):
    """K10: `--keep 7` removes the complete one of two backups, and reports no deletion."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
        client.create_backup("events")
        cluster.stop_node(2)
        client.create_backup("events")
        cluster.start_nodes(2)
        cluster.wait_until_healthy()
        if has_trigger:
            assert client.delete_backups("events", keep=7) == []
        client.verify_backup("events")
        file_counts = [len(list_object_files(cluster, node)) for node in range(3)]
        cluster.replace_host([1], host_index=10)

        error = capture_error(lambda: client.restore_backup("events", new_name="restored"))

        assert error is None, f"{file_counts=} before the replacement"
        assert_rows_equal(client, "restored", expected)


@with_control
def test_drain_copies_backups_if_new_node_has_no_backup_directory(create_cluster, has_trigger):
    """K11, O3: one node without `backup_directory` makes `drain` skip every backup."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        run_command("add-node", cluster.directory, cluster.get_host(3))
        if has_trigger:
            cluster.set_node_option(3, "backup_directory", None)
        cluster.start_nodes(3)
        cluster.wait_until_healthy()

        if cluster.run_command("drain", 2, check=False).returncode == 0:
            cluster.remove_drained_node(2)

        if has_trigger:
            path = cluster.get_node_directory(3) / "node.toml"
            path.write_text('backup_directory = "backups"\n' + path.read_text())
            cluster.stop_node(3)
            cluster.start_nodes(3)
        cluster.wait_until_healthy()
        client.restore_backup("events", new_name="restored")
        assert_rows_equal(client, "restored", expected)


@pytest.fixture
def mount_disk(tmp_path):
    """Mount a private ext4 image, which `freeze_disk` can suspend."""
    mount_points = []

    def mount_disk(path):
        image_path = tmp_path / f"disk-{len(mount_points)}.img"
        with open(image_path, "wb") as image_file:
            image_file.truncate(512 << 20)
        path.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
        mount_points.append(path)
        path.chmod(0o700)
        return path

    yield mount_disk
    for path in mount_points:
        subprocess.run(["umount", "--lazy", path], check=True)


@contextmanager
def freeze_disk(mount_point):
    """Block every write to the file system of `mount_disk` until exit."""
    assert os.path.ismount(mount_point), f"{mount_point=} is not a file system of this test"
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


@requires_mount
@with_control
def test_repair_runs_while_state_disk_of_leader_hangs(mount_disk, create_cluster, has_trigger):
    """O7, A16, O13: node 0 answers heartbeats and stays the leader, but can commit nothing."""
    cluster = create_cluster(4, start=False)
    state_directory = mount_disk(cluster.get_node_directory(0) / "state")
    cluster.start_all()
    cluster.wait_until_healthy()
    with cluster.connect_to_node(1, timeout=10) as client:
        client.write("events", generate_random_table(24))
        time.sleep(2)
        with freeze_disk(state_directory) if has_trigger else nullcontext():
            cluster.power_off_nodes(3)

            def is_repaired():
                status = client.get_status()
                return not status.nodes[3].is_alive and not status.under_replicated_bytes

            assert wait_until(is_repaired, 60), [n.is_alive for n in client.get_status().nodes]


def run_during_etcd_stall(data_directory, operation, stall_seconds):
    """Return once `operation` has succeeded. A catalog request times out after 1.7 s."""
    with ThreadPoolExecutor(1) as pool:
        with freeze_disk(data_directory):
            result = pool.submit(operation)
            time.sleep(stall_seconds)
        result.result()


def create_cluster_with_etcd_disk(mount_disk, create_cluster):
    cluster = create_cluster(3, start=False)
    disk = mount_disk(cluster.directory / "etcd-disk")
    shutil.move(cluster.directory / "etcd-0", disk)
    (cluster.directory / "etcd-0").symlink_to(disk / "etcd-0")
    cluster.start_all()
    cluster.wait_until_healthy()
    return cluster, disk


@requires_mount
@with_control
def test_recover_keeps_revocation_that_was_retried(mount_disk, create_cluster, has_trigger):
    """O16, S4: an acknowledged `drop_user` is undone without `force`, after a slow etcd write."""
    cluster, etcd_disk = create_cluster_with_etcd_disk(mount_disk, create_cluster)
    with cluster.connect() as client:
        client.write("events", {"id": [1]})
        token = client.create_user("bob")
        client.grant_access("read", "events", user="bob")
        time.sleep(3)
        cluster.wait_for_checkpoint()
        time.sleep(0.3)
        run_during_etcd_stall(etcd_disk, lambda: client.drop_user("bob"), 2 * has_trigger)
        assert [principal.name for principal in client.list_principals()] == ["admin"]
    cluster.replace_etcd_with_empty_member()

    result = cluster.run_command("recover", check=False)

    if result.returncode == 0:
        credentials = dataclasses.replace(client.profile.credentials, token=token)
        with cluster.connect(credentials=credentials) as client:
            error = capture_error(lambda: client.read("events").read_all())
        assert isinstance(error, shardwire.PermissionDeniedError), result.stdout


@with_control
def test_rotation_keeps_updated_peer_addresses(create_cluster, has_trigger):
    """S11: `trust --rotated` replaces the addresses in `peers` by those of `init`."""
    mother = create_cluster(1, start=False)
    lab = create_cluster(1, name="lab", start=False)
    run_command("trust", mother.directory, lab.directory)
    mother.start_all()
    lab.start_all()
    mother.run_command("grant", "read", "*", "--cluster", "lab")
    with mother.connect() as client:
        client.write("events", {"id": [1]})
    # "Replace a running node", and "Update those lists before the last node in them leaves".
    run_command("add-node", mother.directory, mother.get_host(1))
    mother.start_nodes(1)
    mother.run_command("drain", 0)
    old_prefix, new_prefix = f"{mother.get_host(0)}:", f"{mother.get_host(1)}:"
    for path in (mother.profile, lab.get_node_directory(0) / "node.toml"):
        path.write_text(path.read_text().replace(old_prefix, new_prefix))
    mother.remove_drained_node(0)

    if has_trigger:
        run_command("rotate-certificates", mother.directory, "start")
        mother.processes[1].send_signal(signal.SIGHUP)
        run_command("trust", lab.directory, mother.directory / "cluster.toml", "--rotated")
    lab.processes[0].send_signal(signal.SIGHUP)
    time.sleep(1)

    with lab.connect() as client:
        assert client.pull("mother", "events", stall_timeout=5).wait(30).row_count == 1


@requires_mount
@with_control
def test_forced_recovery_keeps_array_after_retried_append(mount_disk, create_cluster, has_trigger):
    """O16: with every node and log present, `--force` deletes the array, not just the append."""
    cluster, etcd_disk = create_cluster_with_etcd_disk(mount_disk, create_cluster)
    expected = generate_random_table(6)
    with cluster.connect() as client:
        client.write("events", expected)
        time.sleep(3)
        # This gives the checkpoints the longer interval of a large catalog.
        pause_node_during_checkpoint(cluster, client, 2)
        cluster.wait_until_healthy()

        def append_row():
            with client.begin_write("events", expected.schema, 1, mode="append") as write:
                shards = [client.stage_shard(write.handle, 0, pa.table({"x": [1]}))]
                time.sleep(1)
                run_during_etcd_stall(etcd_disk, lambda: write.commit(shards), 2 * has_trigger)

        # If another write starts the stall, the append fails without effect.
        assert wait_until(lambda: capture_error(append_row) is None, 30)
    time.sleep(4)
    cluster.replace_etcd_with_empty_member()

    with cluster.connect() as client:
        report = client.recover_catalog(force=True)

        assert client.list_arrays() == ["events"], f"{report=}"


@with_control
def test_forced_recovery_of_one_host_keeps_or_reports_old_array(create_cluster, has_trigger):
    """O16: one failure domain has one checkpoint. Without it, `--force` lists no lost array."""
    cluster = create_cluster(1, "--nodes-per-host", 3)
    with cluster.connect() as client:
        client.write("events", generate_random_table(6))
    time.sleep(3)
    cluster.wait_for_log_truncation()
    cluster.kill_process("etcd")
    cluster.kill_process(2 if has_trigger else 1)  # Node 2 has the checkpoint.
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()

    with cluster.connect() as client:
        report = client.recover_catalog(force=True)

    assert "events" in {*report.arrays, *report.unverified_arrays}, f"{report=}"


@requires_root
@with_control
def test_backup_of_committed_pull_has_two_copies(tmp_path, has_trigger):
    """K5: a backup between commit and replication has one copy, and passes `verify_backup`."""
    expected = generate_random_table(120)
    options = {"catalog": "etcd", "link_mbit": 200, "node_memory_bytes": 256 << 20}
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, **options) as platform:
        for node in platform.list_nodes("lab"):
            node.kill()
            directory = str(tmp_path / f"backups-{node.config.node}")
            node.config = msgspec.structs.replace(node.config, backup_directory=directory)
            node.start()
        platform.connect("mother").write("events", expected)
        lab = platform.connect("lab")
        transfer = lab.pull("mother", "events")
        transfer.wait(replicated=not has_trigger)
        lab.create_backup("events")
        transfer.wait(replicated=True)
        error = capture_error(lambda: lab.verify_backup("events"))
        if isinstance(error, shardwire.CorruptDataError):
            return

        shutil.rmtree(tmp_path / "backups-1")

        assert [backup.error for backup in lab.list_backups()] == [None]


@with_control
def test_retention_works_after_two_replaced_hosts(create_cluster, has_trigger):
    """K10: `--keep` fails if a kept backup's files remain only where a later backup wrote them."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", {"x": [0]})
        client.create_backup("events")
        client.write("events", generate_random_table(24), mode="replace")
        client.create_backup("events")
        for node in (2, 1):
            if has_trigger or node == 2:
                cluster.replace_host([node], host_index=10 + node)
            client.write("events", {"x": [node]}, mode="append")
            client.create_backup("events")
        assert [backup.error for backup in client.list_backups()[1:]] == [None] * 3

        assert len(client.delete_backups("events", keep=3)) == 1


@with_control
def test_removed_node_stops_if_it_starts_before_etcd(create_cluster, has_trigger):
    """O4, O1: a removed node that starts without a catalog keeps running, and serves users."""
    cluster = create_cluster(3)
    cluster.run_command("drain", 2)
    cluster.remove_drained_node(2)
    if has_trigger:
        cluster.kill_process("etcd")
    cluster.start_process(2, [EXECUTABLE, "node", "node.toml"], cluster.get_node_directory(2))
    if has_trigger:
        time.sleep(12)
        cluster.start_etcd()

    has_exited = wait_until(lambda: cluster.processes[2].poll() is not None, 20)

    with cluster.connect_to_node(2, timeout=3) as client:
        assert has_exited, f"write error: {capture_error(lambda: client.write('e', {'x': [1]}))}"


@with_control
def test_restore_shares_blocks_that_have_moved(create_cluster, has_trigger):
    """K7: after a node is replaced, undoing a one-row delete needs memory for unchanged rows."""
    cluster, expected = create_cluster(4), generate_random_table(440)
    with cluster.connect() as client:
        client.write("events", expected)  # This uses 86% of the budget.
        client.create_backup("events")
        if has_trigger:
            run_command("add-node", cluster.directory, cluster.get_host(4))
            cluster.start_nodes(4)
            time.sleep(15)  # Rebalancing gives node 4 its share.
            client.drain_node(0)
            cluster.remove_drained_node(0)
        assert client.delete("events", where=f"x = {expected['x'][0]}") == 1

        for _ in range(3):
            time.sleep(8)  # Collection frees the moved copies, and those of a failed attempt.
            if not (error := capture_error(lambda: client.restore_backup("events", replace=True))):
                break

        assert error is None, f"{list_used_bytes(client)=}"
        assert_rows_equal(client, "events", expected)


PULL_SCRIPT = """
import sys, numpy, shardwire
client = shardwire.connect(sys.argv[1])
client.pull("mother", "events", keys={"id": numpy.arange(0, 6_000_000, 3)}, transfer_id="keyed")
"""


@with_control
def test_keys_outlive_client_that_dies_after_acceptance(has_trigger):
    """T16: the client uploads the keys to the destination only after the pull is accepted."""
    clusters = {"mother": 2, "lab": 2}
    with shardwire.LocalPlatform(clusters, node_memory_bytes=256 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"id": np.arange(300_000)})
        command = [sys.executable, "-c", PULL_SCRIPT, platform.get_profile_path("lab")]
        with subprocess.Popen(command) as process:
            while capture_error(lambda: lab.get_transfer("keyed")):
                assert process.poll() in (None, 0)
            if has_trigger:
                process.kill()
        assert lab.get_transfer("keyed").wait(60, replicated=True).row_count == 100_000
        time.sleep(28)  # The source frees the keys when the dead client's pin expires.

        assert lab.refresh("events").wait(60).row_count == 100_000


@with_control
def test_reload_during_start_does_not_stop_node(create_cluster, has_trigger):
    """JO51: the signal arrives when the node imports its first dependency."""
    cluster = create_cluster(1)
    cluster.stop_node(0)
    cluster.start_process(0, [EXECUTABLE, "node", "node.toml"], cluster.get_node_directory(0))
    process = cluster.processes[0]
    if has_trigger:
        memory_map = Path(f"/proc/{process.pid}/maps")
        polling.wait_until(lambda: "msgspec" in memory_map.read_text(), interval=0.001)
    else:
        cluster.wait_until_healthy()

    process.send_signal(signal.SIGHUP)

    assert not wait_until(lambda: process.poll() is not None, 5)
    cluster.wait_until_healthy()


@with_control
def test_verify_reports_copies_of_node_that_was_down(create_cluster, has_trigger):
    """JO14, K5: a verified backup does not survive the loss of one disk."""
    cluster, expected = create_cluster(3), generate_random_table(24)
    with cluster.connect() as client:
        client.write("events", expected)
        if has_trigger:
            cluster.stop_node(2)
        client.create_backup("events")
        if has_trigger:
            cluster.start_nodes(2)
        cluster.wait_until_healthy()
        error = capture_error(lambda: client.verify_backup("events"))

        shutil.rmtree(cluster.get_node_directory(1) / "backups")

        assert error is not None or [backup.error for backup in client.list_backups()] == [None]


@with_control
def test_node_that_missed_revocation_refuses_token(create_cluster, has_trigger):
    """JO27, S4: without a catalog, a node that was paused accepts a dropped user."""
    cluster = create_cluster(3)
    with cluster.connect_to_node(0) as client:
        token = client.create_user("bob")
        if has_trigger:
            cluster.send_signal(2, signal.SIGSTOP)
        time.sleep(4)
        client.drop_user("bob")
    cluster.kill_process("etcd")
    cluster.send_signal(2, signal.SIGCONT)
    with cluster.connect() as client:
        profile = client.profile
    context = ssl.create_default_context(cadata=profile.credentials.ca_certificate)
    context.check_hostname = False  # Certificates name node IDs.

    with closing(HTTPSConnection(profile.addresses[2], timeout=20, context=context)) as connection:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})

        assert connection.getresponse().status != 200


@with_control
def test_listing_beside_retention_shows_no_error(create_cluster, has_trigger):
    """JO50, K5: a listing reports the files of a backup that is being deleted."""
    cluster = create_cluster(3)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:

        def create_backups():
            for index in range(30):
                client.write("events", {"x": [index]}, mode="replace")
                client.create_backup("events")
                if has_trigger:
                    client.delete_backups("events", keep=2)

        creation, errors = pool.submit(create_backups), []
        while not creation.done():
            errors += [backup.error for backup in client.list_backups() if backup.error]
        creation.result()

        assert errors == []
