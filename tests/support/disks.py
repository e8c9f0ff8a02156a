"""File systems that fill up, freeze or lose power. Mounting them requires root."""

import errno
import fcntl
import os
import shutil
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

requires_mount = pytest.mark.skipif(os.geteuid() != 0, reason="mount requires root")
requires_ext4 = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("mkfs.ext4"), reason="requires root and mkfs.ext4"
)
# From linux/ext4.h: stop all I/O without flushing the journal or the page cache.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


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


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


@contextmanager
def mount_file_system(mount_point, *arguments):
    Path(mount_point).mkdir(exist_ok=True)
    run_program("mount", *arguments, mount_point)
    try:
        yield Path(mount_point)
    finally:
        run_program("umount", "--lazy", mount_point)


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
        run_program("mkfs.ext4", "-q", self._image_path)
        self._mount()

    def _mount(self):
        run_program("mount", "-o", "loop", self._image_path, self.path)

    def write_back(self):
        """Do what the kernel does within about 35 s of a write."""
        run_program("sync", "--file-system", self.path)

    def commit_journal(self):
        """Do what the kernel does within 5 s of a change to a directory."""
        with open(self.path / "journal-commit", "wb") as file:
            os.fsync(file.fileno())

    def lose_power(self):
        """Discard everything that has not reached the device, and mount the device again."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        run_program("umount", self.path)
        # Another test's mount namespace can keep the failed file system alive. A new inode gets a
        # new loop device, so the mount cannot return that instance.
        copy_path = self._image_path.with_suffix(".copy")
        run_program("cp", "--sparse=always", self._image_path, copy_path)
        copy_path.replace(self._image_path)
        self._mount()


@pytest.fixture
def ext4_disk(tmp_path):
    disk = Ext4Disk(tmp_path)
    yield disk
    run_program("umount", "--lazy", disk.path)
    (tmp_path / "disk.img").unlink()
