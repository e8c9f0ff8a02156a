"""The metadata of a 40 TB array, without its payload, for `benchmarks.metadata`.

Nodes preload this module. It makes an extent without blocks count as if a filter had selected
SELECTIVITY of its rows. Everything else in a count and a plan is the production code.
"""

import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from multiprocessing import get_context

import numpy as np
import pyarrow as pa

from shardwire.arrays.placement import choose_holders
from shardwire.cluster.members import Member
from shardwire.encoding import encode_batch, get_logical_bytes
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.manifest.storage import encode_manifest
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, generate_id
from shardwire.scan.selection import Selection
from shardwire.store import BlockStore
from shardwire.store.index import Index, Record
from shardwire.store.objects import pack_blocks

SELECTIVITY = 0.075
# The extents of an array that grew by appends.
EXTENT_ROW_COUNT = 131_072
EXTENT_LOGICAL_BYTES = 12 << 20
EXTENT_STORED_BYTES = EXTENT_LOGICAL_BYTES // 4
COLUMN_COUNT = 12
# The period of choose_holders for a large shard: 16 nodes with runs of 16 extents.
_PLACEMENT_PERIOD = 256
_EXTENT_SIZE = (EXTENT_ROW_COUNT, EXTENT_LOGICAL_BYTES, EXTENT_STORED_BYTES)
_SELECTED_SIZE = (*(int(value * SELECTIVITY) for value in _EXTENT_SIZE), 0)
ARRAY_NAME = "without_payload"

_measure_extents = Selection.measure_extents


def _measure_extents_without_payload(selection, extents, *arguments):
    if selection.ticket.array == ARRAY_NAME:
        return [_SELECTED_SIZE] * len(extents.ids)
    return _measure_extents(selection, extents, *arguments)


Selection.measure_extents = _measure_extents_without_payload


def populate_stores(configs, logical_bytes):
    """Write two copies of every manifest and extent record to the stores of stopped nodes."""
    members = [Member(config.address, config.failure_domain) for config in configs]
    extent_count = max(1, int(logical_bytes / len(configs) / EXTENT_LOGICAL_BYTES))
    shards, extent_ids, manifests = [], defaultdict(list), defaultdict(dict)
    for owner in range(len(configs)):
        holders = [
            choose_holders(members, owner, index, extent_count, 2)
            for index in range(_PLACEMENT_PERIOD)
        ]
        extents = [
            Extent(generate_id(), *_EXTENT_SIZE, holders[index % _PLACEMENT_PERIOD])
            for index in range(extent_count)
        ]
        for extent in extents:
            for node in extent.holders:
                extent_ids[node].append(extent.id)
        manifest = build_manifest(extents)
        shards.append(manifest.describe_shard(owner, generate_id(), holders[0]))
        for node in holders[0]:
            manifests[node][shards[-1].manifest_id] = encode_manifest(manifest)
    with ProcessPoolExecutor(min(6, os.cpu_count()), get_context("spawn")) as pool:
        futures = [
            pool.submit(_populate_store, config, extent_ids[config.node], manifests[config.node])
            for config in configs
        ]
        for future in futures:
            future.result()
    return tuple(shards), sum(map(len, encode_manifest(manifest)))


def _populate_store(config, extent_ids, manifests):
    intent_id = generate_id()
    with closing(BlockStore(config.store_directory, config.memory_bytes)) as store:
        for extent_id in extent_ids:
            store.put(intent_id, extent_id, [])
        for manifest_id, blocks in manifests.items():
            store.put(intent_id, manifest_id, blocks)


def build_extent_rows():
    """Return the rows of a full extent that take almost no memory when they are stored."""
    slots = np.arange(EXTENT_ROW_COUNT)
    return pa.record_batch({f"multiple_{n}": n * slots for n in range(1, COLUMN_COUNT + 1)})


def populate_large_shard(config, extent_count):
    """Write a shard of real, equal extents to the store of a stopped node."""
    blocks, intent_id = encode_batch(build_extent_rows()), generate_id()
    sizes = (EXTENT_ROW_COUNT, sum(map(get_logical_bytes, blocks)), sum(map(len, blocks)))
    holders, bounds = (config.node,), measure_block_bounds(blocks)
    extents = [Extent(generate_id(), *sizes, holders, bounds) for _ in range(extent_count)]
    manifest = build_manifest(extents)
    shard = manifest.describe_shard(config.node, generate_id(), holders)
    with closing(BlockStore(config.store_directory, config.memory_bytes)) as store:
        for extent in extents:
            store.put(intent_id, extent.id, blocks)
        store.put(intent_id, shard.manifest_id, encode_manifest(manifest))
    return shard


def write_sparse_store(directory, stored_bytes):
    """Write the index of a full, fragmented store, whose segment is one large hole."""
    object_count, intent_id = int(stored_bytes / EXTENT_STORED_BYTES), generate_id()
    block_size, stride = EXTENT_STORED_BYTES // COLUMN_COUNT, 2 * EXTENT_STORED_BYTES
    with closing(Index(directory / "index")) as index:
        index.load(0)
        for number in np.random.default_rng(0).permutation(object_count).tolist():
            start, stop = number * stride, number * stride + EXTENT_STORED_BYTES
            table = pack_blocks(
                (offset, block_size, 0) for offset in range(start, stop, block_size)
            )
            index.add(Record(generate_id(), intent_id, b"", table, ((start, stop),), number))
    with (directory / "segment").open("wb") as segment:
        segment.truncate(object_count * stride)
    return object_count
