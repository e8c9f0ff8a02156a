"""Platforms with one node in each cluster, by default."""

import pyarrow as pa

import shardwire

CLUSTER = "main"
SOURCE_CLUSTER = "source"
NODE_MEMORY_BYTES = 256 << 20
ROWS = pa.table({"x": range(1000)})


def start_platform(node_count=1, **options):
    return shardwire.LocalPlatform(
        {CLUSTER: node_count}, node_memory_bytes=NODE_MEMORY_BYTES, core_count=2, **options
    )


def start_two_clusters(**options):
    return shardwire.LocalPlatform(
        {CLUSTER: 1, SOURCE_CLUSTER: 1}, node_memory_bytes=NODE_MEMORY_BYTES, **options
    )
