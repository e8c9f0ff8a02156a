"""Starts many small pulls at once, and prints when they were accepted and replicated."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import shardwire
from benchmarks.processes import read_cpu_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pulls", type=int, default=400)
    parser.add_argument("--preload", nargs="*", default=[], help="modules for the nodes")
    arguments = parser.parse_args()
    with (
        shardwire.LocalPlatform(
            {"mother": 3, "lab": 2}, catalog="etcd", core_count=2, preload=arguments.preload
        ) as platform,
        ThreadPoolExecutor(arguments.pulls) as pool,
    ):
        mother, lab = map(platform.connect, ("mother", "lab"))
        mother.write("tiny", {"id": list(range(100))})
        lab.pull("mother", "tiny").wait(60, replicated=True)

        def run_pull(index):
            transfer = lab.pull("mother", "tiny", name=f"copy{index}")
            seconds = time.monotonic() - start_time
            assert transfer.wait(300, replicated=True).row_count == 100
            return seconds

        def read_counters():
            return {
                f"{cluster}_{role}": read_cpu_seconds(
                    node.pids[index] for node in platform.list_nodes(cluster)
                )
                for cluster in ("mother", "lab")
                for index, role in enumerate(("control", "worker"))
            } | {"client": time.process_time()}

        before, start_time = read_counters(), time.monotonic()
        accept_seconds = max(pool.map(run_pull, range(arguments.pulls)))
        print(
            f"accepted={accept_seconds:.2f} replicated={time.monotonic() - start_time:.2f} s; CPU:",
            *(f"{name}={seconds - before[name]:.1f}" for name, seconds in read_counters().items()),
        )


if __name__ == "__main__":
    main()
