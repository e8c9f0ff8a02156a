"""Cost of one catalog call (`calls`), and etcd's size at 200 commits a second (`soak`)."""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from shardwire.catalog.backend import KeyRange, Transaction
from shardwire.catalog.factory import create_backend
from shardwire.local.etcd import EtcdCluster


def read_stat(member):
    return Path(f"/proc/{member.pid}/stat").read_text().split()


def get_etcd_cpu_seconds(cluster):
    return sum(int(tick) for member in cluster.members for tick in read_stat(member)[13:15]) / 100


async def measure_calls(cluster, backend, call_count=500):
    transaction = Transaction(puts={key: os.urandom(1000) for key in "abc"})
    operations = {
        "commit": lambda: backend.commit(transaction),
        "read": lambda: backend.read([KeyRange(key) for key in "abc"]),
    }
    for name, call in operations.items():
        await call()
        latencies, client, etcd = [], time.process_time(), get_etcd_cpu_seconds(cluster)
        for _ in range(call_count):
            start = time.perf_counter()
            await call()
            latencies.append(time.perf_counter() - start)
        print(
            f"{name}: p50 {statistics.median(latencies) * 1e3:.2f} ms, "
            f"client CPU {(time.process_time() - client) / call_count * 1e3:.2f} ms, "
            f"etcd CPU {(get_etcd_cpu_seconds(cluster) - etcd) / call_count * 1e3:.2f} ms"
        )


async def measure_size(cluster, backend, seconds, value_bytes, writer_count=20):
    start, latencies, member = time.monotonic(), [], cluster.members[0]

    async def write_records(index):
        for step in range(10 * seconds):
            await asyncio.sleep(start + (step + index / writer_count) / 10 - time.monotonic())
            call_start = time.monotonic()
            await backend.commit(Transaction(puts={f"key/{index}": os.urandom(value_bytes)}))
            latencies.append(time.monotonic() - call_start)

    writers, samples = asyncio.gather(*map(write_records, range(writer_count))), []
    while not writers.done():
        await asyncio.sleep(2)
        await backend.reclaim_space()
        sizes = {path.name: path.stat().st_size for path in member.data_directory.rglob("*")}
        samples.append((sizes["db"], sum(sizes.values()), int(read_stat(member)[23]) * 4096))
    await writers
    for half in (samples[: len(samples) // 2], samples[len(samples) // 2 :]):
        print(
            "peak MB of database, directory, RSS:",
            [max(x) // 10**6 for x in zip(*half, strict=True)],
        )
    quantiles = statistics.quantiles(latencies, n=100)
    rate = len(latencies) / (time.monotonic() - start)
    print(f"{rate:.0f} commits/s, p50 {quantiles[49] * 1e3:.1f}, p99 {quantiles[98] * 1e3:.1f} ms")


async def main(cluster):
    backend = create_backend(cluster.config, "load")
    measure = {"calls": measure_calls, "soak": measure_size}[sys.argv[1]]
    await measure(cluster, backend, *map(int, sys.argv[2:]))
    await backend.close()


with tempfile.TemporaryDirectory() as directory, EtcdCluster(directory) as cluster:
    uvloop.run(main(cluster))
