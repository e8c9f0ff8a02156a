"""Samples both clusters' statuses and the machine's load during a run."""

import os
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import shardwire
from chaos.history import Sample, Side, append_record

_INTERVAL_SECONDS = 0.5


@contextmanager
def record_samples(profiles: Mapping[Side, str], directory: Path) -> Iterator[None]:
    stop = threading.Event()

    def sample_cluster(side: Side) -> None:
        with shardwire.connect(profiles[side], timeout=3) as client:
            while not stop.wait(_INTERVAL_SECONDS):
                with suppress(shardwire.DataUnavailableError):
                    append_record(directory, "samples", take_sample(client, side))

    with ThreadPoolExecutor(len(profiles)) as pool:
        results = pool.map(sample_cluster, profiles)
        try:
            yield
        finally:
            stop.set()
        list(results)


def take_sample(client: shardwire.Client, side: Side) -> Sample:
    status = client.get_status()
    nodes = [node for node in status.nodes if node.is_alive]
    return Sample(
        side,
        time.monotonic(),
        used_fraction=sum(node.used_bytes / node.budget_bytes / len(nodes) for node in nodes),
        max_node_fraction=max(
            ((n.used_bytes + n.reserved_bytes) / n.budget_bytes for n in nodes), default=0.0
        ),
        lost_row_count=status.lost_row_count,
        load_per_core=os.getloadavg()[0] / os.cpu_count(),
        node_fractions={n.node: round(n.used_bytes / n.budget_bytes, 4) for n in nodes},
    )
