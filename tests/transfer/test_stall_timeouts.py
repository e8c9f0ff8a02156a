"""Pulls fail within stall_timeout of an outage, and not without one."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.overload.probes import (
    build_keyword_filter,
    generate_text_table,
    prepare_clients,
    start_platform,
)
from tests.support.cases import with_control
from tests.support.platforms import (
    capture_error,
    cut_clusters,
    generate_random_table,
    measure_seconds,
    requires_etcd,
    requires_root,
    wait_for_outcome,
    wait_until,
)

pytestmark = [requires_etcd, requires_root]

# The allowance of the product's own chaos checker beyond stall_timeout, plus the polling interval.
STALL_MARGIN_SECONDS = 3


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


def wait_for_failures(client, transfer_count, timeout):
    """Return the seconds until `transfer_count` transfers have the state "failed"."""

    def have_failed():
        time.sleep(0.3)
        states = Counter(transfer.last_status.state for transfer in client.list_transfers())
        return states["failed"] == transfer_count

    return round(measure_seconds(lambda: wait_until(have_failed, timeout)), 1)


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
