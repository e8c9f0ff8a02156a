"""Prints the median phases of repeated pulls, and with --trace the calls of the median pull."""

import argparse
import os
import statistics
import tempfile
import time
from itertools import chain
from pathlib import Path

import shardwire
from benchmarks.dataset import define_dataset, map_shard, write_dataset
from benchmarks.processes import create_process_pool, pin_nodes
from benchmarks.slices import build_predicate, format_where


def print_spans(path, start_time, stop_time, roles):
    spans = sorted(line.split(" ", 3) for line in path.read_text().splitlines())
    for start, stop, pid, label in sorted(spans, key=lambda span: float(span[0])):
        start_ms, stop_ms = ((float(each) - start_time) * 1e3 for each in (start, stop))
        if 0 <= start_ms <= (stop_time - start_time) * 1e3:
            role = roles.get(int(pid), "bulk")
            print(f"{start_ms:6.1f} {stop_ms:6.1f} {stop_ms - start_ms:5.1f} {role:10} {label}")


def write_source(client, directory, gigabytes, shard_count=1):
    dataset = define_dataset("events", gigabytes, shard_count, 1)
    if not directory.exists():
        directory.mkdir(parents=True)
        with create_process_pool() as pool:
            write_dataset(pool, directory, dataset)
    client.write_shards("source", [map_shard(directory, index) for index in range(shard_count)])
    return dataset


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("slices", nargs="+", help="a scattered percentage, range, or rows")
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--data-root", type=Path, default=Path("/dev/shm/pull-timeline"))
    parser.add_argument("--cores", type=int, default=2, help="for each cluster")
    parser.add_argument("--nodes", type=int, nargs=2, default=[1, 1])
    parser.add_argument("--link-mbit", type=float)
    parser.add_argument("--runs", type=int, default=15)
    parser.add_argument("--trace", action="store_true")
    parser.add_argument("--preload", nargs="*", default=[], help="modules for the nodes")
    arguments = parser.parse_args()
    with tempfile.NamedTemporaryFile() as trace_file:
        os.environ["TRACE_PATH"] = trace_file.name
        with shardwire.LocalPlatform(
            {"mother": arguments.nodes[0], "lab": arguments.nodes[1]},
            catalog="etcd",
            core_count=max(1, arguments.cores // arguments.nodes[0]),
            node_memory_bytes=(16 << 30) // arguments.nodes[1],
            link_mbit=arguments.link_mbit and 10_000,
            preload=["tracing"] * arguments.trace + arguments.preload,
        ) as platform:
            measure_pulls(platform, arguments, Path(trace_file.name))


def measure_pulls(platform, arguments, trace_path):
    mother, lab = map(platform.connect, ("mother", "lab"))
    directory = arguments.data_root / f"events:{arguments.gigabytes:g}:{arguments.nodes[0]}"
    dataset = write_source(mother, directory, arguments.gigabytes, arguments.nodes[0])
    sides = [platform.list_nodes(name) for name in ("mother", "lab")]
    if arguments.link_mbit:
        platform.network.set_link_rate(arguments.link_mbit)
    else:
        pin_nodes([list(chain(*(n.all_pids for n in nodes))) for nodes in sides], arguments.cores)
    roles = {
        pid: f"{node.config.cluster[0]}{node.config.node} {role}"
        for node in chain(*sides)
        for pid, role in zip(node.pids, ("control", "worker"), strict=False)
    }
    for share in arguments.slices:
        runs = []
        for index in range(-4, arguments.runs):
            options = {"rows": range(1000 + index, 1100 + index)}
            if share != "rows":
                name = share if share == "range" else f"scattered-{share}"
                where = format_where(build_predicate(dataset, name))
                options = {"where": f"{where} AND {index} = {index}"}
            start_time = time.monotonic()
            status = lab.pull("mother", "source", name="result", **options).wait(60)
            if index == -4:
                first_seconds = time.monotonic() - start_time
            runs += [(time.monotonic() - start_time, start_time, status)] * (index >= 0)
            lab.get_transfer(status.id).wait(60, replicated=True)
            lab.drop("result")
            time.sleep(0.3)
        runs.sort(key=lambda run: run[0])
        seconds, start_time, status = runs[len(runs) // 2]
        if arguments.trace:
            print_spans(trace_path, start_time, start_time + seconds, roles)
        phases = (
            f"{phase}={1e3 * statistics.median(run[2].phase_seconds[phase] for run in runs):.1f}"
            for phase in status.phase_seconds
        )
        print(
            f"{share}: {1e3 * seconds:.1f} ms ({1e3 * runs[0][0]:.1f} to {1e3 * runs[-1][0]:.1f})",
            *phases,
            f"first={1e3 * first_seconds:.0f}",
        )


if __name__ == "__main__":
    main()
