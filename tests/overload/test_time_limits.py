"""Time limits and outcomes of transfers under load. Each "control" case omits the trigger.

Each test asserts the correct behaviour. Run the tests serially, on five otherwise idle cores.
"""

import itertools
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np
import psutil
import pyarrow as pa
import pytest

import shardwire
from shardwire.local.network import enter_namespace
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_samples,
    cut_clusters,
    generate_random_table,
    list_processes,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_for_outcome,
    wait_until,
)

pytestmark = [requires_etcd, requires_root]
with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])

SMALL_TABLE = pa.table({"x": np.arange(1000)})
COMMAND_KINDS = ("query", "append", "update", "read", "describe")
# The allowance of the product's own chaos checker beyond stall_timeout, plus the polling interval.
STALL_MARGIN_SECONDS = 3
# Promise P3 in guarantees.md.
RECOVERY_SECONDS = 10


def start_platform(source_node_count, destination_node_count, **options):
    clusters = {"mother": source_node_count, "lab": destination_node_count}
    options = {"node_memory_bytes": 4 << 30, "core_count": 2} | options
    return start_shaped_platform({name: n for name, n in clusters.items() if n}, **options)


def connect_to_node(platform, cluster, index, **options):
    """Return a client that uses node `index` until that fails."""
    return platform.connect(cluster, addresses=[platform.get_addresses(cluster)[index]], **options)


def connect_new_user(platform, cluster, user):
    admin, credentials = platform.connect(cluster), platform.get_credentials(cluster)
    token = admin.create_user(user)
    admin.grant_access("write", "*", user=user)
    credentials = shardwire.ClientCredentials(cluster, credentials.ca_certificate, token)
    return connect_to_node(platform, cluster, 0, credentials=credentials)


def prepare_clients(platform, **arrays):
    """Write `arrays` and "tiny" on the source, and return clients of node 0 of both clusters."""
    mother, lab = (connect_to_node(platform, cluster, 0) for cluster in ("mother", "lab"))
    for name, table in (arrays | {"tiny": SMALL_TABLE}).items():
        mother.write(name, table)
    lab.pull("mother", "tiny", name="warm_up").wait(replicated=True)
    return mother, lab


def generate_text_table(row_count):
    values = np.random.default_rng(0).integers(0, 2**62, row_count)
    return pa.table({"message": pa.array(values).cast(pa.string())})


def build_keyword_filter(term_count):
    return " OR ".join(f"message ILIKE '%{100 + index}_x%'" for index in range(term_count))


def build_small_command(client, kind):
    name = f"small_{kind}"
    client.write(name, SMALL_TABLE, mode="replace")
    command = {
        "query": lambda: client.query(f"SELECT sum(x) FROM {name} WHERE x % 3 = 1"),
        "append": lambda: client.write(name, {"x": [1]}, mode="append"),
        "update": lambda: client.update(name, {"x": "x + 1"}),
        "read": lambda: client.read(name).read_all(),
        "describe": lambda: client.describe(name),
    }[kind]
    command()
    return command


def run_probes(clients, kinds, interval, pipe):
    commands = {
        f"{cluster} {kind}": build_small_command(client, kind)
        for cluster, client in clients.items()
        for kind in kinds
    }
    samples = []

    def record_call(label, command):
        start_time = time.monotonic()
        error = capture_error(command)
        samples.append((label, start_time, time.monotonic() - start_time, error and repr(error)))

    pipe.send(None)
    with ThreadPoolExecutor(300) as pool:
        while not pipe.poll(interval):
            for label, command in commands.items():
                pool.submit(record_call, label, command)
    pipe.send(samples)


@contextmanager
def probe_latency(clients, kinds=COMMAND_KINDS, interval=0.5):
    """Send small commands from another process. The yielded list is filled when the block ends."""
    context = multiprocessing.get_context("spawn")
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_probes, args=(clients, kinds, interval, child_pipe))
    process.start()
    child_pipe.close()
    pipe.recv()
    samples = []
    psutil.cpu_percent(percpu=True)
    try:
        yield samples
    finally:
        percentages = psutil.cpu_percent(percpu=True)
        print(f"\nCPU: {np.mean([percentages[core] for core in os.sched_getaffinity(0)]):.0f}%")
        pipe.send(None)
        samples += pipe.recv()
        process.join()


def assert_prompt(samples, start_time=0):
    """Require that 99% of the samples from `start_time` on succeeded within 2 s."""
    samples = [sample for sample in samples if sample[1] >= start_time]
    max_seconds = defaultdict(float)
    for label, _, seconds, _ in samples:
        max_seconds[label] = max(max_seconds[label], round(seconds, 1))
    late_count = sum(seconds > MAX_LATENCY_SECONDS or bool(error) for *_, seconds, error in samples)
    errors = list({error[:150] for *_, error in samples if error})[:2]
    summary = f"{late_count} of {len(samples)} late: max_seconds={dict(max_seconds)}, {errors=}"
    print(summary)
    assert samples, f"no sample started after {start_time=}"
    late_share = late_count / len(samples)
    assert late_share <= 0.01, summary


def wait_for_failures(client, transfer_count, timeout):
    """Return the seconds until `transfer_count` transfers have the state "failed"."""

    def have_failed():
        time.sleep(0.3)
        states = Counter(transfer.last_status.state for transfer in client.list_transfers())
        return states["failed"] == transfer_count

    return round(measure_seconds(lambda: wait_until(have_failed, timeout)), 1)


def get_row_counts(client, names):
    existing_names = client.list_arrays()
    return [client.describe(name).row_count if name in existing_names else None for name in names]


@pytest.mark.parametrize("outcome", ["missing_source", "name_exists", "failed_attempt"])
@with_control
def test_pull_has_no_effect_after_its_explicit_error(has_trigger, outcome):
    """P4.c, B4, B5: the trigger cuts the client from one destination node for about 1.2 s."""
    with start_platform(2, 3) as platform:
        mother, lab = prepare_clients(platform)
        (client_host,) = platform.network.add_hosts(1)
        client_pool = ThreadPoolExecutor(1, "client", enter_namespace, [client_host.namespace])

        def run_pull(client, name):
            """Return the error of the pull, and then remove its cause."""
            pull = partial(client.pull, "mother", name=name, transfer_id=name)
            if outcome == "missing_source":
                error = capture_error(lambda: pull(name, replace=True))
                mother.write(name, SMALL_TABLE)
            elif outcome == "name_exists":
                error = capture_error(lambda: pull("tiny"))
                lab.drop(name)
            else:
                transfer = pull("tiny", replace=True)
                mother.cancel_outbound(mother.list_outbound()[0].pin_id)
                error = capture_error(transfer.wait)
                mother.limit_destination("lab")
            return error

        names = [f"array{index}" for index in range(3)]
        for name in names:
            client = connect_to_node(platform, "lab", 2)
            client_pool.submit(client.list_arrays).result()
            lab.write(name, {"x": [-1]})
            if outcome == "failed_attempt":
                mother.limit_destination("lab", max_transfers=0)
                lab.pull("mother", "tiny", name=name, transfer_id=name, replace=True)
            if has_trigger:
                platform.network.cut([client_host.index], [platform.get_node("lab", 2).host.index])
            error = client_pool.submit(run_pull, client, name).result()
            platform.network.heal()
            assert error is not None and not isinstance(error, shardwire.OutcomeUnknownError)
            time.sleep(3)
        row_counts, expected = get_row_counts(lab, names), None if outcome == "name_exists" else 1
        assert row_counts == [expected] * len(names), f"{row_counts=} after {error!r}"


@with_control
def test_last_destination_limit_stays_in_effect(has_trigger):
    """T10: the trigger isolates the client's node for about 1.1 s."""
    with start_platform(2, 2) as platform:
        _, lab = prepare_clients(platform)
        operator, node = connect_to_node(platform, "mother", 1), platform.get_node("mother", 1)
        operator.list_arrays()
        if has_trigger:
            node.isolate()
        operator.limit_destination("lab", max_transfers=0)
        operator.limit_destination("lab")
        node.reconnect()
        time.sleep(4)
        transfer = lab.pull("mother", "tiny", name="copy")
        assert wait_for_outcome(transfer, 10) == "succeeded", transfer.last_status.state


@with_control
def test_cancel_of_a_failed_transfer_does_not_cancel_its_retry(has_trigger):
    """T7, P5.c: the trigger isolates the client's node for about 1.1 s."""
    with start_platform(2, 3) as platform:
        mother, lab = prepare_clients(platform)
        mother.limit_destination("lab", max_transfers=0)
        pull = partial(lab.pull, "mother", "tiny", transfer_id="retried")
        assert capture_error(pull(deadline=1).wait) is not None
        handle = connect_to_node(platform, "lab", 2).get_transfer("retried")
        node = platform.get_node("lab", 2)
        if has_trigger:
            node.isolate()
        assert handle.cancel().state == "failed"
        retry = pull()
        node.reconnect()
        time.sleep(4)
        mother.limit_destination("lab")
        assert wait_for_outcome(retry, 10) == "succeeded"


@with_control
@pytest.mark.idle_cores
def test_count_survives_short_pauses_of_three_destination_nodes(has_trigger):
    """P4.b, O2: the control pauses two nodes. None of them is the coordinator or has rows yet."""
    with start_platform(2, 5, core_count=1) as platform:
        _, lab = prepare_clients(platform, text=generate_text_table(12_000_000))
        transfer = lab.pull("mother", "text", where=build_keyword_filter(200), stall_timeout=8)
        for node in platform.list_nodes("lab")[1 : 4 if has_trigger else 3]:
            node.pause()
            time.sleep(4.3)
            node.resume()
        assert transfer.get_status().state == "counting", "the count is too short for this test"
        assert wait_for_outcome(transfer, 120) == "succeeded"


@with_control
@pytest.mark.idle_cores
def test_many_streaming_pulls_fail_within_stall_timeout(has_trigger):
    """P4.a, B4: the control has 8 pulls instead of 100."""
    pull_count, stall_timeout = 100 if has_trigger else 8, 10
    with start_platform(2, 2) as platform:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(30))
        mother.limit_destination("lab", node_mbit=20)
        transfers = [
            lab.pull("mother", "bulk", name=f"copy{index}", stall_timeout=stall_timeout)
            for index in range(pull_count)
        ]
        assert wait_until(lambda: transfers[-1].get_status().state == "streaming", 30)
        time.sleep(2)
        cut_clusters(platform, "mother", "lab")
        seconds = wait_for_failures(lab, pull_count, 100)
        print(f"\n{seconds=}")
        assert seconds <= stall_timeout + STALL_MARGIN_SECONDS


@with_control
@pytest.mark.xfail(
    raises=(AssertionError, pytest.fail.Exception, shardwire.ShardwireError),
    strict=False,
    reason="JO24: Pulls that wait for a slot fail 7 s late",
)
@pytest.mark.idle_cores
def test_pulls_that_wait_for_a_slot_fail_within_stall_timeout(has_trigger):
    """P4.a, JO24: the control has 4 pulls instead of 250, so none waits for a slot."""
    pull_count, stall_timeout = 250 if has_trigger else 4, 20
    with start_platform(2, 2) as platform:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(10))
        mother.limit_destination("lab", node_mbit=5)

        def start_pull(index):
            lab.pull("mother", "bulk", name=f"copy{index}", stall_timeout=stall_timeout)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(start_pull, range(pull_count)))
        time.sleep(2.5)
        for node in platform.list_nodes("mother"):
            node.kill()
        seconds = wait_for_failures(lab, pull_count, 100)
        print(f"\n{seconds=}")
        assert seconds <= stall_timeout + STALL_MARGIN_SECONDS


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
    reason="JO31: 400 pulls at once are accepted after 4.8 s",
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
@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="JO17: in some runs, a starved worker delays updates",
)
def test_small_updates_are_prompt_beside_a_starved_worker(has_trigger):
    """P3.a, known items 17 and 18: one worker is starved of CPU time. Fails intermittently."""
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


@with_control
@pytest.mark.xfail(
    raises=(AssertionError, pytest.fail.Exception, shardwire.ShardwireError),
    strict=False,
    reason="JO23: Pulls with a short stall_timeout fail without an outage",
)
@pytest.mark.idle_cores
def test_pulls_with_short_stall_timeout_complete_without_an_outage(has_trigger):
    """P4.b, JO23: stall_timeout is 0.5 s on 10 Mbit/s links, and in the control 60 s."""
    with start_platform(2, 4) as platform:
        _, lab = prepare_clients(platform, bulk=generate_random_table(4))
        platform.network.set_link_rate(10)

        def run_pull(index):
            options = {"name": f"copy{index}", "stall_timeout": 0.5 if has_trigger else 60}
            return capture_error(lambda: lab.pull("mother", "bulk", **options).wait())

        with ThreadPoolExecutor(8) as pool:
            errors = [error for error in pool.map(run_pull, range(8)) if error]
        assert not errors, f"{len(errors)} of 8 pulls failed: {errors[0]!r}"
