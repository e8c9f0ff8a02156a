"""Runs one seed, on a local platform or on deployed clusters, and saves its history."""

import os
import random
import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import msgspec

import shardwire.config
from chaos import final_phase
from chaos.client_process import CONFIG_FILE, ClientProcess
from chaos.defects import DEFECTS_VARIABLE
from chaos.history import (
    ACTIVITY_MARKER,
    CORRUPTION_MARKER,
    FINAL_CLIENT,
    PROBE_CLIENT,
    SIDES,
    Activity,
    Cap,
    Request,
    Side,
    Violation,
    append_record,
)
from chaos.injector import Injector
from chaos.model import generate_batch
from chaos.monitor import record_samples, take_sample
from chaos.node_faults import get_switches
from chaos.node_memory import check_node_memory
from chaos.profiles import Profile, WorkloadOptions
from chaos.recorder import Recorder
from chaos.schedule import NETWORK_KINDS
from chaos.workload import WorkloadConfig

ERROR_MARKERS = ("Traceback (most recent call last)", "Fatal Python error")
_LINK_MBIT = 1000
_LOG_TIMEOUT = 5.0
_STATIC_ROW_COUNT = 400_000
# No array grows beyond this multiple of max_row_count.
_MAX_GROWTH_FACTOR = 16


@contextmanager
def run_workload(
    seed: int,
    profiles: dict[Side, str],
    directory: Path,
    options: WorkloadOptions,
    suspend_domain: final_phase.SuspendDomain = nullcontext,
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
        short_stall_timeout=options.short_stall_timeout,
        replicas=options.replicas or None,
        retains_versions=options.retains_versions,
    )
    (directory / CONFIG_FILE).write_bytes(msgspec.json.encode(config))
    with closing(Recorder(FINAL_CLIENT, directory, profiles)) as recorder:
        baselines = {side: final_phase.measure_usage(recorder, side) for side in SIDES}
        name, row_count = f"{config.prefix}positions", _MAX_GROWTH_FACTOR * options.max_row_count
        recorder.execute(Request("find_sample", "source", name, operand=row_count))
        for side in SIDES:
            _fill_cluster(recorder, config, side, options)
        with ExitStack() as resources:
            resources.enter_context(record_samples(profiles, directory))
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
        final_phase.resolve_transfers(recorder, config)
        repair_deadline = time.monotonic() + options.cleanup_timeout
        final_phase.wait_for_expiry(recorder, baselines, options.cleanup_timeout)
        final_phase.verify_and_drop_arrays(
            recorder, config, max(repair_deadline - time.monotonic(), 0), suspend_domain
        )
        final_phase.record_final_usage(recorder, baselines, options.cleanup_timeout)


def _fill_cluster(
    recorder: Recorder, config: WorkloadConfig, side: Side, options: WorkloadOptions
) -> None:
    generator = random.Random(f"{config.seed}/{side}")
    while take_sample(recorder.clients[side], side).used_fraction < options.fill_fraction:
        scale = 1 + options.fill_jitter * generator.uniform(-1, 1)
        batch = generate_batch(generator, int(scale * _STATIC_ROW_COUNT))
        name = f"{config.prefix}static_{batch.id}"
        request = Request("create", side, name, contents=(batch,), replicas=config.replicas)
        if not (operation := recorder.execute(request)).is_successful:
            raise RuntimeError(f"cannot fill the {side}: {operation.format_summary()}")


def run_local_seed(seed: int, directory: Path, profile: Profile) -> None:
    """Odd seeds leave payloads unencrypted, so that only checksums can detect corruption."""
    if os.geteuid() != 0 and (omitted_kinds := sorted(set(profile.kinds) & set(NETWORK_KINDS))):
        message = f"the faults {omitted_kinds} need root and never ran; omit them with --kinds"
        append_record(directory, "runner", Violation("error", message))
        profile = replace(profile, kinds=tuple(k for k in profile.kinds if k not in NETWORK_KINDS))
    if profile.core_count:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-profile.core_count :])
    with patch.dict(os.environ, {DEFECTS_VARIABLE: " ".join(profile.defects)}):
        platform = shardwire.LocalPlatform(
            {"source": profile.source_node_count, "destination": profile.destination_node_count},
            catalog="etcd",
            link_mbit=_LINK_MBIT if set(profile.kinds) & set(NETWORK_KINDS) else None,
            node_memory_bytes=profile.node_memory_bytes,
            tls=seed % 2 == 0,
            core_count=2,
            # With 0, every fault affects the small arrays too.
            min_shard_bytes=0 if seed % 3 else shardwire.config.DEFAULT_MIN_SHARD_BYTES,
            preload=["chaos.preload"],
        )
    with platform:
        platform.connect("source").limit_destination("destination", node_mbit=profile.sender_mbit)
        append_record(directory, "runner", Cap(profile.sender_mbit * 1e6 / 8))
        if profile.workload.retains_versions:
            _separate_backup_directories(platform, SIDES[seed // 2 % 2])
        profiles = {side: str(platform.get_profile_path(side)) for side in SIDES}
        has_copies = profile.workload.replicas != 1
        suspend = partial(_suspend_domain, platform, seed) if has_copies else nullcontext
        try:
            with (
                check_node_memory(platform, directory),
                run_workload(seed, profiles, directory, profile.workload, suspend) as clients,
            ):
                Injector(platform, clients, directory).inject_faults(seed, profile)
            _log_remaining_objects(platform)
        finally:
            _check_logs(save_node_logs(platform, directory), directory, profile)


@contextmanager
def _suspend_domain(platform: shardwire.LocalPlatform, seed: int, side: Side) -> Iterator[None]:
    """Each node of a local platform is its own failure domain. A restart would free its leaks."""
    node = random.Random(f"{seed}/{side}").choice(platform.list_nodes(side))
    node.pause()
    try:
        yield
    finally:
        node.resume()


def _log_remaining_objects(platform: shardwire.LocalPlatform) -> None:
    """The logs then identify a leak."""
    switches = [get_switches(node) for side in SIDES for node in platform.list_nodes(side)]
    for each in switches:
        each.logs_objects = True
    deadline = time.monotonic() + _LOG_TIMEOUT
    while any(each.logs_objects for each in switches) and time.monotonic() < deadline:
        time.sleep(_LOG_TIMEOUT / 100)


def _separate_backup_directories(platform: shardwire.LocalPlatform, side: Side) -> None:
    """The other cluster keeps its shared directory."""
    for node in platform.list_nodes(side):
        node.kill()
        path = f"{node.config.backup_directory}/{node.config.node}"
        node.config = msgspec.structs.replace(node.config, backup_directory=path)
        node.start()


def save_node_logs(platform: shardwire.LocalPlatform, directory: Path) -> dict[Path, str]:
    logs = {
        directory / f"{side}-{node.config.node}.log": node.read_log()
        for side in SIDES
        for node in platform.list_nodes(side)
    }
    for path, log in logs.items():
        path.write_text(log)
    return logs


def list_logged_errors(
    logs: dict[Path, str], markers: tuple[str, ...] = ERROR_MARKERS
) -> list[str]:
    return [f"{path} contains {m!r}" for path, log in logs.items() for m in markers if m in log]


def _check_logs(logs: dict[Path, str], directory: Path, profile: Profile) -> None:
    markers = ERROR_MARKERS + (() if "flip_bits" in profile.kinds else (CORRUPTION_MARKER,))
    activities, errors = Counter(), list_logged_errors(logs, markers)
    for log in logs.values():
        activities.update(re.findall(rf"{ACTIVITY_MARKER} (\w+)", log))
    errors += [f"{name} never ran" for name in profile.required_activities if not activities[name]]
    for name, round_count in activities.items():
        append_record(directory, "runner", Activity(name, round_count))
    for message in errors:
        append_record(directory, "runner", Violation("error", message))
