"""Overlapping refreshes of one source version whose filter reads now()."""

from datetime import UTC, datetime, timedelta

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error, wait_for_outcome


@with_control
def test_retried_refresh_keeps_rows_of_later_refresh(has_trigger):
    """XC1, T13, refresh#behavior. In the control, the later refresh has another source version."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=64 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        times = [datetime.now(UTC) + timedelta(seconds=index / 10) for index in range(3000)]
        mother.write("events", {"time": times})
        lab.pull("mother", "events", where="time <= now()").wait(30)
        with mother.pin_version("events"):
            mother.limit_destination("lab", max_transfers=0)
            older = lab.refresh("events", transfer_id="older", deadline=2)
            assert "deadline" in wait_for_outcome(older, 20)
            mother.limit_destination("lab", max_transfers=2)
            if not has_trigger:
                mother.write("events", {"time": times[-1:]}, mode="append")
            expected_row_count = lab.refresh("events").wait(30).row_count

            capture_error(lambda: lab.refresh("events", transfer_id="older").wait(30))
        assert lab.describe("events").row_count == expected_row_count
