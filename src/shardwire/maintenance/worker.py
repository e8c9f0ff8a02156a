"""Registers manifests, collection and repair in the worker process."""

import threading
from functools import partial

from shardwire.arrays.manifests import read_manifest, register_manifest_endpoints
from shardwire.context import WorkerContext
from shardwire.maintenance import messages
from shardwire.maintenance.collector import Collector
from shardwire.maintenance.copying import Copier
from shardwire.maintenance.jobs import JobTable
from shardwire.maintenance.relocation import relocate_shard
from shardwire.maintenance.restoration import Restorer, Scrubber
from shardwire.model import Shard
from shardwire.rpc.data_server import DataCall

# An empty node has nothing to free, so it rarely reads the catalog.
_EMPTY_STORE_WAIT_SECONDS = 10.0


def register_worker(context: WorkerContext) -> None:
    collector = Collector(context.store, context.config.node, partial(read_manifest, context))
    copier = Copier(context)
    restorer = Restorer(copier)
    scrubber = Scrubber(context.store)
    corrupt_count = 0
    copy_jobs = JobTable(copier.copy_objects)
    relocation_jobs = JobTable[messages.RelocateRequest, Shard](partial(relocate_shard, context))

    def get_store_state(request: messages.StoreStateRequest, call: DataCall) -> messages.StoreState:
        if request.known_state == collector.get_state():
            context.store.wait_for_contents(_EMPTY_STORE_WAIT_SECONDS)
        return collector.get_state()

    def collect_garbage(
        request: messages.CollectRequest, call: DataCall
    ) -> messages.CollectResponse:
        nonlocal corrupt_count
        # Read first, so that the result includes everything that a finished scrub has found.
        is_unverified = scrubber.suspects_corruption
        copier.has_outbound_transfers = request.has_outbound_transfers
        result = collector.collect_garbage(request)
        previous_count, corrupt_count = corrupt_count, collector.get_state().corrupt_count
        if corrupt_count and not previous_count:
            scrubber.report_corruption()
            is_unverified = True
        restorer.set_missing_copies(result.missing_copies)
        if is_unverified:
            return messages.CollectResponse(is_complete=False, missing_bytes=None)
        return messages.CollectResponse(result.is_complete, result.missing_bytes)

    def poll_copy(request: messages.CopyRequest, call: DataCall) -> messages.CopyResponse:
        return messages.CopyResponse(copy_jobs.poll_job(request))

    def poll_relocation(
        request: messages.RelocateRequest, call: DataCall
    ) -> messages.RelocateResponse:
        return messages.RelocateResponse(relocation_jobs.poll_job(request))

    register_manifest_endpoints(context)
    context.server.register(messages.GET_STORE_STATE, get_store_state)
    context.server.register(messages.COLLECT, collect_garbage)
    context.server.register(messages.READ_OBJECT, copier.send_object)
    context.server.register(messages.COPY_OBJECTS, poll_copy)
    context.server.register(messages.RELOCATE_SHARD, poll_relocation)
    threading.Thread(target=scrubber.run_forever, name="scrub", daemon=True).start()
