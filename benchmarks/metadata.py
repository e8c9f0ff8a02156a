"""Measures the metadata of the design size: 40 TB on 64 nodes, 625 GB on each.

python -m benchmarks.metadata [--only index|records|cluster|pulls]
"""

import argparse
import asyncio
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np

import shardwire
from benchmarks import metadata_fixture as fixture
from shardwire.arrays import layout, records
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.catalog import encode_record
from shardwire.catalog.factory import open_catalog
from shardwire.model.metadata import Shard, Version, generate_id
from shardwire.model.schema import serialize_schema
from shardwire.sample_data import generate_events
from shardwire.store import BlockStore
from shardwire.transfer import records as transfer_records

SOURCE_NODE_COUNT = 64
DESTINATION_NODE_COUNT = 24
REPEAT_COUNT = 3
CONCURRENT_PULL_COUNT = 12


def print_result(name, value):
    print(f"{name:58} {value}", flush=True)


def measure_seconds(function):
    start_time = time.perf_counter()
    function()
    return time.perf_counter() - start_time


def print_repeats(name, function):
    print_result(name, ", ".join(f"{measure_seconds(function):.3f} s" for _ in range(REPEAT_COUNT)))


def print_latencies(name, latencies):
    median, p99, maximum = np.percentile(latencies, [50, 99, 100]) * 1000
    print_result(
        name, f"p50 {median:.0f}, p99 {p99:.0f}, max {maximum:.0f} ms (n={len(latencies)})"
    )


def run_with_catalog(config, function):
    async def run():
        catalog = await open_catalog(config)
        try:
            return await function(catalog)
        finally:
            await catalog.close()

    return asyncio.run(run())


def build_version(shards):
    schema = serialize_schema(generate_events(0, 0, 1).schema)
    return Version(
        array=fixture.ARRAY_NAME, id=generate_id(), schema=schema, replicas=2, shards=shards
    )


def measure_index(arguments):
    stored_bytes = arguments.terabytes * 1e12 / SOURCE_NODE_COUNT
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        object_count = fixture.write_sparse_store(directory, stored_bytes)
        index_bytes = (directory / "index").stat().st_size
        print_result(f"index of {stored_bytes / 1e9:.0f} GB", f"{object_count=}, {index_bytes=}")
        for _ in range(REPEAT_COUNT):
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            with closing(BlockStore(directory, int(stored_bytes))) as store:
                seconds = time.perf_counter() - start_time
                cpu_seconds = time.process_time() - start_cpu_time
                assert len(store.list_object_ids()) == object_count
                mapping_count = Path("/proc/self/maps").read_text().count(name)
                paths = [path.resolve() for path in Path("/proc/self/fd").iterdir()]
                descriptor_count = sum(path.is_relative_to(name) for path in paths)
            print_result(
                "re-attach",
                f"{seconds:.2f} s ({cpu_seconds:.2f} s CPU), {mapping_count=}, {descriptor_count=}",
            )


def simulate_appends(append_count, append_bytes):
    """Return the shards that the production layout policy gives, with the widest holder lists."""
    nodes, shards = list(range(SOURCE_NODE_COUNT)), ()
    for _ in range(append_count):
        limits = layout.choose_shard_limits(shards, len(nodes), 625 * 10**9)
        owner = layout.order_append_owners(shards, nodes, limits)[0]
        holders = tuple((owner + offset) % len(nodes) for offset in range(SCATTER_WIDTH + 1))
        added = Shard(owner, *[append_bytes] * 3, generate_id(), holders[:2], holders)
        shards = tuple(map(merge_group, layout.group_shards(shards, [added], limits)))
    return shards


def merge_group(group):
    if len(group.shards) == 1:
        return group.shards[0]
    holders = tuple({node for shard in group.shards for node in shard.extent_holders})
    return Shard(group.owner, *[group.logical_bytes] * 3, generate_id(), holders[:2], holders)


async def copy_transfer_record(catalog, transfer_id, copy_count):
    """Return the size of the keys and values of `copy_count` copies of a finished record."""
    while (record := await transfer_records.load_record(catalog, transfer_id)).is_active:
        await asyncio.sleep(0.1)
    byte_count, batch_size = 0, 50
    for _ in range(copy_count // batch_size):
        puts = {}
        for copy_id in (generate_id() for _ in range(batch_size)):
            value = encode_record(record.update_status(id=copy_id))
            puts[transfer_records.RECORD_PREFIX + copy_id] = value
            puts[transfer_records.get_log_key(record.creation_time, copy_id)] = b""
        await catalog.transact({}, puts)
        byte_count += sum(len(key) + len(value) for key, value in puts.items())
    return byte_count


def measure_records(arguments):
    count = arguments.operation_count
    shards = simulate_appends(count, int(arguments.terabytes * 1e12 / count))
    record_bytes = len(encode_record(build_version(shards)))
    print_result(f"version after {count} simulated appends", f"{len(shards)=}, {record_bytes=}")

    clusters = {"mother": SOURCE_NODE_COUNT, "lab": DESTINATION_NODE_COUNT}
    with shardwire.LocalPlatform(clusters, catalog=arguments.catalog) as platform:
        lab = platform.connect("lab")
        platform.connect("mother").write("events", generate_events(0, 0, 100))
        status = lab.pull("mother", "events").wait(replicated=True)
        byte_count = run_with_catalog(
            platform.get_node("lab", 0).config,
            lambda catalog: copy_transfer_record(catalog, status.id, count),
        )
        print_result(f"catalog after {count} transfer records", f"{byte_count=}")
        print_repeats(
            "100-row pull", lambda: lab.pull("mother", "events", name=generate_id()).wait()
        )
        print_repeats("list_transfers", lab.list_transfers)


def sample_latencies(function, is_done):
    latencies = []
    while not is_done():
        for _ in range(25):
            latencies.append(measure_seconds(function))
            time.sleep(0.02)
    return latencies


def measure_cluster(arguments):
    clusters = {"mother": SOURCE_NODE_COUNT, "lab": DESTINATION_NODE_COUNT}
    name = fixture.ARRAY_NAME
    with shardwire.LocalPlatform(
        clusters, catalog=arguments.catalog, preload=[fixture.__name__]
    ) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        nodes = platform.list_nodes("mother")
        for node in nodes:
            node.kill()
        configs = [node.config for node in nodes]
        shards, manifest_bytes = fixture.populate_stores(configs, arguments.terabytes * 1e12)
        version = build_version(shards)
        transaction = records.build_publish(records.ArrayState(name), version)
        run_with_catalog(configs[0], lambda catalog: catalog.commit(transaction))
        record_bytes = len(encode_record(version))
        print_result(f"array of {arguments.terabytes} TB", f"{record_bytes=}, {manifest_bytes=}")
        # One at a time, because all the nodes re-attach on this machine's cores.
        for node in nodes:
            node.start()
        deadline = time.monotonic() + 120
        while missing_bytes := mother.get_status().under_replicated_bytes:
            assert time.monotonic() < deadline, f"{missing_bytes=}"
            time.sleep(1)

        plans = []
        print_repeats("pin, count and plan", lambda: plans.append(lab.plan_pull("mother", name)))
        slice_terabytes, overlap_count = plans[0].logical_bytes / 1e12, len(plans[0].schedule)
        print_result("plan", f"{slice_terabytes=:.2f}, {overlap_count=}")

        rows, deadline = generate_events(0, 0, 100), time.monotonic() + 10
        latencies = sample_latencies(
            lambda: mother.write(name, rows, mode="append"), lambda: time.monotonic() > deadline
        )
        print_latencies("100-row append", latencies)

        start_time = time.perf_counter()
        mother.drop(name)
        latencies = sample_latencies(
            mother.list_arrays,
            lambda: all(Path(c.store_directory, "index").stat().st_size < 4096 for c in configs),
        )
        print_result("drop until every store is empty", f"{time.perf_counter() - start_time:.1f} s")
        print_latencies("list_arrays during that collection", latencies)


def measure_pulls(arguments):
    """Twelve clusters each pull one row of every extent of a shard, beside small queries."""
    names = [f"lab-{index}" for index in range(CONCURRENT_PULL_COUNT)]
    rows, extent_count = fixture.build_extent_rows(), arguments.extent_count
    with shardwire.LocalPlatform(
        dict.fromkeys(["mother", *names], 1), catalog=arguments.catalog, node_memory_bytes=1 << 30
    ) as platform:
        mother, node = platform.connect("mother"), platform.get_node("mother", 0)
        mother.write("small", {"x": [1, 2]})
        node.kill()
        version = Version(
            array="large",
            id=generate_id(),
            schema=serialize_schema(rows.schema),
            replicas=1,
            shards=(fixture.populate_large_shard(node.config, extent_count),),
        )
        transaction = records.build_publish(records.ArrayState("large"), version)
        run_with_catalog(node.config, lambda catalog: catalog.commit(transaction))
        node.start()

        def run_query():
            assert mother.query("SELECT sum(x) FROM small")[0].to_pylist() == [3]

        def pull_row(index):
            lab, start_time = platform.connect(names[index]), time.perf_counter()
            lab.pull("mother", "large", where=f"multiple_1 = {index}").wait(1800)
            return time.perf_counter() - start_time

        print_latencies("idle query", [measure_seconds(run_query) for _ in range(25)][1:])
        with ThreadPoolExecutor(len(names)) as pool:
            futures = [pool.submit(pull_row, index) for index in range(len(names))]
            latencies = sample_latencies(run_query, lambda: all(each.done() for each in futures))
        print_latencies(f"pulls of {extent_count} extents", [each.result() for each in futures])
        print_latencies("query beside those pulls", latencies)
        for index, name in enumerate(names):
            pulled = platform.connect(name).read("large").read_all()
            assert pulled.combine_chunks().to_batches() == [rows.take([index] * extent_count)]


def main():
    parts = {
        "index": measure_index,
        "records": measure_records,
        "cluster": measure_cluster,
        "pulls": measure_pulls,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=parts, action="append", help="default: all parts")
    parser.add_argument("--terabytes", type=float, default=40)
    parser.add_argument("--operation-count", type=int, default=100_000)
    parser.add_argument("--extent-count", type=int, default=50_000, help="of the pulled shard")
    parser.add_argument("--catalog", choices=["etcd", "sqlite"], default="etcd")
    arguments = parser.parse_args()
    for name in arguments.only or parts:
        parts[name](arguments)


if __name__ == "__main__":
    main()
