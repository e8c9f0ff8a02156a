"""Time write and read of 366 MB on 8 nodes, for several sizes of the client's thread pools."""

import os
import time

import pyarrow as pa

import shardwire
from shardwire.client import reading, staging
from shardwire.sample_data import generate_events


def time_call(function, *arguments):
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    function(*arguments)
    return f"{time.monotonic() - start_time:.2f} s ({time.process_time() - start_cpu_time:.1f} CPU)"


if __name__ == "__main__":
    table = pa.Table.from_batches([generate_events(0, 0, 1_000_000)] * 4)
    with shardwire.LocalPlatform({"test": 8}) as platform:
        client = platform.connect("test")
        client.write("warm_up", table)
        for thread_count in [4, 8, 16, 32] * 3:
            staging._THREAD_COUNT = reading._FETCH_THREAD_COUNT = thread_count
            print(
                f"threads {thread_count}, load {os.getloadavg()[0]:.0f}:",
                f"table {time_call(client.write, 'table', table)},",
                f"stream {time_call(client.write, 'stream', table.to_reader(65_536))},",
                f"read {time_call(lambda: sum(map(len, client.read('table'))))}",
            )
            client.drop("table")
            client.drop("stream")
