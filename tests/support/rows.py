"""Generates, compares and corrupts the rows of arrays."""

import mmap
from pathlib import Path

import numpy as np
import pyarrow as pa

import shardwire


def read_column(client, name, column):
    return client.read(name).read_all()[column].to_pylist()


def is_write_refused(client, name, data, **options):
    try:
        client.write(name, data, **options)
    except shardwire.InvalidRequestError:
        return True
    return False


def assert_rows_equal(client, name, expected):
    assert client.read(name).read_all().equals(expected), f"array {name!r} has wrong rows"


def assert_backup_restores(client, expected):
    client.restore_backup("events", replace=True)
    assert client.read("events").read_all().equals(expected)


def generate_table(row_count, start_id=0):
    x, y = np.random.default_rng(start_id).integers(0, 2**62, (2, row_count))
    return pa.table({"id": np.arange(start_id, start_id + row_count), "x": x, "y": y})


def corrupt_values(node, values):
    """Flip one bit in each of `values` that the node stores, and return their count."""
    path = Path(node.config.store_directory, "segment")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        offsets = [memory.find(value.tobytes()[:7]) for value in values]
        for offset in (offset for offset in offsets if offset >= 0):
            memory[offset] ^= 1
    return sum(offset >= 0 for offset in offsets)
