"""The worker's jobs that check a shard's extents, and remove the lost ones from its manifest."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from shardwire.arrays.messages import RowRange
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, OverloadedError
from shardwire.maintenance.jobs import Lease, register_job
from shardwire.maintenance.losses import messages
from shardwire.maintenance.losses.messages import CheckShardRequest, Losses
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS, ObjectIds
from shardwire.maintenance.staged_copies import copy_staged_objects
from shardwire.manifest.pages import NO_HOLDER
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Shard
from shardwire.rpc.data_server import DataCall
from shardwire.store.ranges import merge_ranges


def register_worker(context: WorkerContext) -> None:
    def list_absent(request: ObjectIds, call: DataCall) -> ObjectIds:
        return ObjectIds([key for key in request.ids if not context.store.contains(key)])

    context.server.register(messages.LIST_ABSENT, list_absent)
    register_job(context, messages.CHECK_SHARD, partial(_check_shard, context))
    register_job(context, messages.REMOVE_RANGES, partial(_remove_ranges, context))
    register_job(context, messages.COPY_STAGED, partial(copy_staged_objects, context))


def _check_shard(context: WorkerContext, request: CheckShardRequest, lease: Lease) -> Losses:
    manifest, hints = load_manifest(context, request.shard), request.hints
    holders = manifest.holders
    is_suspect = np.isin(holders, [NO_HOLDER, *hints.suspect_nodes]).all(axis=1, keepdims=True)
    # Both are indexed like `holders`. Neither is set for a holder that does not answer.
    is_absent = np.isin(holders, [NO_HOLDER, *hints.removed_nodes])
    is_present = np.broadcast_to(~is_suspect, holders.shape).copy()

    def ask_holder(node: int) -> None:
        indices = np.nonzero((holders == node) & is_suspect)
        query = ObjectIds(manifest.ids[indices[0]].tolist())
        try:
            address = context.directory.get_address(node)
            reply, _ = context.rpc.call(
                address, messages.LIST_ABSENT, query, timeout=JOB_POLL_TIMEOUT_SECONDS
            )
        except OverloadedError:
            raise
        except DataUnavailableError as error:
            if node in hints.required_nodes:
                raise DataUnavailableError(f"live node {node} does not answer: {error}") from None
            return
        absent_ids = set(reply.ids)
        is_absent[indices] = [key in absent_ids for key in query.ids]
        is_present[indices] = ~is_absent[indices]

    nodes = set(np.unique(holders[~is_present & ~is_absent]).tolist()) - hints.silent_nodes
    with ThreadPool(SCATTER_WIDTH, "losses") as pool:
        list(pool.map(ask_holder, nodes))
    is_lost = np.logical_and.reduce(is_absent, axis=1)
    is_unavailable = ~is_lost & ~is_present.any(axis=1)
    return Losses(_list_ranges(manifest, is_lost), _list_ranges(manifest, is_unavailable))


def _list_ranges(manifest: Manifest, mask: NDArray[np.bool_]) -> list[RowRange]:
    offsets = manifest.row_offsets
    return merge_ranges(zip(offsets[:-1][mask].tolist(), offsets[1:][mask].tolist(), strict=True))


def _remove_ranges(
    context: WorkerContext, request: messages.RemoveRangesRequest, lease: Lease
) -> Shard:
    shard, manifest = request.shard, load_manifest(context, request.shard)
    bounds = np.searchsorted(manifest.row_offsets, request.ranges).tolist()
    remaining = manifest.replace_extents({index: () for pair in bounds for index in range(*pair)})
    return save_manifest(context, request.intent_id, shard.node, remaining, request.replicas)
