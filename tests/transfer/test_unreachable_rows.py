"""HT1 (P4.f): rows that each further holder of a stalled stripe receives again are no progress."""

import time

import numpy as np

import shardwire
from tests.polling import wait_until
from tests.support.platforms import requires_etcd

STALL_TIMEOUT = 20
# P4.a allows 2 s. The rest covers one further holder, and the sampling of the status.
MARGIN_SECONDS = 15


@requires_etcd
def test_pull_of_unreachable_rows_fails_within_stall_timeout():
    with shardwire.LocalPlatform(
        {"mother": 4, "lab": 3}, catalog="etcd", node_memory_bytes=700 << 20, core_count=2
    ) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        generator = np.random.default_rng(0)
        columns = {name: generator.integers(0, 2**62, 12_000_000) for name in ("r", "x")}
        mother.write("events", columns, replicas=1)
        # The cap only keeps the pulls running until the fault.
        mother.limit_destination("lab", node_mbit=1)
        transfers = [
            lab.pull(
                "mother", "events", name=f"p{n}", where=f"x % {n} = 0", stall_timeout=STALL_TIMEOUT
            )
            for n in (20, 35, 50, 70, 100)
        ]
        wait_until(lambda: all(each.get_status().state == "streaming" for each in transfers), 60)
        time.sleep(1)

        platform.get_node("mother", 2).kill()
        mother.limit_destination("lab")

        # For each running pull, its highest progress and the time at which it had that.
        peaks = dict.fromkeys(transfers, (0.0, time.monotonic()))
        while peaks:
            time.sleep(0.5)
            for transfer, (progress, progress_time) in list(peaks.items()):
                status, seconds = transfer.get_status(), time.monotonic() - progress_time
                if status.state != "streaming":
                    assert status.state == "failed"
                    del peaks[transfer]
                elif status.progress > progress:
                    peaks[transfer] = status.progress, time.monotonic()
                else:
                    assert seconds < STALL_TIMEOUT + MARGIN_SECONDS, f"{status.idle_seconds=}"
