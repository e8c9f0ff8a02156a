"""The latency of commands under load. Each test needs five otherwise idle cores."""

import itertools
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import numpy as np
import psutil
import pytest

import shardwire
from tests.overload.probes import (
    assert_prompt,
    build_keyword_filter,
    connect_to_node,
    generate_text_table,
    prepare_clients,
    probe_latency,
    start_platform,
)
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_samples,
    generate_random_table,
    list_processes,
    measure_seconds,
    requires_etcd,
    requires_root,
    wait_until,
)

pytestmark = [requires_etcd, requires_root]

# Promise P3 in guarantees.md.
RECOVERY_SECONDS = 10


def connect_new_user(platform, cluster, user):
    admin, credentials = platform.connect(cluster), platform.get_credentials(cluster)
    token = admin.create_user(user)
    admin.grant_access("write", "*", user=user)
    credentials = shardwire.ClientCredentials(cluster, credentials.ca_certificate, token)
    return connect_to_node(platform, cluster, 0, credentials=credentials)


@with_control
@pytest.mark.idle_cores
def test_small_commands_are_prompt_beside_pulls_with_costly_filters(has_trigger):
    """P3.a, B3: the control has 4 pulls instead of 12. Both saturate the cores."""
    with start_platform(2, 2) as platform:
        mother, lab = prepare_clients(platform, text=generate_text_table(8_000_000))
        with probe_latency({"mother": mother}) as samples:
            transfers = [
                lab.pull("mother", "text", name=f"copy{index}", where=build_keyword_filter(150))
                for index in range(12 if has_trigger else 4)
            ]
            time.sleep(20)
            for transfer in transfers:
                transfer.cancel()
        assert_prompt(samples)


@with_control
@pytest.mark.idle_cores
def test_small_appends_are_prompt_beside_long_queries_of_many_classes(has_trigger):
    """L6: 48 long queries have 48 classes, and in the control 24. Both saturate the cores."""
    with start_platform(1, 0) as platform, ThreadPoolExecutor(48) as pool:
        client = connect_to_node(platform, "mother", 0)
        client.write("text", generate_text_table(8_000_000))

        def run_query(index):
            alias, where = f"n{index % (48 if has_trigger else 24)}", build_keyword_filter(10)
            sql = f"SELECT count(*) AS {alias} FROM text WHERE {where}"
            return capture_error(lambda: client.query(sql, timeout=15))

        with probe_latency({"mother": client}, ["append"]) as samples:
            errors = list(pool.map(run_query, range(48)))
        print(Counter(type(error).__name__ for error in errors))
        assert_prompt(samples)


@with_control
@pytest.mark.idle_cores
def test_burst_of_one_user_does_not_delay_another_users_pull(has_trigger):
    """T12, P3.a: the control omits the 12 long pulls of the user "batch"."""
    with start_platform(2, 2) as platform:
        mother, _ = prepare_clients(platform, bulk=generate_random_table(100))
        mother.limit_destination("lab", node_mbit=40)
        users = {user: connect_new_user(platform, "lab", user) for user in ("batch", "ann", "bob")}
        names = (f"copy{index}" for index in itertools.count())
        monitor_names = (f"monitor{index}" for index in itertools.count())

        def pull_tiny_array(user, name):
            return measure_seconds(lambda: users[user].pull("mother", "tiny", name=name).wait())

        with collect_samples(lambda: pull_tiny_array("bob", next(monitor_names)), 1):
            for _ in range(12 if has_trigger else 0):
                users["batch"].pull("mother", "bulk", name=next(names))
            users["ann"].pull("mother", "bulk", name=next(names))
            seconds = pull_tiny_array("ann", next(names))
        print(f"\n{seconds=:.1f}")
        assert seconds <= MAX_LATENCY_SECONDS


@with_control
@pytest.mark.idle_cores
def test_small_commands_are_prompt_beside_queued_pulls(has_trigger):
    """P3.a, P3.b, T10: 700 pulls wait behind max_transfers, and in the control 100."""
    with start_platform(3, 2) as platform:
        mother, lab = prepare_clients(platform)
        mother.limit_destination("lab", max_transfers=0)

        def start_pull(index):
            return capture_error(lambda: lab.pull("mother", "tiny", name=f"copy{index}"))

        with probe_latency({"mother": mother, "lab": lab}, interval=1) as samples:
            with ThreadPoolExecutor(64) as pool:
                errors = list(pool.map(start_pull, range(700 if has_trigger else 100)))
            start_time = time.monotonic() + RECOVERY_SECONDS
            time.sleep(RECOVERY_SECONDS + 20)
        errors += [transfer.last_status.error for transfer in lab.list_transfers()]
        failures = [error for error in errors if error]
        print(f"{len(failures)} pulls failed: {failures[:1]}")
        assert_prompt(samples, start_time)
        assert not failures


@with_control
@pytest.mark.idle_cores
def test_small_commands_are_prompt_beside_pulls_on_slow_links(has_trigger):
    """P3.a, known items 22 and 49: the control has the same 10 Mbit/s links and no pull."""
    with start_platform(3, 8) as platform:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(20))
        with probe_latency({"mother": mother}, interval=1) as samples:
            platform.network.set_link_rate(10)
            for index in range(6 if has_trigger else 0):
                lab.pull("mother", "bulk", name=f"copy{index}")
            time.sleep(15)
            platform.network.set_link_rate(1000)
        assert_prompt(samples)


@with_control
@pytest.mark.idle_cores
def test_keyed_pulls_are_prompt_beside_a_paused_node(has_trigger):
    """P3.a, JO32."""
    with start_platform(4, 3) as platform, ThreadPoolExecutor(30) as pool:
        _, lab = prepare_clients(platform)
        lab.pull("mother", "tiny", name="keyed", keys={"x": [0]}).wait()

        def start_pull(index):
            time.sleep(index / 5)
            start_time = time.monotonic()
            pull = partial(lab.pull, "mother", "tiny", name=f"copy{index}", keys={"x": [index]})
            error = capture_error(pull)
            return "pull", start_time, time.monotonic() - start_time, error and repr(error)

        if has_trigger:
            platform.get_node("mother", 1).pause()
        assert_prompt(list(pool.map(start_pull, range(30))))


@with_control
@pytest.mark.xfail(
    raises=(AssertionError, pytest.fail.Exception, shardwire.ShardwireError),
    strict=False,
    reason="JO31: 400 pulls at once are accepted after up to 3 s",
)
@pytest.mark.idle_cores
def test_burst_of_pulls_is_accepted_promptly(has_trigger):
    """P3.a, JO31: 400 simultaneous pulls, and in the control 20."""
    pull_count = 400 if has_trigger else 20
    with start_platform(3, 2) as platform, ThreadPoolExecutor(pull_count) as pool:
        mother, lab = prepare_clients(platform)

        def run_pull(index):
            start_time = time.monotonic()
            transfer = lab.pull("mother", "tiny", name=f"copy{index}")
            seconds = time.monotonic() - start_time
            error = capture_error(transfer.wait)
            return "lab pull", start_time, seconds, error and repr(error)

        with probe_latency({"mother": mother, "lab": lab}) as samples:
            pull_samples = list(pool.map(run_pull, range(pull_count)))
        assert_prompt(samples + pull_samples)


def run_mixed_load(client, thread_count, end_time):
    def run_commands(index):
        while time.monotonic() < end_time:
            row = random.randrange(2_000_000)
            commands = [
                partial(client.update, f"events{index % 8}", {"v": "v + 1"}, where=f"id = {row}"),
                partial(client.query, f"SELECT v, count(*) FROM events{index % 8} GROUP BY v"),
                partial(client.write, f"events{index % 8}", {"id": [-1], "v": [0]}, mode="append"),
            ]
            capture_error(random.choice(commands))

    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(run_commands, range(thread_count)))


@with_control
@pytest.mark.idle_cores
def test_small_commands_are_prompt_10_seconds_after_an_overload(has_trigger):
    """P3.b, JO6: three processes have 480 threads each, and in the control 2."""
    with start_platform(8, 0) as platform:
        client, context = platform.connect("mother"), multiprocessing.get_context("spawn")
        for index in range(8):
            row_ids = np.arange(2_000_000)
            client.write(f"events{index}", {"id": row_ids, "v": row_ids % 1000})
        for process in list_processes(platform, "mother"):
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, sorted(os.sched_getaffinity(0))[:2])
        with probe_latency({"mother": client}) as samples:
            end_time = time.monotonic() + 12
            arguments = (client, 480 if has_trigger else 2, end_time)
            processes = [context.Process(target=run_mixed_load, args=arguments) for _ in range(3)]
            for process in processes:
                process.start()
            time.sleep(12 + RECOVERY_SECONDS + 10)
        for process in processes:
            process.join()
        assert_prompt(samples, end_time + RECOVERY_SECONDS)


@with_control
@pytest.mark.idle_cores
def test_query_that_exceeds_its_timeout_raises_a_timeout_error(has_trigger):
    """L7, C3: 24 long queries of different classes run at once, and in the control one."""
    query_count = 24 if has_trigger else 1
    with start_platform(2, 0) as platform, ThreadPoolExecutor(query_count) as pool:
        client = connect_to_node(platform, "mother", 0)
        client.write("text", generate_text_table(16_000_000))

        def run_query(index):
            sql = f"SELECT count(*) AS n{index} FROM text WHERE {build_keyword_filter(60)}"
            return capture_error(lambda: client.query(sql, timeout=3))

        errors = list(pool.map(run_query, range(query_count)))
        timeout_types = (shardwire.StatementTimeoutError, shardwire.OverloadedError)
        unexpected = [error for error in errors if not isinstance(error, timeout_types)]
        assert not unexpected, f"{len(unexpected)} of {query_count}: {unexpected[0]!r}"


@with_control
@pytest.mark.idle_cores
def test_small_updates_are_prompt_beside_a_starved_worker(has_trigger):
    """P3.a, JO17: one worker is starved of CPU time."""
    with start_platform(3, 0) as platform:
        client, core = connect_to_node(platform, "mother", 0), max(os.sched_getaffinity(0))
        busy_loop = ["taskset", "-c", str(core), sys.executable, "-c", "while True: pass"]
        with probe_latency({"mother": client}) as samples:
            processes = [subprocess.Popen(busy_loop) for _ in range(4)]
            try:
                holder = client.describe("small_update").shards[0].node
                worker = psutil.Process(platform.get_node("mother", holder).pids[1])
                for thread in worker.threads() if has_trigger else []:
                    with suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, {core})
                        os.sched_setscheduler(thread.id, os.SCHED_IDLE, os.sched_param(0))
                start_time = time.monotonic() + 5
                time.sleep(25)
            finally:
                for process in processes:
                    process.kill()
                    process.wait()
        assert_prompt(samples, start_time)


@with_control
@pytest.mark.xfail(
    raises=(AssertionError, pytest.fail.Exception, shardwire.ShardwireError),
    strict=False,
    reason="JO20: With SQLite, a paused node blocks all writers",
)
@pytest.mark.idle_cores
def test_writes_are_prompt_beside_a_paused_node_with_sqlite(has_trigger):
    """P3.a, JO20: the control uses etcd."""
    catalog = "sqlite" if has_trigger else "etcd"
    with shardwire.LocalPlatform({"lab": 3}, catalog=catalog) as platform:
        client, node = connect_to_node(platform, "lab", 0), platform.get_node("lab", 2)
        other = connect_to_node(platform, "lab", 2)
        write_record = partial(client.limit_destination, "lab")
        load = partial(capture_error, partial(other.limit_destination, "lab"))
        with collect_samples(load, 0), collect_samples(load, 0), ThreadPoolExecutor(1) as pool:
            for _ in range(200):
                time.sleep(random.uniform(0.01, 0.03))
                # Unlike `node.pause()`, this can interrupt a commit.
                os.killpg(node.pids[0], signal.SIGSTOP)
                future = pool.submit(write_record)
                is_prompt = wait_until(future.done, 2 * MAX_LATENCY_SECONDS)
                node.resume()
                assert is_prompt, "a catalog write through a running node took over 4 s"
