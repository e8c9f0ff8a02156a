"""Preloaded into nodes: signals the coordinator at the step that the transfer ID names.

The ID "fault.SIGKILL.before.3" kills the control process before the third catalog write or
cross-cluster call that it makes for this transfer. Each ID fires once per platform.

An ID that starts with "barrier." creates a file of that name once every receiver has reported its
part, and the coordinator waits for as long as the file exists. One that starts with "suspended."
makes only some of its copies until that file exists. The count of "older_peer" gets the
reply of an incompatible release. With "unrecorded.", the control process is killed instead of
recording its early plan, once every part has arrived.
"""

import asyncio
import os
import re
import signal
from collections import Counter
from functools import wraps
from pathlib import Path

from shardwire.catalog import Catalog
from shardwire.rpc.protocol import check_version
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.executor import Executor
from shardwire.transfer.receiver.copy_job import CopyJob
from shardwire.transfer.source_client import SourceClient

FAULT_ID = re.compile(r"fault\.(SIGKILL|SIGSTOP)\.(before|after)\.(\d+)[\w.]*")
step_counts = Counter()
incomplete_parts = {}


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


def is_final_assembly(command):
    return isinstance(command, events.AssembleShard) and command.request.replicas > 1


async def execute_with_faults(executor, command):
    transfer_id = executor._record.status.id
    marker = get_marker_path(executor._context.catalog, transfer_id)
    if transfer_id == "older_peer" and isinstance(command, events.CountSlice):
        check_version("0")
    if isinstance(command, events.SaveRecord) and command.record.status.state == "streaming":
        incomplete_parts[marker] = {i for i, p in enumerate(command.record.parts) if p.stripes}
        if transfer_id.startswith("unrecorded.") and command.record.is_plan_early:
            await wait_for_parts(marker)
            marker.write_text(os.environ["SHARDWIRE_NODE"])
            os.kill(os.getpid(), signal.SIGKILL)
    result = await execute_command(executor, command)
    if transfer_id.startswith("suspended.") and is_final_assembly(command):
        return result if marker.exists() else await asyncio.sleep(0.1)
    if isinstance(command, events.AssembleShard) and result:
        incomplete_parts.get(marker, set()).discard(command.part_index)
    if transfer_id.startswith("barrier."):
        await wait_at_barrier(marker, command)
    return result


async def wait_for_parts(marker):
    while incomplete_parts[marker]:
        await asyncio.sleep(0.01)


async def wait_at_barrier(marker, command):
    if isinstance(command, events.AuthorizeOwner) and marker in incomplete_parts:
        await wait_for_parts(marker)
        del incomplete_parts[marker]
        marker.touch()
        while marker.exists():
            await asyncio.sleep(0.01)


def copy_some_stripes(job, sources):
    transfer_id = job._reception.assignment.transfer_id
    marker = Path(job._reception.context.config.state_directory).parent.parent / transfer_id
    if transfer_id.startswith("suspended.") and not marker.exists():
        sources = [s for s in sources if (s.stripe.holders[1] - s.stripe.holders[0]) % 4 != 1]
    set_stripes(job, sources)


set_stripes, CopyJob.set_stripes = CopyJob.set_stripes, copy_some_stripes
execute_command, Executor.execute_command = Executor.execute_command, execute_with_faults
Catalog.commit = add_fault_point(Catalog.commit, describe_commit)
SourceClient._call_control = add_fault_point(
    SourceClient._call_control,
    lambda client, request: (getattr(request, "pin_key", ""), client._context.catalog),
)
