"""Preloaded into nodes: signals the coordinator at the step that the transfer ID names.

The ID "fault.SIGKILL.before.3" kills the control process before the third catalog write or
cross-cluster call that it makes for this transfer. Each ID fires once per platform.
"""

import os
import re
import signal
from collections import Counter
from functools import wraps

from shardwire.catalog import Catalog
from shardwire.transfer.source_client import SourceClient

FAULT_ID = re.compile(r"fault\.(SIGKILL|SIGSTOP)\.(before|after)\.(\d+)[\w.]*")
step_counts = Counter()


def add_fault_point(method, describe_call):
    @wraps(method)
    async def call_with_fault(self, *arguments):
        text, catalog = describe_call(self, arguments[-1])
        match = FAULT_ID.search(text)
        if not match:
            return await method(self, *arguments)
        step_counts[match[0]] += 1
        step = step_counts[match[0]]
        marker = catalog._state_directory.parent.parent / match[0]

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


Catalog.commit = add_fault_point(Catalog.commit, describe_commit)
SourceClient._call_control = add_fault_point(
    SourceClient._call_control, lambda client, request: (request.pin_key, client._context.catalog)
)
