"""Registers collection and repair in the control process."""

from shardwire.cluster.periodic import run_periodically
from shardwire.context import ControlContext
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.messages import HINT_COLLECTION
from shardwire.maintenance.repair_loop import RepairLoop
from shardwire.rpc.endpoint import Caller, Empty

_REPAIR_INTERVAL_SECONDS = 0.5


def register_control(context: ControlContext) -> None:
    collection = get_collection_loop(context)

    async def accept_hint(request: Empty, caller: Caller) -> Empty:
        collection.schedule_pass()
        return request

    context.server.register(HINT_COLLECTION, accept_hint)
    context.start_task(collection.run_forever())
    repair_interval = _REPAIR_INTERVAL_SECONDS * context.config.poll_interval_scale
    context.start_task(run_periodically(RepairLoop(context).start_repairs, repair_interval))
