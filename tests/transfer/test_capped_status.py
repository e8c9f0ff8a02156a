"""The status of pulls that wait for the source's bandwidth cap."""

import time

import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.support import build_noise


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="JO25: wire_bytes stands still while a payload waits for the cap",
)
def test_wire_bytes_advances_under_a_low_cap():
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", build_noise(1_250_000))
        mother.limit_destination("lab", node_mbit=1)
        transfers = [lab.pull("mother", "events", name=name) for name in "abc"]

        def list_wire_bytes():
            return [transfer.get_status().wire_bytes for transfer in transfers]

        wait_until(lambda: any(list_wire_bytes()))
        before = list_wire_bytes()
        time.sleep(3)
        assert all(old < new for old, new in zip(before, list_wire_bytes(), strict=True))
