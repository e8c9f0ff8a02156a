"""Raising max_transfers admits a long queue without overloading the source."""

import time

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    collect_latencies,
    requires_etcd,
    wait_for_outcome,
)
from tests.transfer.pull_scenarios import write_ids

pytestmark = [requires_etcd, with_control]


@pytest.mark.idle_cores
def test_raised_limit_admits_long_queue(has_trigger):
    """T10, B3, P4.b: raising max_transfers works like lifting it (the control)."""
    with shardwire.LocalPlatform({"mother": 3, "lab": 3}, catalog="etcd") as platform:
        mother, lab = write_ids(platform), platform.connect("lab")
        mother.write("small", {"x": [1]})
        mother.limit_destination("lab", max_transfers=0)
        transfers = [
            lab.pull("mother", "events", name=f"slice{index}", limit=10) for index in range(300)
        ]
        with collect_latencies(
            lambda: mother.update("small", {"x": "x + 1"}, where="x > 0")
        ) as latencies:
            start_time = time.monotonic()
            mother.limit_destination("lab", max_transfers=300 if has_trigger else None)
            outcomes = [wait_for_outcome(each, 120) for each in transfers]
        failures = [outcome for outcome in outcomes if outcome != "succeeded"]
        print(f"seconds={time.monotonic() - start_time:.0f} {len(failures)=} {max(latencies)=:.1f}")
        if failures:
            pytest.fail(failures[0])
        assert max(latencies) < MAX_LATENCY_SECONDS
