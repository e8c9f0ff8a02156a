"""Data, oracles and assertions that the transfer tests share."""

from contextlib import contextmanager
from functools import cache

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.sample_data import generate_events
from tests.polling import wait_until


@cache
def build_events(row_count, seed=1):
    return pa.Table.from_batches([generate_events(seed, 0, row_count)])


@cache
def build_noise(row_count):
    """Return a table that stores 8 bytes a row."""
    return pa.table({"x": np.random.default_rng(0).integers(0, 1 << 64, row_count, np.uint64)})


def reconfigure_cluster(platform, cluster, wipe=False, **settings):
    for node in platform.list_nodes(cluster):
        node.kill(wipe=wipe)
    for node in platform.list_nodes(cluster):
        node.config = replace(node.config, **settings)
        node.start()


def wait_for_progress(transfer, fraction=0.2):
    wait_until(lambda: transfer.get_status().progress >= fraction)
    assert transfer.last_status.state == "streaming"


def assert_array_equal(client, name, expected):
    actual = client.read(name).read_all()
    assert actual.schema == expected.schema
    assert view_float_bits(actual).equals(view_float_bits(expected))


def view_float_bits(table):
    types = {pa.float32(): pa.uint32(), pa.float64(): pa.uint64()}
    columns = [
        column.combine_chunks().view(types[column.type]) if column.type in types else column
        for column in table.columns
    ]
    return pa.table(columns, table.column_names)


def is_empty(client):
    status = client.get_status()
    used_bytes = sum(node.used_bytes + node.reserved_bytes for node in status.nodes)
    return all(node.is_alive for node in status.nodes) and not (used_bytes or status.pin_count)


def drop_all_and_assert_empty(*clients):
    for client in clients:
        for name in client.list_arrays():
            client.drop(name)
    wait_until(lambda: all(map(is_empty, clients)))


@contextmanager
def throttle_transfers(source, node_mbit=8):
    source.limit_destination("lab", node_mbit=node_mbit)
    try:
        yield
    finally:
        source.limit_destination("lab")
