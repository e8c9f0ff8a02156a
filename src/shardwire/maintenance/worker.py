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
from shardwire.maintenance.restoration import Restorer, scrub_forever
from shardwire.model import Shard
from shardwire.rpc.data_server import DataCall

# An empty node has nothing to free, so it rarely reads the catalog.
_EMPTY_STORE_WAIT_SECONDS = 10.0


def register_worker(context: WorkerContext) -> None:
    collector = Collector(context.store, context.config.node, partial(read_manifest, context))
    copier = Copier(context)
    restorer = Restorer(copier)
    corruption_found = threading.Event()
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
        if request.state.corrupt_count and not corrupt_count:
            corruption_found.set()
        corrupt_count = request.state.corrupt_count
        copier.has_outbound_transfers = request.has_outbound_transfers
        result = collector.collect_garbage(request)
        restorer.set_missing_copies(result.missing_copies)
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
    threading.Thread(
        target=scrub_forever, args=[context.store, corruption_found], name="scrub", daemon=True
    ).start()
