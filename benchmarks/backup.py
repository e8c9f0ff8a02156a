"""Backup and restore rates against the disks' own, and a checked restore after a power loss.

On a local platform, whose nodes share DIRECTORY:
    python -m benchmarks.backup local DIRECTORY
On a deployed cluster:
    python -m benchmarks.backup disk DIRECTORY      # on all nodes at once; add up the rates
    python -m benchmarks.backup create PROFILE
    python -m benchmarks.backup restore PROFILE     # after the power loss, with equal options
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.digest import compute_digest

ARRAY = "backup_benchmark"
COLUMN_COUNT = 8
BATCH_BYTES = 64_000_000
DISK_THREAD_COUNT = 8


def generate_batches(seeds):
    """Yield incompressible rows, so that stored and logical sizes are equal."""
    for seed in seeds:
        values = np.random.PCG64(seed).random_raw(BATCH_BYTES // 8).reshape(COLUMN_COUNT, -1)
        yield pa.record_batch({f"column_{index}": column for index, column in enumerate(values)})


def count_batches(gigabytes):
    return max(1, round(gigabytes * 1e9 / BATCH_BYTES))


def measure_call(function):
    start_time = time.perf_counter()
    return function(), time.perf_counter() - start_time


def describe_rate(byte_count, seconds):
    return {"bytes": byte_count, "seconds": round(seconds, 3), "MB/s": byte_count / seconds // 1e6}


def measure_disk(directory, gigabytes):
    """Write and sync large files in parallel, and read them back from the disk."""
    content = os.urandom(BATCH_BYTES // DISK_THREAD_COUNT)
    batch_count = count_batches(gigabytes)

    def write_file(path):
        with open(path, "wb") as file:
            for _ in range(batch_count):
                file.write(content)
                # Starts the writeback, so that the disk works while the next part is copied.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            file.flush()
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read_file(path):
        buffer = bytearray(len(content))
        with open(path, "rb") as file:
            while file.readinto(buffer):
                pass

    with (
        tempfile.TemporaryDirectory(dir=directory) as root,
        ThreadPoolExecutor(DISK_THREAD_COUNT) as pool,
    ):
        paths = [Path(root, str(index)) for index in range(DISK_THREAD_COUNT)]
        _, write_seconds = measure_call(lambda: list(pool.map(write_file, paths)))
        _, read_seconds = measure_call(lambda: list(pool.map(read_file, paths)))
    return {
        "disk_write": describe_rate(batch_count * BATCH_BYTES, write_seconds),
        "disk_read": describe_rate(batch_count * BATCH_BYTES, read_seconds),
    }


def create_backups(client, gigabytes):
    """Back up a new array, append one batch, and back it up again."""
    batch_count, results = count_batches(gigabytes), {}
    client.delete_backups(ARRAY, keep=0)
    for label, mode, seeds in (
        ("full_backup", "replace", range(batch_count)),
        ("incremental_backup", "append", [batch_count]),
    ):
        client.write(ARRAY, generate_batches(seeds), mode=mode)
        backup, seconds = measure_call(lambda: client.create_backup(ARRAY))
        results[label] = describe_rate(backup.written_bytes, seconds)
    return results


def restore_backup(client, gigabytes):
    """The rate counts one copy. Every holder reads its own, so the disks may deliver more."""
    used_bytes = sum(node.used_bytes for node in client.get_status().nodes)
    backup, seconds = measure_call(lambda: client.restore_backup(ARRAY, replace=True))
    expected_digest = compute_digest(generate_batches(range(count_batches(gigabytes) + 1)))
    if compute_digest(client.read(ARRAY)) != expected_digest:
        raise AssertionError("the restored rows differ from the written rows")
    return {
        "used_bytes_before_restore": used_bytes,
        "restore": describe_rate(backup.stored_bytes, seconds),
        "replicas": client.describe(ARRAY).replicas,
        "under_replicated_bytes": client.get_status().under_replicated_bytes,
    }


def run_local(directory, gigabytes, node_count):
    results = measure_disk(directory, gigabytes)
    memory_bytes = int((6 * gigabytes / node_count + 1) * 1e9)
    with (
        tempfile.TemporaryDirectory(dir=directory) as root,
        shardwire.LocalPlatform(
            {"lab": node_count}, node_memory_bytes=memory_bytes, backup_directory=root
        ) as platform,
    ):
        client = platform.connect("lab")
        results |= create_backups(client, gigabytes)
        for node in platform.list_nodes("lab"):
            node.kill(wipe=True)
        for node in platform.list_nodes("lab"):
            node.start()
        return results | restore_backup(client, gigabytes)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=["local", "disk", "create", "restore"])
    parser.add_argument("target", help="a directory on the backup disk, or a profile")
    parser.add_argument("--gigabytes", type=float, default=4, help="the size of one copy")
    parser.add_argument("--nodes", type=int, default=4, help="the size of the local cluster")
    arguments = parser.parse_args()
    if arguments.step == "local":
        results = run_local(arguments.target, arguments.gigabytes, arguments.nodes)
    elif arguments.step == "disk":
        results = measure_disk(arguments.target, arguments.gigabytes)
    else:
        run_step = create_backups if arguments.step == "create" else restore_backup
        with shardwire.connect(arguments.target) as client:
            results = run_step(client, arguments.gigabytes)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
