"""Idle cost, catalog latency and failure detection time of one cluster on this machine."""

import argparse
import asyncio
import json
import os
import statistics
import time
from contextlib import suppress
from pathlib import Path

import shardwire
from benchmarks.processes import read_cpu_seconds
from shardwire.catalog import Catalog
from shardwire.catalog.factory import create_backend
from shardwire.catalog.state_files import load_state_file
from shardwire.cluster.members import Member, get_view_path


def read_memory_mib(pid):
    text = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return int(text.partition("Pss:")[2].split()[0]) / 1024


def count_sockets(pid):
    return sum(path.is_socket() for path in Path(f"/proc/{pid}/fd").iterdir())


def measure_seconds(action):
    start_time = time.perf_counter()
    with suppress(shardwire.DataUnavailableError):
        action()
    return round(time.perf_counter() - start_time, 3)


def measure_idle_cost(nodes, etcd_pids, seconds=10):
    node_pids = [node.pids for node in nodes]
    groups = [*node_pids, etcd_pids]
    before = list(map(read_cpu_seconds, groups))
    time.sleep(seconds)
    *percents, etcd_percent = (
        100 * (read_cpu_seconds(pids) - start) / seconds
        for pids, start in zip(groups, before, strict=True)
    )
    samples = {
        "cpu_percent": percents,
        "sockets": [sum(map(count_sockets, pids)) for pids in node_pids],
        "memory_mib": [sum(map(read_memory_mib, pids)) for pids in node_pids],
    }
    return {"etcd_cpu_percent": round(etcd_percent, 1)} | {
        name: {"median": round(statistics.median(values), 2), "max": round(max(values), 2)}
        for name, values in samples.items()
    }


async def measure_catalog_latency(config, directory):
    catalog = await Catalog.open(create_backend(config, "benchmark"), directory)
    operations = {
        "write_ms": lambda: catalog.transact({}, {"benchmark": bytes(500)}),
        "read_ms": lambda: catalog.get("benchmark"),
    }
    results = {}
    for name, operation in operations.items():
        durations = []
        for _ in range(300):
            start_time = time.perf_counter()
            await operation()
            durations.append(time.perf_counter() - start_time)
        results[name] = round(1000 * statistics.median(durations), 2)
    await catalog.close()
    return results


def measure_detection(observer, node, inject_fault, repair_fault):
    """Return the seconds until `observer` sees `node` as dead, for three trials."""
    path = get_view_path(observer.config.state_directory)

    def wait_for_hint(is_alive=False):
        while load_state_file(path, dict[int, Member])[node.config.node].is_alive != is_alive:
            time.sleep(0.01)

    durations = []
    for _ in range(3):
        inject_fault()
        durations.append(measure_seconds(wait_for_hint))
        repair_fault()
        wait_for_hint(is_alive=True)
        time.sleep(1.5)
    return durations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--catalog", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--warm-up-seconds", type=float, default=40)
    arguments = parser.parse_args()
    with shardwire.LocalPlatform(
        {"mother": arguments.nodes}, catalog=arguments.catalog
    ) as platform:
        client, nodes = platform.connect("mother"), platform.list_nodes("mother")
        members = platform.get_catalog("mother").members if arguments.catalog == "etcd" else []
        time.sleep(arguments.warm_up_seconds)
        results = vars(arguments) | measure_idle_cost(nodes, [member.pid for member in members])
        results["load_average"] = round(os.getloadavg()[0])
        results |= asyncio.run(measure_catalog_latency(nodes[0].config.catalog, platform.directory))
        results["status_seconds"] = [measure_seconds(client.get_status) for _ in range(3)]
        node = nodes[-1]
        results["kill_hint_seconds"] = measure_detection(nodes[0], node, node.kill, node.start)
        results["pause_hint_seconds"] = measure_detection(nodes[0], node, node.pause, node.resume)
        if members:
            for member in members[:2]:
                member.kill()
            results["no_quorum_seconds"] = [measure_seconds(client.list_arrays) for _ in range(3)]
    print(json.dumps(results))


if __name__ == "__main__":
    main()
