"""Pulls with partition weights survive changes of the membership."""

import numpy as np

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import requires_etcd, wait_for_outcome, wait_until
from tests.transfer.pull_scenarios import write_ids


@requires_etcd
@with_control
def test_weighted_pull_is_retried_after_add_node(has_trigger):
    """P5.c: the same ID and request retries a failed pull on its snapshot."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        mother, lab = write_ids(platform), platform.connect("lab")
        mother.limit_destination("lab", max_transfers=0)
        options = {"partition": [1, 3], "transfer_id": "nightly"}
        assert "deadline" in wait_for_outcome(
            lab.pull("mother", "events", deadline=2, **options), 9
        )
        mother.limit_destination("lab")
        if has_trigger:
            platform.add_node("lab")

        assert wait_for_outcome(lab.pull("mother", "events", **options), 30) == "succeeded"


@requires_etcd
@with_control
def test_queued_weighted_pull_survives_drain(has_trigger):
    """O2, P4.b: draining a node does not fail an accepted pull."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, catalog="etcd") as platform:
        mother, lab = write_ids(platform), platform.connect("lab")
        mother.limit_destination("lab", max_transfers=0)
        transfer = lab.pull("mother", "events", partition=[0, 0, 1], stall_timeout=6)
        lab.drain_node(2 if has_trigger else 1)
        mother.limit_destination("lab")

        assert wait_for_outcome(transfer, 30) == "succeeded"


def test_refresh_of_weighted_pull_succeeds_after_add_node():
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"id": np.arange(1000)})
        lab.pull("mother", "events", partition=[1, 2]).wait(replicated=True)
        platform.add_node("lab")
        assert wait_until(lambda: len(lab.get_status().nodes) == 3, timeout=60)

        assert lab.refresh("events").wait().row_count == 1000
