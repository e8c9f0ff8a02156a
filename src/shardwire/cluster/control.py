"""Registers the cluster's endpoints and background tasks in the control process."""

from functools import partial

from shardwire.arrays.expiry import RecordExpiry
from shardwire.cluster import messages
from shardwire.cluster.decommission import drain_node, remove_node
from shardwire.cluster.failure_detector import PROBE_INTERVAL_SECONDS, FailureDetector
from shardwire.cluster.periodic import run_periodically
from shardwire.cluster.status import collect_status, report_usage
from shardwire.context import ControlContext
from shardwire.rpc.endpoint import Caller, Empty

_REFRESH_INTERVAL_SECONDS = 1.0
_EXPIRY_INTERVAL_SECONDS = 0.25


def register_control(context: ControlContext) -> None:
    detector = FailureDetector(context)
    expiry = RecordExpiry(context.catalog)

    async def answer_ping(request: Empty, caller: Caller) -> Empty:
        return request

    async def expire_records() -> None:
        if context.membership.is_leader():
            await expiry.expire_records()
            await expiry.expire_tombstones()
        else:
            expiry.reset_ages()

    server = context.server
    server.register(messages.PING, answer_ping)
    server.register(messages.PROBE_NODE, lambda request, _: detector.ping_node(request.address))
    server.register(messages.COLLECT_USAGE, lambda request, _: report_usage(context, request))
    server.register(messages.GET_STATUS, lambda request, _: collect_status(context))
    server.register(messages.DRAIN_NODE, partial(drain_node, context))
    server.register(messages.REMOVE_NODE, partial(remove_node, context))

    context.start_task(run_periodically(detector.probe_successors, PROBE_INTERVAL_SECONDS))
    context.start_task(run_periodically(detector.maintain_registration, _REFRESH_INTERVAL_SECONDS))
    context.start_task(run_periodically(expire_records, _EXPIRY_INTERVAL_SECONDS))
