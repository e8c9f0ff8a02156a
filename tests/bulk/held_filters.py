"""Preloaded into nodes: in a bulk process, a filter waits for as long as the file "hold" exists."""

import os
import time
from pathlib import Path

from shardwire.expressions import Filter
from shardwire.node import worker
from shardwire.scan import engine

select_batch, start_services = Filter.select_batch, worker._start_services
workers = []


def record_worker(config, *arguments):
    workers.append((os.getpid(), Path(config.state_directory)))
    return start_services(config, *arguments)


def select_after_hold(row_filter, *arguments):
    worker_pid, directory = workers[0]
    if os.getpid() != worker_pid:
        (directory / f"filtering-{os.getpid()}").touch()
        while (directory / "hold").exists():
            time.sleep(0.01)
    return select_batch(row_filter, *arguments)


Filter.select_batch, worker._start_services = select_after_hold, record_worker
engine._MIN_BULK_SECONDS = 0
