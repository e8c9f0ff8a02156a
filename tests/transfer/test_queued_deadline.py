"""A queued pull keeps its deadline through a rolling restart."""

import time

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import requires_etcd, wait_for_outcome
from tests.transfer.pull_scenarios import connect_to_node, queue_pulls

pytestmark = [requires_etcd, with_control]


def test_queued_deadline_survives_rolling_restart(has_trigger):
    """T4, T7: a takeover delays a deadline by at most its duration plus about 3 s."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        transfer_id = queue_pulls(platform, deadline=40).id
        start_time = time.monotonic()
        time.sleep(25)
        if has_trigger:
            platform.get_node("lab", 1).kill()
            platform.get_node("lab", 1).start()
        time.sleep(3)
        platform.get_node("lab", 0).kill()

        outcome = wait_for_outcome(connect_to_node(platform, 1).get_transfer(transfer_id), 60)
        seconds = time.monotonic() - start_time
        assert "deadline" in outcome and seconds < 48, f"{outcome} after {seconds=:.1f}"
