"""Preloaded into nodes: files in the platform's directory suspend the steps of a shuffle.

While `suspend-sorts` exists, odd buckets are not sorted, and while `suspend-copies` exists, no
stripe is copied. A node that finds `corrupt-NODE` changes a bit in each of its staged batches.
While `suspend-fetched` exists, fragments arrive but no bucket is sorted.
Each sorted bucket adds a line to `sorts`. Node 2 receives fragments as a full node does.
"""

import os
import time
from itertools import chain
from pathlib import Path

from shardwire.encoding import OFFSET
from shardwire.transfer.coordinator import dispatch
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.shuffle import exchange
from shardwire.transfer.shuffle.exchange import Exchange
from shardwire.transfer.shuffle.staging import is_split
from shardwire.transfer.shuffle.work import ShuffleWork

directories = []


def get_path(context, name):
    return Path(context.config.state_directory).parent.parent / name


def corrupt_batches(work):
    store = work._context.store
    stripes = [each for each in work._assignment.stripes if each.is_staged]
    for batch in filter(is_split, chain.from_iterable(map(work._list_extents, stripes))):
        with store.open(batch.id) as stored:
            store._segment.memory[stored.get_table().entries[0, :, OFFSET] + 40] ^= 1


def list_permitted_sorts(work, tasks, stripe):
    context = work._context
    if (path := get_path(context, f"corrupt-{context.config.node}")).exists():
        corrupt_batches(work)
        os.remove(path)
    is_suspended = get_path(context, "suspend-sorts").exists()
    for task in list_sorts(work, tasks, stripe):
        if not (is_suspended and task.bucket % 2):
            yield task


def sort_and_log(work, tasks, stripe, bucket, fetch):
    while get_path(work._context, "suspend-fetched").exists():
        time.sleep(0.01)
    sort_bucket(work, tasks, stripe, bucket, fetch)
    with get_path(work._context, "sorts").open("a") as log:
        log.write(f"{work._context.config.node} {bucket}\n")


def receive_by_node(instance, *arguments):
    exchange._MAX_FREE_SHARE *= instance._context.config.node != 2
    return receive_table(instance, *arguments)


def create_executor(executor, context, *arguments):
    directories[:] = [get_path(context, "")]
    initialize_executor(executor, context, *arguments)


def list_permitted_copies(*arguments):
    return () if (directories[0] / "suspend-copies").exists() else list_copies(*arguments)


list_sorts, ShuffleWork._list_sorts = ShuffleWork._list_sorts, list_permitted_sorts
sort_bucket, ShuffleWork._sort_bucket = ShuffleWork._sort_bucket, sort_and_log
receive_table, Exchange._receive_table = Exchange._receive_table, receive_by_node
initialize_executor, Executor.__init__ = Executor.__init__, create_executor
list_copies, dispatch._list_copies = dispatch._list_copies, list_permitted_copies
