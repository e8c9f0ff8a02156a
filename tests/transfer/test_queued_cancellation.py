"""The final status of a pull that is cancelled in the queue."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import requires_etcd, wait_until
from tests.transfer.pull_scenarios import connect_to_node, queue_pulls

pytestmark = [requires_etcd, with_control]


def test_cancelled_queued_pull_reports_elapsed_time(has_trigger):
    """T9: elapsed_seconds is the attempt's total time."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        transfer = queue_pulls(platform)
        time.sleep(12)
        status = transfer.cancel() if has_trigger else transfer.get_status()
        assert status.elapsed_seconds > 9


@pytest.mark.parametrize("fault", ["pause", "kill", "restart_all"])
def test_elapsed_time_survives_coordinator_fault(has_trigger, fault):
    """UC5, T9: the checkpoint of a queued pull is older than the fault."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}, catalog="etcd") as platform:
        transfer_id, start_time = queue_pulls(platform).id, time.monotonic()
        transfer = connect_to_node(platform, 1).get_transfer(transfer_id)
        time.sleep(12)
        if has_trigger and fault == "restart_all":
            for node in platform.list_nodes("lab"):
                node.kill()
            for node in platform.list_nodes("lab"):
                node.start()
        elif has_trigger:
            getattr(platform.get_node("lab", 0), fault)()
        expected_seconds = time.monotonic() - start_time
        assert transfer.cancel().elapsed_seconds > expected_seconds - 3


def test_stale_status_of_queued_pull_is_not_older_than_a_live_one(has_trigger):
    """UC5, T9: the checkpoint has the elapsed time and the position of the acceptance."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, catalog="etcd") as platform:
        transfer_id, start_time = queue_pulls(platform).id, time.monotonic()
        lab = connect_to_node(platform, 1)
        transfer = lab.get_transfer(transfer_id)
        next(each for each in lab.list_transfers() if each.id != transfer_id).cancel()
        assert wait_until(lambda: transfer.get_status().queue_position == 40, 30)
        time.sleep(max(0.0, start_time + 5 - time.monotonic()))
        if has_trigger:
            platform.get_node("lab", 0).kill()
        expected_seconds = time.monotonic() - start_time
        calls = [
            transfer.get_status,
            lambda: lab.get_transfer(transfer_id).last_status,
            lambda: next(t.last_status for t in lab.list_transfers() if t.id == transfer_id),
        ]
        with ThreadPoolExecutor(len(calls)) as pool:
            statuses = list(pool.map(lambda call: call(), calls))
        assert min(status.elapsed_seconds for status in statuses) > expected_seconds - 2
        assert statuses[0].queue_position == 40
