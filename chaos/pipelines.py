"""Runs pipelines of combined features under faults, and then looks for leaks outside the store."""

import threading
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import psutil

import shardwire
from chaos.history import SIDES, load_history
from chaos.injector import Injector
from chaos.node_memory import check_node_memory
from chaos.pipeline_workload import Pipeline
from chaos.profiles import PROFILES
from chaos.runner import list_logged_errors, save_node_logs
from shardwire.local.node import LocalNode

_PROFILE = replace(
    PROFILES["standard"],
    kinds=(
        *("kill", "pause", "kill_all", "wipe", "wipe_committed", "kill_worker", "kill_leader"),
        *("kill_bulk", "pause_bulk", "crash_bulk", "isolate", "cut_one_way", "reset", "corrupt"),
    ),
)
_PIPELINE_COUNT = 3
_ROW_COUNT = 120_000
_SENDER_MBIT = 40
_CLEANUP_TIMEOUT_SECONDS = 90.0
# What an empty node may keep. docs/deployment.md allows 2 GB beyond the budget.
_NODE_LIMITS = {"store_bytes": 16 << 20, "resident_bytes": 2 * 10**9, "zombie_count": 0}


def run_pipelines(seed: int, fault_count: int, directory: Path) -> list[str]:
    """Return the violations. Odd seeds leave payloads unencrypted."""
    with shardwire.LocalPlatform(
        {"source": 3, "destination": 4},
        catalog="etcd",
        link_mbit=1000,
        node_memory_bytes=1 << 30,
        tls=seed % 2 == 0,
        core_count=2,
        preload=["chaos.preload"],
    ) as platform:
        platform.connect("source").limit_destination("destination", node_mbit=_SENDER_MBIT)
        pipelines = [Pipeline(f"p{i}", seed, platform, directory) for i in range(_PIPELINE_COUNT)]
        try:
            with check_node_memory(platform, directory):
                violations = _run_faults(platform, pipelines, seed, fault_count, directory)
            violations = violations or _check_end(platform, pipelines)
        finally:
            logs = save_node_logs(platform, directory)
    history = load_history(directory)
    print("faults:", dict(Counter(fault.kind for fault in history.faults if fault.is_triggered)))
    print("calls:", dict(sorted(sum((each.counts for each in pipelines), Counter()).items())))
    violations += [violation.message for violation in history.violations]
    return violations + list_logged_errors(logs)


def _run_faults(
    platform: shardwire.LocalPlatform,
    pipelines: list[Pipeline],
    seed: int,
    fault_count: int,
    directory: Path,
) -> list[str]:
    stop = threading.Event()
    with ThreadPoolExecutor(len(pipelines)) as pool:
        futures = [pool.submit(each.run_steps, _ROW_COUNT, stop.is_set) for each in pipelines]
        try:
            profile = replace(_PROFILE, fault_count=fault_count)
            Injector(platform, [], directory).inject_faults(seed, profile)
        finally:
            stop.set()
    errors = filter(None, (future.exception() for future in futures))
    return ["".join(traceback.format_exception(error)) for error in errors]


def _check_end(platform: shardwire.LocalPlatform, pipelines: list[Pipeline]) -> list[str]:
    with ThreadPoolExecutor(len(pipelines)) as pool:
        list(pool.map(Pipeline.check_arrays, pipelines))
        list(pool.map(Pipeline.drop_arrays, pipelines))
    deadline = time.monotonic() + _CLEANUP_TIMEOUT_SECONDS
    while (leaks := list(_iterate_leaks(platform))) and time.monotonic() < deadline:
        time.sleep(1.0)
    usages = [_measure_node(node) for side in SIDES for node in platform.list_nodes(side)]
    print("largest usage of an empty node:", {k: max(u[k] for u in usages) for k in usages[0]})
    return leaks


def _iterate_leaks(platform: shardwire.LocalPlatform) -> Iterator[str]:
    for side in SIDES:
        with platform.connect(side) as client:
            status, names = client.get_status(), client.list_arrays()
        byte_count = sum(node.used_bytes + node.reserved_bytes for node in status.nodes)
        if names or byte_count or status.pin_count:
            yield f"the {side} keeps {names=}, {byte_count=}, pin_count={status.pin_count}"
        for node in platform.list_nodes(side):
            for name, value in _measure_node(node).items():
                if value > _NODE_LIMITS.get(name, value):
                    yield f"{node} keeps {name}={value}, expected at most {_NODE_LIMITS[name]}"


def _measure_node(node: LocalNode) -> Counter[str]:
    usage = Counter(dict.fromkeys(_NODE_LIMITS, 0))
    for path in Path(node.config.store_directory).rglob("*"):
        with suppress(FileNotFoundError):
            usage["store_bytes"] += 512 * path.stat().st_blocks
    control = psutil.Process(node.pids[0])
    for process in (control, *control.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            usage["zombie_count"] += process.status() == psutil.STATUS_ZOMBIE
            usage["resident_bytes"] += process.memory_full_info().pss
            usage["descriptor_count"] += process.num_fds()
            usage["thread_count"] += process.num_threads()
    return usage
