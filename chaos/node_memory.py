"""Checks the memory that each local node takes outside its block store."""

import os
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import shardwire
from chaos.history import SIDES, Violation, append_record
from shardwire.local.node import LocalNode

_INTERVAL_SECONDS = 0.1
# Listing processes and walking their page tables is costly, so most samples do neither.
_EXACT_SAMPLE_STRIDE = 20


def compute_memory_bound(budget_bytes: int) -> int:
    """Return what docs/deployment.md leaves outside the budget."""
    return 2 * 10**9 + budget_bytes * 7 // 100


def _sum_fields(pids: list[int], file_name: str, field: str) -> int:
    byte_count = 0
    for pid in pids:
        with suppress(OSError):
            lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
            byte_count += sum(int(each.split()[1]) << 10 for each in lines if field in each)
    return byte_count


def _measure_memory_files(pids: list[int]) -> int:
    """A worker lends these to its bulk processes."""
    sizes = {}
    for pid in pids:
        with suppress(OSError):
            for entry in list(os.scandir(f"/proc/{pid}/fd")):
                with suppress(OSError):
                    if os.readlink(entry).startswith("/memfd:"):
                        sizes[entry.stat().st_ino] = 512 * entry.stat().st_blocks
    return sum(sizes.values())


def _sample_nodes(nodes: list[LocalNode], stop: threading.Event) -> Counter[LocalNode]:
    peaks, pids, file_bytes = Counter(), {}, {}
    for index in count():
        is_exact = index % _EXACT_SAMPLE_STRIDE == 0
        for node in nodes:
            if is_exact:
                pids[node] = node.all_pids
                file_bytes[node] = _measure_memory_files(pids[node])
            # This counts the pages that forked processes share once for each.
            max_bytes = file_bytes[node] + _sum_fields(pids[node], "status", "RssAnon:")
            if is_exact or max_bytes > compute_memory_bound(node.config.memory_bytes):
                byte_count = file_bytes[node] + _sum_fields(pids[node], "smaps_rollup", "Pss_Anon:")
                peaks[node] = max(peaks[node], byte_count)
        if stop.wait(_INTERVAL_SECONDS):
            break
    return peaks


@contextmanager
def check_node_memory(platform: shardwire.LocalPlatform, directory: Path) -> Iterator[None]:
    """Record a violation for each node that exceeds its bound during the block."""
    nodes, stop = [node for side in SIDES for node in platform.list_nodes(side)], threading.Event()
    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(_sample_nodes, nodes, stop)
        try:
            yield
        finally:
            stop.set()
    print(f"peak bytes of a node outside its store: {max(sampling.result().values()):,}")
    for node, byte_count in sampling.result().items():
        if byte_count > (bound := compute_memory_bound(node.config.memory_bytes)):
            message = f"{node} took {byte_count:,} bytes outside its store, above {bound:,}"
            append_record(directory, "runner", Violation("P4", message))
