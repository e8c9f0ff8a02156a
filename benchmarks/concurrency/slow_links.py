"""Small commands beside a bulk pull on very slow links. Requires root and etcd."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa

import shardwire
from benchmarks.overload.load import generate_table, measure_call

LOCAL_ROW_COUNT = 200_000
COMMAND_INTERVAL_SECONDS = 0.25


def run_limit_query(client, array, index):
    table = client.query(f"SELECT * FROM {array} WHERE id >= {index * 997} LIMIT 20")
    assert table["id"].to_pylist() == list(range(index * 997, index * 997 + 20))


def run_append(client, array, index):
    client.write(array, generate_table(10**9 + index, 1), mode="append")


def run_tiny_pull(client, index):
    where = f"id >= {index * 100} AND id < {index * 100 + 100}"
    assert client.pull("source", "local", name=f"tiny_{index}", where=where).wait().row_count == 100


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-mbit", type=float, default=10)
    parser.add_argument("--source-nodes", type=int, default=8)
    parser.add_argument("--destination-nodes", type=int, default=24)
    parser.add_argument("--tiny-pulls", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=20, help="duration of the bulk pull")
    arguments = parser.parse_args()
    sizes = {"source": arguments.source_nodes, "lab": arguments.destination_nodes}
    row_count = int(arguments.seconds * arguments.link_mbit * 1e6 / 64 * min(sizes.values()))
    with shardwire.LocalPlatform(sizes, catalog="etcd", link_mbit=1000) as platform:
        clients = {name: platform.connect(name) for name in sizes}
        values = np.random.default_rng(0).integers(0, 2**63, row_count)
        clients["source"].write("bulk", pa.table({"x": values}))
        commands = {}
        for name, client in clients.items():
            client.write("local", generate_table(0, LOCAL_ROW_COUNT))
            commands[f"LIMIT on {name}"] = partial(run_limit_query, client, "local")
            commands[f"append on {name}"] = partial(run_append, client, "local")
        for command in commands.values():
            command(0)
        platform.network.set_link_rate(arguments.link_mbit)

        puller, futures = platform.connect("lab"), []
        with ThreadPoolExecutor(400) as pool:
            bulk_pull = pool.submit(puller.pull("source", "bulk").wait)
            for index in range(int(arguments.seconds / COMMAND_INTERVAL_SECONDS)):
                if index == 8:
                    pulls = pool.map(partial(run_tiny_pull, puller), range(arguments.tiny_pulls))
                futures += [
                    pool.submit(measure_call, name, partial(command, index), time.monotonic())
                    for name, command in commands.items()
                ]
                time.sleep(COMMAND_INTERVAL_SECONDS)
            list(pulls)
            assert bulk_pull.result().row_count == row_count
    samples = [future.result() for future in futures]
    for name in commands:
        seconds = [sample.seconds for sample in samples if sample.command == name]
        print(f"{name}: p50 {np.median(seconds):.2f} s, p99 {np.percentile(seconds, 99):.2f} s")
    for error in {sample.error for sample in samples} - {None}:
        print(error)
    return int(any(sample.error for sample in samples))


if __name__ == "__main__":
    sys.exit(main())
