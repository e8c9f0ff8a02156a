"""Runs one seed, on a local platform or on deployed clusters, and saves its history."""

import os
import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import patch

import msgspec

import shardwire
from chaos import final_phase
from chaos.client_process import CONFIG_FILE, ClientProcess
from chaos.defects import DEFECTS_VARIABLE
from chaos.history import (
    CORRUPTION_MARKER,
    FINAL_CLIENT,
    PROBE_CLIENT,
    SIDES,
    Side,
    Violation,
    append_record,
)
from chaos.injector import Injector
from chaos.recorder import Recorder
from chaos.schedule import FAULT_KINDS, NETWORK_KINDS
from chaos.workload import WorkloadConfig

_ERROR_MARKERS = ("Traceback (most recent call last)", "Fatal Python error", CORRUPTION_MARKER)
_LINK_MBIT = 1000
_NODE_MEMORY_BYTES = 1 << 30
# At this rate for each sender, a transfer of a few megabytes lasts long enough to meet a fault.
_TRANSFER_MBIT = 8


@dataclass(frozen=True, kw_only=True)
class WorkloadOptions:
    client_count: int = 3
    thread_count: int = 3
    max_row_count: int = 150_000
    stall_timeout: float = 60.0
    # A killed client's pins and staged rows expire after 20 s.
    cleanup_timeout: float = 90.0


@dataclass(frozen=True, kw_only=True)
class PlatformOptions:
    source_node_count: int = 5
    destination_node_count: int = 4
    fault_count: int = 100
    kinds: tuple[str, ...] = tuple(
        kind for kind in FAULT_KINDS if os.geteuid() == 0 or kind not in NETWORK_KINDS
    )
    defects: tuple[str, ...] = ()


@contextmanager
def run_workload(
    seed: int, profiles: dict[Side, str], directory: Path, options: WorkloadOptions
) -> Iterator[list[ClientProcess]]:
    """Run clients for the duration of the block, then the final phase."""
    config = WorkloadConfig(
        seed=seed,
        profiles=profiles,
        prefix=f"chaos_{os.urandom(3).hex()}_",
        start_time=time.monotonic(),
        start_unix_time=time.time(),
        thread_count=options.thread_count,
        max_row_count=options.max_row_count,
        stall_timeout=options.stall_timeout,
    )
    (directory / CONFIG_FILE).write_bytes(msgspec.json.encode(config))
    with closing(Recorder(FINAL_CLIENT, directory, profiles)) as recorder:
        baselines = {side: final_phase.measure_usage(recorder, side) for side in SIDES}
        with ExitStack() as resources:
            clients = []
            for name in [PROBE_CLIENT, *(f"client{i}" for i in range(options.client_count))]:
                clients.append(ClientProcess(name, directory))
                resources.callback(clients[-1].kill)
            for client in clients:
                client.wait_until_ready()
            yield clients[1:]
            for client in clients:
                client.request_stop()
            for client in clients:
                client.wait_for_exit()
        final_phase.verify_and_drop_arrays(recorder, config, options.cleanup_timeout)
        final_phase.record_final_usage(recorder, baselines, options.cleanup_timeout)


def run_local_seed(
    seed: int, directory: Path, options: PlatformOptions, workload: WorkloadOptions
) -> None:
    """Odd seeds leave payloads unencrypted, so that only checksums can detect corruption."""
    with patch.dict(os.environ, {DEFECTS_VARIABLE: " ".join(options.defects)}):
        platform = shardwire.LocalPlatform(
            {"source": options.source_node_count, "destination": options.destination_node_count},
            catalog="etcd",
            link_mbit=_LINK_MBIT if set(options.kinds) & set(NETWORK_KINDS) else None,
            node_memory_bytes=_NODE_MEMORY_BYTES,
            tls=seed % 2 == 0,
            core_count=2,
            preload=["chaos.preload"],
        )
    with platform:
        platform.connect("source").limit_destination("destination", node_mbit=_TRANSFER_MBIT)
        profiles = {side: str(platform.get_profile_path(side)) for side in SIDES}
        try:
            with run_workload(seed, profiles, directory, workload) as clients:
                injector = Injector(platform, clients, directory)
                injector.inject_faults(seed, options.kinds, options.fault_count)
        finally:
            _save_node_logs(platform, directory)


def _save_node_logs(platform: shardwire.LocalPlatform, directory: Path) -> None:
    for side in SIDES:
        for node in platform.list_nodes(side):
            path = shutil.copy(node.log_path, directory / f"{side}-{node.config.node}.log")
            log = node.read_log()
            for marker in _ERROR_MARKERS:
                if marker in log:
                    violation = Violation("error", f"{path} contains {marker!r}")
                    append_record(directory, "runner", violation)
