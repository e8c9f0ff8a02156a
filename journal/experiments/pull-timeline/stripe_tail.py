"""Simulates 194 GB from 256 shards onto 24 nodes of uneven speed, with the real coordinator."""

import argparse
import math
import statistics
import time
from bisect import bisect_right
from itertools import accumulate
from random import Random

from shardwire.transfer import assignment
from shardwire.transfer.coordinator import balancing
from shardwire.transfer.messages import SliceSpec, TransferStatus
from shardwire.transfer.records import TransferRecord
from tests.transfer.simulation import platform as platform_module
from tests.transfer.simulation.model import ROW_BYTES, Catalog, Source
from tests.transfer.simulation.receivers import Receivers, Worker

# In MB/s, like those of 24 virtual machines.
RATES = [130, 200, 210, 220, 230, 240, 250, 270, 280, 300, 330, 330, 340, 350, 350, 360]
RATES += [420, 430, 440, 450, 460, 470, 480, 490]
SHARD_ROW_COUNTS = [194 * 10**9 // ROW_BYTES // 256] * 256
OFFSETS = list(accumulate(SHARD_ROW_COUNTS))


def run_worker(receivers, node):
    """Like a real receiver, divide the link among the source shards that it has rows of."""
    platform, worker = receivers._platform, receivers._workers[node]
    pulls, _ = receivers._list_work(worker)
    worker.is_working = bool(pulls)
    if not pulls:
        return
    platform.schedule_call(receivers.tick_seconds, receivers._run_worker, node)
    stripes = {bisect_right(OFFSETS, each.start): each for each in reversed(pulls)}.values()
    # Each node's rate changes every 3 s.
    noise = Random(f"{node}/{worker.speed}/{platform.now // 3}").uniform(-1, 1) * arguments.noise
    byte_count = worker.speed * 1e6 * (1 + noise) * receivers.tick_seconds
    row_count = math.ceil(byte_count / ROW_BYTES / len(stripes))
    for stripe in stripes:
        receivers._pull_rows(worker, stripe, row_count)
    if not receivers._list_work(worker)[0]:
        for send_status in list(worker.waiters):
            send_status()


def simulate_pull(seed):
    """Return the seconds until the commit, the coordinator's CPU seconds and the resent share."""
    random, cpu_seconds = Random(seed), []
    spec = SliceSpec(source_cluster="mother", source_array="a", name="a")
    record = TransferRecord(
        status=TransferStatus(id="transfer", request=spec, owner="analyst"),
        creation_time=0,
        stall_timeout=60,
        deadline=None,
        replicas=2,
        call_ids=(),
        intent_id="0" * 32,
        pin_keys=("pin",),
    )
    workers = [Worker(1 << 40, rate) for rate in random.sample(RATES, len(RATES))]
    catalog, source = Catalog(record, len(workers)), Source(SHARD_ROW_COUNTS, 0.0)
    platform = platform_module.Platform(random, catalog, source, workers, 0)
    platform.count_seconds = platform.assembly_seconds = 0.0

    def time_transition(*arguments):
        start_seconds = time.thread_time()
        result = apply_events(*arguments)
        cpu_seconds.append(time.thread_time() - start_seconds)
        return result

    platform_module.apply_events = time_transition
    platform.start_coordinator(0)
    platform.run_until(200, lambda: catalog.shards)
    wire_bytes = sum(worker.wire_bytes for worker in workers)
    return platform.commit_time, sum(cpu_seconds), wire_bytes / OFFSETS[-1] / ROW_BYTES - 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stripe_count", type=int, help="for each part")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--noise", type=float, default=0.0, help="as a share of each rate")
    parser.add_argument("--equal", action="store_true", help="give all nodes about the mean rate")
    parser.add_argument("--idle-only", action="store_true", help="busy nodes take no stripes")
    arguments = parser.parse_args()
    if arguments.equal:
        RATES = [statistics.mean(RATES) + index / 100 for index in range(len(RATES))]
    if arguments.idle_only:
        balancing._relieve_late_nodes = lambda *_: None
    assignment.SCATTER_WIDTH, Receivers._run_worker = arguments.stripe_count, run_worker
    apply_events = platform_module.apply_events
    results = list(zip(*map(simulate_pull, range(arguments.seeds)), strict=True))
    print(
        f"{arguments.stripe_count} stripes:",
        *(f"{seconds:.1f}" for seconds in results[0]),
        f"s, limit {OFFSETS[-1] * ROW_BYTES / sum(RATES) / 1e6:.1f};",
        f"CPU {statistics.mean(results[1]):.1f} s; resent {statistics.mean(results[2]):.1%}",
    )
