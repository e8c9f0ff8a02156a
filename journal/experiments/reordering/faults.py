"""Times a sorted pull with a lost or slow receiver, and small queries beside one. Requires root.

python journal/experiments/reordering/faults.py CASE...
"""

import os
import signal
import sys
import threading
import time
from contextlib import suppress

import numpy as np
import pyarrow as pa

import shardwire
from shardwire.sample_data import generate_events

OPTIONS = {"partition_by": ["sensor_id"], "sort_by": ["sensor_id", "event_time"]}
ROW_COUNT = 6_000_000
LINK_MBIT = int(os.environ.get("LINK_MBIT", 100)) or None


def throttle_node(node, done):
    """Let its bulk processes run for a tenth of the time."""
    while not done.is_set():
        pids = node.bulk_pids
        for number, seconds in ((signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.02)):
            for pid in pids:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)
            time.sleep(seconds)


def time_queries(lab, done, latencies):
    while not done.wait(0.01):
        start_time = time.monotonic()
        assert lab.query("SELECT count(*) AS n FROM small WHERE id < 50")["n"][0].as_py() == 50
        latencies.append(time.monotonic() - start_time)


def run_case(platform, lab, case, expected):
    done, latencies, victim = threading.Event(), [], None
    threads = {
        "slow": (throttle_node, platform.get_node("lab", 3), done),
        "queries": (time_queries, lab, done, latencies),
        "plain-queries": (time_queries, lab, done, latencies),
    }
    target, *arguments = threads.get(case, [done.wait])
    (thread := threading.Thread(target=target, args=arguments)).start()
    platform.network.set_link_rate(LINK_MBIT)
    if case.endswith("slow-link"):
        platform.network.set_link_rate(LINK_MBIT / 5, hosts=[7])
    start_time = time.monotonic()
    transfer = lab.pull("mother", "events", **({} if case.startswith("plain") else OPTIONS))
    if case == "lost":
        while (status := transfer.get_status()).progress < 0.9:
            time.sleep(0.02)
        (victim := platform.get_node("lab", (status.coordinator + 1) % 4)).kill(wipe=True)
    transfer.wait(120)
    line = f"{case}: {time.monotonic() - start_time:.2f} s"
    done.set()
    thread.join()
    platform.network.set_link_rate(None)
    if victim:
        victim.start()
    phases = transfer.wait(120, replicated=True).phase_seconds
    assert lab.query("SELECT count(*), sum(event_id) FROM events") == expected
    if latencies:
        line += f", query p50/p99 {(1e3 * np.quantile(latencies, [0.5, 0.99])).round()} ms"
    print(line, *(f"{name}={phases.get(name, 0):.2f}" for name in ("stage", "sort")), flush=True)
    lab.drop("events")
    while sum(node.used_bytes for node in lab.get_status().nodes) > 1e6:
        time.sleep(0.1)


if __name__ == "__main__":
    with shardwire.LocalPlatform({"mother": 4, "lab": 4}, link_mbit=10_000, tls=True) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        batches = [generate_events(0, start, 500_000) for start in range(0, ROW_COUNT, 500_000)]
        mother.write("events", pa.Table.from_batches(batches))
        lab.write("small", {"id": np.arange(1000)})
        expected = mother.query("SELECT count(*), sum(event_id) FROM events")
        for case in sys.argv[1:]:
            run_case(platform, lab, case, expected)
