"""The keys of a pull reach the source despite cuts, full nodes and lost clients."""

import hashlib
import subprocess
import sys
import time

import msgspec
import numpy as np
import pyarrow as pa

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import (
    capture_error,
    requires_etcd,
    requires_root,
    start_shaped_platform,
)
from tests.transfer.pull_scenarios import connect_to_node, cut_from_source, write_ids


@requires_etcd
@with_control
@requires_root
def test_keyed_pull_is_bounded_if_one_receiver_lacks_source(has_trigger):
    """T7, C1, P4.g: deadline, stall_timeout and the client's timeout bound a pull with keys."""
    with start_shaped_platform({"mother": 8, "lab": 3}) as platform:
        write_ids(platform)
        keys = {"id": [1, 5, 7]}
        status = platform.connect("lab").pull("mother", "events", keys=keys).wait(30)
        digest = status.request.subset.keys.digest
        first, second, third = sorted(
            range(3), key=lambda node: hashlib.sha256(f"{digest}{node}".encode()).digest()
        )
        cut_from_source(platform, first if has_trigger else third)
        lab = connect_to_node(platform, second, timeout=10)

        start_time = time.monotonic()
        options = {"name": "slice", "keys": keys, "stall_timeout": 10, "deadline": 10}
        error = capture_error(lambda: lab.pull("mother", "events", **options))
        seconds = time.monotonic() - start_time
        assert seconds < 12 and error is None, f"{error=} after {seconds=:.1f}"


PULL_SCRIPT = """
import sys, numpy, shardwire
client = shardwire.connect(sys.argv[1])
client.pull("mother", "events", keys={"id": numpy.arange(0, 6_000_000, 3)}, transfer_id="keyed")
"""


@requires_etcd
@with_control
def test_keys_outlive_client_that_dies_after_acceptance(has_trigger):
    """T16: the client uploads the keys to the destination only after the pull is accepted."""
    clusters = {"mother": 2, "lab": 2}
    with shardwire.LocalPlatform(clusters, node_memory_bytes=256 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"id": np.arange(300_000)})
        command = [sys.executable, "-c", PULL_SCRIPT, platform.get_profile_path("lab")]
        with subprocess.Popen(command) as process:
            while capture_error(lambda: lab.get_transfer("keyed")):
                assert process.poll() in (None, 0)
            if has_trigger:
                process.kill()
        assert lab.get_transfer("keyed").wait(60, replicated=True).row_count == 100_000
        time.sleep(28)  # The source frees the keys when the dead client's pin expires.

        assert lab.refresh("events").wait(60).row_count == 100_000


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
