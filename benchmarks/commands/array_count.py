"""The restart time, background load and latencies of a cluster as its array count grows.

Each array has one row in two copies. They are written straight to the stores and the catalog of the
stopped cluster. Afterwards one client appends to another array, and others read.
"""

import asyncio
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial, reduce
from multiprocessing import get_context
from operator import or_
from pathlib import Path

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.commands import tracing
from shardwire.arrays import records
from shardwire.catalog import Catalog
from shardwire.catalog.factory import create_backend
from shardwire.encoding import encode_batch, get_logical_bytes
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.manifest.storage import encode_manifest
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, Version, generate_id
from shardwire.model.schema import serialize_schema
from shardwire.store import BlockStore

_ROW = pa.record_batch({"x": [1]})
_BATCH_SIZE = 25
_MAX_RESTART_SECONDS = 120


def _populate_store(config, extent_ids, manifests):
    blocks, intent_id = encode_batch(_ROW), generate_id()
    with closing(BlockStore(config.store_directory, config.memory_bytes)) as store:
        for extent_id, (manifest_id, manifest) in zip(extent_ids, manifests, strict=True):
            store.put(intent_id, extent_id, blocks)
            store.put(intent_id, manifest_id, manifest)


def _store_arrays(configs, indices):
    blocks, schema = encode_batch(_ROW), serialize_schema(_ROW.schema)
    sizes = 1, sum(map(get_logical_bytes, blocks)), sum(map(len, blocks))
    bounds = measure_block_bounds(blocks)
    versions, extent_ids, manifests = [], defaultdict(list), defaultdict(list)
    for index in indices:
        holders = index % len(configs), (index + 1) % len(configs)
        extent = Extent(generate_id(), *sizes, holders, bounds)
        manifest = build_manifest([extent])
        shard = manifest.describe_shard(holders[0], generate_id(), holders)
        for node in holders:
            extent_ids[node].append(extent.id)
            manifests[node].append((shard.manifest_id, encode_manifest(manifest)))
        name = f"array_{index}"
        versions.append(
            Version(array=name, id=generate_id(), schema=schema, replicas=2, shards=(shard,))
        )
    with ProcessPoolExecutor(4, get_context("spawn")) as pool:
        arguments = [(each, extent_ids[each.node], manifests[each.node]) for each in configs]
        list(pool.map(_populate_store, *zip(*arguments, strict=True)))
    return versions


async def _publish_versions(config, versions):
    backend = create_backend(config, "benchmark")
    with tempfile.TemporaryDirectory() as directory:
        catalog = await Catalog.open(backend, Path(directory))
        for start in range(0, len(versions), _BATCH_SIZE):
            batch = versions[start : start + _BATCH_SIZE]
            changes = (records.build_publish(records.ArrayState(v.array), v) for v in batch)
            assert await backend.commit(reduce(or_, changes))
        await catalog.close()


def _restart_cluster(nodes, client, name):
    """Return the seconds until a query succeeds, and until every node has checked its store."""
    start_time, times = time.monotonic(), []
    for node in nodes:
        node.start(wait=False)
    for is_ready in (
        lambda: client.query(f"SELECT sum(x) AS x FROM {name}")["x"].to_pylist() == [1],
        lambda: client.get_status().under_replicated_bytes == 0,
    ):
        while time.monotonic() < start_time + _MAX_RESTART_SECONDS:
            with suppress(shardwire.ShardwireError):
                if is_ready():
                    break
            time.sleep(0.5)
        times.append(time.monotonic() - start_time)
    return times


def _repeat_command(command, interval, seconds):
    """Return the latencies in milliseconds. That of a failure is infinite."""
    latencies, stop_time = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < stop_time:
        try:
            command()
            latencies.append(1000 * (time.monotonic() - start_time))
        except shardwire.ShardwireError:
            latencies.append(float("inf"))
        time.sleep(max(0, start_time + interval - time.monotonic()))
    return latencies


def _print_latencies(client, meter, seconds):
    commands = {
        "describe": (partial(client.describe, "small"), 0.05),
        "query": (partial(client.query, "SELECT sum(x) FROM small"), 0.05),
        "append": (partial(client.write, "log", _ROW, mode="append"), 0.2),
        "get_status": (client.get_status, 1.0),
    }
    with ThreadPoolExecutor(len(commands)) as pool, meter.measure_costs() as costs:
        futures = {k: pool.submit(_repeat_command, *pair, seconds) for k, pair in commands.items()}
        latencies = {name: future.result() for name, future in futures.items()}
    rates = {key: value / costs["seconds"] for key, value in costs.items()}
    cores = (f"{role} {rates[role + '_ms'] / 1e3:.2f}" for role in ("control", "worker", "etcd"))
    print(f"  cores: {', '.join(cores)}; etcd sends {rates['etcd_kb']:,.0f} kB/s")
    latencies["list_arrays"] = _repeat_command(client.list_arrays, 0.2, 1)
    for name, values in latencies.items():
        p50, p99 = np.percentile(values, [50, 99], method="higher")
        failure_count = int(np.isinf(values).sum())
        print(f"  {name}: n={len(values)}, {p50=:.0f} ms, {p99=:.0f} ms, {failure_count=}")


def print_growth(node_count, options):
    with shardwire.LocalPlatform(
        {"main": node_count},
        catalog="etcd",
        core_count=2,
        poll_interval_scale=1,
        node_memory_bytes=1 << 30,
        preload=[tracing.__name__],
    ) as platform:
        client, nodes = platform.connect("main", timeout=10), platform.list_nodes("main")
        for name in ("log", "small"):
            client.write(name, _ROW)
        meter, array_count = tracing.CostMeter(platform, ["main"]), 0
        time.sleep(3)
        for next_count in options.arrays:
            for node in nodes:
                node.kill()
            versions = _store_arrays([n.config for n in nodes], range(array_count, next_count))
            asyncio.run(_publish_versions(platform.get_catalog("main").config, versions))
            array_count, name = next_count, versions[-1].array
            # A full garbage collection of this process would count as latency.
            del versions
            with meter.measure_costs() as costs:
                query_seconds, check_seconds = _restart_cluster(nodes, client, name)
            print(
                f"\n{array_count:,} arrays on {node_count} nodes\n"
                f"  restart: first answer after {query_seconds:.1f} s, all stores checked after "
                f"{check_seconds:.1f} s, {costs['cpu_ms'] / 1e3:.0f} CPU s, "
                f"{costs['etcd_kb'] / 1e3:.0f} MB from etcd",
                flush=True,
            )
            time.sleep(options.settle_seconds)
            _print_latencies(client, meter, options.seconds)
