"""A pull far back in the source's queue rarely writes the catalog, but keeps its time limits."""

import time

import pytest

import shardwire
from tests.polling import wait_until

QUEUE_LENGTH = 40


def fill_queue(mother, lab):
    mother.write("events", {"x": range(10)})
    mother.limit_destination("lab", max_transfers=0)
    return [lab.pull("mother", "events", name=f"copy{index}") for index in range(QUEUE_LENGTH)]


def test_queued_pull_fails_once_its_grant_is_revoked():
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        others = fill_queue(mother, lab)
        mother.write("secret", {"x": range(10)})
        transfer = lab.pull("mother", "secret")
        mother.grant_access("read", "events", cluster="lab")
        mother.revoke_access("read", "*", cluster="lab")

        # Its next renewal is due after 80 s.
        with pytest.raises(shardwire.ShardwireError, match=r"read.*secret"):
            transfer.wait(30)
        assert transfer.get_status().error_type == "PermissionDeniedError"
        assert {other.get_status().state for other in others} == {"queued"}


def test_restarted_node_takes_over_a_queued_pull_with_its_age():
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, node_memory_bytes=64 << 20) as platform:
        first, second = (
            platform.connect("lab", addresses=[address])
            for address in platform.get_addresses("lab")
        )
        fill_queue(platform.connect("mother"), first)
        transfer = first.pull("mother", "events", deadline=600)
        time.sleep(15)
        coordinator = transfer.get_status().coordinator
        successor = platform.get_node("lab", 1 - coordinator)
        successor.kill()
        successor.start()
        platform.get_node("lab", coordinator).kill()

        handle = second.get_transfer(transfer.id)
        wait_until(lambda: handle.get_status().coordinator != coordinator)
        assert handle.get_status().elapsed_seconds > 10
