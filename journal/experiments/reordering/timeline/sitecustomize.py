"""Records calls in the nodes of a LocalPlatform. __main__.py puts this directory on the path."""

import ctypes
import functools
import importlib
import os
import resource
import sys
import time

FUNCTIONS = {
    "split": "transfer.shuffle.staging:split_rows",
    "split_task": "transfer.shuffle.work:ShuffleWork._split_batch",
    "sort_task": "transfer.shuffle.work:ShuffleWork._sort_bucket",
    "fetch": "transfer.shuffle.exchange:Exchange._receive_table",
    "sort": "transfer.shuffle.sorting:sort_rows",
    "send": "scan.chunk_writer:_ChunkWriter.send_chunks",
    "zip": "scan.chunk_writer:compress_chunk",
    "allocate": "store.lazy_allocation:LazyAllocation.allocate_table",
    "plan": "transfer.shuffle.sampling:choose_bucket_row_count",
    "stream": "transfer.receiver.pull_job:PullJob._receive_chunks",
    "merge": "transfer.receiver.pull_job:PullJob._seal_merge",
}


def apply_settings():
    """The file has a case's settings, such as "rows=230000 extra=1"."""
    with open(os.environ["TIMELINE"] + ".settings") as file:
        settings = {k: int(v) for k, v in (each.split("=") for each in file.read().split())}
    sampling._BUCKET_ROW_COUNT = settings.get("rows", DEFAULTS[0])
    work._EXTRA_FETCH_COUNT = settings.get("extra", DEFAULTS[1])
    if "pad" in settings:
        ctypes.CDLL(None).mallopt(-2, settings["pad"] << 20)


def wrap_function(kind, function):
    @functools.wraps(function)
    def wrapper(*arguments, **options):
        apply_settings()
        start_time, cpu_seconds = time.monotonic(), time.thread_time()
        fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        try:
            return function(*arguments, **options)
        finally:
            fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count
            fields = start_time, time.monotonic(), time.thread_time() - cpu_seconds, fault_count
            with open(os.environ["TIMELINE"], "a") as file:
                if kind == "send" and os.environ.get("SHARDWIRE_CLUSTER") == "mother":
                    kind_name = "source"
                else:
                    kind_name = kind
                print(kind_name, os.environ.get("SHARDWIRE_NODE", 0), *fields, file=file)

    return wrapper


if "shardwire.local.fork_server" in sys.orig_argv:
    from shardwire.transfer.shuffle import sampling, work

    DEFAULTS = sampling._BUCKET_ROW_COUNT, work._EXTRA_FETCH_COUNT
    for kind, name in FUNCTIONS.items():
        module_name, path = name.split(":")
        owner, (*parents, name) = (
            importlib.import_module(f"shardwire.{module_name}"),
            path.split("."),
        )
        owner = functools.reduce(getattr, parents, owner)
        if hasattr(owner, name):
            setattr(owner, name, wrap_function(kind, getattr(owner, name)))
