"""Retries of a keyed pull whose snapshot is pinned, after the source array has changed."""

import time

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import wait_for_outcome

# Longer than the grace period after which the source frees keys without a pin.
COLLECTION_SECONDS = 12


@pytest.mark.parametrize("change", ["drop", "rename_key_column"])
@with_control
def test_retry_uses_pinned_snapshot(has_trigger, change):
    """XC2, P5.c. The control selects the same rows with where= instead of keys=."""
    options = {"keys": {"id": [1, 5]}} if has_trigger else {"where": "id IN (1, 5)"}
    options |= {"transfer_id": "retry", "stall_timeout": 5}
    with shardwire.LocalPlatform({"mother": 2, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"id": list(range(100))})
        with mother.pin_version("events"):
            mother.limit_destination("lab", max_transfers=0)
            transfer = lab.pull("mother", "events", deadline=2, **options)
            assert "deadline" in wait_for_outcome(transfer, 20)
            mother.limit_destination("lab", max_transfers=2)
            if change == "drop":
                mother.drop("events")
                time.sleep(COLLECTION_SECONDS)
            else:
                mother.write("events", {"event_id": [1]}, mode="replace")

            lab.pull("mother", "events", **options).wait(30)
        assert lab.read("events").read_all()["id"].to_pylist() == [1, 5]
