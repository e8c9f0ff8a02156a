"""Assumptions about etcd, SQLite, file systems and name resolution that do not hold.

Each test asserts the right behaviour. Its "control" case omits the trigger.
The tests that mount a file system need root; run them under `unshare --mount`.
"""

import dataclasses
import errno
import fcntl
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec
import pyarrow as pa
import pytest

import shardwire
from shardwire.config import CatalogConfig
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_latencies,
    reconfigure_cluster,
    requires_etcd,
    wait_for_outcome,
    wait_until,
)

CLUSTER = "main"
SOURCE_CLUSTER = "source"
NODE_MEMORY_BYTES = 256 << 20
ROWS = pa.table({"x": range(1000)})
# From linux/ext4.h: stop all I/O without flushing the journal or the page cache.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

parametrize_trigger = pytest.mark.parametrize(
    "is_triggered", [pytest.param(True, id="trigger"), pytest.param(False, id="control")]
)
requires_mount = pytest.mark.skipif(os.geteuid() != 0, reason="mount requires root")
requires_ext4 = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("mkfs.ext4"), reason="requires root and mkfs.ext4"
)


def start_platform(node_count=1, **options):
    return shardwire.LocalPlatform(
        {CLUSTER: node_count}, node_memory_bytes=NODE_MEMORY_BYTES, core_count=2, **options
    )


def start_two_clusters(**options):
    return shardwire.LocalPlatform(
        {CLUSTER: 1, SOURCE_CLUSTER: 1}, node_memory_bytes=NODE_MEMORY_BYTES, **options
    )


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


@contextmanager
def mount_file_system(mount_point, *arguments):
    Path(mount_point).mkdir(exist_ok=True)
    run_command("mount", *arguments, mount_point)
    try:
        yield Path(mount_point)
    finally:
        run_command("umount", "--lazy", mount_point)


def mount_small_disk(mount_point):
    return mount_file_system(mount_point, "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs")


def fill_disk(directory):
    """Write a file until ENOSPC, and return its path."""
    path = directory / "filler"
    with open(path, "wb", buffering=0) as file, pytest.raises(OSError) as failure:
        while True:
            file.write(bytes(4096))
    assert failure.value.errno == errno.ENOSPC
    return path


class Ext4Disk:
    """An ext4 file system with default options on a loop device."""

    def __init__(self, directory):
        self.path, self._image_path = directory / "disk", directory / "disk.img"
        self.path.mkdir()
        with open(self._image_path, "wb") as image:
            image.truncate(128 << 20)
        run_command("mkfs.ext4", "-q", self._image_path)
        self._mount()

    def _mount(self):
        run_command("mount", "-o", "loop", self._image_path, self.path)

    def write_back(self):
        """Do what the kernel does within about 35 s of a write."""
        run_command("sync", "--file-system", self.path)

    def commit_journal(self):
        """Do what the kernel does within 5 s of a change to a directory."""
        with open(self.path / "journal-commit", "wb") as file:
            os.fsync(file.fileno())

    def lose_power(self):
        """Discard everything that has not reached the device, and mount the device again."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        run_command("umount", self.path)
        # Another test's mount namespace can keep the failed file system alive. A new inode gets a
        # new loop device, so the mount cannot return that instance.
        copy_path = self._image_path.with_suffix(".copy")
        run_command("cp", "--sparse=always", self._image_path, copy_path)
        copy_path.replace(self._image_path)
        self._mount()


@pytest.fixture
def ext4_disk(tmp_path):
    disk = Ext4Disk(tmp_path)
    yield disk
    run_command("umount", "--lazy", disk.path)
    (tmp_path / "disk.img").unlink()


def wipe_etcd(platform):
    etcd = platform.get_catalog(CLUSTER)
    for member in etcd.members:
        member.kill(wipe=True)
    etcd.start()
    etcd.wait_until_ready()


def move_sqlite_cluster(platform, directory):
    """Restart the only node as a new cluster whose catalog and state are in `directory`."""
    reconfigure_cluster(
        platform,
        CLUSTER,
        wipe=True,
        state_directory=str(directory / "state"),
        catalog=CatalogConfig(sqlite_path=str(directory / "catalog.sqlite")),
    )
    return platform.get_node(CLUSTER, 0)


def connect_with_token(platform, token):
    credentials = dataclasses.replace(platform.get_credentials(CLUSTER), token=token)
    return platform.connect(CLUSTER, credentials=credentials, timeout=5)


@requires_etcd
@requires_mount
@parametrize_trigger
def test_recover_restores_or_refuses_commits_made_on_read_only_disk(is_triggered):
    """O16, P6: ext4 with errors=remount-ro refuses the log record and the unlink of `origin`."""
    with start_platform(catalog="etcd") as platform:
        client, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        client.write("earlier", ROWS)
        directory = node.config.state_directory
        options = "bind,ro" if is_triggered else "bind"
        with mount_file_system(directory, "-o", options, directory):
            client.write("later", ROWS)
            wipe_etcd(platform)
            error = capture_error(client.recover_catalog)
            if error is None:
                assert client.list_arrays() == ["earlier", "later"]
            else:
                assert "could be stale" in str(error)


@requires_ext4
@parametrize_trigger
def test_revoked_token_stays_revoked_after_power_loss_with_sqlite(ext4_disk, is_triggered):
    """S4: in WAL mode, synchronous=NORMAL does not sync a commit."""
    with start_platform() as platform:
        node = move_sqlite_cluster(platform, ext4_disk.path)
        client = platform.connect(CLUSTER)
        token = client.create_user("alice")
        client.grant_access("admin", "*", user="alice")
        ext4_disk.write_back()

        client.drop_user("alice")
        assert capture_error(connect_with_token(platform, token).list_arrays)
        if not is_triggered:
            ext4_disk.write_back()
        node.kill(wipe=True)
        ext4_disk.lose_power()
        node.start()

        error = capture_error(connect_with_token(platform, token).list_arrays)
        assert error is not None, "the dropped user's token is accepted again"


@requires_mount
@parametrize_trigger
def test_sqlite_catalog_opens_once_disk_has_space(tmp_path, is_triggered):
    """O1, O4: opening a database in WAL mode needs disk space for its -shm file."""
    with mount_small_disk(tmp_path / "disk") as directory, start_platform() as platform:
        node = move_sqlite_cluster(platform, directory)
        client = platform.connect(CLUSTER, timeout=3)
        client.write("events", ROWS)
        os.kill(node.pids[0], signal.SIGTERM)
        assert wait_until(lambda: not node.is_running, 20)

        filler_path = fill_disk(directory)
        if not is_triggered:
            filler_path.unlink()
        node.start()
        filler_path.unlink(missing_ok=True)

        wait_until(lambda: capture_error(client.list_arrays) is None, 20)
        assert client.list_arrays() == ["events"]


@requires_mount
@parametrize_trigger
def test_audit_log_keeps_first_event_after_full_disk(tmp_path, is_triggered):
    """S12: write(2) stores a part of the line before it reports ENOSPC."""
    with mount_small_disk(tmp_path / "disk") as directory, start_platform() as platform:
        reconfigure_cluster(platform, CLUSTER, state_directory=str(directory / "state"))
        client = platform.connect(CLUSTER)
        client.write("events", ROWS)
        filler_path = fill_disk(directory)
        if not is_triggered:
            filler_path.unlink()
        for _ in range(40):
            client.write("events", ROWS, mode="replace")
        filler_path.unlink(missing_ok=True)

        client.drop("events")
        actions = [event.action for event in client.read_audit_log(limit=1000).events]
        assert actions[-1] == "drop"


@requires_ext4
@parametrize_trigger
def test_finished_export_survives_power_loss(ext4_disk, is_triggered):
    """C6: rename(2) does not write the file's data to the disk."""
    with start_platform() as platform:
        platform.connect(CLUSTER).write("events", ROWS)
        path = ext4_disk.path / "events.arrow"
        run_command("shardwire", "export", "events", path, "-p", platform.get_profile_path(CLUSTER))
    ext4_disk.commit_journal()
    if not is_triggered:
        ext4_disk.write_back()
    ext4_disk.lose_power()
    assert not path.exists() or path.stat().st_size, "the export is an empty file"


@requires_ext4
@parametrize_trigger
def test_cluster_directory_survives_power_loss(ext4_disk, is_triggered):
    """O1, S11: write_private_file renames without fsync."""
    directory = ext4_disk.path / "cluster"
    run_command(
        "shardwire", "init", CLUSTER, "--hosts", "127.0.0.1", "--memory", "1GB", "-o", directory
    )
    ext4_disk.commit_journal()
    if not is_triggered:
        ext4_disk.write_back()
    ext4_disk.lose_power()
    paths = [path for path in directory.rglob("*") if path.is_file()]
    assert [path.name for path in paths if not path.stat().st_size] == []


def write_wide_array(client, name_length):
    names = [f"sensor_{index:05}_".ljust(name_length, "m") for index in range(10_000)]
    client.write("wide", pa.table(dict.fromkeys(names, pa.array([1]))))
    return names


@parametrize_trigger
def test_accepted_pull_fits_in_commit_transaction(is_triggered):
    """L1, P4.b: the commit holds the request twice, in a transaction of at most 1.4 MB."""
    with start_two_clusters() as platform:
        names = write_wide_array(platform.connect(SOURCE_CLUSTER), 75 if is_triggered else 50)
        try:
            transfer = platform.connect(CLUSTER).pull(SOURCE_CLUSTER, "wide", columns=names)
        except shardwire.InvalidRequestError:
            return
        assert wait_for_outcome(transfer, 30) == "succeeded"


@parametrize_trigger
def test_pull_ends_although_its_record_nears_transaction_limit(is_triggered):
    """P4.a: the record of the failure is larger than the record of the accepted pull."""
    with start_two_clusters() as platform:
        names = write_wide_array(platform.connect(SOURCE_CLUSTER), 137)
        client = platform.connect(CLUSTER)

        def start_pull(space_count):
            where = f"{names[0]} >{' ' * space_count}0"
            return client.pull(SOURCE_CLUSTER, "wide", columns=names, where=where, stall_timeout=2)

        error = capture_error(partial(start_pull, 20_000))
        byte_count, limit = (int(n.replace(",", "")) for n in re.findall(r"\d[\d,]+", str(error)))
        for free_bytes in range(300, 500, 50) if is_triggered else [2000]:
            try:
                transfer = start_pull(20_000 - (byte_count - limit) - free_bytes)
            except shardwire.InvalidRequestError:
                continue
            assert wait_for_outcome(transfer, 15) != "pending", transfer.get_status().state


def serve_name_errors(name_server):
    """Answer each DNS query with NXDOMAIN."""
    while True:
        query, address = name_server.recvfrom(512)
        name_server.sendto(query[:2] + b"\x81\x83" + query[4:], address)


def measure_read_latency_beside_pulls(directory, is_name_server_silent):
    """Run in new network and mount namespaces. Return the slowest local read's seconds."""
    run_command("ip", "link", "set", "lo", "up")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\nnameserver 127.0.0.2\n")
    run_command("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    name_server = socket.socket(type=socket.SOCK_DGRAM)
    # The namespace has only the loopback device, and this socket stands for both name servers.
    name_server.bind(("", 53))
    if not is_name_server_silent:
        threading.Thread(target=serve_name_errors, args=[name_server], daemon=True).start()

    with start_two_clusters() as platform:
        (peer,) = platform.get_node(CLUSTER, 0).config.peers
        addresses = tuple(f"node{index}.source.test:7400" for index in range(16))
        peers = (msgspec.structs.replace(peer, addresses=addresses),)
        reconfigure_cluster(platform, CLUSTER, peers=peers)
        client = platform.connect(CLUSTER)
        client.write("events", ROWS)

        def start_pull(index):
            time.sleep(index / 10)
            pull = partial(client.pull, SOURCE_CLUSTER, "events", name=f"copy{index}")
            return capture_error(partial(pull, stall_timeout=30))

        with (
            collect_latencies(lambda: client.read("events", where="x < 5").read_all()) as latencies,
            ThreadPoolExecutor(24) as pool,
        ):
            list(pool.map(start_pull, range(24)))
    return max(latencies)


@requires_mount
@parametrize_trigger
@pytest.mark.idle_cores
def test_silent_name_server_of_source_does_not_delay_local_reads(tmp_path, is_triggered):
    """P3: cancelling asyncio.to_thread does not stop getaddrinfo, which keeps its thread."""
    program = (
        f"import runpy, pathlib; module = runpy.run_path({__file__!r}); "
        f"print(module['measure_read_latency_beside_pulls'](pathlib.Path({str(tmp_path)!r}), "
        f"{is_triggered}))"
    )
    command = ["unshare", "--mount", "--net", sys.executable, "-c", program]
    max_latency_seconds = float(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    assert max_latency_seconds < MAX_LATENCY_SECONDS


@requires_etcd
@parametrize_trigger
def test_recover_reads_log_with_short_write(is_triggered):
    """O16: after ENOSPC within a record's length, the next record is appended to that part."""
    with start_platform(catalog="etcd") as platform:
        client, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        client.write("earlier", ROWS)
        paths = Path(node.config.state_directory).glob("catalog-*/*.log")
        with open(max(paths, key=os.path.getmtime), "ab") as segment:
            # The control is a short write that ends within the record's content.
            segment.write(struct.pack("<I", 120) + (b"" if is_triggered else b"\x01\x91"))
        client.write("later", ROWS)
        wipe_etcd(platform)
        assert "earlier" in client.recover_catalog(force=True).arrays


# Offsets the wall clock of the nodes only, and runs the 600 s expiry pass every second.
CLOCK_MODULE_SOURCE = """
import pathlib, time
from shardwire.transfer import service

offset_path, get_real_time = pathlib.Path(__file__).with_name("offset-seconds"), time.time
time.time = lambda: get_real_time() + float(offset_path.read_text() or 0)
service._EXPIRY_SECONDS = 1
"""


@parametrize_trigger
def test_transfer_id_survives_clock_correction(tmp_path, monkeypatch, is_triggered):
    """P5.a, P5.d: a host accepts a pull before NTP has corrected its clock."""
    (tmp_path / "clock_offset.py").write_text(CLOCK_MODULE_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.syspath_prepend(tmp_path)
    offset_path = tmp_path / "offset-seconds"
    offset_path.write_text(str(-(31 if is_triggered else 1) * 86_400))
    with start_two_clusters(preload=["clock_offset"]) as platform:
        platform.connect(SOURCE_CLUSTER).write("events", ROWS)
        client = platform.connect(CLUSTER)
        client.pull(SOURCE_CLUSTER, "events", transfer_id="nightly").wait(30, replicated=True)
        client.drop("events")
        offset_path.write_text("0")
        wait_until(lambda: not client.list_transfers(), 5)

        client.pull(SOURCE_CLUSTER, "events", transfer_id="nightly").wait(30)
        assert client.list_arrays() == [], "the repeated ID has revived the dropped array"
