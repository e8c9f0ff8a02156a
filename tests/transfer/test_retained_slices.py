"""Retries that use a snapshot which another pull retains."""

import time

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import wait_until


@with_control
def test_retry_uses_a_snapshot_that_a_wider_pull_retains(has_trigger):
    """WP2: the wider pull's column list exceeds 2 KiB. In the control, it is shorter."""
    names = [f"sensor_measurement_{index:03}" for index in range(120)]
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {name: [1] for name in names})
        mother.limit_destination("lab", max_transfers=0)
        lab.pull("mother", "events", name="wide", columns=names[: 110 if has_trigger else 20])
        transfer = lab.pull("mother", "events", transfer_id="retry", columns=names[:2], deadline=2)
        mother.drop("events")
        assert wait_until(lambda: transfer.get_status().state == "failed", 20)
        time.sleep(2)
        transfer = lab.pull("mother", "events", transfer_id="retry", columns=names[:2])
        mother.limit_destination("lab", max_transfers=2)
        assert transfer.wait(30).row_count == 1
