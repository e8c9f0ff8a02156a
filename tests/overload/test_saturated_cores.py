"""Latency on saturated cores. These tests are slow, so they run only with --full-scale."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest

import shardwire
from benchmarks.processes import occupy_cores
from chaos.history import load_history
from chaos.latency_checks import check_latency
from chaos.profiles import PROFILES
from chaos.runner import run_local_seed
from shardwire.sample_data import generate_events
from tests.conftest import IDLE_CORE_COUNT
from tests.overload.probes import (
    assert_prompt,
    connect_to_node,
    prepare_clients,
    probe_latency,
    start_platform,
)
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    generate_random_table,
    list_processes,
    measure_seconds,
    requires_etcd,
    requires_root,
)

pytestmark = [
    requires_etcd,
    requires_root,
    pytest.mark.skipif("not config.getoption('full_scale')", reason="needs --full-scale"),
    pytest.mark.idle_cores,
    pytest.mark.timeout(900),
]

ROW_COUNT, BATCH_ROW_COUNT = 32_000_000, 250_000
AGGREGATE = "SELECT {0}, count(*), sum(channel), max(value) FROM events WHERE {1} GROUP BY {0}"


@pytest.fixture
def cores():
    all_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, all_cores[:IDLE_CORE_COUNT])
    yield all_cores[:IDLE_CORE_COUNT]
    os.sched_setaffinity(0, all_cores)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="GL2: updates exceed 2 s beside faults on saturated cores",
)
def test_commands_are_prompt_beside_faults(cores, tmp_path):
    """P3.a, GL2."""
    run_local_seed(1, tmp_path, replace(PROFILES["standard"], fault_count=45))

    assert [violation.message for violation in check_latency(load_history(tmp_path))] == []


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="EH1: commands exceed 2 s beside faults on cores that other programs use",
)
def test_commands_are_prompt_beside_faults_on_shared_cores(cores, tmp_path):
    """P3.a, EH1: the workload is light, and a process spins on each core."""
    profile = replace(PROFILES["standard"], fault_count=20, workload=PROFILES["overload"].workload)
    with occupy_cores():
        run_local_seed(1, tmp_path, profile)

    assert [violation.message for violation in check_latency(load_history(tmp_path))] == []


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="BC3: commands exceed 2 s while saturated cores serve the backlog of an overload",
)
def test_commands_are_prompt_after_an_overload(cores, tmp_path):
    """P3.b, BC3."""
    run_local_seed(1, tmp_path, replace(PROFILES["overload"], fault_count=2))

    assert [violation.message for violation in check_latency(load_history(tmp_path))] == []


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="SX14: changes exceed 2 s beside a burst of pulls on full links",
)
def test_commands_are_prompt_beside_a_burst_of_pulls_on_full_links(cores):
    """P3.a, SX14: twelve pulls fill 10 Mbit/s links, and 100 more start through one node."""
    with start_platform(4, 4) as platform, ThreadPoolExecutor(100) as pool:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(20))
        with probe_latency({"mother": mother, "lab": lab}, interval=0.4) as samples:
            platform.network.set_link_rate(10)
            for index in range(12):
                lab.pull("mother", "bulk", name=f"large{index}")
            time.sleep(2)
            pulls = [
                pool.submit(lab.pull, "mother", "tiny", name=f"copy{index}") for index in range(100)
            ]
            time.sleep(11)
        for pull in pulls:
            pull.result()
        assert_prompt(samples)


def select_newest(share):
    return f"event_id >= {int(ROW_COUNT * (1 - share))}"


@pytest.mark.parametrize("has_paused_node", [False, True])
def test_aggregates_are_prompt_beside_twelve_pulls(cores, has_paused_node):
    """P3.a, JO8, MJ1: each source core has about the data and the queries of `benchmarks.peak`."""
    filters = [select_newest(share) for share in (0.075, 0.04, 0.03, 0.025, 0.02, 0.01)]
    filters += ["value > 925.5", "is_alarm", "value BETWEEN 100.5 AND 145.5", "channel < 45"]
    filters += ["is_alarm AND value > 300.5", "channel > 970 AND value > 400.5"]
    destinations = [f"lab{index}" for index in range(len(filters))]
    clusters = {"mother": 2 + has_paused_node} | dict.fromkeys(destinations, 1)
    with (
        shardwire.LocalPlatform(
            clusters,
            node_memory_bytes=3 << 30,
            core_count=1,
            catalog="etcd" if has_paused_node else "sqlite",
        ) as platform,
        ThreadPoolExecutor(200) as pool,
    ):
        mother = connect_to_node(platform, "mother", 0)
        start_rows = range(0, ROW_COUNT, BATCH_ROW_COUNT)
        mother.write("events", (generate_events(0, row, BATCH_ROW_COUNT) for row in start_rows))
        for cluster in clusters:
            for process in list_processes(platform, cluster):
                for thread in process.threads():
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(
                            thread.id, cores[:2] if cluster == "mother" else cores[2:]
                        )

        def run_pull(cluster, where):
            platform.connect(cluster).pull("mother", "events", where=where).wait()

        def start_query(key, where):
            return pool.submit(measure_seconds, lambda: mother.query(AGGREGATE.format(key, where)))

        idle_seconds = start_query("site", select_newest(0.01)).result()
        pulls = [pool.submit(run_pull, *pair) for pair in zip(destinations, filters, strict=True)]
        aggregates, full_scans = [], []
        if has_paused_node:
            platform.get_node("mother", 2).pause()
        while not all(pull.done() for pull in pulls):
            if len(aggregates) % 12 == 0:
                full_scans.append(start_query("is_alarm", "value > 900.5"))
            aggregates.append(start_query("site", select_newest(0.01)))
            time.sleep(0.25)
        for pull in pulls:
            pull.result()
        max_seconds, max_scan_seconds = (
            max(future.result() for future in futures) for futures in (aggregates, full_scans)
        )
        print(f"{len(aggregates)=} {idle_seconds=:.2f} {max_seconds=:.2f} {max_scan_seconds=:.2f}")
        assert max_seconds < MAX_LATENCY_SECONDS
