"""Regressions from the fixes of UC1 and AC2."""

import time

import msgspec
import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.platforms import requires_root, wait_until

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


@requires_root
@with_control
def test_slow_key_upload_skips_a_full_source_node(has_trigger):
    """WP1: the refusal arrives after KEY_TIMEOUT_SECONDS. The control has fast links."""
    with shardwire.LocalPlatform(
        {"mother": 4, "lab": 1}, link_mbit=20 if has_trigger else 1000, node_memory_bytes=128 << 20
    ) as platform:
        for node in platform.list_nodes("mother")[:2]:
            node.kill(wipe=True)
            node.config = msgspec.structs.replace(node.config, memory_bytes=8 << 20)
            node.start()
        platform.connect("mother").write("events", {"x": [1, 2]})
        keys = pa.table({"x": np.random.default_rng(1).integers(0, 2**62, 1_300_000)})
        platform.connect("lab").pull("mother", "events", keys=keys).cancel()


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
