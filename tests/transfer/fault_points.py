"""Preloaded into nodes: signals the coordinator at the step that the transfer ID names.

The ID "fault.SIGKILL.before.3" kills the control process before the third catalog write or
cross-cluster call that it makes for this transfer. Each ID fires once per platform.

An ID that starts with "barrier." creates a file of that name once every receiver has reported its
part, and the coordinator waits for as long as the file exists.
"""

import asyncio
import os
import re
import signal
from collections import Counter
from functools import wraps

from shardwire.catalog import Catalog
from shardwire.transfer.delivery import Delivery
from shardwire.transfer.source_client import SourceClient

FAULT_ID = re.compile(r"fault\.(SIGKILL|SIGSTOP)\.(before|after)\.(\d+)[\w.]*")
step_counts = Counter()


def get_marker_path(catalog, transfer_id):
    return catalog._state_directory.parent.parent / transfer_id


def add_fault_point(method, describe_call):
    @wraps(method)
    async def call_with_fault(self, *arguments):
        text, catalog = describe_call(self, arguments[-1])
        match = FAULT_ID.search(text)
        if not match:
            return await method(self, *arguments)
        step_counts[match[0]] += 1
        step = step_counts[match[0]]
        marker = get_marker_path(catalog, match[0])

        def send_signal(position):
            if (position, step) == (match[2], int(match[3])) and not marker.exists():
                marker.write_text(os.environ["SHARDWIRE_NODE"])
                os.kill(os.getpid(), signal.Signals[match[1]])

        send_signal("before")
        result = await method(self, *arguments)
        send_signal("after")
        return result

    return call_with_fault


def describe_commit(catalog, transaction):
    return " ".join(key for key in transaction.puts if key.startswith("transfers/")), catalog


def add_barrier(deliver_parts):
    @wraps(deliver_parts)
    async def deliver_and_wait(delivery):
        await deliver_parts(delivery)
        transfer_id = delivery._attempt.record.status.id
        if transfer_id.startswith("barrier.") and not step_counts[transfer_id]:
            step_counts[transfer_id] += 1
            marker = get_marker_path(delivery._context.catalog, transfer_id)
            marker.touch()
            while marker.exists():
                await asyncio.sleep(0.01)

    return deliver_and_wait


Delivery.deliver_parts = add_barrier(Delivery.deliver_parts)
Catalog.commit = add_fault_point(Catalog.commit, describe_commit)
SourceClient._call_control = add_fault_point(
    SourceClient._call_control, lambda client, request: (request.pin_key, client._context.catalog)
)
