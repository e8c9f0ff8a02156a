"""The status of pulls that wait for the source's bandwidth cap."""

import shardwire
from tests.polling import wait_until
from tests.transfer.support import build_noise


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

        def list_added_bytes():
            return [new - old for old, new in zip(before, list_wire_bytes(), strict=True)]

        # The bytes that the cap permits in 3 s stand for that time, which busy cores would stretch.
        wait_until(lambda: sum(list_added_bytes()) >= 3 * 1e6 / 8)
        assert all(list_added_bytes())
