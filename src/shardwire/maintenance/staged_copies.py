"""Keeps the objects of open writes available after the removal of a drained node.

Only the writer knows its manifests, so nothing lists the new copies. Its commit searches for them.
"""

from contextlib import suppress

from shardwire.arrays.records import INTENT_PREFIX, Intent
from shardwire.catalog import decode_record
from shardwire.cluster.placement import is_writable
from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import (
    ConflictError,
    DataUnavailableError,
    InsufficientMemoryError,
    StaleEpochError,
)
from shardwire.maintenance.exclusive_intent import get_copy_intent_id
from shardwire.maintenance.jobs import Lease, run_job, run_nested_job
from shardwire.maintenance.losses.messages import COPY_STAGED, LIST_ABSENT, CopyStagedRequest
from shardwire.maintenance.messages import (
    COPY_OBJECTS,
    JOB_POLL_TIMEOUT_SECONDS,
    OBJECTS_PER_JOB,
    Copy,
    CopyRequest,
    ObjectIds,
)
from shardwire.model.metadata import generate_id
from shardwire.rpc.endpoint import Empty


async def copy_open_writes(context: ControlContext, node: int) -> bool:
    """Return whether no open write depends on `node` any more."""
    intent_ids = []
    for entry in await context.catalog.list_prefix(INTENT_PREFIX):
        intent_id = entry.key.removeprefix(INTENT_PREFIX)
        intent = decode_record(entry.value, Intent)
        # Transfers and repair can fetch their objects again.
        if intent.ttl is not None and not intent_id.startswith(get_copy_intent_id("")):
            intent_ids.append(intent_id)
    if not intent_ids or not context.membership.is_alive(node):
        return True
    members = context.membership.list_members()
    nodes = tuple(member.node for member in members if is_writable(member) and member.node != node)
    request = CopyStagedRequest(tuple(intent_ids), nodes, generate_id())
    try:
        await run_job(context, [node], COPY_STAGED, request)
    except (DataUnavailableError, StaleEpochError):
        return False
    return True


def copy_staged_objects(context: WorkerContext, request: CopyStagedRequest, lease: Lease) -> Empty:
    if not ((member := context.directory.get_member(context.config.node)) and member.is_draining):
        raise DataUnavailableError(f"node {context.config.node} still takes new extents")
    nodes = request.nodes
    for intent_id in request.intent_ids:
        ids = [info.id for info in context.store.list_objects(intent_id)]
        for start in range(0, len(ids), OBJECTS_PER_JOB):
            _copy_batch(context, intent_id, ids[start : start + OBJECTS_PER_JOB], nodes, lease)
            nodes = nodes[1:] + nodes[:1]
    return Empty()


def _copy_batch(
    context: WorkerContext, intent_id: str, ids: list[str], nodes: tuple[int, ...], lease: Lease
) -> None:
    absent = ObjectIds(ids)
    for node in nodes:
        lease.require_valid()
        with suppress(DataUnavailableError):
            address = context.directory.get_address(node)
            absent, _ = context.rpc.call(
                address, LIST_ABSENT, absent, timeout=JOB_POLL_TIMEOUT_SECONDS
            )
        if not absent.ids:
            return
    # Any of them may be a manifest, to which no wire codec applies.
    copies = tuple(Copy(key, 0, (context.config.node,), is_manifest=True) for key in absent.ids)
    for node in nodes:
        request = CopyRequest(intent_id, copies, is_background=True)
        with suppress(DataUnavailableError, InsufficientMemoryError):
            if not run_nested_job(context, node, COPY_OBJECTS, request, lease):
                return
    raise ConflictError(f"no node accepts the objects of intent {intent_id!r}")
