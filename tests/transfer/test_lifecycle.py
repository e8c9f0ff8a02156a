"""Snapshots, atomic visibility, transfer IDs, refusals and the operator's controls."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_events,
    drop_all_and_assert_empty,
    is_empty,
    throttle_transfers,
    wait_for_progress,
)

ROW_COUNT = 400_000


@pytest.fixture
def table(clusters):
    clusters.mother.write("events", build_events(ROW_COUNT))
    return build_events(ROW_COUNT)


def test_result_is_the_snapshot_and_appears_whole(clusters, table):
    with throttle_transfers(clusters.mother, node_mbit=3):
        transfer = clusters.lab.pull("mother", "events")
        clusters.mother.write("events", table[:5], mode="replace")
        clusters.mother.drop("events")
        absent_count = 0
        while True:
            try:
                assert_array_equal(clusters.lab, "events", table)
                break
            except shardwire.ArrayNotFoundError:
                absent_count += 1
    assert absent_count > 0
    assert transfer.get_status().state == "committed"


def test_concurrent_retries_of_one_id_produce_one_array(clusters, table, array_name):
    def pull_and_describe(_):
        with clusters.platform.connect("lab") as lab:
            status = lab.pull("mother", "events", transfer_id=array_name).wait()
            return status.attempt, lab.describe("events").version

    with ThreadPoolExecutor(8) as executor:
        ((attempt, _),) = set(executor.map(pull_and_describe, range(8)))
    assert attempt == 1
    assert_array_equal(clusters.lab, "events", table)


def test_id_returns_its_result_after_both_arrays_are_dropped(clusters, table, array_name):
    lab = clusters.lab
    lab.pull("mother", "events", transfer_id=array_name).wait()
    drop_all_and_assert_empty(clusters.mother, lab)

    assert lab.pull("mother", "events", transfer_id=array_name).wait().row_count == ROW_COUNT
    assert lab.list_arrays() == []
    assert array_name in [transfer.id for transfer in lab.list_transfers()]
    with pytest.raises(shardwire.TransferConflictError, match="where"):
        lab.pull("mother", "events", where="is_alarm", transfer_id=array_name)


def fail_by_deadline(clusters, transfer_id):
    with throttle_transfers(clusters.mother, node_mbit=1):
        transfer = clusters.lab.pull("mother", "events", transfer_id=transfer_id, deadline=2)
        with pytest.raises(shardwire.TransferFailedError, match="deadline"):
            transfer.wait()


def test_retry_is_not_affected_by_the_failed_attempt(clusters, table, array_name):
    fail_by_deadline(clusters, array_name)
    transfer = clusters.lab.pull("mother", "events", transfer_id=array_name)
    assert transfer.wait(replicated=True).attempt == 2
    assert_array_equal(clusters.lab, "events", table)


def test_retry_never_delivers_newer_rows(clusters, table, array_name):
    fail_by_deadline(clusters, array_name)
    drop_all_and_assert_empty(clusters.mother)
    clusters.mother.write("events", table[:5])
    with pytest.raises(shardwire.TransferFailedError, match="snapshot is gone"):
        clusters.lab.pull("mother", "events", transfer_id=array_name)


def test_cancel_is_final(clusters, table):
    with throttle_transfers(clusters.mother, node_mbit=3):
        transfer = clusters.lab.pull("mother", "events")
        wait_for_progress(transfer, 0.05)
        with pytest.raises(TimeoutError):
            transfer.wait(0.01)
        assert transfer.cancel().state == "cancelled"
    repeated = clusters.lab.pull("mother", "events", transfer_id=transfer.id)
    assert repeated.get_status().state == "cancelled"
    wait_until(lambda: is_empty(clusters.lab))


def test_name_taken_during_the_transfer_is_not_overwritten(clusters, table):
    with throttle_transfers(clusters.mother, node_mbit=4):
        transfer = clusters.lab.pull("mother", "events")
        clusters.lab.write("events", table[:5])
        with pytest.raises(shardwire.ArrayExistsError):
            transfer.wait()
    with pytest.raises(shardwire.ArrayExistsError):
        clusters.lab.pull("mother", "events")
    assert_array_equal(clusters.lab, "events", table[:5])


def test_source_operator_caps_and_cancels_transfers(clusters, table):
    with throttle_transfers(clusters.mother):
        clusters.mother.limit_destination("lab", node_mbit=1, max_transfers=1)
        transfer = clusters.lab.pull("mother", "events")
        second = clusters.lab.pull("mother", "events", name="second")
        assert second.last_status.state == "queued"
        second.cancel()
        wait_until(lambda: len(clusters.mother.list_outbound()) == 1)
        (pin,) = clusters.mother.list_outbound()
        assert pin.transfer_id == transfer.id
        clusters.mother.cancel_outbound(pin.pin_id)
        with pytest.raises(shardwire.TransferFailedError, match="released"):
            transfer.wait()


def test_bad_pulls_are_rejected_without_a_record(clusters, table):
    cases = [
        ({"source_array": "event"}, shardwire.ArrayNotFoundError, "did you mean 'events'"),
        ({"source_cluster": "mothr"}, shardwire.InvalidRequestError, "did you mean 'mother'"),
        ({"columns": ["chanel"]}, shardwire.InvalidRequestError, "did you mean 'channel'"),
        ({"columns": "site"}, shardwire.InvalidRequestError, "columns"),
        ({"where": "site > 3"}, shardwire.InvalidRequestError, "site"),
        ({"partition": [1, 2]}, shardwire.InvalidRequestError, "2 weights"),
        ({"partition": [0, 0, 0]}, shardwire.InvalidRequestError, "all zero"),
        ({"replicas": 4}, shardwire.InvalidRequestError, "replicas=4"),
        ({"stall_timeout": 0}, shardwire.InvalidRequestError, "stall_timeout"),
    ]
    transfer_count = len(clusters.lab.list_transfers())
    for options, error_type, message in cases:
        with pytest.raises(error_type, match=message):
            clusters.lab.pull(**{"source_cluster": "mother", "source_array": "events", **options})
    assert len(clusters.lab.list_transfers()) == transfer_count
    assert clusters.mother.get_status().pin_count == 0


def test_one_of_two_transfers_wins_the_same_memory():
    sizes = {"mother": 4, "lab": 2}
    with shardwire.LocalPlatform(sizes, node_memory_bytes=48 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("noise", {"x": np.random.default_rng(0).integers(0, 1 << 63, 4_000_000)})
        plan = lab.plan_pull("mother", "noise")
        assert (plan.fits, plan.row_count) == (True, 4_000_000)

        def pull_if_it_fits(name):
            with suppress(shardwire.InsufficientMemoryError):
                platform.connect("lab").pull("mother", "noise", name=name).wait(replicated=True)

        with ThreadPoolExecutor(2) as executor:
            list(executor.map(pull_if_it_fits, ["left", "right"]))
        assert len(lab.list_arrays()) == 1
        (refused,) = [t.last_status for t in lab.list_transfers() if t.last_status.error]
        assert refused.wire_bytes == 0
        assert "available_bytes" in refused.error
        assert not lab.plan_pull("mother", "noise").fits
        drop_all_and_assert_empty(mother, lab)


def measure_processes(pids):
    """Return the descriptor count, thread count and anonymous resident KiB."""
    totals = np.zeros(3, int)
    for pid in pids:
        with open(f"/proc/{pid}/status") as status_file:
            fields = dict(line.split(":", 1) for line in status_file)
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
        totals += [descriptor_count, int(fields["Threads"]), int(fields["RssAnon"].split()[0])]
    return totals


def test_no_growth_after_100_failed_transfers(clusters, table):
    def fail_transfers(count):
        for _ in range(count):
            with pytest.raises(shardwire.TransferFailedError, match="deadline"):
                clusters.lab.pull("mother", "events", deadline=0.1).wait()
        wait_until(lambda: is_empty(clusters.lab))

    nodes = clusters.platform.list_nodes("mother") + clusters.platform.list_nodes("lab")
    pids = [pid for node in nodes for pid in node.pids]
    with throttle_transfers(clusters.mother, node_mbit=40):
        fail_transfers(20)
        # Per process: a descriptor or thread that is briefly in use, and allocator noise.
        limits = measure_processes(pids) + len(pids) * np.array([1, 1, 4096])
        fail_transfers(100)
    wait_until(lambda: (measure_processes(pids) <= limits).all(), timeout=90)
