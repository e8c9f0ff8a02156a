"""Whether this node can serve: its worker answers and the catalog is usable."""

import asyncio
from contextlib import suppress

import msgspec

from shardwire.cluster.messages import NodeUsage, WorkerReport
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, DataUnavailableError
from shardwire.management.continuity import has_stalled_disk
from shardwire.management.status import fetch_worker_report
from shardwire.rpc.endpoint import Caller

_WORKER_TIMEOUT_SECONDS = 1.5


class Health(msgspec.Struct, frozen=True):
    # None if the worker does not answer.
    usage: NodeUsage | None
    catalog_error: CatalogUnavailableError | None
    has_deleted_files: bool = False


async def check_health(context: ControlContext) -> Health:
    async def check_catalog() -> CatalogUnavailableError | None:
        try:
            await context.catalog.get_revision()
            if alarms := await context.catalog.backend.list_alarms():
                return CatalogUnavailableError(f"the catalog refuses writes: etcd has {alarms=}")
        except CatalogUnavailableError as error:
            return error
        return None

    async def fetch_report() -> WorkerReport | None:
        with suppress(DataUnavailableError):
            address = context.config.address
            return await fetch_worker_report(context, address, _WORKER_TIMEOUT_SECONDS)
        return None

    report, catalog_error = await asyncio.gather(fetch_report(), check_catalog())
    if report is None:
        return Health(None, catalog_error)
    return Health(report.usage, catalog_error, report.has_deleted_files)


async def render_health(context: ControlContext, caller: Caller) -> bytes:
    """Raise DataUnavailableError, which the server sends as HTTP 503, unless healthy."""
    config = context.config
    health = await check_health(context)
    if health.catalog_error is not None:
        raise health.catalog_error
    if has_stalled_disk(context.catalog):
        raise DataUnavailableError(f"the state_directory of node {config.node} does not respond")
    if health.usage is None:
        raise DataUnavailableError(f"the worker of node {config.node} does not answer")
    if health.has_deleted_files:
        raise DataUnavailableError(
            f"the files in the store_directory of node {config.node} were deleted"
        )
    return msgspec.json.encode({"status": "ok", "cluster": config.cluster, "node": config.node})
