"""Repeated refresh IDs."""

import base64
import os
from datetime import UTC, datetime, timedelta

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error

pytestmark = with_control


def generate_filter(byte_count):
    return f"label <> '{base64.b85encode(os.urandom(byte_count)).decode()}'"


def test_evicted_refresh_id_joins_after_a_drop(has_trigger):
    """YP2, T15: later requests exceed the budget. In the control they do not."""
    with shardwire.LocalPlatform(
        {"lab": 1}, preload=["tests.transfer.small_request_budget"]
    ) as platform:
        lab, where = platform.connect("lab"), generate_filter(200_000)
        lab.write("events", {"label": ["a", "b"]})
        lab.pull("lab", "events", name="slice", where=generate_filter(4000)).wait(30)
        lab.refresh("slice", transfer_id="refresh").wait(30)
        lab.drop("slice")
        for _ in range(6 * has_trigger):
            lab.pull("lab", "events", name="other", where=where).wait(30)
            lab.drop("other")
        # A restart empties the node's cache of requests.
        platform.get_node("lab", 0).kill()
        platform.get_node("lab", 0).start()
        assert lab.refresh("slice", transfer_id="refresh").wait(30).attempt == 1
        assert lab.list_arrays() == ["events"]


def test_retry_of_unaccepted_refresh_keeps_rows_of_later_refresh(has_trigger):
    """YP3, XC1, T13. In the control, the source has no newer version at the retry."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        times = [datetime.now(UTC) + timedelta(seconds=index / 10) for index in range(3000)]
        mother.write("events", {"time": times})
        lab.pull("mother", "events", where="time <= now()").wait(30)
        platform.get_node("mother", 0).kill()
        assert capture_error(lambda: lab.refresh("events", transfer_id="older", stall_timeout=2))
        platform.get_node("mother", 0).start()
        expected_row_count = lab.refresh("events").wait(30).row_count
        if has_trigger:
            mother.write("events", {"time": times[-1:]}, mode="append")
        capture_error(lambda: lab.refresh("events", transfer_id="older").wait(30))
        assert lab.describe("events").row_count >= expected_row_count


def test_retried_refresh_keeps_rows_of_later_first_pull(has_trigger):
    """BC1, T13. In the control, the later pull replaces the array instead of following a drop."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        times = [datetime.now(UTC) + timedelta(seconds=index / 10) for index in range(3000)]
        mother.write("events", {"time": times})
        lab.pull("mother", "events", where="time <= now()").wait(30)
        platform.get_node("mother", 0).kill()
        assert capture_error(lambda: lab.refresh("events", transfer_id="older", stall_timeout=2))
        platform.get_node("mother", 0).start()
        if has_trigger:
            lab.drop("events")
        later = lab.pull("mother", "events", where="time <= now()", replace=not has_trigger)
        expected_row_count = later.wait(30).row_count
        capture_error(lambda: lab.refresh("events", transfer_id="older").wait(30))
        assert lab.describe("events").row_count >= expected_row_count
