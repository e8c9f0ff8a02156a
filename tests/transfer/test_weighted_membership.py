"""Pulls with partition weights survive changes of the membership."""

import pytest

import shardwire
from tests.support.platforms import (
    requires_etcd,
    wait_for_outcome,
)
from tests.transfer.pull_scenarios import write_ids

pytestmark = [
    requires_etcd,
    pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"]),
]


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


def test_queued_weighted_pull_survives_drain(has_trigger):
    """O2, P4.b: draining a node does not fail an accepted pull."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, catalog="etcd") as platform:
        mother, lab = write_ids(platform), platform.connect("lab")
        mother.limit_destination("lab", max_transfers=0)
        transfer = lab.pull("mother", "events", partition=[0, 0, 1], stall_timeout=6)
        lab.drain_node(2 if has_trigger else 1)
        mother.limit_destination("lab")

        assert wait_for_outcome(transfer, 30) == "succeeded"
