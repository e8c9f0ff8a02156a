"""Preloaded into nodes: files in the platform's directory suspend the steps of a shuffle.

While `suspend-sorts` exists, odd buckets are not sorted, and while `suspend-copies` exists, no
stripe is copied. A node that finds `corrupt-NODE` changes a bit in each of its staged batches.
Each sorted bucket adds a line to `sorts`.
"""

import os
from pathlib import Path

from shardwire.encoding import OFFSET
from shardwire.transfer.coordinator import dispatch
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.shuffle.work import ShuffleWork

directories = []


def get_path(context, name):
    return Path(context.config.state_directory).parent.parent / name


def corrupt_batches(work):
    store = work._context.store
    for batch in (batch for batches in work.staged.stripes.values() for batch in batches):
        with store.open(batch.object_id) as stored:
            store._segment.memory[stored.get_table().entries[0, :, OFFSET] + 40] ^= 1


def list_permitted_sorts(work, tasks, stripe):
    context = work._context
    if (path := get_path(context, f"corrupt-{context.config.node}")).exists():
        corrupt_batches(work)
        os.remove(path)
    is_suspended = get_path(context, "suspend-sorts").exists()
    for row, task in list_sorts(work, tasks, stripe):
        if not (is_suspended and task.args[-1] % 2):
            yield row, task


def sort_and_log(work, tasks, stripe, bucket, handle):
    sort_bucket(work, tasks, stripe, bucket, handle)
    with get_path(work._context, "sorts").open("a") as log:
        log.write(f"{work._context.config.node} {bucket}\n")


def create_executor(executor, context, *arguments):
    directories[:] = [get_path(context, "")]
    initialize_executor(executor, context, *arguments)


def list_permitted_copies(*arguments):
    return () if (directories[0] / "suspend-copies").exists() else list_copies(*arguments)


list_sorts, ShuffleWork._list_sorts = ShuffleWork._list_sorts, list_permitted_sorts
sort_bucket, ShuffleWork._sort_bucket = ShuffleWork._sort_bucket, sort_and_log
initialize_executor, Executor.__init__ = Executor.__init__, create_executor
list_copies, dispatch._list_copies = dispatch._list_copies, list_permitted_copies
