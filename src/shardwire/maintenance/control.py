"""Registers collection, compaction and repair in the control process."""

from shardwire.cluster.periodic import run_periodically
from shardwire.context import ControlContext
from shardwire.maintenance.collection import get_collection_loop
from shardwire.maintenance.compaction.control import start_compaction
from shardwire.maintenance.losses import control as losses_control
from shardwire.maintenance.publication import register_publication
from shardwire.maintenance.repair_loop import RepairLoop

_REPAIR_INTERVAL_SECONDS = 0.5


def register_control(context: ControlContext) -> None:
    losses_control.register_control(context)
    collection = get_collection_loop(context)
    context.start_task(collection.run_forever())
    context.start_task(collection.watch_store())
    start_compaction(context)
    register_publication(context)
    repair_interval = _REPAIR_INTERVAL_SECONDS * context.config.poll_interval_scale
    context.start_task(run_periodically(RepairLoop(context).start_repairs, repair_interval))
