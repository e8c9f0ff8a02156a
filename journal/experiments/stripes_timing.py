"""Times small, unshaped and link-bound pulls, and refreshes. Run it as root in a checkout."""

import time
from statistics import median

import pyarrow as pa

import shardwire
from shardwire.sample_data import generate_events

DAY_ROW_COUNT, ROW_COUNT = 120_000, 16_000_000


def time_pull(start_pull):
    start_time = time.monotonic()
    transfer = start_pull()
    transfer.wait()
    visible_seconds = time.monotonic() - start_time
    transfer.wait(replicated=True)
    return visible_seconds, time.monotonic() - start_time


def print_medians(label, samples):
    visible, replicated = (median(each) for each in zip(*samples, strict=True))
    print(f"{label}: visible {visible:.3f} s, replicated {replicated:.3f} s", flush=True)


def main():
    sizes = {"mother": 16, "lab": 24, "small": 6}
    with shardwire.LocalPlatform(sizes, link_mbit=10_000, catalog="etcd") as platform:
        mother, lab, small = map(platform.connect, sizes)
        batches = [generate_events(1, row, 10**6) for row in range(0, ROW_COUNT, 10**6)]
        mother.write("t", pa.Table.from_batches(batches))
        platform.network.set_link_rate(None)

        def pull_rows(client, name, where=None):
            return time_pull(lambda: client.pull("mother", "t", name=name, where=where))

        samples = [pull_rows(lab, f"a{i}", f"event_id BETWEEN {i}00 AND {i}99") for i in range(50)]
        print_medians("100 rows", samples[20:])
        for label, where in [("whole", None), ("scattered", "channel % 10 < 3")]:
            samples = [pull_rows(lab, f"{label}{i}", where) for i in range(9)]
            print_medians(label, samples[3:])
        window = "event_id >= {} AND event_id < {}".format
        pull_rows(small, "warm", window(0, 2_000_000))
        platform.network.set_link_rate(50)
        print_medians("link-bound", [pull_rows(small, "w", window(0, 100 * DAY_ROW_COUNT))])
        samples = []
        for day in range(1, 12):
            where = window(day * DAY_ROW_COUNT, (100 + day) * DAY_ROW_COUNT)
            samples.append(time_pull(lambda where=where: small.refresh("w", where=where)))
        print_medians("refresh", samples[2:])


if __name__ == "__main__":
    main()
