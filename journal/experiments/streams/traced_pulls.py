"""Alternates variants of one pull, and prints medians of where its streams spend their time.

Arguments: TABLE GIGABYTES CORES RUNS, then SHARE/LINK_MBIT/VARIANT/VARIANT..., where a variant is
KEY=NUMBER,... for traced_nodes.py. Times are ms. Each stage has wall and CPU time for each core.
The last run of each variant is verified.
"""

# ruff: noqa
import json, os, sys, time
from collections import defaultdict
from pathlib import Path
from statistics import median

import shardwire
from benchmarks.dataset import create_data_directory, define_dataset, write_dataset
from benchmarks.oracle import Oracle
from benchmarks.processes import CpuMeter, create_process_pool, pin_nodes
from benchmarks.shardwire_system import ShardwireSystem
from benchmarks.slices import build_predicate


def measure_pull(system, predicate, variant, path, cores, oracle):
    path.write_text(
        json.dumps({k: int(v) for k, v in (o.split("=") for o in variant.split(",") if o)})
    )
    system.prepare_run()
    time.sleep(0.1)
    (log := Path(f"{path}.log")).write_text("")
    get_bytes = lambda: system.topology.network.get_byte_counters()[0].sent_bytes
    sent, meters, start = (
        get_bytes(),
        list(map(CpuMeter, system.list_node_pids())),
        time.monotonic(),
    )
    system.transfer_slice(predicate)
    result = {
        "T": time.monotonic() - start,
        "cpu": meters[0].read_seconds(),
        "/": meters[1].read_seconds(),
    }
    result |= {
        "MB": (get_bytes() - sent) / 1e9,
        "cnt": system.collect_details()["status"]["phase_seconds"]["count"],
    }
    spans = defaultdict(list)
    for kind, pid, first, last, cpu in map(str.split, log.read_text().splitlines()):
        spans[kind].append((float(first) - start, float(last) - start, float(cpu), pid))
    starts, ends = (sorted(span[side] for span in spans["request"]) for side in (0, 1))
    ends = sorted({span[3]: span[1] for span in spans["request"]}.values())
    result |= {
        "n": len(starts) / 1e3,
        "p": len(ends) / 1e3,
        "go": starts[0],
        "-": starts[:cores][-1],
        "end": ends[0],
        "~": median(ends),
        "--": ends[-1],
    }
    result["rx"] = max(span[1] for span in spans["receive"])
    for kind in ("gather", "send", "index", "report"):
        result[kind[0]] = sum(span[1] - span[0] for span in spans[kind]) / cores
        if kind in ("gather", "send"):
            result["/" * (2 + (kind == "send"))] = sum(span[2] for span in spans[kind]) / cores
    path.write_text("{}")
    if oracle:
        system.verify_result(oracle)
    else:
        system._destination.drop(system._result_name)
    return result


def main():
    table, gigabytes, cores, runs = (
        sys.argv[1],
        float(sys.argv[2]),
        int(sys.argv[3]),
        int(sys.argv[4]),
    )
    with create_data_directory() as directory:
        os.environ["VARIANT_PATH"] = str(path := directory / "variant")
        path.write_text("{}")
        options = dict(catalog="etcd", link_mbit=10_000, core_count=cores, preload=["traced_nodes"])
        with (
            create_process_pool() as pool,
            shardwire.LocalPlatform({"mother": 1, "lab": 1}, **options) as platform,
        ):
            write_dataset(pool, directory, dataset := define_dataset(table, gigabytes, 1, 1))
            system = ShardwireSystem(platform, pool, 1, 1)
            system.max_dropped_bytes = gigabytes * 1e9 / 2
            pin_nodes(system.list_node_pids(), cores)
            platform.network.set_link_rate(None)
            system.load_dataset(directory, dataset, None)
            oracles = {}
            for case in sys.argv[5:]:
                share, link_mbit, *variants = case.split("/")
                predicate, results = (
                    build_predicate(dataset, f"scattered-{share}"),
                    defaultdict(list),
                )
                for _ in range(0 if oracles else 7):
                    measure_pull(system, predicate, "", path, cores, None)
                oracle = oracles[share] = oracles.get(share) or Oracle(
                    pool, directory, 1, predicate
                )
                platform.network.set_link_rate(int(link_mbit) or None)
                measure_pull(system, predicate, "", path, cores, None)
                for run in range(runs):
                    for variant in variants:
                        arguments = (
                            predicate,
                            variant,
                            path,
                            cores,
                            oracle if run == runs - 1 else None,
                        )
                        results[variant].append(measure_pull(system, *arguments))
                print(f"{table} {share} L{link_mbit} c{cores}")
                for variant, each in results.items():
                    cells = (
                        f"{'/' if k[0] == '/' else k if k[0] in '-~' else ' ' + k}{1e3 * median(r[k] for r in each):.0f}"
                        for k in each[0]
                    )
                    print(variant, *cells, sep="", flush=True)


if __name__ == "__main__":
    main()
