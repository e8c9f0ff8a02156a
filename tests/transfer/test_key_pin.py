"""PU1: the pin of a key upload expires with its client, whatever stall_timeout is."""

import subprocess
import sys
import time

import numpy as np
import pytest

import shardwire

CLIENT = """
import sys, numpy as np, shardwire
keys = {"id": np.random.default_rng(0).integers(0, 2**62, 1_000_000)}
shardwire.connect(sys.argv[1]).pull("mother", "events", keys=keys, stall_timeout=float(sys.argv[2]))
"""


@pytest.mark.requires_root
@pytest.mark.parametrize("stall_timeout", [86400, 2], ids=["trigger", "control"])
def test_pin_of_killed_client_expires_after_20_seconds(stall_timeout):
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, link_mbit=20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"id": np.random.default_rng(1).integers(0, 2**62, 3_000_000)})
        initial_bytes = mother.get_status().nodes[0].used_bytes
        arguments = str(platform.get_profile_path("lab")), str(stall_timeout)
        client = subprocess.Popen([sys.executable, "-c", CLIENT, *arguments])
        try:
            # The source has the keys, and the client now uploads them to the destination.
            while mother.get_status().nodes[0].used_bytes < initial_bytes + 5_000_000:
                assert client.poll() is None
                time.sleep(0.05)
            time.sleep(1)
        finally:
            client.kill()
            client.wait()
        assert not lab.list_transfers()
        mother.drop("events")

        end_time = time.monotonic() + 50
        while mother.get_status().pin_count and time.monotonic() < end_time:
            time.sleep(1)
        assert not mother.list_outbound(), mother.get_status().nodes[0].used_bytes
