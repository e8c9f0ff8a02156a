"""The final status of a pull that is cancelled in the queue."""

import time

import pytest

import shardwire
from tests.defects.pull_scenarios import queue_pulls
from tests.defects.support import (
    requires_etcd,
)

pytestmark = [
    requires_etcd,
    pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"]),
]


def test_cancelled_queued_pull_reports_elapsed_time(has_trigger):
    """T9: elapsed_seconds is the attempt's total time."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        transfer = queue_pulls(platform)
        time.sleep(12)
        status = transfer.cancel() if has_trigger else transfer.get_status()
        assert status.elapsed_seconds > 9
