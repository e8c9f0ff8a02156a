"""Runs the memory workload under faults, and checks each node's memory outside its store."""

import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import shardwire
from chaos.history import load_history
from chaos.injector import Injector
from chaos.memory_workload import MemoryWorkload
from chaos.node_memory import check_node_memory
from chaos.profiles import PROFILES
from chaos.runner import list_logged_errors, save_node_logs

# A restart of a node or a worker would free what it has leaked.
_PROFILE = replace(
    PROFILES["standard"], kinds=("pause", "pause_worker", "kill_bulk", "pause_bulk", "corrupt")
)
# The sparse table stores 200 bytes for each row, and a query may take a quarter of the budget.
_BUDGET_BYTES_PER_ROW = 300


def run_memory_workload(
    seed: int, fault_count: int, directory: Path, row_count: int = 7_000_000, thread_count: int = 4
) -> list[str]:
    """Return the violations."""
    with shardwire.LocalPlatform(
        {"source": 2, "destination": 2},
        catalog="etcd",
        node_memory_bytes=_BUDGET_BYTES_PER_ROW * row_count,
        core_count=2,
        preload=["chaos.preload"],
    ) as platform:
        workload, stop = MemoryWorkload(platform, row_count), threading.Event()
        with check_node_memory(platform, directory), ThreadPoolExecutor(thread_count) as pool:
            workload.write_arrays()
            names = [f"slice{index}" for index in range(thread_count)]
            futures = [pool.submit(workload.run_rounds, name, seed, stop.is_set) for name in names]
            try:
                if fault_count:
                    profile = replace(_PROFILE, fault_count=fault_count)
                    Injector(platform, [], directory).inject_faults(seed, profile)
            finally:
                stop.set()
        logs = save_node_logs(platform, directory)
    print("rounds:", sum(future.result() for future in futures if not future.exception()))
    errors = filter(None, (future.exception() for future in futures))
    violations = ["".join(traceback.format_exception(error)) for error in errors]
    violations += [violation.message for violation in load_history(directory).violations]
    return violations + list_logged_errors(logs)
