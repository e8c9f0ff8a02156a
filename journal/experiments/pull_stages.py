"""Time repeated pulls of repeated batches, and print where the time goes. Rows are not checked.

python -m journal.experiments.pull_stages --nodes 1 1 --cores 16 --gigabytes 10 \
    --overrides "" rpc.payload.SEGMENT_BYTES=1000000
"""

import argparse
import ast
import importlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

SAMPLE_PATH = Path(__file__).parents[2] / "build" / "chunk-samples.txt"


def apply_overrides() -> None:
    for assignment in filter(None, os.environ.get("OVERRIDES", "").split(";")):
        name, value = assignment.split("=")
        module, attribute = name.rsplit(".", 1)
        setattr(importlib.import_module(f"shardwire.{module}"), attribute, ast.literal_eval(value))


def log_samples() -> None:
    from shardwire.scan.tuning import LinkTuner

    record_chunk, lines = LinkTuner.record_chunk, []

    def record_and_log(tuner, sample):
        record_chunk(tuner, sample)
        seconds = (sample.sender_seconds, sample.receive_seconds, sample.receiver_seconds)
        lines.append(" ".join(map(str, (sample.effort, *(1000 * each for each in seconds)))))
        if len(lines) == 1:
            threading.Timer(1.5, save_lines).start()

    def save_lines():
        SAMPLE_PATH.write_text("\n".join(lines))
        lines.clear()

    SAMPLE_PATH.parent.mkdir(exist_ok=True)
    LinkTuner.record_chunk = record_and_log


def format_samples() -> str:
    """Return one receiver's chunks in 1.5 s, their mean effort, and the ms of their stages."""
    time.sleep(1.6)
    rows = [list(map(float, line.split())) for line in SAMPLE_PATH.read_text().splitlines()]
    return f"{len(rows)}x" + "/".join(f"{sum(c) / len(c):.1f}" for c in zip(*rows, strict=False))


def run_case(arguments, table_name, core_count, overrides):
    import pyarrow as pa

    import shardwire
    from benchmarks.dataset import define_dataset
    from benchmarks.processes import pin_nodes, read_cpu_seconds
    from benchmarks.shardwire_system import wait_until_empty
    from benchmarks.slices import build_predicate, format_where
    from benchmarks.tables import TABLES

    # The client needs them too, so each case must also set those of the earlier ones.
    os.environ["OVERRIDES"] = overrides
    apply_overrides()
    values = ",".join(assignment.partition("=")[2] for assignment in overrides.split(";"))
    clusters = dict(zip(("source", "lab"), arguments.nodes, strict=True))
    dataset = define_dataset(table_name, arguments.gigabytes, clusters["source"], 1)
    batch_count = max(1, round(arguments.gigabytes / clusters["source"] / 0.05))
    batch_rows = dataset.row_count // clusters["source"] // batch_count
    generate = TABLES[table_name].generate_batch
    with ThreadPoolExecutor() as pool:
        batches = list(pool.map(lambda i: generate(1, i * batch_rows, batch_rows), range(4)))
    shard = pa.Table.from_batches([batches[index % 4] for index in range(batch_count)])
    with shardwire.LocalPlatform(
        clusters,
        catalog="etcd",
        link_mbit=10_000,
        core_count=core_count or None,
        preload=["journal.experiments.pull_stages", *arguments.preload],
    ) as platform:
        platform.network.set_link_rate(None)
        nodes = [[platform.get_node(c, i).pids for i in range(n)] for c, n in clusters.items()]
        sides = [[pid for pids in side for pid in pids] for side in nodes]
        source, lab = map(platform.connect, clusters)
        source.write_shards("t", [shard] * clusters["source"])
        if arguments.pin:
            pin_nodes(nodes[0] + nodes[1], core_count)
        for link_mbit, slice_name in product(arguments.link_mbit, arguments.slice):
            platform.network.set_link_rate(link_mbit or None)
            where, times = format_where(build_predicate(dataset, slice_name)), []
            if arguments.show_pids:
                print(nodes[0][0], nodes[1][0], flush=True)
            for _ in range(arguments.runs):
                wait_until_empty(lab)
                start_time, start_cpu = time.perf_counter(), list(map(read_cpu_seconds, sides))
                transfer = lab.pull("source", "t", where=where)
                status = transfer.wait(600)
                times.append(time.perf_counter() - start_time)
                cpu = [read_cpu_seconds(s) - c for s, c in zip(sides, start_cpu, strict=True)]
                transfer.wait(600, replicated=True)
                replicated_seconds = time.perf_counter() - start_time
                lab.drop("t")
            stages = {name: status.phase_seconds[name] for name in ("count", "stream")}
            print(
                f"{table_name[:6]} {slice_name[-5:]} c{core_count} l{link_mbit} {values}:",
                *(f"{seconds:.3f}" for seconds in times),
                f"[{replicated_seconds:.2f}] {status.wire_bytes / 1e6:.0f}MB",
                f"n{status.peak_stream_count} cpu {cpu[0]:.2f}/{cpu[1]:.2f}",
                *(f"{name[:3]}={seconds:.3f}" for name, seconds in stages.items()),
                format_samples(),
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", nargs=2, type=int, default=[1, 1])
    parser.add_argument("--cores", nargs="+", type=int, default=[0])
    parser.add_argument("--table", nargs="+", default=["events"])
    parser.add_argument("--slice", nargs="+", default=["scattered-30"])
    parser.add_argument("--link-mbit", nargs="+", type=int, default=[0])
    parser.add_argument("--overrides", nargs="+", default=[""])
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--runs", type=int, default=4)
    parser.add_argument("--pin", action="store_true")
    parser.add_argument("--preload", nargs="+", default=[])
    parser.add_argument("--show-pids", action="store_true")
    arguments = parser.parse_args()
    for case in product(arguments.table, arguments.cores, arguments.overrides):
        run_case(arguments, *case)


if __name__ == "__main__":
    main()
else:
    apply_overrides()
    log_samples()
