"""Defects in the operator's tools. Each test fails while its defect exists.

Each `control` case omits the trigger, and passes. The clusters come from `shardwire init`, and run
as `shardwire node` and etcd processes on loopback addresses.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

import shardwire
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until

EXECUTABLE = str(Path(sys.executable).with_name("shardwire"))

pytestmark = requires_etcd
with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def run_command(*arguments, executable=EXECUTABLE, check=True):
    command = [executable, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=120)
    assert not check or result.returncode == 0, f"{arguments=} failed: {result.stderr}"
    return result


class Cluster:
    """The processes and files of one `shardwire init` directory, with one etcd member."""

    def __init__(self, directory, name, host_count, options, executable):
        self.directory = directory
        self.name = name
        self.executable = executable
        self.profile = directory / "admin.toml"
        self.subnet = f"127.{random.randrange(32, 255)}.{random.randrange(1, 255)}"
        self.store_root = Path(tempfile.mkdtemp(prefix="shardwire-operator-", dir="/dev/shm"))
        self.processes = {}
        port = random.randrange(20000, 30000, 100)
        run_command(
            "init", name, "-o", directory, "--memory", "256MB", "--store-root", self.store_root,
            "--hosts", ",".join(map(self.get_host, range(host_count))), "--port", port,
            "--etcd-hosts", self.get_host(200), "--etcd-port", port, *options,
            executable=executable,
        )  # fmt: skip

    def get_host(self, index):
        return f"{self.subnet}.{index + 1}"

    def get_node_directory(self, node):
        return self.directory / f"node-{node}"

    def connect(self, **options):
        return shardwire.connect(self.profile, **options)

    def run_command(self, *arguments, check=True):
        return run_command(*arguments, "-p", self.profile, executable=self.executable, check=check)

    def start_process(self, key, command, directory):
        with open(directory / "process.log", "ab") as log_file:
            self.processes[key] = subprocess.Popen(command, cwd=directory, stderr=log_file)

    def start_etcd(self):
        command = ["etcd", "--config-file", "etcd.yaml"]
        self.start_process("etcd", command, self.directory / "etcd-0")

    def start_nodes(self, *nodes):
        def count_starts(node):
            path = self.get_node_directory(node) / "process.log"
            return path.read_text().count("node is ready") if path.exists() else 0

        start_counts = {node: count_starts(node) for node in nodes}
        for node in nodes:
            command = [self.executable, "node", "node.toml"]
            self.start_process(node, command, self.get_node_directory(node))
        assert wait_until(lambda: all(count_starts(n) > start_counts[n] for n in nodes), 200)

    def start_all(self):
        self.start_etcd()
        self.start_nodes(*range(len(list(self.directory.glob("node-*")))))

    def send_signal(self, key, signal_number):
        """Signal a process and its descendants, and return them."""
        parent = psutil.Process(self.processes[key].pid)
        processes = [parent, *parent.children(recursive=True)]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        return processes

    def kill_process(self, key):
        def has_exited(process):
            with suppress(psutil.NoSuchProcess):
                return process.status() == psutil.STATUS_ZOMBIE
            return True

        with suppress(psutil.NoSuchProcess):
            processes = self.send_signal(key, signal.SIGKILL)
            wait_until(lambda: all(map(has_exited, processes)), 10)
        self.processes.pop(key).wait(timeout=30)

    def stop_node(self, node):
        self.processes[node].terminate()
        self.processes[node].wait(timeout=60)
        del self.processes[node]

    def power_off_nodes(self, *nodes):
        """Kill the nodes and remove their stores. Their disks stay."""
        for node in nodes:
            self.kill_process(node)
        for node in nodes:
            shutil.rmtree(self.store_root / f"shardwire-{self.name}-{node}")

    def replace_host(self, nodes, host_index):
        """Lose the memory and disks of `nodes`, and follow "Replace a lost host"."""
        self.power_off_nodes(*nodes)
        for node in nodes:
            for name in ("state", "backups"):
                shutil.rmtree(self.get_node_directory(node) / name, ignore_errors=True)
            run_command("add-node", self.directory, self.get_host(host_index), "--replace", node)
        self.start_nodes(*nodes)
        self.wait_until_healthy()

    def remove_drained_node(self, node):
        self.stop_node(node)
        with self.connect() as client:
            assert wait_until(lambda: not capture_error(lambda: client.remove_node(node)), 30)

    def replace_etcd_with_empty_member(self):
        self.kill_process("etcd")
        shutil.rmtree(self.directory / "etcd-0" / "data")
        self.start_etcd()
        assert wait_until(
            lambda: self.run_command("recover", "--dry-run", check=False).returncode == 0, 60
        )

    def wait_until_healthy(self):
        """Wait for the condition in "Changing a running cluster"."""

        def is_healthy():
            with suppress(shardwire.ShardwireError):
                status = client.get_status()
                live_nodes = {entry.node for entry in status.nodes if entry.is_alive}
                return live_nodes == expected_nodes and not status.under_replicated_bytes
            return False

        expected_nodes = self.processes.keys() - {"etcd"}
        with self.connect() as client:
            assert wait_until(is_healthy, 60), client.get_status()

    def close(self):
        for key in list(self.processes):
            self.kill_process(key)
        shutil.rmtree(self.store_root)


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


def list_object_files(cluster, node, array="events"):
    directory = cluster.get_node_directory(node) / "backups" / array
    return {path.name for path in directory.glob("objects/*/*")}


def assert_backup_restores(client, expected):
    client.restore_backup("events", replace=True)
    assert client.read("events").read_all().equals(expected)


@with_control
def test_drain_of_briefly_paused_node_copies_its_backup_files(create_cluster, has_trigger):
    """K11, O3: `drain` reports success without copying if the node is reported as failed."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        client.write("events", expected, replicas=1)
        client.create_backup("events")
        client.drop("events")
        time.sleep(6)  # Collection removes the dropped version.
        if has_trigger:
            cluster.send_signal(2, signal.SIGSTOP)
        time.sleep(3)
        drain = pool.submit(cluster.run_command, "drain", 2)
        wait_until(drain.done, 6)
        cluster.send_signal(2, signal.SIGCONT)
        assert "Node 2 is drained" in drain.result().stdout
        cluster.wait_until_healthy()
        cluster.remove_drained_node(2)

        assert_backup_restores(client, expected)


@with_control
def test_backup_survives_loss_of_one_host_after_drain(create_cluster, has_trigger):
    """K11, O2: `drain` puts both copies of a backup file in one failure domain."""
    cluster, expected = create_cluster(3, "--nodes-per-host", 2), generate_random_table(96)
    with cluster.connect() as client:
        client.write("events", expected)
        client.create_backup("events")
        if has_trigger:
            client.drain_node(5)
            cluster.remove_drained_node(5)
        client.verify_backup("events")
        # Host 0 has nodes 0 and 3, and host 1 has nodes 1 and 4.
        nodes = max(
            [(0, 3), (1, 4)],
            key=lambda pair: len(set.intersection(*(list_object_files(cluster, n) for n in pair))),
        )
        cluster.replace_host(nodes, host_index=10)

        client.restore_backup("events", new_name="restored")
        assert client.read("restored").read_all().equals(expected)


@with_control
def test_verify_reports_copies_lost_with_replaced_host(create_cluster, has_trigger):
    """K5: the control loses the same object files, but keeps the node's record file."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", generate_random_table(12))
        client.create_backup("events")
        if has_trigger:
            cluster.replace_host([2], host_index=10)
        else:
            for path in cluster.get_node_directory(2).glob("backups/events/objects/*/*"):
                path.unlink()
        files = [list_object_files(cluster, node) for node in range(3)]
        min_copy_count = min(sum(name in each for each in files) for name in set.union(*files))

        error = capture_error(lambda: client.verify_backup("events"))

        assert min_copy_count >= 2 or isinstance(error, shardwire.CorruptDataError)


@with_control
def test_restore_uses_other_copies_if_one_backup_directory_fails(create_cluster, has_trigger):
    """K9: every access to one directory fails, with ELOOP in place of a failed disk's EIO."""
    cluster, expected = create_cluster(3), generate_random_table(12)
    with cluster.connect(timeout=10) as client:
        client.write("events", expected)
        version = client.create_backup("events").version
        client.drop("events")
        backup_directory = cluster.get_node_directory(2) / "backups"
        shutil.rmtree(backup_directory)
        if has_trigger:
            backup_directory.symlink_to(backup_directory)

        errors = {
            "list": capture_error(client.list_backups),
            "restore": capture_error(lambda: client.restore_backup("events", version=version)),
        }

        assert errors == {"list": None, "restore": None}
        assert client.read("events").read_all().equals(expected)


@with_control
def test_drain_covers_write_in_progress(create_cluster, has_trigger):
    """O2, O3: a write that began before `drain` commits rows to the node after it is drained."""
    cluster, expected = create_cluster(3), generate_random_table(3)
    with cluster.connect() as client, ThreadPoolExecutor(1) as pool:
        if not has_trigger:
            client.drain_node(2)
        with client.begin_write("events", expected.schema, 3, replicas=1) as write:
            shards = [
                client.stage_shard(write.handle, index, expected.slice(index * 125_000, 125_000))
                for index in range(3)
            ]
            drain = pool.submit(client.drain_node, 2, timeout=60)
            wait_until(drain.done, 5)
            write.commit(shards)
        drain.result()
        cluster.power_off_nodes(2)
        cluster.start_nodes(2)

        assert client.read("events").read_all().equals(expected)


def pause_node_during_checkpoint(cluster, client, node):
    """A checkpoint that waits 1.5 s for `node` delays the next one by 150 s."""

    def get_checkpoint_times():
        paths = cluster.get_node_directory(node - 1).glob("state/catalog-*/checkpoint")
        return [path.stat().st_mtime for path in paths]

    assert wait_until(get_checkpoint_times, 30)
    time.sleep(0.5)
    initial_times = get_checkpoint_times()
    client.create_user("bob")  # An unchanged catalog gets no checkpoint.
    for _ in range(60):
        cluster.processes[node].send_signal(signal.SIGSTOP)
        has_started = wait_until(lambda: get_checkpoint_times() != initial_times, 0.5)
        time.sleep(1.5 * has_started)
        cluster.processes[node].send_signal(signal.SIGCONT)
        if has_started:
            return
        time.sleep(0.005)
    pytest.fail(f"no checkpoint started while {node=} was paused")


@with_control
def test_recover_keeps_commits_of_removed_node(create_cluster, has_trigger):
    """O16: `recover` neither replays nor reports the log of a node removed after the checkpoint."""
    cluster, expected_names = create_cluster(4), [f"table_{index:02}" for index in range(12)]
    with cluster.connect() as client:
        address = client.profile.addresses[3]
        pause_node_during_checkpoint(cluster, client, 3)
        cluster.wait_until_healthy()
        with cluster.connect(addresses=[address]) as node_client:
            node_client.drop_user("bob")
        for name in expected_names:
            with cluster.connect(addresses=[address]) as node_client:
                node_client.write(name, {"id": [1]})
        client.drain_node(3)
        if has_trigger:
            cluster.remove_drained_node(3)
        time.sleep(15)
        cluster.replace_etcd_with_empty_member()

        result = cluster.run_command("recover", check=False)

        if result.returncode == 0:
            users = [principal.name for principal in client.list_principals()]
            assert (client.list_arrays(), users) == (expected_names, ["admin"]), result.stdout


@with_control
def test_recover_through_node_with_empty_members_file_keeps_arrays(create_cluster, has_trigger):
    """O16: `state/members` is renamed without fsync, so a power loss can leave it empty."""
    cluster, expected = create_cluster(4), generate_random_table(2)
    expected_names = [f"table_{index}" for index in range(8)]
    with cluster.connect() as client:
        addresses = client.profile.addresses
    for name in expected_names:
        with cluster.connect(addresses=addresses[1:]) as client:
            client.write(name, expected)
    time.sleep(8)  # A checkpoint includes the arrays.
    cluster.kill_process("etcd")
    cluster.power_off_nodes(0)
    if has_trigger:
        (cluster.get_node_directory(0) / "state" / "members").write_bytes(b"")
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start_etcd()
    cluster.start_nodes(0)
    time.sleep(2)

    with cluster.connect(addresses=addresses[:1]) as client:
        error = capture_error(client.recover_catalog)

    with cluster.connect(addresses=addresses[1:]) as client:
        if error is not None:
            client.recover_catalog(force=True)
        time.sleep(8)  # Collection frees the blocks that the recovered catalog does not list.
        used_bytes = [node.used_bytes for node in client.get_status().nodes]
        assert client.list_arrays() == expected_names, f"{error=}, {used_bytes=}"
        assert all(client.read(name).read_all().equals(expected) for name in expected_names)


@pytest.fixture
def mount_tmpfs():
    mount_points = []

    def mount_tmpfs(path, megabytes):
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "x", path], check=True)
        mount_points.append(path)

    yield mount_tmpfs
    for path in mount_points:
        subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mount requires root")
@with_control
def test_delete_on_full_disks_succeeds_after_drain(mount_tmpfs, create_cluster, has_trigger):
    """K10: after a node is removed, a deletion must write list files before it frees space."""
    cluster = create_cluster(4)
    directories = [cluster.get_node_directory(node) / "backups" for node in range(4)]
    for directory in directories:
        mount_tmpfs(directory, 64)
    with cluster.connect(timeout=10) as client:
        for seed in range(2):
            client.write("events", generate_random_table(24, seed), mode="replace", replicas=1)
            client.create_backup("events")
        if has_trigger:
            client.drain_node(3)
            cluster.remove_drained_node(3)
        for directory in directories:
            with suppress(OSError):
                (directory / "filler").write_bytes(bytes(64 << 20))

        assert len(client.delete_backups("events", keep=1)) == 1


@with_control
def test_stateless_node_on_empty_etcd_keeps_its_blocks(create_cluster, has_trigger):
    """O16, a documented limit: a node without a state directory frees its blocks."""
    cluster, expected = create_cluster(3), generate_random_table(6)
    with cluster.connect() as client:
        client.write("events", expected, replicas=1)
    time.sleep(7)  # A checkpoint includes the array.
    cluster.kill_process("etcd")
    cluster.stop_node(0)
    if has_trigger:
        shutil.rmtree(cluster.get_node_directory(0) / "state")
    cluster.start_etcd()
    cluster.replace_etcd_with_empty_member()
    cluster.start_nodes(0)
    time.sleep(8)
    with cluster.connect(addresses=[client.profile.addresses[2]], timeout=10) as client:
        client.recover_catalog(force=True)
        time.sleep(4)

        assert client.read("events").read_all().equals(expected)


@with_control
def test_cluster_of_same_name_cannot_delete_backups(create_cluster, tmp_path, has_trigger):
    """K11: the directory's marker has only the cluster's name."""
    options = "--backup-directory", tmp_path / "shared"
    first = create_cluster(1, *options)
    second = create_cluster(1, *options, name="mother" if has_trigger else "lab")
    with first.connect() as first_client, second.connect() as second_client:
        first_client.write("events", {"id": [1]})
        second_client.write("events", {"id": [2]})
        first_client.create_backup("events")
        capture_error(lambda: second_client.create_backup("events"))
        capture_error(lambda: second_client.delete_backups("events", keep=1))

        first_client.restore_backup("events", replace=True)

        assert first_client.read("events").read_all().to_pydict() == {"id": [1]}


@with_control
def test_forced_recovery_keeps_or_reports_array_of_missing_node(create_cluster, has_trigger):
    """O16, W9: an array created after the checkpoint is undone, and not listed as stale."""
    cluster = create_cluster(4)
    with cluster.connect() as client:
        addresses = client.profile.addresses
    checkpoint_directory = next(cluster.get_node_directory(1).glob("state/catalog-*/"))
    assert wait_until((checkpoint_directory / "checkpoint").exists, 30)
    expected_names = {f"table_{index}" for index in range(24)}
    for name in expected_names:
        with cluster.connect(addresses=addresses[:1]) as client:
            client.write(name, {"id": [1]})
    if has_trigger:
        cluster.kill_process(0)
    cluster.replace_etcd_with_empty_member()

    with cluster.connect() as client:
        report = client.recover_catalog(force=True)

    assert {*report.arrays, *report.unverified_arrays} == expected_names


@with_control
def test_outbound_limit_without_options_keeps_limits(has_trigger):
    """T10: `outbound limit CLUSTER` reads like a query, but removes both limits."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=128 << 20) as platform:
        command = "outbound", "limit", "lab", "-p", platform.get_profile_path("mother")
        platform.connect("mother").write("events", generate_random_table(16))
        run_command(*command, "--node-mbit", 4)
        if has_trigger:
            run_command(*command, check=False)

        transfer = platform.connect("lab").pull("mother", "events")

        with pytest.raises(TimeoutError):
            transfer.wait(5)
